"""Reads the market's records, plays, lists and statements while the workload runs."""

from functools import partial

from audit.market_client import MarketClient
from audit.readers import MAX_PAGE_SIZE, read_statement, traverse_history
from audit.state import COIN
from audit.workload import UNKNOWN_ID


class MarketReaders:
    def __init__(self, market: MarketClient) -> None:
        self._market, self._workload, self._random = market, market.workload, market.random
        self._client, self._cluster = market.workload.client, market.workload.cluster

    def start_readers(self) -> None:
        repeat_action = self._workload.repeat_action
        for node in self._cluster.all_nodes:
            repeat_action(0.5, partial(self._read_record, node))
            repeat_action(1, partial(self._read_play, node))
        repeat_action(0.15, self._read_list)
        repeat_action(0.4, self._read_plays)
        repeat_action(0.2, self._read_statement)

    def _choose_asset(self) -> int:
        shared_assets = self._market.shared_assets.values()
        return self._random.choice([*shared_assets, self._workload.choose_market_id("assets")])

    async def _read_record(self, node: int) -> None:
        workload, random = self._workload, self._random
        account = f"accounts/{random.randrange(workload.account_count)}"
        paths = [f"{account}/grant-status", f"{account}/holdings/{self._choose_asset()}"]
        for name in ("assets", "prize-tables", "offers", "grants"):
            paths.append(
                f"{name}/{self._market.choose_mostly(workload.choose_market_id(name), UNKNOWN_ID)}"
            )
        parameters = random.choice(["", "&allow_stale=true", f"&min_height={workload.height}"])
        await self._client.fetch_json(node, f"{random.choice(paths)}?proof=true{parameters}")

    async def _read_play(self, node: int) -> None:
        """Requests a play whose beacon may not exist yet, or one of an older block."""
        tip_height, random = self._workload.height, self._random
        height = random.choice(
            [tip_height + 1, tip_height, tip_height - 1, random.randint(0, tip_height)]
        )
        query = random.choice(["wait_ms=1500", "wait_ms=1500", "wait_ms=1500&settled=true"])
        await self._client.fetch_json(node, f"plays/{max(1, height)}/{random.randrange(2)}?{query}")

    async def _read_list(self) -> None:
        workload, random = self._workload, self._random
        account_id, issuer = workload.choose_account(), random.choice(self._market.issuers)
        collection_id = self._market.shared_collections[issuer]
        asset_id = random.choice([COIN, *self._market.shared_assets.values()])
        item_ids = [index for kind, index in workload.known_versions if kind == "item"]
        targets = [
            *(f"accounts/{account_id}/{name}" for name in ("holdings", "offers", "grants")),
            f"accounts/{account_id}/items?collection={collection_id}",
            f"assets?issuer={issuer}",
            f"prize-tables?creator={issuer}&status={random.choice(['open', 'closed'])}",
            f"draws?creator={issuer}",
            f"listings?asset={asset_id}&sort={random.choice(['id', 'price_ascending'])}",
            f"collections/{collection_id}/offers?asset={asset_id}",
            f"items/{random.choice(item_ids or [0])}/offers?asset={asset_id}",
        ]
        node = random.choice(self._cluster.correct_indexed_nodes)
        await self._client.fetch_json(node, random.choice(targets))

    async def _read_plays(self) -> None:
        workload = self._workload
        paths = [
            f"accounts/{workload.choose_account()}/plays",
            f"prize-tables/{workload.choose_market_id('prize-tables')}/plays",
        ]
        await traverse_history(workload, self._random.choice(paths))

    async def _read_statement(self) -> None:
        query = {"asset": self._choose_asset(), "limit": self._random.choice([20, MAX_PAGE_SIZE])}
        account_id = self._random.choice(
            [*self._market.issuers, *(self._workload.choose_account() for _ in range(3))]
        )
        nodes = self._cluster.correct_indexed_nodes
        await read_statement(self._workload, nodes, account_id, query)
