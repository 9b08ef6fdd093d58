"""Checks the market's promises on the signed transactions and their proven results.

These use none of the model's rules of execution. They read its records, which give the certified
roots of every height.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TypeAlias

from audit.chain import Chain
from audit.draws import get_draw_asset, index_rules, list_prizes
from audit.encoding import Json, split_operation, split_variant
from audit.grants import FEE_BUDGET, get_budget, list_counterparties, measure_usage
from audit.invariant_checks import (
    AppliedOperation,
    find_operations,
    list_executed_transactions,
    resolve_operations,
    sum_held_units,
)
from audit.prize_stock import sample_outcome, sum_series_stock
from audit.record import Record
from audit.sales import compute_commission, get_sale_terms
from audit.state import COIN
from audit.transactions import Transaction

# Amounts by height, account and asset.
Payments: TypeAlias = Counter[tuple[int, int, int]]


def index_creations(record: Record, chain: Chain, name: str) -> dict[int, AppliedOperation]:
    """Returns the applied operations `name` by the ID that each created."""
    operations = find_operations(record, chain, name)
    return {split_variant(each.created)[1]: each for each in operations}


def group_by_height(operations: Iterator[AppliedOperation]) -> dict[int, list[AppliedOperation]]:
    groups = defaultdict(list)
    for operation in operations:
        groups[operation.height].append(operation)
    return groups


def compare_credits(chain: Chain, cause: str, expected: Payments) -> Iterator[str]:
    credits: Payments = Counter()
    for height, block in enumerate(chain.blocks):
        for change in block.results.balance_changes:
            if change.cause == cause and change.amount > 0:
                credits[height, change.account, change.asset] += change.amount
    for key in sorted(credits.keys() | expected.keys()):
        if credits[key] != expected[key]:
            yield f"{cause} at height, account and asset {key} is {credits[key]}, expected {expected[key]}"


def check_asset_conservation(record: Record, chain: Chain) -> Iterator[str]:
    """At each height, the units that the issuer has created and nobody has burned are the
    asset's `supply`, are within its cap, and are in holdings and escrows."""
    creations = index_creations(record, chain, "create_asset")
    tables = index_creations(record, chain, "create_table")
    operations = group_by_height(find_operations(record, chain, "mint_asset", "burn_asset"))
    supplies: Counter[int] = Counter()
    for height, block in enumerate(chain.blocks):
        changes = [
            (
                each.sender,
                each.fields["asset"],
                int(each.fields["amount"]),
                each.name == "mint_asset",
            )
            for each in operations[height]
        ]
        for settled in block.results.market["settled-plays"]:
            table = tables[settled["play"]["table"]]
            prizes = (each["prize"] or {} for each in settled["results"])
            for prize in filter(None, (each.get("asset") for each in prizes)):
                if table.fields["kind"] == "fixed_odds":
                    changes.append((table.sender, prize["asset"], int(prize["amount"]), True))
        for sender, asset_id, amount, is_mint in changes:
            supplies[asset_id] += amount if is_mint else -amount
            if is_mint and sender != creations[asset_id].sender:
                yield f"account {sender} minted, but is not the issuer of asset {asset_id}"
        held_units = sum_held_units(block.results)
        for asset_id, asset in enumerate(block.results.market["assets"], 1):
            supply, prefix = supplies[asset_id], f"asset {asset_id} at height {height}"
            if int(asset["supply"]) != supply:
                yield f"{prefix} has the supply {asset['supply']}, expected {supply}"
            if held_units[asset_id] != supply:
                yield f"{prefix} has {held_units[asset_id]} units in holdings and escrows, expected {supply}"
            if supply > int(creations[asset_id].fields["supply_cap"] or 2**64 - 1):
                yield f"{prefix} has the supply {supply}, which exceeds its supply_cap"


def describe_prize(prize: Json, chain: Chain, height: int) -> Json:
    """Returns a paid prize in the form of a table's terms. A new item becomes its `edition`."""
    if prize is None:
        return "nothing"
    if "item" not in prize:
        return {"amount": prize.get("asset") or {"asset": COIN, "amount": prize["coins"]}}
    if prize["item"] < len(chain.blocks[height - 1].results.tables["items"]):
        return prize
    edition = chain.blocks[height].results.tables["items"][prize["item"]]["edition"]
    return {"edition": edition["collection"]} if edition else None


def check_plays(record: Record, chain: Chain) -> Iterator[str]:
    """The next block settles each play once, with the prize that its beacon selects from the
    signed terms. A closed series returns what no play has won."""
    tables = index_creations(record, chain, "create_table")
    counts = {
        table_id: [outcome["weight"] for outcome in table.fields["outcomes"]]
        for table_id, table in tables.items()
    }
    plays = group_by_height(find_operations(record, chain, "play"))
    closings = group_by_height(find_operations(record, chain, "close_table"))
    prize_payments: Payments = Counter()
    refunds: Payments = Counter()
    for height, block in enumerate(chain.blocks[1:], 1):
        settled_plays, purchases = block.results.market["settled-plays"], plays[height - 1]
        if len(settled_plays) != len(purchases):
            yield f"block {height} settled {len(settled_plays)} purchases, expected {len(purchases)}"
        randomness = bytes.fromhex(block.beacon["randomness"])
        outcomes: dict[int, list[int]] = defaultdict(list)  # By table, in order of position.
        for purchase, settled in zip(purchases, settled_plays, strict=False):
            table_id, recipient = purchase.fields["table"], purchase.fields["recipient"]
            terms, first_position = tables[table_id].fields, len(outcomes[table_id])
            indices = [
                sample_outcome(randomness, table_id, terms["kind"], counts[table_id], position)
                for position in range(first_position, first_position + purchase.fields["count"])
            ]
            outcomes[table_id] += indices
            prizes = [terms["outcomes"][index]["prize"] for index in indices]
            for amount in (each["amount"] for each in prizes if "amount" in each):
                prize_payments[height, recipient, amount["asset"]] += int(amount["amount"])
            expected = {"recipient": recipient, "outcomes": indices, "prizes": prizes}
            yield from compare_settlement(purchase, settled, expected, chain)
        for table_id, indices in outcomes.items():
            if tables[table_id].fields["kind"] == "series":
                counts[table_id] = [
                    count - indices.count(index) for index, count in enumerate(counts[table_id])
                ]
                if min(counts[table_id]) < 0:
                    yield f"series {table_id} paid more than its stock at height {height}"
        for table_id in (each.fields["table"] for each in closings[height - 1]):
            table = tables[table_id]
            stock = sum_series_stock(table.fields, counts[table_id])
            for (kind, asset_id), amount in stock.items():
                if kind == "asset" and table.fields["kind"] == "series":
                    refunds[height, table.sender, asset_id] += amount
    yield from compare_credits(chain, "play_prize", prize_payments)
    yield from compare_credits(chain, "table_escrow", refunds)


def compare_settlement(
    purchase: AppliedOperation, settled: Json, expected: Json, chain: Chain
) -> Iterator[str]:
    results, height = settled["results"], purchase.height + 1
    prizes = [describe_prize(result["prize"], chain, height) for result in results]
    actual = {
        "recipient": settled["play"]["recipient"],
        "outcomes": [result["outcome_index"] for result in results],
        # An item that was burned in the settling block no longer has its edition.
        "prizes": [each or other for each, other in zip(prizes, expected["prizes"], strict=False)],
    }
    for name, value in actual.items():
        if value != expected[name]:
            yield f"the play in {purchase.transaction.id} has the {name} {value}, expected {expected[name]}"


def check_sales(record: Record, chain: Chain) -> Iterator[str]:
    """A sale has the signed asset, price and commission, and precedes the expiry. An offer buys
    at most its quantity, and its remaining escrow returns at its cancellation or expiry."""
    offers = index_creations(record, chain, "create_offer")
    quantities = {offer_id: offer.fields["quantity"] for offer_id, offer in offers.items()}
    listings: dict[int, Json] = {}
    commissions: Payments = Counter()
    refund_heights = {
        offer_id: height
        for offer_id, offer in offers.items()
        for height in find_due_height(chain, offer.height, offer.fields["expiry_time_ms"])
    }
    names = ("list_item", "buy_item", "accept_offer", "cancel_offer")
    for height, transaction, sender, name, fields, _ in find_operations(record, chain, *names):
        if name == "list_item":
            listings[fields["item"]] = get_sale_terms({"price": None} | fields)
        elif name == "cancel_offer":
            refund_heights[fields["offer"]] = height
            if sender != offers[fields["offer"]].sender:
                yield f"account {sender} cancelled offer {fields['offer']}, but is not its bidder"
        else:
            terms = (
                offers[fields["offer"]].fields if "offer" in fields else listings[fields["item"]]
            )
            signed_price = fields.get("asset", COIN), fields.get("price", terms["price"])
            if signed_price != (terms["asset"], terms["price"]):
                yield f"{transaction.id} signed the asset and price {signed_price} for {terms}"
            if chain.blocks[height].time.has_expired(terms):
                yield f"{transaction.id} applied after the expiry of {terms}"
            if terms["commission"]:
                commissions[height, terms["commission"]["recipient"], terms["asset"]] += (
                    compute_commission(terms)
                )
            if "offer" in fields:
                quantities[fields["offer"]] -= 1
                if quantities[fields["offer"]] < 0:
                    yield f"{transaction.id} exceeds the quantity of offer {fields['offer']}"
    refunds: Payments = Counter()
    for offer_id, height in refund_heights.items():
        bidder, terms = offers[offer_id].sender, offers[offer_id].fields
        refunds[height, bidder, terms["asset"]] += int(terms["price"]) * quantities[offer_id]
    yield from compare_credits(chain, "commission", commissions)
    yield from compare_credits(chain, "offer_escrow", refunds)


def find_due_height(chain: Chain, first_height: int, time_ms: int) -> Iterator[int]:
    """Yields the first height from `first_height` whose closing time reaches `time_ms`, if any."""
    for height in range(first_height, len(chain.blocks)):
        if chain.blocks[height].time.closing_time_ms >= time_ms:
            yield height
            return


def check_draw_payments(record: Record, chain: Chain) -> Iterator[str]:
    """A refund returns each price in the draw's asset. With fixed odds, every prize is drawn among
    `ticket_cap` tickets, and an unsold one returns it to the creator."""
    draws = index_creations(record, chain, "create_draw_with_rules")
    refunds: Payments = Counter()
    for purchase in find_operations(record, chain, "buy_tickets", "buy_tickets_with_total"):
        draw_id = purchase.fields["draw"]
        status, fields = split_variant(chain.ledger.draws[draw_id]["status"])
        if status == "refunded":
            signed = draws[draw_id].fields
            total = int(signed["terms"]["ticket_price"]) * purchase.fields["ticket_count"]
            refunds[fields["closing_height"], purchase.sender, get_draw_asset(signed["rules"])] += (
                total
            )
    yield from compare_credits(chain, "ticket_refund", refunds)
    for draw_id, creation in draws.items():
        terms, rules, draw = (
            creation.fields["terms"],
            creation.fields["rules"],
            chain.ledger.draws[draw_id],
        )
        if "settled" not in draw["status"]:
            continue
        winners = draw["status"]["settled"]["winners"]
        population = (
            terms["ticket_cap"] if "fixed_odds" in index_rules(rules) else draw["ticket_count"]
        )
        if len(winners) != min(population, len(list_prizes(terms, rules))):
            yield f"draw {draw_id} has {len(winners)} winners among {population} tickets"
        for winner in winners:
            is_unsold = winner["ticket"] >= draw["ticket_count"]
            if winner["ticket"] >= population or (
                is_unsold and winner["account"] != creation.sender
            ):
                yield f"draw {draw_id} has the winner {winner} among {population} tickets"


@dataclass
class SignedGrant:
    account: int
    terms: Json
    is_revoked: bool = False
    # Each use of a budget, with its kind.
    debits: list[tuple[Json, int]] = field(default_factory=list)


def check_grants(record: Record, chain: Chain) -> Iterator[str]:
    """A scoped key acts only within its signed grant, and never after its end."""
    grants: dict[int, SignedGrant] = {}
    for transaction in list_executed_transactions(record, chain):
        if transaction.scoped_key:
            grant = grants[transaction.scoped_key["grant"]]
            for violation in check_scoped_transaction(transaction, grant, chain):
                yield f"{transaction.id} executed with grant {transaction.scoped_key['grant']}, {violation}"
        for _, _, sender, name, fields, created in resolve_operations(transaction, chain):
            if name == "create_grant":
                grants[created["grant"]] = SignedGrant(sender, fields["terms"])
            elif name in ("revoke_grant", "revoke_all_grants", "change_key", "recover_account"):
                for grant_id, grant in grants.items():
                    is_named = grant_id == fields.get("grant", grant_id)
                    grant.is_revoked |= is_named and grant.account == fields.get("account", sender)


def check_scoped_transaction(
    transaction: Transaction, grant: SignedGrant, chain: Chain
) -> Iterator[str]:
    height, _, receipt = chain.receipts[transaction.id]
    if (transaction.sender, transaction.signer_keys[0]) != (
        grant.account,
        grant.terms["public_key"],
    ):
        yield "which has another account or key"
    if grant.is_revoked:
        yield "which was revoked"
    if chain.blocks[height].time.has_expired(grant.terms):
        yield "which had expired"
    if transaction.is_fee_budgeted:
        grant.debits.append((FEE_BUDGET, int(receipt["fee"])))
    if "applied" in receipt["outcome"]:
        name, fields = split_operation(transaction.operation)
        usage = measure_usage(name, fields)
        grant.debits.append((usage.budget_kind, usage.amount))
        if usage.permission not in grant.terms["permissions"]:
            yield f"which lacks the permission {usage.permission}"
        # A record that the same block has created or removed has no counterparty here.
        results = chain.blocks[height - 1].results
        counterparties = list_counterparties(
            results.tables | results.market, results.removed_draws, name, fields
        )
        for account_id in set(counterparties) - set(grant.terms["counterparties"]):
            yield f"which lacks the counterparty {account_id}"
    for kind, _ in grant.debits[-2:]:
        total = sum(amount for other_kind, amount in grant.debits if other_kind == kind)
        if total > get_budget(grant.terms, kind):
            yield f"whose budget {kind} is below the {total} that it has used"
