"""Creates grants, and races their scoped keys against their budgets and their revocation."""

import asyncio
from dataclasses import replace

from audit.draws import get_draw_asset
from audit.encoding import PERMISSIONS, Json
from audit.grants import DEFAULT_GRANT_STATUS, MAX_GRANT_COUNT
from audit.groups import Step
from audit.market_client import MarketClient, format_operation
from audit.marketplace_workload import format_transfer
from audit.state import COIN
from audit.workload import UNKNOWN_ID

GROUP_GRANT_COUNT = MAX_GRANT_COUNT // 2


class GrantWorkload:
    def __init__(self, market: MarketClient) -> None:
        self._market, self._workload, self._random = market, market.workload, market.random

    def start_writers(self) -> None:
        repeat_action = self._workload.repeat_action
        repeat_action(0.3, self._create_and_use_grant)
        repeat_action(6, self._exceed_grant_limit)
        repeat_action(2, self._send_malformed_transaction)

    async def _fetch_version(self, account_id: int) -> str:
        response = await self._workload.fetch_record(f"accounts/{account_id}/grant-status")
        return str(((response and response["record"]) or DEFAULT_GRANT_STATUS)["version"])

    def _build_terms(self, account_id: int) -> Json:
        market, random = self._market, self._random
        kinds: list[Json] = [{"spending": each} for each in sorted(market.shared_assets.values())]
        kinds.append("items")
        if account_id in market.issuers:
            kinds.append({"minting": market.shared_assets[account_id]})
            kinds.append({"editions": market.shared_collections[account_id]})
        budgets = [
            {"kind": {"spending": COIN}, "amount": str(random.choice([30, 150, 3000, 3000]))}
        ]
        budgets += [
            {"kind": kind, "amount": str(random.choice([1, 100, 3000, 3000]))}
            for kind in kinds
            if random.random() < 0.9
        ]
        counterparties = [
            *random.sample(self._workload.funded_accounts, 12),
            market.choose_recipient(),
        ]
        return {
            "public_key": self._workload.generate_key(),
            "expiry_time_ms": market.choose_expiry(random.choice([4000, 40_000, 40_000])),
            "permissions": [each for each in PERMISSIONS if random.random() < 0.9] or ["play"],
            "budgets": budgets,
            "counterparties": counterparties + random.choice([[], *[market.issuers] * 4]),
        }

    async def _create_and_use_grant(self) -> None:
        """The keys of some of the accounts change meanwhile."""
        workload, market, random = self._workload, self._market, self._random
        account_id = random.choice(
            [workload.choose_account()] * 3
            + [workload.choose_key_holder(), random.choice(market.issuers)]
        )
        terms, version = self._build_terms(account_id), await self._fetch_version(account_id)
        creation = Step(account_id, format_operation("create_grant", terms=terms, version=version))
        if not (created := await workload.submit_and_wait(workload.sign_group([creation]))):
            return
        scoped_key = {"grant": created["grant"], "public_key": terms["public_key"]}
        if random.random() < 0.5:
            market.scoped_keys[account_id] = scoped_key
            await self._use_permissions(account_id, scoped_key, terms)
        else:
            await self._race_payments(creation, scoped_key)

    async def _use_permissions(self, account_id: int, scoped_key: Json, terms: Json) -> None:
        """Uses the permissions that the other writers rarely need."""
        workload, market, random = self._workload, self._market, self._random
        issuer = account_id if account_id in market.issuers else random.choice(market.issuers)
        units = {"asset": market.shared_assets[issuer], "amount": "2"}
        mint = {
            "collection": market.shared_collections[issuer],
            "count": 1,
            "recipient": account_id,
        }
        operations = [format_operation("burn_asset", **units)]
        if issuer == account_id:
            operations += [
                format_operation("mint_asset", **units, recipient=issuer),
                {"mint_editions": mint},
            ]
        items = await workload.fetch_list(f"accounts/{account_id}/items")
        for item in random.sample(items, min(1, len(items))):
            workload.known_versions["item", item["id"]] = item["version"]
            gift = {"item": item["id"], "recipient": random.choice(terms["counterparties"])}
            listing = {"item": item["id"], "price": market.choose_price()}
            operations.append(random.choice([{"transfer_item": gift}, {"list_item": listing}]))
        operations += await self._build_purchases(account_id)
        bodies = (
            workload.build_group_body([Step(account_id, operation)], scoped_key=scoped_key)
            for operation in operations
        )
        await workload.submit_concurrently([workload.sign_body(body) for body in bodies])

    async def _build_purchases(self, account_id: int) -> list[Json]:
        """Buys an item, a ticket and a play. Some of the records do not exist, or have left the state."""

        async def choose_entry(path: str, query: str, default: Json) -> Json:
            entry = self._random.choice(await self._workload.fetch_list(path, query) or [default])
            return self._market.choose_mostly(
                entry, entry | {"id": self._random.choice([0, UNKNOWN_ID])}
            )

        item, draw, table = await asyncio.gather(
            choose_entry("listings", "max_price=77", {"id": 0, "price": "1"}),
            choose_entry(
                "draws", "status=open", {"id": 0, "terms": {"ticket_price": "1"}, "rules": []}
            ),
            choose_entry(
                "prize-tables", "status=open", {"id": 0, "terms": {"asset": COIN, "price": "1"}}
            ),
        )
        tickets = {"draw": draw["id"], "ticket_count": 1, "asset": get_draw_asset(draw["rules"])}
        play = {"table": table["id"], "count": 1, "asset": table["terms"]["asset"]}
        return [
            {"buy_item": {"item": item["id"], "price": item["price"]}},
            format_operation("buy_tickets", **tickets, total=draw["terms"]["ticket_price"]),
            format_operation(
                "play", **play, total=table["terms"]["price"], recipient=account_id, min_stock=None
            ),
        ]

    async def _race_payments(self, creation: Step, scoped_key: Json) -> None:
        """Sends payments that each fit a budget and together can exceed it, beside a revocation."""
        workload, market, random = self._workload, self._market, self._random
        account_id = int(creation.signer)
        bodies = [
            (account_id, scoped_key),
            (workload.choose_account(), scoped_key),
            (account_id, scoped_key | {"public_key": workload.generate_key()}),
        ]
        transactions = []
        for sender, extension in random.choices(bodies, weights=(12, 1, 1), k=5):
            payment = Step(
                sender, format_transfer(random.choice(market.issuers), random.choice([9, 49]))
            )
            payer = random.choice([None, None, workload.choose_sponsor()])
            body = workload.build_group_body([payment], payer, scoped_key=extension)
            transactions.append(workload.sign_body(body))
        grant_ids = [scoped_key["grant"], random.randint(0, scoped_key["grant"]), UNKNOWN_ID]
        revocations = [
            *(format_operation("revoke_grant", grant=grant_id) for grant_id in grant_ids),
            format_operation("revoke_all_grants"),
        ]
        # The second creation states the version that a revocation replaces.
        steps = [Step(account_id, random.choice(revocations)), creation]
        transactions += [workload.sign_group([step]) for step in steps[: random.randint(0, 2)]]
        await workload.submit_concurrently(transactions)

    async def _exceed_grant_limit(self) -> None:
        workload, account_id = self._workload, self._workload.funded_accounts[0]
        terms = self._build_terms(account_id) | {"budgets": [], "counterparties": []}
        terms["expiry_time_ms"] = self._market.choose_expiry(1000) + 4000
        version = await self._fetch_version(account_id)
        creation = Step(account_id, format_operation("create_grant", terms=terms, version=version))
        groups = [workload.sign_group([creation] * GROUP_GRANT_COUNT) for _ in range(3)]
        await asyncio.gather(*map(workload.submit_and_wait, groups))
        revocation = Step(account_id, format_operation("revoke_all_grants"))
        await workload.submit_and_wait(workload.sign_group([revocation]))

    async def _send_malformed_transaction(self) -> None:
        """Signs what no permission covers with the scoped key of a grant."""
        workload, random = self._workload, self._random
        if not self._market.scoped_keys:
            return
        sender, scoped_key = random.choice(list(self._market.scoped_keys.items()))
        key = scoped_key["public_key"]
        grant = {"terms": self._build_terms(sender), "version": "0"}
        commission = {"recipient": 0, "share_ppm": 1}
        listing = {"asset": COIN, "price": "1", "expiry_time_ms": None, "commission": commission}
        play = {"table": 0, "count": 1, "asset": COIN, "total": "1", "recipient": sender + 1}
        cases = {
            "a further operation": [format_transfer(0, 1)] * 2,
            "a channel": [format_transfer(0, 1)],
            "a new grant": [format_operation("create_grant", **grant)],
            "a recovery key": [{"set_recovery_key": {"recovery_key": key}}],
            "a commission": [format_operation("list_item", item=0, listing=listing)],
            "a play for another account": [format_operation("play", **play, min_stock=None)],
            "tickets without a total": [{"buy_tickets": {"draw": 0, "ticket_count": 1}}],
        }
        violation = random.choice(list(cases))
        steps = [Step(sender, operation) for operation in cases[violation]]
        body = workload.build_group_body(steps, scoped_key=scoped_key)
        if violation == "a channel":
            channel = {"channel": {"account": sender, "channel": 9, "number": 0}}
            body = replace(body, extensions=[{"preconditions": [channel]}, *body.extensions])
        await workload.send_malformed_body(body, f"a scoped key with {violation}")
