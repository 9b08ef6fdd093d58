"""Races mints, transfers and burns of assets, plays of prize tables, and draws in assets."""

from audit.draws import get_draw_asset
from audit.encoding import Json
from audit.groups import Step
from audit.market_client import MarketClient, format_operation
from audit.prize_tables import TIES_OFFSET, format_amount, sum_stock
from audit.state import COIN


class PrizeWorkload:
    def __init__(self, market: MarketClient) -> None:
        self._market, self._workload, self._random = market, market.workload, market.random

    def start_writers(self) -> None:
        repeat_action = self._workload.repeat_action
        repeat_action(2, self._create_asset)
        repeat_action(0.6, self._move_asset)
        repeat_action(0.7, self._create_table)
        repeat_action(0.3, self._buy_plays)
        repeat_action(0.8, self._create_draw)

    async def _create_asset(self) -> None:
        """Creates a scarce asset, and a table whose pending plays reserve its supply."""
        issuer, player = self._random.sample(self._market.issuers, 2)
        outcomes = [
            {"weight": 1, "prize": {"amount": {"asset": 0, "amount": "40"}}},
            {"weight": 3, "prize": {"amount": {"asset": 0, "amount": "1"}}},
        ]
        supply_cap = str(self._random.choice([100, 400]))
        table = {"name": "Box", "kind": "fixed_odds", "asset": COIN, "price": "3"}
        play = {"table": 2, "count": 2, "asset": COIN, "total": "6", "recipient": player}
        steps = [
            Step(
                issuer,
                format_operation("create_asset", name="Écu", decimals=0, supply_cap=supply_cap),
            ),
            Step(
                issuer, format_operation("mint_asset", asset=0, amount="15", recipient=player), 0b1
            ),
            Step(issuer, format_operation("create_table", **table, outcomes=outcomes), 0b110),
            Step(player, format_operation("play", **play, min_stock=None), 0b1),
        ]
        transaction = self._workload.sign_group(steps[: self._random.choice([1, 3, 4, 4])])
        await self._workload.submit_concurrently([transaction])

    async def _move_asset(self) -> None:
        market, random = self._market, self._random
        asset_id = random.choice(
            [market.choose_currency(), self._workload.choose_market_id("assets")]
        )
        asset = await market.fetch_market_record("assets", asset_id) if asset_id else None
        issuer = asset["issuer"] if asset else self._workload.choose_account()
        holder, steps = random.choice([issuer, self._workload.choose_account()]), []
        for name in ("mint_asset", "mint_asset", "transfer_asset", "burn_asset"):
            amount = market.choose_mostly(random.choice([0, 1, 30, 70]), 2**64 - 1)
            fields: Json = {"asset": asset_id, "amount": str(amount)}
            if name != "burn_asset":
                fields["recipient"] = random.choice([holder, market.choose_recipient()])
            sender = random.choice([issuer] * 4 + [holder]) if name == "mint_asset" else holder
            steps.append(Step(sender, format_operation(name, **fields)))
        await market.submit_steps(steps)

    async def _find_prize_item(self) -> tuple[int, list[Json]]:
        """Returns a creator, and at most one prize with an item of that account."""
        item_id = self._workload.choose_item()
        item = await self._workload.fetch_item(item_id) if self._random.random() < 0.4 else None
        if item and item["owner"] in [{"account": each} for each in self._workload.funded_accounts]:
            return item["owner"]["account"], [{"item": item_id}]
        return self._random.choice(self._market.issuers), []

    async def _create_table(self) -> None:
        market, random = self._market, self._random
        creator, item_prizes = await self._find_prize_item()
        kind = "series" if item_prizes else random.choice(["series", "fixed_odds"])
        issuer = creator if creator in market.issuers else None
        prizes: list[Json] = ["nothing"]
        for _ in range(random.randint(1, 3)):
            asset_id = market.choose_currency()
            if issuer and kind == "fixed_odds":
                asset_id = market.choose_mostly(market.shared_assets[issuer], asset_id)
            amount = market.choose_mostly(random.randint(1, 90), random.choice([2**62, 2**63]))
            prizes.append({"amount": {"asset": asset_id, "amount": str(amount)}})
        if issuer and random.random() < 0.6:
            collection_id = market.shared_collections[issuer]
            prizes.append(
                {"edition": market.choose_mostly(collection_id, self._workload.choose_collection())}
            )
        outcomes = [{"weight": random.randint(1, 6), "prize": prize} for prize in prizes]
        outcomes += [{"weight": 1, "prize": prize} for prize in item_prizes]
        random.shuffle(outcomes)
        terms = {"name": "Cards", "kind": kind, "asset": market.choose_currency()}
        operation = format_operation(
            "create_table", **terms, price=market.choose_price(), outcomes=outcomes
        )
        await self._workload.submit_concurrently(
            [self._workload.sign_group([Step(creator, operation)])]
        )

    async def _buy_plays(self) -> None:
        """Sends purchases that together can exceed the stock, and sometimes closes the table."""
        market, random = self._market, self._random
        table_id = self._workload.choose_market_id("prize-tables")
        table = await market.fetch_market_record("prize-tables", table_id)
        if not table:
            operation = format_operation("close_table", table=table_id)
            await market.submit_steps([Step(self._workload.choose_account(), operation)])
            return
        steps = [self._build_play(table_id, table) for _ in range(3)]
        if random.random() < 0.3:
            sender = random.choice([table["creator"], self._workload.choose_account()])
            steps.append(Step(sender, format_operation("close_table", table=table_id)))
        await market.submit_steps(steps)

    def _build_play(self, table_id: int, table: Json) -> Step:
        market, random, player = self._market, self._random, self._workload.choose_account()
        count, outcome_index = random.choice([1, 1, 2, 3, 7, 32]), random.randrange(3)
        outcome_index += random.choice([0, TIES_OFFSET])
        stock_count = sum_stock(table, outcome_index, 5)
        min_stock = {"outcome_index": outcome_index, "count": stock_count + random.randint(0, 1)}
        operation = format_operation(
            "play",
            table=table_id,
            count=count,
            asset=market.choose_mostly(table["terms"]["asset"], market.choose_currency()),
            total=market.choose_total(table["terms"]["price"], count),
            recipient=random.choice([player, player, player, market.choose_recipient()]),
            min_stock=random.choice([None, None, None, min_stock]),
        )
        return Step(player, operation)

    async def _create_draw(self) -> None:
        """Creates a draw with assets or fixed odds, and buys tickets once it exists."""
        workload, market, random = self._workload, self._market, self._random
        creator, prizes = await self._find_prize_item()
        prizes += [
            format_amount(market.choose_currency(), random.choice([0, 1, 500, 500]))
            for _ in range(2)
        ]
        ticket_cap = random.choice([20, 20, 1000])
        has_fixed_odds, asset_id = random.random() < 0.5, market.choose_currency()
        tier = {
            "winner_count": 2,
            "amount": "13",
            "revenue_share_ppm": 0 if has_fixed_odds else 333_333,
        }
        rules: list[Json] = [
            {"prize_tier": tier},
            *random.choice([[], [{"min_ticket_count": ticket_cap}]]),
        ]
        rules += ["fixed_odds"] * has_fixed_odds + [{"asset": asset_id}] * (asset_id != COIN)
        terms = {
            "name": f"Gems {len(workload.transactions)}",
            "ticket_price": market.choose_price(),
            "ticket_cap": ticket_cap,
            "close_time_ms": market.choose_expiry(2000) + 3000,
            "prizes": prizes,
        }
        draw = {"terms": terms, "rules": rules}
        creation = Step(creator, {"create_draw_with_rules": draw})
        purchase = self._build_purchase(0, draw)._replace(reference_mask=0b1)
        created = await workload.submit_and_wait(workload.sign_group([creation, purchase]))
        if created:
            await market.submit_steps(
                [self._build_purchase(created["draw"], draw) for _ in range(4)]
            )

    def _build_purchase(self, draw_id: int, draw: Json) -> Step:
        market, ticket_count = self._market, self._random.randint(1, 5)
        operation = format_operation(
            "buy_tickets",
            draw=draw_id,
            ticket_count=ticket_count,
            asset=market.choose_mostly(get_draw_asset(draw["rules"]), market.choose_currency()),
            total=market.choose_total(draw["terms"]["ticket_price"], ticket_count),
        )
        return Step(self._workload.choose_account(), operation)
