"""Races groups, key changes, mints and purchases under draw rules against each other."""

import asyncio
from dataclasses import dataclass, field
from functools import partial

from audit.draws import index_rules
from audit.encoding import Json
from audit.groups import Signer, Step
from audit.record import get_time_ms
from audit.transactions import Transaction
from audit.workload import GENESIS_ACCOUNT_COUNT, UNKNOWN_ID, Workload

ROTATING_ACCOUNT_COUNT = 4


@dataclass
class RotatingAccount:
    """An account whose key changes throughout the run."""

    id: int
    previous_key: str
    recent_transactions: list[Transaction] = field(default_factory=list)


def format_transfer(recipient: int, amount: int) -> Json:
    return {"transfer": {"recipient": recipient, "amount": str(amount)}}


class MarketplaceWorkload:
    def __init__(self, workload: Workload) -> None:
        self._workload, self._random = workload, workload.random
        self._admission_keys = [workload.generate_key() for _ in range(2)]
        self._players: list[int] = []  # Accounts that were created without coins.
        self._rotating_accounts: list[RotatingAccount] = []

    async def create_accounts(self) -> None:
        creations = (self._workload.create_account(10**6) for _ in range(ROTATING_ACCOUNT_COUNT))
        for account_id in await asyncio.gather(*creations):
            self._rotating_accounts.append(
                RotatingAccount(account_id, self._workload.generate_key())
            )

    def start_writers(self) -> None:
        repeat_action = self._workload.repeat_action
        repeat_action(3, self._create_player)
        repeat_action(1, self._create_collection)
        repeat_action(0.5, self._mint_editions)
        repeat_action(0.2, self._trade_in_groups)
        repeat_action(0.8, self._create_draw)
        repeat_action(0.25, self._buy_tickets)
        repeat_action(3, self._send_rare_cases)
        repeat_action(0.5, self._send_malformed_group)
        for account in self._rotating_accounts:
            repeat_action(2, partial(self._rotate_key, account))

    def _forge_signature(self, transaction: Transaction) -> Transaction:
        """Signs the same body again, with an unrelated key for one of its signers."""
        keys = list(transaction.signer_keys)
        keys[self._random.randrange(len(keys))] = self._workload.generate_key()
        return self._workload.sign_body(transaction, keys)

    async def _send_malformed_group(self) -> None:
        """Sends a group with valid signatures that violates one rule of its form."""
        workload, sender, key = (
            self._workload,
            self._workload.choose_sponsor(),
            self._workload.generate_key(),
        )
        transfer = Step(sender, format_transfer(0, 1))
        key_transfer, reference = transfer._replace(signer=key), transfer._replace(reference_mask=1)
        creation = Step(sender, {"create_account": {"public_key": key, "amount": "1"}})
        recovery = Step(sender, {"recover_account": {"account": 0, "public_key": key}})
        mint = Step(sender, {"mint_editions": {"collection": 0, "count": 2, "recipient": 0}})
        groups = {
            "a key that acts before its assignment": [transfer, key_transfer, creation],
            "a recovery key that acts": [
                Step(sender, {"set_recovery_key": {"recovery_key": key}}),
                key_transfer,
            ],
            "a new key that does not sign": [Step(sender, {"change_key": {"public_key": key}})],
            "a recovery to a key that does not sign": [transfer, recovery],
            "a forward reference": [transfer, Step(sender, format_transfer(2, 1), 1), creation],
            "a reference to another kind": [Step(sender, {"mint_item": {"name": "a"}}), reference],
            "an operation after several editions": [mint, transfer],
            "an operation after a cancellation": [
                Step(sender, {"cancel_draw": {"draw": 0}}),
                transfer,
            ],
            "17 operations": [transfer] * 17,
        }
        violation = self._random.choice(list(groups))
        await workload.send_malformed_body(workload.build_group_body(groups[violation]), violation)

    async def _create_player(self) -> None:
        """Creates an account without coins, which acts and receives an item in the same group."""
        workload, sponsor = self._workload, self._workload.choose_sponsor()
        key = workload.generate_key()
        steps = [
            Step(sponsor, {"create_account": {"public_key": key, "amount": "0"}}),
            Step(key, {"set_recovery_key": {"recovery_key": workload.generate_key()}}),
            Step(sponsor, {"mint_item": {"name": "Starter pack"}}),
            Step(sponsor, {"transfer_item": {"item": 2, "recipient": 0}}, 0b11),
            Step(key, {"list_item": {"item": 2, "price": "10"}}, 0b1),
            Step(key, format_transfer(sponsor, self._random.choice([0, 0, 0, 1]))),
        ]
        transaction = workload.sign_group(steps)
        await self._workload.submit_concurrently([transaction])
        node = self._random.choice(workload.cluster.correct_indexed_nodes)
        if page := await workload.client.fetch_json(node, f"accounts?public_key={key}"):
            for entry in page["entries"]:
                workload.account_keys[entry["id"]] = key
                self._players.append(entry["id"])

    async def _rotate_key(self, account: RotatingAccount) -> None:
        """Races key changes against transactions that the replaced key signs in each role."""
        workload, random, sponsor = self._workload, self._random, self._workload.choose_sponsor()
        record = await self._workload.fetch_record(f"accounts/{account.id}")
        history = await self._workload.fetch_record(f"accounts/{account.id}/key-history")
        if not record or not history:
            return
        workload.known_versions["recovery", account.id] = history["recovery_version"]
        transactions = self._sign_in_each_role(account.id)
        if record["public_key"] != workload.account_keys[account.id]:
            account.previous_key = workload.account_keys[account.id]
            workload.account_keys[account.id] = record["public_key"]
            # The new key signs bodies again, which must still execute at most once.
            transactions += account.recent_transactions
            transactions += [workload.sign_body(each) for each in transactions[::2]]
        recovery_key = (record["key_change"] or {}).get("recovery_key") or workload.generate_key()
        new_key = account.previous_key if random.random() < 0.3 else workload.generate_key()
        other_key = workload.generate_key()
        change = Step(account.id, {"change_key": {"public_key": new_key}})
        recovery = Step(
            sponsor, {"recover_account": {"account": account.id, "public_key": other_key}}
        )
        replacement = {"recovery_key": None if random.random() < 0.2 else workload.generate_key()}
        recovery_change = Step(account.id, {"set_recovery_key": replacement})
        groups: list[tuple[list[Step], list[Signer]]] = [
            ([change], [new_key]),
            ([change, Step(new_key, format_transfer(UNKNOWN_ID, 1))], []),
            ([recovery, Step(other_key, format_transfer(sponsor, 1))], [recovery_key]),
            ([recovery], [other_key]),
            ([recovery_change], [recovery_key]),
            ([recovery_change], []),
        ]
        for steps, cosigners in random.sample(groups, 3):
            transactions.append(workload.sign_group(steps, cosigners=cosigners))
        await asyncio.gather(
            self._workload.submit_concurrently(transactions), self._use_key(account)
        )
        node = random.choice(workload.cluster.correct_indexed_nodes)
        query = random.choice([f"public_key={new_key}", f"recovery_key={recovery_key}"])
        await workload.client.fetch_json(node, f"accounts?{query}")

    async def _use_key(self, account: RotatingAccount) -> None:
        """Keeps signing with the last known key while a change of it becomes final."""
        account.recent_transactions = []
        for _ in range(3):
            await asyncio.sleep(self._random.uniform(0, 0.4))
            transactions = self._sign_in_each_role(account.id)
            account.recent_transactions += transactions
            await self._workload.submit_to_random_nodes(transactions)

    def _sign_in_each_role(self, account_id: int) -> list[Transaction]:
        """Returns transactions with `account_id` as the sender, as a cosigner and as the payer."""
        sponsor, sign_group = self._workload.choose_sponsor(), self._workload.sign_group
        debit = Step(account_id, format_transfer(sponsor, 3))
        credit = Step(sponsor, format_transfer(account_id, 2))
        return [sign_group([debit]), sign_group([credit, debit]), sign_group([credit], account_id)]

    async def _create_collection(self) -> None:
        issuer = self._workload.choose_account()
        terms = {
            "name": f"Série {len(self._workload.transactions)}",
            "supply_cap": self._random.choice([4, 12, 20]),
            "metadata": self._workload.generate_document(),
            "royalty_ppm": self._random.choice([0, 25_000, 333_333, 1_000_000]),
        }
        steps = [
            Step(issuer, {"create_collection": terms}),
            Step(
                issuer, {"mint_editions": {"collection": 0, "count": 1, "recipient": issuer}}, 0b1
            ),
            Step(issuer, {"list_item": {"item": 1, "price": "77"}}, 0b1),
        ]
        step_count = self._random.randint(1, len(steps))
        await self._workload.submit_concurrently([self._workload.sign_group(steps[:step_count])])

    async def _mint_editions(self) -> None:
        """Sends mints that each fit the supply cap, and that together can exceed it."""
        workload, collection_id = self._workload, self._workload.choose_collection()
        collection = await self._workload.fetch_record(f"collections/{collection_id}")
        issuer = collection["issuer"] if collection else workload.choose_account()
        transactions = []
        for sender in [issuer] * 5 + [workload.choose_account()]:
            mint = {
                "collection": collection_id,
                "count": self._random.randint(1, 4),
                "recipient": workload.choose_account()
                if self._random.random() < 0.9
                else UNKNOWN_ID,
            }
            transactions.append(workload.sign_group([Step(sender, {"mint_editions": mint})]))
        await self._workload.submit_concurrently(transactions)

    async def _trade_in_groups(self) -> None:
        """Sends conflicting swaps and sales of two items. Some have an operation that must fail."""
        workload, random = self._workload, self._random
        item_id, other_item_id = random.sample(range(workload.item_count)[-40:], 2)
        records = [await self._workload.fetch_item(each) for each in (item_id, other_item_id)]
        owners = [
            each["owner"]["account"] for each in records if each and "account" in each["owner"]
        ]
        if len(owners) < 2 or not set(owners) <= workload.account_keys.keys():
            return
        seller, buyer = owners
        offer = {"item": item_id, "price": str(random.choice([0, 1, 39, 77, 1001, 1001]))}
        gift = Step(seller, {"transfer_item": {"item": item_id, "recipient": buyer}})
        return_gift = Step(buyer, {"transfer_item": {"item": other_item_id, "recipient": seller}})
        payment = Step(buyer, format_transfer(seller, random.choice([0, 50, 50])))
        commission = Step(buyer, format_transfer(self._workload.choose_sponsor(), 5))
        sale = [Step(seller, {"list_item": offer}), Step(buyer, {"buy_item": offer})]
        # The seller sells a new item that has no royalty, and adds the first item as a gift.
        new_item_offer = offer | {"item": 0}
        bundle = [
            Step(seller, {"mint_item": {"name": "Voucher"}}),
            Step(seller, {"list_item": new_item_offer}, 0b1),
            Step(buyer, {"buy_item": new_item_offer}, 0b1),
            gift,
        ]
        payers = random.sample(workload.funded_accounts, 13)
        groups = [
            [gift, return_gift],
            [*sale, commission],
            [*sale, return_gift],
            [*sale, payment],
            [gift, payment],
            [payment, gift],
            bundle,
            [gift, *(Step(payer, format_transfer(buyer, 1)) for payer in payers), return_gift],
        ]
        transactions = []
        for steps in random.sample(groups, 2):
            if steps is not bundle and random.random() < 0.25:
                overdraft = Step(buyer, format_transfer(seller, 2**64 - 1))
                steps.insert(random.randint(0, len(steps)), overdraft)
            transaction = workload.sign_group(
                steps, random.choice([None, self._workload.choose_sponsor()])
            )
            is_forged = random.random() < 0.1
            transactions.append(self._forge_signature(transaction) if is_forged else transaction)
        await self._workload.submit_concurrently(transactions)

    async def _create_draw(self) -> None:
        workload, random = self._workload, self._random
        ticket_cap = random.choice([12, 12, 200])
        tiers = [
            {
                "winner_count": random.randint(1, ticket_cap // 4),
                "amount": str(random.choice([0, 13])),
                "revenue_share_ppm": random.choice([0, 70_001, 333_333]),
            }
            for _ in range(random.randint(1, 3))
        ]
        optional_rules = [
            {"account_limit": random.randint(3, 5)},
            {"min_ticket_count": random.choice([8, ticket_cap, ticket_cap])},
            "fixed_date",
            {"admission_key": random.choice(self._admission_keys)},
            {"document": self._workload.generate_document()},
        ]
        rules: list[Json] = [{"prize_tier": tier} for tier in tiers]
        rules += [rule for rule in optional_rules if random.random() < 0.5]
        random.shuffle(rules)
        creator, item_id = workload.choose_account(), workload.choose_item()
        prizes: list[Json] = random.choice([[], [{"coins": "500"}]])
        item = await self._workload.fetch_item(item_id)
        if item and item["owner"] in [{"account": each} for each in workload.funded_accounts]:
            creator = item["owner"]["account"]
            prizes += random.choice([[], [], [{"item": item_id}]])
        terms = {
            "name": f"Tiers {len(workload.transactions)}",
            "ticket_price": str(random.choice([0, 7, 101])),
            "ticket_cap": ticket_cap,
            "close_time_ms": int(get_time_ms()) + random.randint(3000, 6000),
            "prizes": prizes,
        }
        steps = [Step(creator, {"create_draw_with_rules": {"terms": terms, "rules": rules}})]
        # A purchase in the creating group gives most refunded draws a buyer to refund.
        if random.random() < 0.8:
            purchase = {"buy_tickets": {"draw": 0, "ticket_count": 2}}
            steps.append(Step(self._workload.choose_sponsor(), purchase, 0b1))
        transaction = workload.sign_group(steps, cosigners=[*self._admission_keys])
        await self._workload.submit_concurrently([transaction])

    async def _send_rare_cases(self) -> None:
        """Causes a refund and a royalty, which the random writers can miss in a short run."""
        issuer, seller, buyer = self._random.sample(range(GENESIS_ACCOUNT_COUNT), 3)
        terms = {
            "name": "Refund",
            "ticket_price": "7",
            "ticket_cap": 2000,
            "close_time_ms": int(get_time_ms()) + 6000,
            "prizes": [{"coins": "500"}],
        }
        draw = {"terms": terms, "rules": [{"min_ticket_count": 2000}]}
        collection = {
            "name": "Royalty",
            "supply_cap": 4,
            "metadata": self._workload.generate_document(),
            "royalty_ppm": 25_000,
        }
        mint = {"collection": 0, "count": 1, "recipient": seller}
        offer = {"item": 1, "price": "1001"}
        groups = [
            [
                Step(issuer, {"create_draw_with_rules": draw}),
                Step(buyer, {"buy_tickets": {"draw": 0, "ticket_count": 2}}, 0b1),
            ],
            [
                Step(issuer, {"create_collection": collection}),
                Step(issuer, {"mint_editions": mint}, 0b1),
                Step(seller, {"list_item": offer}, 0b1),
                Step(buyer, {"buy_item": offer}, 0b1),
            ],
        ]
        await self._workload.submit_concurrently(
            [self._workload.sign_group(steps) for steps in groups]
        )

    async def _buy_tickets(self) -> None:
        """Sends one account's purchases that each fit its limit, and together can exceed it."""
        workload, random, draw_id = self._workload, self._random, self._workload.choose_draw()
        draw = await self._workload.fetch_record(f"draws/{draw_id}")
        if not draw or not draw["rules"]:
            return
        admission_key = index_rules(draw["rules"]).get("admission_key")
        buyers = [workload.choose_account()] * 3 + [workload.choose_account()]
        transactions = []
        for buyer in buyers + random.sample(self._players, min(1, len(self._players))):
            purchase = {"draw": draw_id, "ticket_count": random.randint(1, 3)}
            total = int(draw["terms"]["ticket_price"]) * purchase["ticket_count"]
            total = (total + (random.random() < 0.1)) % 2**64
            steps = [
                Step(buyer, {"buy_tickets": purchase}),
                Step(buyer, {"buy_tickets_with_total": purchase | {"total": str(total)}}),
            ]
            cosigners: list[Signer] = [*random.sample(self._admission_keys, random.randint(0, 1))]
            if admission_key and random.random() < 0.8:
                cosigners = [admission_key]
            payer = self._workload.choose_sponsor() if buyer in self._players else None
            steps = random.sample(steps, random.choice([1, 1, 2]))
            transaction = workload.sign_group(steps, payer, cosigners)
            is_forged = random.random() < 0.05
            transactions.append(self._forge_signature(transaction) if is_forged else transaction)
        await self._workload.submit_concurrently(transactions)
