"""Races purchases of listings with terms, and the acceptance and cancellation of offers."""

import asyncio

from audit.encoding import Json
from audit.groups import Step
from audit.market_client import ROYALTY_PPM, MarketClient, format_operation
from audit.sales import compute_proceeds
from audit.state import COIN
from audit.workload import UNKNOWN_ID


class SalesWorkload:
    def __init__(self, market: MarketClient) -> None:
        self._market, self._workload, self._random = market, market.workload, market.random

    def start_writers(self) -> None:
        repeat_action = self._workload.repeat_action
        repeat_action(0.4, self._sell_listing)
        repeat_action(0.4, self._fill_offer)
        repeat_action(0.7, self._sell_in_group)
        repeat_action(2, self._send_rare_cases)

    async def _find_items(self) -> tuple[int, list[Json]]:
        """Returns a shared collection, and up to three of its items that funded accounts own."""
        workload, market = self._workload, self._market
        issuer = self._random.choice(market.issuers)
        collection_id = market.shared_collections[issuer]
        page = await workload.fetch_list(f"collections/{collection_id}/items")
        owners = [{"account": each} for each in workload.funded_accounts]
        candidates = [item for item in page if item["owner"] in owners]
        if len(candidates) < 20:
            mint = {"collection": collection_id, "count": 2, "recipient": workload.choose_account()}
            await workload.submit_to_random_nodes(
                [market.sign_step(Step(issuer, {"mint_editions": mint}))]
            )
        chosen = self._random.sample(candidates, min(3, len(candidates)))
        workload.known_versions |= {("item", item["id"]): item["version"] for item in chosen}
        return collection_id, chosen

    def _build_listing(self) -> Json:
        market = self._market
        return {
            "asset": market.choose_currency(),
            "price": market.choose_price(),
            "expiry_time_ms": self._random.choice([None, market.choose_expiry(4000)]),
            "commission": market.choose_commission(),
        }

    def _build_offer(self, target: Json) -> Json:
        market = self._market
        return {
            "target": target,
            "asset": market.choose_currency(),
            "price": market.choose_price(),
            "quantity": 1 if "item" in target else self._random.randint(1, 4),
            "expiry_time_ms": market.choose_expiry(6000),
            "commission": market.choose_commission(),
        }

    async def _sell_listing(self) -> None:
        """Lists an item, and then races three buyers and its owner, around the expiry."""
        market, (_, items) = self._market, await self._find_items()
        if not items:
            return
        item_id, owner, listing = (
            items[0]["id"],
            items[0]["owner"]["account"],
            self._build_listing(),
        )
        operation = format_operation("list_item", item=item_id, listing=listing)
        if not await self._workload.submit_and_wait(market.sign_step(Step(owner, operation))):
            return
        await self._workload.fetch_item(item_id)
        owner_operations = [
            format_operation("list_item", item=item_id, listing=self._build_listing()),
            {"list_item": {"item": item_id, "price": listing["price"]}},
            {"cancel_listing": {"item": item_id}},
            {"transfer_item": {"item": item_id, "recipient": market.choose_recipient()}},
            {"burn_item": {"item": item_id}},
        ]
        steps = [Step(owner, self._random.choice(owner_operations))] * (self._random.random() < 0.5)
        for _ in range(3):
            asset_id = market.choose_mostly(listing["asset"], market.choose_currency())
            price = market.choose_mostly(listing["price"], market.choose_price())
            purchase = format_operation("buy_item", item=item_id, asset=asset_id, price=price)
            plain_purchase = {"buy_item": {"item": item_id, "price": price}}
            steps.append(
                Step(
                    self._workload.choose_account(), market.choose_mostly(purchase, plain_purchase)
                )
            )
        await asyncio.sleep(self._random.random())
        await market.submit_steps(steps)

    def _build_acceptance(self, offer_id: int, terms: Json, item_id: int, royalty_ppm: int) -> Json:
        market, proceeds = self._market, max(0, compute_proceeds(terms, royalty_ppm))
        return format_operation(
            "accept_offer",
            offer=offer_id,
            item=item_id,
            asset=market.choose_mostly(terms["asset"], market.choose_currency()),
            proceeds=str(market.choose_mostly(proceeds, proceeds + 1)),
        )

    async def _fill_offer(self) -> None:
        """Creates an offer, and then races three sellers and its cancellation."""
        market, random, bidder = self._market, self._random, self._workload.choose_account()
        collection_id, items = await self._find_items()
        if not items:
            return
        target = random.choice([{"collection": collection_id}, {"item": items[0]["id"]}])
        terms = self._build_offer(market.choose_mostly(target, dict.fromkeys(target, UNKNOWN_ID)))
        creation = market.sign_step(Step(bidder, format_operation("create_offer", **terms)))
        if not (created := await self._workload.submit_and_wait(creation)):
            return
        steps = []
        for item in items[: random.randint(0, 3)]:
            owner = item["owner"]["account"]
            royalty_ppm = 0 if owner == item["issuer"] else ROYALTY_PPM
            steps.append(
                Step(
                    owner, self._build_acceptance(created["offer"], terms, item["id"], royalty_ppm)
                )
            )
        gift = {"item": items[-1]["id"], "recipient": market.choose_recipient()}
        steps.append(Step(items[-1]["owner"]["account"], {"transfer_item": gift}))
        if random.random() < 0.5:
            sender = random.choice([bidder, bidder, self._workload.choose_account()])
            steps.append(Step(sender, format_operation("cancel_offer", offer=created["offer"])))
        await asyncio.sleep(random.random())
        await market.submit_steps(steps)

    async def _send_rare_cases(self) -> None:
        """Causes a commission, a return of stock and two failures that the other writers rarely do."""
        workload, market = self._workload, self._market
        issuer, seller, buyer = self._random.sample(market.issuers, 3)
        asset_id, collection_id = market.shared_assets[issuer], market.shared_collections[issuer]
        price = {"asset": self._random.choice([COIN, asset_id]), "price": "1001"}
        terms = {
            "expiry_time_ms": market.choose_expiry(1000) + 10_000,
            "commission": {"recipient": issuer, "share_ppm": 25_000},
        }
        mint = Step(
            issuer,
            {"mint_editions": {"collection": collection_id, "count": 1, "recipient": seller}},
        )
        offer = {"target": {"collection": collection_id}, **price, "quantity": 1, **terms}
        bid = Step(buyer, format_operation("create_offer", **offer))
        outcomes = [{"weight": 2, "prize": {"amount": {"asset": asset_id, "amount": "7"}}}]
        table = {"name": "Unsold", "kind": "series", **price, "outcomes": outcomes}
        groups = [
            [
                mint,
                Step(seller, format_operation("list_item", item=0, listing=price | terms), 0b1),
                Step(buyer, format_operation("buy_item", item=0, **price), 0b1),
            ],
            [bid, mint, Step(seller, self._build_acceptance(0, offer, 1, ROYALTY_PPM), 0b11)],
            [bid, Step(seller, format_operation("cancel_offer", offer=0), 0b1)],
            [
                Step(issuer, format_operation("create_table", **table)),
                Step(issuer, format_operation("close_table", table=0), 0b1),
            ],
        ]
        await workload.submit_concurrently([workload.sign_group(steps) for steps in groups])

    async def _sell_in_group(self) -> None:
        """Sells a new edition privately, often with a further payment that avoids the royalty."""
        workload, market, random = self._workload, self._market, self._random
        issuer = random.choice(market.issuers)
        seller, buyer = random.sample(workload.funded_accounts, 2)
        asset_id, collection_id = market.shared_assets[issuer], market.shared_collections[issuer]
        listing, offer = self._build_listing(), self._build_offer({"collection": collection_id})
        for terms in (listing, offer):
            if terms["commission"] and random.random() < 0.3:
                terms["commission"]["recipient"] = seller
        table = {"name": "Gift", "kind": "series", "asset": asset_id, "price": "5"}
        outcomes = [{"weight": 1, "prize": {"item": 0}}]
        play = {"table": 1, "count": 1, "asset": asset_id, "total": "5", "recipient": buyer}
        sales = [
            [
                Step(seller, format_operation("list_item", item=0, listing=listing), 0b1),
                Step(
                    buyer,
                    format_operation(
                        "buy_item", item=0, asset=listing["asset"], price=listing["price"]
                    ),
                    0b1,
                ),
            ],
            [
                Step(buyer, format_operation("create_offer", **offer)),
                Step(seller, self._build_acceptance(1, offer, 0, ROYALTY_PPM), 0b11),
            ],
            [
                Step(seller, format_operation("create_table", **table, outcomes=outcomes), 0b10),
                Step(buyer, format_operation("play", **play, min_stock=None), 0b1),
            ],
        ]
        payment = {"asset": asset_id, "amount": str(random.choice([0, 9])), "recipient": seller}
        endings = [
            Step(buyer, format_operation("transfer_asset", **payment)),
            Step(issuer, format_operation("mint_asset", **payment)),
        ]
        mint = {"collection": collection_id, "count": 1, "recipient": seller}
        (sale,) = random.choices(sales, weights=(3, 3, 1))
        steps = [
            Step(issuer, {"mint_editions": mint}),
            *sale,
            *random.sample(endings, random.randint(0, 1)),
        ]
        await workload.submit_concurrently([workload.sign_group(steps)])
