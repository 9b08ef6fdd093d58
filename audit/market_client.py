"""What the market's writers share: the assets, the choice of records, and the signing of steps."""

import asyncio
from dataclasses import replace

from audit.encoding import MARKET_OPERATIONS, Json, split_operation
from audit.groups import Step
from audit.record import get_time_ms
from audit.state import COIN
from audit.transactions import Transaction
from audit.workload import GENESIS_ACCOUNT_COUNT, UNKNOWN_ID, Workload

HOLDER_COUNT = 20  # The other funded accounts start without a holding.
INITIAL_HOLDING = 100_000
ROYALTY_PPM = 50_000
SCOPED_OPERATIONS = (
    *("transfer", "transfer_asset", "transfer_item", "list_item", "cancel_listing", "accept_offer"),
    *("buy_item", "buy_tickets", "play", "burn_item", "burn_asset", "mint_editions", "mint_asset"),
)


def format_operation(name: str, /, **fields: Json) -> Json:
    """Returns a market operation. `fields` must be in encoding order if one is a reference."""
    if name not in MARKET_OPERATIONS:
        raise ValueError(f"{name!r} is not one of {[*MARKET_OPERATIONS]}")
    return {"market": {name: fields} if fields else name}


def may_use_scoped_key(step: Step) -> bool:
    name, fields = split_operation(step.operation)
    has_commission = fields.get("listing", {}).get("commission")
    is_gift = name == "play" and fields["recipient"] != step.signer
    return name in SCOPED_OPERATIONS and not has_commission and not is_gift


class MarketClient:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.random = workload, workload.random
        # Each of these issues one asset, which most funded accounts hold, and one collection.
        self.issuers = list(range(1, GENESIS_ACCOUNT_COUNT))
        self.shared_assets: dict[int, int] = {}  # By issuer.
        self.shared_collections: dict[int, int] = {}  # By issuer.
        # By account, the `scoped_key` extension of one grant, which may have ended.
        self.scoped_keys: dict[int, Json] = {}

    async def create_shared_records(self) -> None:
        """Must run after the funded accounts exist."""
        await asyncio.gather(*map(self._create_issuer_records, self.issuers))

    async def _create_issuer_records(self, issuer: int) -> None:
        workload = self.workload

        async def apply_operation(operation: Json) -> Json:
            nodes = workload.cluster.correct_nodes
            return (await workload.execute_operation(nodes, issuer, operation))["applied"]

        collection_terms = {
            "name": f"Cards {issuer}",
            "supply_cap": 10**6,
            "metadata": workload.generate_document(),
            "royalty_ppm": ROYALTY_PPM,
        }
        asset, collection = await asyncio.gather(
            apply_operation(
                format_operation("create_asset", name="Gem", decimals=2, supply_cap=None)
            ),
            apply_operation({"create_collection": collection_terms}),
        )
        mints = (
            format_operation(
                "mint_asset", asset=asset["asset"], amount=str(INITIAL_HOLDING), recipient=each
            )
            for each in workload.funded_accounts[:HOLDER_COUNT]
        )
        await asyncio.gather(*map(apply_operation, mints))
        self.shared_assets[issuer] = asset["asset"]
        self.shared_collections[issuer] = collection["collection"]

    def choose_mostly(self, usual: Json, rare: Json) -> Json:
        """Returns `rare`, which usually makes an operation fail, with probability 0.07."""
        return rare if self.random.random() < 0.07 else usual

    def choose_recipient(self) -> int:
        return int(self.choose_mostly(self.workload.choose_account(), UNKNOWN_ID))

    def choose_currency(self) -> int:
        return int(
            self.choose_mostly(self.random.choice([COIN, *self.shared_assets.values()]), UNKNOWN_ID)
        )

    def choose_price(self) -> str:
        return str(self.choose_mostly(self.random.choice([0, 1, 39, 77, 1001]), 2**63))

    def choose_total(self, price: str, count: int) -> str:
        """A total beyond 64 bits wraps around, which the ledger must not accept."""
        return str((int(price) * count + self.choose_mostly(0, 1)) % 2**64)

    def choose_commission(self) -> Json:
        share_ppm = self.random.choice([25_000, 333_333, 333_333, 950_000, 1_000_000])
        commission = {
            "recipient": self.random.choice([*self.issuers, self.choose_recipient()]),
            "share_ppm": share_ppm,
        }
        return self.random.choice([None, commission])

    def choose_expiry(self, max_duration_ms: int) -> int:
        return int(get_time_ms()) + self.random.randint(0, max_duration_ms)

    async def fetch_market_record(self, name: str, index: int) -> Json:
        response = await self.workload.fetch_record(f"{name}/{index}")
        return response and response["record"]

    def sign_step(self, step: Step) -> Transaction:
        """Signs with the account's key or with a scoped key, and sometimes for a low `max_fee`."""
        workload, is_scoped = self.workload, may_use_scoped_key(step) and self.random.random() < 0.5
        scoped_key = self.scoped_keys.get(int(step.signer)) if is_scoped else None
        sponsor = self.choose_mostly(None, workload.choose_sponsor())
        body = workload.build_group_body([step], sponsor, scoped_key=scoped_key)
        # 20 covers the space, but no holding, listing or pending edition.
        return workload.sign_body(replace(body, max_fee=self.choose_mostly(body.max_fee, 20)))

    async def submit_steps(self, steps: list[Step]) -> None:
        """Races one transaction for each of `steps`."""
        await self.workload.submit_concurrently([self.sign_step(step) for step in steps])
