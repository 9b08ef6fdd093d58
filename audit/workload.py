"""Signs and submits every account transaction of the chain, so that the model can replay it."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import replace
from random import Random

from nacl.signing import SigningKey

from audit.client import Client
from audit.encoding import Json
from audit.groups import Signer, Step, build_group
from audit.preconditions import list_versioned_records
from audit.record import get_time_ms
from audit.state import read_version
from audit.transactions import EMPTY_GROUP, FIRST_SALT, Body, Transaction, sign_transaction

GENESIS_ACCOUNT_COUNT = 4  # A devnet writes the wallets of four accounts.
GENESIS_ITEM_COUNT = 32
CREATED_BALANCES = [10**9] * 20 + [3, 40, 700, 5000]
UNKNOWN_ID = 10**6
TICKET_CAPS = (25, 1000)
MAX_FEE = 10_000
MAX_EXPIRY_DISTANCE = 12
RECEIPT_DELAY_S = 2
RECEIPT_WAIT_MS = 3000


def format_receipt_request(transactions: list[Transaction], wait_ms: int) -> Json:
    queries = [{"id": transaction.id, "expiry": transaction.expiry} for transaction in transactions]
    return {"queries": queries, "wait_ms": wait_ms}


class Workload:
    def __init__(
        self, client: Client, keys: dict[int, SigningKey], random: Random, tasks: asyncio.TaskGroup
    ) -> None:
        self.client, self.random = client, random
        self._secret_keys: dict[str, SigningKey] = {}
        # The last known public key of each account.
        self.account_keys = {account: self._store_key(key) for account, key in keys.items()}
        self.funded_accounts = list(keys)  # Their keys never change.
        self.cluster, self.transactions = client.cluster, client.record.transactions
        self._tasks = tasks
        self.is_running = True
        # The highest values that correct nodes have reported.
        self.height, self.item_count, self.draw_count = 0, GENESIS_ITEM_COUNT, 0
        self.account_count, self.collection_count = GENESIS_ACCOUNT_COUNT, 0
        self.market_leaf_counts: Counter[str] = Counter()  # By the name of the tree.
        # By kind of precondition and ID, the last version that was read.
        self.known_versions: dict[tuple[str, int], str] = {}
        # By item, the version of the last listing that was signed.
        self._listing_versions: dict[int, str] = {}

    def _store_key(self, key: SigningKey) -> str:
        public_key = bytes(key.verify_key).hex()
        self._secret_keys[public_key] = key
        return public_key

    def generate_key(self) -> str:
        """Returns the public key of a new key pair."""
        return self._store_key(SigningKey(self.random.randbytes(32)))

    def generate_document(self) -> Json:
        uri = f"urn:audit:{len(self.transactions)}"
        return {"uri": uri, "hash": self.random.randbytes(32).hex()}

    def repeat_action(
        self, interval_s: float, action: Callable[[], Coroutine[None, None, None]]
    ) -> None:
        """Starts `action` at random intervals with the mean `interval_s`, in an open loop."""

        async def run_loop() -> None:
            while self.is_running:
                self._tasks.create_task(action())
                await asyncio.sleep(interval_s * self.random.uniform(0.5, 1.5))

        self._tasks.create_task(run_loop())

    def start_writers(self) -> None:
        self.repeat_action(0.1, self._send_transfers_and_purchases)
        self.repeat_action(0.05, self._trade_item)
        self.repeat_action(0.2, lambda: self._trade_item(self.random.uniform(0.5, 3)))
        self.repeat_action(0.5, self._send_numbered_payments)
        self.repeat_action(0.8, self._create_records)
        self.repeat_action(0.25, self._resend_transactions)
        self.repeat_action(3, self._send_burst)
        self.repeat_action(3, self._create_and_finish_draw)

    def sign_operation(
        self,
        sender: int,
        operation: Json,
        extensions: list[Json] | None = None,
        expiry_distance: int | None = None,
    ) -> Transaction:
        """Without `expiry_distance`, the transaction may expire early or offer too low a fee."""
        max_fees = [MAX_FEE] * 40
        if expiry_distance is None:
            expiry_distance = self.random.randint(1, MAX_EXPIRY_DISTANCE)
            max_fees += [0, 1]
        body = Body(
            sender=sender,
            expiry=self.height + expiry_distance,
            salt=FIRST_SALT + len(self.transactions),
            max_fee=self.random.choice(max_fees),
            operation=operation,
            extensions=extensions or [],
        )
        return self.sign_body(self._add_versions(body))

    def sign_group(
        self, steps: list[Step], payer: int | None = None, cosigners: list[Signer] | None = None
    ) -> Transaction:
        return self.sign_body(self.build_group_body(steps, payer, cosigners))

    def build_group_body(
        self,
        steps: list[Step],
        payer: int | None = None,
        cosigners: list[Signer] | None = None,
        scoped_key: Json = None,
    ) -> Body:
        """Omits a `group` extension that would add nothing. Sign the body before the next one."""
        group = build_group(steps, payer, cosigners or [])
        extensions: list[Json] = [] if group == EMPTY_GROUP else [{"group": group}]
        body = Body(
            sender=int(steps[0].signer),
            expiry=self.height + MAX_EXPIRY_DISTANCE,
            salt=FIRST_SALT + len(self.transactions),
            max_fee=MAX_FEE,
            operation=steps[0].operation,
            extensions=extensions,
        )
        body = self._add_versions(body)
        if scoped_key:
            return replace(body, extensions=[*body.extensions, {"scoped_key": scoped_key}])
        return body

    def _add_versions(self, body: Body) -> Body:
        """Adds the required preconditions, with the last known versions."""
        preconditions: list[Json] = []
        for kind, record_id in sorted(list_versioned_records(body)):
            version = self.known_versions.get((kind, record_id), "0")
            if kind == "item":
                versions = sorted(
                    {version, self._listing_versions.get(record_id, version)}, key=int
                )
                preconditions.append({kind: {"item": record_id, "versions": versions}})
            else:
                preconditions.append({kind: {"account": record_id, "version": version}})
        if not preconditions:
            return body
        return replace(body, extensions=[*body.extensions, {"preconditions": preconditions}])

    def sign_body(self, body: Body, public_keys: list[str] | None = None) -> Transaction:
        """`public_keys` defaults to the last known key of each signer."""
        if public_keys is None:
            public_keys = [
                each.get("key") or self.account_keys[each["account"]] for each in body.signers
            ]
            if body.scoped_key:
                public_keys[0] = body.scoped_key["public_key"]
        keys = [self._secret_keys[public_key] for public_key in public_keys]
        chain_id = bytes.fromhex(self.client.record.chain_id)
        self.transactions.append(sign_transaction(chain_id, keys, body))
        return self.transactions[-1]

    def submit_transactions(self, node: int, transactions: list[Transaction]) -> Awaitable[Json]:
        request = {"transactions": [transaction.encoded for transaction in transactions]}
        return self.client.fetch_json(node, "transactions", request)

    async def submit_to_random_nodes(self, transactions: list[Transaction]) -> None:
        (node_count,) = self.random.choices(range(4), weights=(1, 12, 4, 3))
        nodes = self.random.sample(self.cluster.all_nodes, node_count)
        await asyncio.gather(*(self.submit_transactions(node, transactions) for node in nodes))

    async def submit_concurrently(self, transactions: list[Transaction]) -> None:
        """Submits three random subsets to different nodes, and later requests all receipts."""
        shuffled = self.random.sample(transactions, len(transactions))
        subsets = filter(None, (shuffled[index::3] for index in range(3)))
        await asyncio.gather(*map(self.submit_to_random_nodes, subsets))
        await asyncio.sleep(RECEIPT_DELAY_S)
        node = self.random.choice(self.cluster.all_nodes)
        await self.client.fetch_json(node, "receipts", format_receipt_request(transactions, 0))

    async def submit_and_wait(self, transaction: Transaction) -> Json:
        """Returns what `transaction` created, or None unless it applies within RECEIPT_WAIT_MS."""
        await self.submit_to_random_nodes([transaction])
        node = self.random.choice(self.cluster.correct_nodes)
        request = format_receipt_request([transaction], RECEIPT_WAIT_MS)
        response = await self.client.fetch_json(node, "receipts", request)
        proof = response and response["results"][0].get("receipt_proof")
        return proof and proof["receipt"]["leaf"]["outcome"].get("applied")

    async def send_malformed_body(self, body: Body, violation: str) -> None:
        encoded = self.sign_body(body).encoded
        self.transactions.pop()
        self.client.record.malformed_transactions[encoded] = violation
        node = self.random.choice(self.cluster.all_nodes)
        await self.client.send_request(node, "transactions", {"transaction": encoded})

    async def fetch_record(self, path: str) -> Json:
        node = self.random.choice(self.cluster.correct_nodes)
        return await self.client.fetch_json(node, f"{path}?allow_stale=true")

    async def fetch_item(self, item_id: int) -> Json:
        if item := await self.fetch_record(f"items/{item_id}"):
            self.known_versions["item", item_id] = item["version"]
        return item

    async def fetch_list(self, path: str, query: str = "") -> list[Json]:
        """Returns the entries of the first page, or none after an error."""
        node = self.random.choice(self.cluster.correct_indexed_nodes)
        page = await self.client.fetch_json(node, f"{path}?allow_stale=true&{query}".rstrip("&"))
        return page["entries"] if page else []

    async def execute_operation(self, nodes: list[int], sender: int, operation: Json) -> Json:
        """Resends to `nodes`, signs again after an expiry, and returns the final outcome."""
        transaction = self.sign_operation(sender, operation, expiry_distance=40)
        while True:
            node = self.random.choice(nodes)
            await self.submit_transactions(node, [transaction])
            request = format_receipt_request([transaction], 1000)
            if response := await self.client.fetch_json(node, "receipts", request):
                (result,) = response["results"]
                if "receipt_proof" in result:
                    return result["receipt_proof"]["receipt"]["leaf"]["outcome"]
                if result["status"] == "expired":
                    # No reader updates the height after the end of the load.
                    self.height = max(self.height, response["height"])
                    transaction = self.sign_operation(sender, operation, expiry_distance=40)
            await asyncio.sleep(0.1)

    async def create_account(self, balance: int) -> int:
        key = self.generate_key()
        operation = {"create_account": {"public_key": key, "amount": str(balance)}}
        outcome = await self.execute_operation(self.cluster.correct_nodes, 0, operation)
        account_id: int = outcome["applied"]["account"]
        self.account_keys[account_id] = key
        return account_id

    async def create_accounts(self) -> None:
        self.funded_accounts += await asyncio.gather(*map(self.create_account, CREATED_BALANCES))

    def choose_account(self) -> int:
        return self.random.choice(self.funded_accounts)

    def choose_sponsor(self) -> int:
        return self.random.randrange(GENESIS_ACCOUNT_COUNT)

    def choose_market_id(self, tree_name: str) -> int:
        """Returns one of the newest IDs of a market tree, or the first unused one."""
        unused_id = self.market_leaf_counts[tree_name] + (tree_name == "assets")
        return self.random.randint(max(int(tree_name == "assets"), unused_id - 6), unused_id)

    def choose_key_holder(self) -> int:
        """Prefers the accounts whose keys change."""
        accounts = [account for kind, account in self.known_versions if kind == "recovery"]
        return self.random.choice([*accounts, self.choose_account()])

    def choose_item(self) -> int:
        """Prefers a few contended items, and can return the first unused ID."""
        return self.random.randint(0, self.random.choice([8, GENESIS_ITEM_COUNT, self.item_count]))

    def choose_draw(self) -> int:
        """Prefers the newest draws, and can return the first unused ID."""
        first_id = max(0, self.draw_count - 6) if self.random.random() < 0.9 else 0
        return self.random.randint(first_id, self.draw_count)

    def choose_collection(self) -> int:
        """Returns one of the newest collections, or the first unused ID."""
        return self.random.randint(max(0, self.collection_count - 3), self.collection_count)

    def choose_transactions(self, count: int) -> list[Transaction]:
        """Samples from the newest transactions, or from all."""
        candidates = self.transactions[-self.random.choice([300, 3000, 0]) :]
        return self.random.sample(candidates, min(count, len(candidates)))

    async def _send_transfers_and_purchases(self) -> None:
        operations: list[Json] = []
        for _ in range(5):
            recipient = self.choose_account() if self.random.random() < 0.95 else UNKNOWN_ID
            amount = self.random.choice([0, 1, 2, 5, 30, 2**64 - 1])
            purchase = {"draw": self.choose_draw(), "ticket_count": self.random.randint(1, 4)}
            operations.append({"transfer": {"recipient": recipient, "amount": str(amount)}})
            operations.append({"buy_tickets": purchase})
        await self.submit_to_random_nodes(
            [self.sign_operation(self.choose_account(), operation) for operation in operations]
        )

    async def _send_numbered_payments(self) -> None:
        """Sends payments from a channel's next number to different nodes. Some must fail."""
        sender, channel = self.random.randrange(GENESIS_ACCOUNT_COUNT), self.random.randrange(2)
        node = self.random.choice(self.cluster.correct_nodes)
        record = await self.client.fetch_json(node, f"accounts/{sender}/channels?allow_stale=true")
        if not record:
            return
        numbers = {each["channel"]: each["next_number"] for each in record["channels"]}
        transactions = []
        for offset in (0, 0, 1, 3):
            fields = {
                "account": sender,
                "channel": channel,
                "number": numbers.get(channel, 0) + offset,
            }
            amount = self.random.choice([1, 1, 1, 2**64 - 1])
            transfer = {"transfer": {"recipient": self.choose_account(), "amount": str(amount)}}
            extensions = [{"preconditions": [{"channel": fields}]}]
            transactions.append(self.sign_operation(sender, transfer, extensions))
        await asyncio.gather(*(self.submit_to_random_nodes([each]) for each in transactions))

    def _sign_draw(self, creator: int, item_ids: list[int]) -> Transaction:
        prize_count = self.random.choice([1, 3, 20])
        coin_prizes = [{"coins": str(self.random.randrange(100))} for _ in range(prize_count)]
        terms = {
            "name": f"Draw «{len(self.transactions)}»",
            # No account can pay the highest price, so such a draw stays cancellable.
            "ticket_price": str(self.random.choice([0, 1, 7, 7, 2**63])),
            "ticket_cap": self.random.choice(TICKET_CAPS),
            "close_time_ms": int(get_time_ms()) + self.random.randint(0, 6000),
            "prizes": [*({"item": item_id} for item_id in item_ids), *coin_prizes],
        }
        return self.sign_operation(creator, {"create_draw": terms})

    async def _create_records(self) -> None:
        creator, draw_id = self.choose_account(), self.choose_draw()
        mint = {"mint_item": {"name": f"Épée <{len(self.transactions)}>"}}
        transactions = [self._sign_draw(creator, []), self.sign_operation(creator, mint)]
        node = self.random.choice(self.cluster.correct_nodes)
        if draw := await self.client.fetch_json(node, f"draws/{draw_id}"):
            sender = draw["creator"] if self.random.random() < 0.9 else creator
            transactions.append(self.sign_operation(sender, {"cancel_draw": {"draw": draw_id}}))
        await self.submit_to_random_nodes(transactions)

    async def _create_and_finish_draw(self) -> None:
        """Predicts a new draw's ID, to cancel it or sell it out in the block that creates it."""
        creator = self.random.randrange(GENESIS_ACCOUNT_COUNT)
        transactions = [self._sign_draw(creator, [])]
        for draw_id in range(self.draw_count, self.draw_count + 3):
            purchase = {"buy_tickets": {"draw": draw_id, "ticket_count": TICKET_CAPS[0]}}
            operation = self.random.choice([purchase, {"cancel_draw": {"draw": draw_id}}])
            transactions.append(self.sign_operation(creator, operation))
        await self.submit_to_random_nodes(transactions)

    def _sign_owner_operation(self, owner: int, item_id: int) -> Transaction:
        (name,) = self.random.choices(
            ["list_item", "cancel_listing", "transfer_item", "create_draw", "burn_item"],
            weights=(30, 8, 8, 1, 2 if item_id >= GENESIS_ITEM_COUNT else 0),
        )
        if name == "create_draw":
            return self._sign_draw(owner, [item_id])
        fields: Json = {"item": item_id}
        if name == "list_item":
            fields["price"] = str(self.random.choice([0, 10, 900]))
        if name == "transfer_item":
            fields["recipient"] = self.choose_account()
        transaction = self.sign_operation(owner, {name: fields})
        if transaction.preconditions and self.random.random() < 0.15:
            salt = FIRST_SALT + len(self.transactions)
            return self.sign_body(replace(transaction, salt=salt, extensions=[]))
        if name == "list_item":
            self._listing_versions[item_id] = read_version(bytes.fromhex(transaction.id))
        return transaction

    async def _trade_item(self, delay_s: float = 0) -> None:
        """Sends conflicting operations of an item's owner and three buyers to different nodes,
        `delay_s` after their signing."""
        item_id, node = self.choose_item(), self.random.choice(self.cluster.correct_nodes)
        item = await self.client.fetch_json(node, f"items/{item_id}?allow_stale=true")
        if not item or "account" not in item["owner"]:
            return
        if item["owner"]["account"] not in self.account_keys:
            return
        self.known_versions["item", item_id] = item["version"]
        transactions = [self._sign_owner_operation(item["owner"]["account"], item_id)]
        if item["price"] is not None:
            purchase = {"buy_item": {"item": item_id, "price": item["price"]}}
            transactions += [self.sign_operation(self.choose_account(), purchase) for _ in range(3)]
        await asyncio.sleep(delay_s)
        await asyncio.gather(*(self.submit_to_random_nodes([each]) for each in transactions))

    async def _resend_transactions(self) -> None:
        await self.submit_to_random_nodes(self.choose_transactions(20))

    async def _send_burst(self) -> None:
        """Sends 70 kB from one account, so that its lane codes a batch into stripes."""
        sender = self.random.randrange(GENESIS_ACCOUNT_COUNT)
        transfer = {"transfer": {"recipient": self.choose_account(), "amount": "0"}}
        await self.submit_to_random_nodes(
            [self.sign_operation(sender, transfer, [{"memo": "m" * 256}]) for _ in range(200)]
        )
