"""Reads every kind of response from every node while the workload runs."""

import asyncio
from collections import Counter
from functools import partial
from urllib.parse import urlencode

from audit.cluster import INDEXED_NODES
from audit.encoding import MARKET_TREES, Json
from audit.proofs import index_roots
from audit.workload import GENESIS_ACCOUNT_COUNT, UNKNOWN_ID, Workload, format_receipt_request

MAX_PAGE_SIZE = 200
MAX_HISTORY_PAGE_COUNT = 4
EVENT_TOPIC_FILTERS = ("beacon,block,draw", "block", "draw")
MARKET_TOPICS = "holding,play"
SUBSCRIBED_ISSUER = 1
# The target, the request body, and the expected status and error code.
MALFORMED_REQUESTS: list[tuple[str, Json, int, str]] = [
    ("accounts/x", None, 400, "invalid_request"),
    ("accounts/0?min_height=-1", None, 400, "invalid_request"),
    ("blocks/0?unknown=1", None, 400, "invalid_request"),
    ("validators?limit=201", None, 400, "invalid_request"),
    ("unknown-route", None, 404, "not_found"),
    ("genesis", {}, 405, "method_not_allowed"),
    ("receipts", {"queries": []}, 400, "invalid_request"),
    ("transactions", {"transactions": []}, 400, "invalid_request"),
    ("transactions", {"transaction": "0200"}, 400, "malformed_transaction"),
]


async def read_statement(
    workload: Workload, nodes: list[int], account_id: int, query: Json
) -> bool:
    """Requests each page from a random one of `nodes`, and returns whether all pages arrived.

    After a 410 for the first page, requests the period from the error's `first_height`.
    """
    while True:
        target = f"accounts/{account_id}/statement?{urlencode(query)}"
        exchange = await workload.client.send_request(workload.random.choice(nodes), target)
        page = exchange.response
        is_refusal = exchange.status == 410 and "cursor" not in query
        if is_refusal and page.get("first_height", 0) > query.get("from_height", 1):
            query = query | {"from_height": page["first_height"]}
            continue
        if exchange.status != 200 or page["next_cursor"] is None:
            return exchange.status == 200
        period = {name: page[name] for name in ("from_height", "to_height")}
        query = query | period | {"cursor": page["next_cursor"]}


async def traverse_history(workload: Workload, path: str) -> None:
    """Requests each page of one history from a random node."""
    random = workload.random
    query = {"limit": random.choice([5, 50])}
    if random.random() < 0.5:
        query["from_height"] = random.randint(1, max(1, workload.height))
    for _ in range(MAX_HISTORY_PAGE_COUNT):
        node = random.choice(workload.cluster.correct_indexed_nodes)
        page = await workload.client.fetch_json(node, f"{path}?{urlencode(query)}")
        if not page or page["next_cursor"] is None:
            return
        query["cursor"] = page["next_cursor"]


class Readers:
    def __init__(self, workload: Workload) -> None:
        self._workload, self._client, self._random = workload, workload.client, workload.random

    def start_readers(self, tasks: asyncio.TaskGroup) -> None:
        cluster = self._client.cluster
        for node in cluster.all_nodes:
            self._workload.repeat_action(0.3, partial(self._read_tip, node))
            self._workload.repeat_action(0.2, partial(self._read_state, node))
            self._workload.repeat_action(0.4, partial(self._read_history, node))
            self._workload.repeat_action(1, partial(self._read_receipts, node))
        self._workload.repeat_action(0.4, self._read_recent_statement)
        self._workload.repeat_action(0.4, self._read_balances)
        self._workload.repeat_action(0.6, self._read_listings)
        self._workload.repeat_action(0.3, self._traverse_history)
        self._workload.repeat_action(0.5, self._send_malformed_request)
        for topics in EVENT_TOPIC_FILTERS:
            tasks.create_task(self._follow_events(cluster.correct_nodes, f"topics={topics}"))
        account_id = self._workload.funded_accounts[GENESIS_ACCOUNT_COUNT]
        for query in (
            f"balance&account={account_id}",
            f"{MARKET_TOPICS}&account={SUBSCRIBED_ISSUER}",
        ):
            tasks.create_task(self._follow_events(cluster.correct_indexed_nodes, f"topics={query}"))

    async def _read_tip(self, node: int) -> None:
        """Requests a beacon that may not exist yet, the status that must permit it, and then a
        proof of the status's height."""
        workload = self._workload
        await self._client.fetch_json(
            node, f"beacons/{workload.height + self._random.randint(1, 3)}"
        )
        status = await self._client.fetch_json(node, "status")
        if status and node in workload.cluster.correct_nodes:
            workload.height = max(workload.height, status["height"])
            targets = ["state?allow_stale=true", f"history/blocks/{status['height'] or 1}"]
            await self._client.fetch_json(node, self._random.choice(targets))

    async def _read_state(self, node: int) -> None:
        workload, random = self._workload, self._random
        account, draw = f"accounts/{workload.choose_account()}", f"draws/{workload.choose_draw()}"
        record_paths = [account, draw, f"items/{workload.choose_item()}"]
        collection = f"collections/{workload.choose_collection()}"
        record_paths += [
            collection,
            f"accounts/{random.randrange(2 * GENESIS_ACCOUNT_COUNT)}/channels",
            f"accounts/{workload.choose_key_holder()}/key-history",
        ]
        paths = [*record_paths, *record_paths, f"{draw}/tickets"]
        paths += ["state", "state", "validators", "groups"]
        table = random.choice(["accounts", "items", "collections", "draws"])
        paths.append(f"{table}/{random.choice([UNKNOWN_ID, 2**32 - 1])}")
        if node in INDEXED_NODES:
            paths += ["listings", f"{account}/items", f"{collection}/items"]
        path = random.choice(paths)
        parameters = ["allow_stale=true", f"min_height={workload.height + random.randint(0, 1)}"]
        parameters = [parameter for parameter in parameters if random.random() < 0.3]
        if path in record_paths and random.random() < 0.5:
            parameters.append("proof=true")
        response = await self._client.fetch_json(node, f"{path}?{'&'.join(parameters)}".rstrip("?"))
        if response and path == "state" and node in workload.cluster.correct_nodes:
            ledger = response["state"]["summary"]["ledger"]
            workload.item_count = max(workload.item_count, ledger["item_count"])
            workload.draw_count = max(workload.draw_count, ledger["draw_count"])
            workload.account_count = max(workload.account_count, ledger["account_count"])
            collection_count = ledger["collections"]["leaf_count"]
            workload.collection_count = max(workload.collection_count, collection_count)
            roots = index_roots(response["state"]["summary"])
            for name, tree in MARKET_TREES.items():
                leaf_count = roots.get(tree.root_kind, {"leaf_count": 0})["leaf_count"]
                workload.market_leaf_counts |= Counter({name: leaf_count})

    async def _read_recent_statement(self) -> None:
        workload, random = self._workload, self._random
        account_id = random.randrange(workload.account_count)
        query = {"limit": random.choice([20, MAX_PAGE_SIZE])}
        # The genesis accounts send the bursts, so their whole statements are read only at the end.
        if account_id < GENESIS_ACCOUNT_COUNT or random.random() < 0.8:
            query["from_height"] = max(1, workload.height - random.randrange(20))
        await read_statement(workload, workload.cluster.correct_indexed_nodes, account_id, query)

    async def _read_listings(self) -> None:
        workload, random = self._workload, self._random
        filters = [f"collection={workload.choose_collection()}", "min_price=10", "max_price=77"]
        listings = f"listings?sort=price_{random.choice(['ascending', 'descending'])}"
        target = "&".join([listings, *random.sample(filters, random.randint(0, 2))])
        await self._client.fetch_json(random.choice(workload.cluster.correct_indexed_nodes), target)

    async def _traverse_history(self) -> None:
        workload, random = self._workload, self._random
        paths = [
            f"accounts/{random.randrange(workload.account_count)}/tickets",
            f"items/{random.randrange(random.choice([8, workload.item_count]))}/trades",
        ]
        await traverse_history(workload, random.choice(paths))

    async def _read_balances(self) -> None:
        workload, random = self._workload, self._random
        accounts = [workload.choose_account(), random.randrange(workload.account_count)]
        request = {"height": random.randint(0, workload.height), "accounts": accounts}
        await self._client.fetch_json(random.choice(INDEXED_NODES), "balances", request)

    async def _read_history(self, node: int) -> None:
        tip_height = self._workload.height
        height = self._random.randint(self._random.choice([0, tip_height]), tip_height + 1) or 1
        draw_id = max(0, self._workload.choose_draw() - 4)
        paths = [f"blocks/{height}", f"beacons/{height}", f"history/blocks/{height}"]
        paths += [f"draws/{draw_id}/winners", f"history/draws/{draw_id}", "diagnosis"]
        paths.append(
            f"draws/{max(0, draw_id - 8)}/ticket-proof?account={self._workload.choose_account()}"
        )
        await self._client.fetch_json(node, self._random.choice(paths))

    async def _read_receipts(self, node: int) -> None:
        """Asks twice, because an outcome that was proven must not become pending."""
        transactions = self._workload.choose_transactions(6)
        for wait_ms in (1000, 0):
            request = format_receipt_request(transactions, wait_ms)
            await self._client.fetch_json(node, "receipts", request)
            await asyncio.sleep(self._random.random())

    async def _send_malformed_request(self) -> None:
        target, request, _, _ = self._random.choice(MALFORMED_REQUESTS)
        node = self._random.choice(self._client.cluster.correct_nodes)
        await self._client.send_request(node, target, request)

    async def _follow_events(self, nodes: list[int], query: str) -> None:
        last_event_id = "1-0"
        while self._workload.is_running:
            node = self._random.choice(nodes)
            target = f"events?{query}&last_event_id={last_event_id}"
            if events := await self._client.fetch_events(node, target, self._random.randint(1, 20)):
                last_event_id = events[-1]["id"]
            await asyncio.sleep(0.1)
