"""Checks the ledger's promises on the signed transactions and their proven results.

These use none of the model's rules of execution, so they also detect a documented rule that
breaks a promise.
"""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from audit.chain import Chain
from audit.draws import (
    compute_revenue,
    get_draw_asset,
    index_rules,
    is_sold_out,
    list_prizes,
    sum_amounts,
)
from audit.encoding import Json, split_operation, split_variant
from audit.groups import KEY_OPERATIONS, get_key_holder, resolve_operation
from audit.history_checks import select_answers
from audit.preconditions import list_channel_numbers
from audit.prize_stock import sum_series_stock
from audit.record import Record
from audit.state import COIN, BlockResults
from audit.transactions import Transaction

MAX_SALE_DELAY_MS = 60_000


class AppliedOperation(NamedTuple):
    height: int
    transaction: Transaction
    sender: int
    name: str
    fields: Json
    created: Json


def list_executed_transactions(record: Record, chain: Chain) -> list[Transaction]:
    transactions = {each.encoded: each for each in record.transactions}
    return [transactions[encoded] for encoded in chain.ledger.executed_encodings]


def resolve_operations(transaction: Transaction, chain: Chain) -> Iterator[AppliedOperation]:
    """Yields nothing if `transaction` failed."""
    height, _, receipt = chain.receipts[transaction.id]
    if "applied" in receipt["outcome"]:
        created = (
            receipt["group"]["applied"] if receipt["group"] else [receipt["outcome"]["applied"]]
        )
        for index, result in enumerate(created):
            operation = resolve_operation(transaction, index, created)
            yield AppliedOperation(height, transaction, *operation, result)


def find_operations(record: Record, chain: Chain, *names: str) -> Iterator[AppliedOperation]:
    for transaction in list_executed_transactions(record, chain):
        if any(split_operation(each["operation"])[0] in names for each in transaction.operations):
            yield from (
                each for each in resolve_operations(transaction, chain) if each.name in names
            )


def check_signer_keys(record: Record, chain: Chain) -> Iterator[str]:
    """Each signer of an executed transaction signed it with the key that was then current.
    market_checks.py checks the scoped keys."""
    keys = dict(enumerate(account["public_key"] for account in record.reference["accounts"]))
    for transaction in list_executed_transactions(record, chain):
        for signer, key in zip(transaction.signers, transaction.signer_keys, strict=True):
            is_scoped = transaction.scoped_key and signer == transaction.signers[0]
            if not is_scoped and key != (signer.get("key") or keys[signer["account"]]):
                yield f"{transaction.id} executed, but {key} is not the current key of {signer}"
        for _, _, sender, name, fields, created in resolve_operations(transaction, chain):
            if name in KEY_OPERATIONS:
                keys[get_key_holder(sender, name, fields, created)] = fields["public_key"]


def check_recovery_keys(record: Record, chain: Chain) -> Iterator[str]:
    """Only an account's recovery key recovers the account, or replaces itself."""
    recovery_keys: dict[int, str | None] = {}
    for operation in find_operations(record, chain, "set_recovery_key", "recover_account"):
        account_id = operation.fields.get("account", operation.sender)
        key, transaction = recovery_keys.get(account_id), operation.transaction
        if (key or operation.name == "recover_account") and key not in transaction.signer_keys:
            yield f"{operation.name} in {transaction.id} lacks the recovery key of account {account_id}"
        recovery_keys[account_id] = operation.fields.get("recovery_key", key)


def check_channel_order(record: Record, chain: Chain) -> Iterator[str]:
    """The applied numbers of each channel are 0, 1, 2 and so on."""
    next_numbers: Counter[tuple[int, int]] = Counter()
    for transaction in list_executed_transactions(record, chain):
        if "applied" not in chain.receipts[transaction.id][2]["outcome"]:
            continue
        for fields in list_channel_numbers(transaction):
            channel, number = (fields["account"], fields["channel"]), fields["number"]
            if number != (expected := next_numbers[channel]):
                yield f"{transaction.id} applied number {number} of {channel}, expected {expected}"
            next_numbers[channel] = number + 1


def list_ordered_changes(record: Record, chain: Chain) -> Iterator[tuple[str, Transaction]]:
    """Yields the record and the transaction of each applied operation that promises an order."""
    names = (
        "list_item",
        "cancel_listing",
        "accept_offer",
        "transfer_item",
        "set_recovery_key",
        "recover_account",
    )
    for _, transaction, sender, name, fields, _ in find_operations(record, chain, *names):
        if "item" not in fields:
            yield f"account {fields.get('account', sender)}", transaction
        elif name != "transfer_item" or transaction.operations[1:]:
            yield f"item {fields['item']}", transaction


def check_signing_order(record: Record, chain: Chain) -> Iterator[str]:
    """The listings, cancellations, swaps and recoveries of a record apply in order of signing,
    which is the order of the workload's salts."""
    previous: dict[str, Transaction] = {}
    for name, transaction in list_ordered_changes(record, chain):
        if transaction.salt < previous.get(name, transaction).salt:
            yield f"{transaction.id} changed {name} after {previous[name].id}, which was signed later"
        previous[name] = transaction


def count_superseded_listings(record: Record, chain: Chain) -> int:
    """Counts the listings that executed after an applied change that their sender signed later."""
    latest: dict[int, Transaction] = {}
    count = 0
    for transaction in list_executed_transactions(record, chain):
        name, fields = split_variant(transaction.operation)
        if name in ("list_item", "cancel_listing") and transaction.preconditions:
            other = latest.get(fields["item"], transaction)
            count += other.sender == transaction.sender and other.salt > transaction.salt
            if "applied" in chain.receipts[transaction.id][2]["outcome"]:
                latest[fields["item"]] = transaction
    return count


def list_edition_prizes(chain: Chain) -> Iterator[tuple[int, int]]:
    """Yields the height and the collection of each edition that a play has won."""
    for height, block in enumerate(chain.blocks):
        for settled in block.results.market["settled-plays"]:
            outcomes = chain.ledger.prize_tables[settled["play"]["table"]]["terms"]["outcomes"]
            prizes = (outcomes[result["outcome_index"]]["prize"] for result in settled["results"])
            yield from ((height, prize["edition"]) for prize in prizes if "edition" in prize)


def check_supply_caps(record: Record, chain: Chain) -> Iterator[str]:
    creations = list(find_operations(record, chain, "create_collection"))
    minted_counts = Counter(collection_id for _, collection_id in list_edition_prizes(chain))
    for collection_id, count in minted_counts.items():
        if count > creations[collection_id].fields["supply_cap"]:
            yield f"{count} prizes exceed the supply_cap of collection {collection_id}"
    for mint in find_operations(record, chain, "mint_editions"):
        collection_id = mint.fields["collection"]
        minted_counts[collection_id] += mint.fields["count"]
        if minted_counts[collection_id] > creations[collection_id].fields["supply_cap"]:
            yield f"{mint.transaction.id} exceeds the supply_cap of collection {collection_id}"
        if mint.sender != creations[collection_id].sender:
            yield f"account {mint.sender} minted, but is not the issuer of collection {collection_id}"


def check_draw_rules(record: Record, chain: Chain) -> Iterator[str]:
    signed_draws = {
        creation.created["draw"]: creation.fields
        for creation in find_operations(record, chain, "create_draw_with_rules")
    }
    ticket_counts: dict[int, Counter[int]] = {draw_id: Counter() for draw_id in signed_draws}
    for purchase in find_operations(record, chain, "buy_tickets", "buy_tickets_with_total"):
        draw_id, transaction = purchase.fields["draw"], purchase.transaction
        if draw_id not in signed_draws:
            continue
        rules, counts = index_rules(signed_draws[draw_id]["rules"]), ticket_counts[draw_id]
        counts[purchase.sender] += purchase.fields["ticket_count"]
        if "account_limit" in rules and counts[purchase.sender] > rules["account_limit"]:
            yield f"{transaction.id} exceeds the account_limit of draw {draw_id}"
        if "admission_key" in rules and rules["admission_key"] not in transaction.signer_keys:
            yield f"{transaction.id} lacks the admission_key of draw {draw_id}"
    for draw_id, signed_draw in signed_draws.items():
        yield from check_closing(chain, draw_id, signed_draw, ticket_counts[draw_id].total())


def check_closing(
    chain: Chain, draw_id: int, signed_draw: Json, ticket_count: int
) -> Iterator[str]:
    """The first block that is due decides a refund, and so precedes the deciding beacon."""
    rules = index_rules(signed_draw["rules"])
    due_ms = signed_draw["terms"]["close_time_ms"] + chain.ledger.time_rules.close_tolerance_ms
    is_below_minimum = ticket_count < rules.get("min_ticket_count", 0)
    for height, block in enumerate(chain.blocks):
        for draw in block.results.tables["draws"][draw_id : draw_id + 1]:
            status, is_due = split_variant(draw["status"])[0], block.time.closing_time_ms >= due_ms
            prefix = f"draw {draw_id} is {status} at height {height}"
            if status == "open" and not is_due:
                continue
            if status == "open":
                yield f"{prefix}, after its close time"
            elif status != "cancelled":
                if status != ("refunded" if is_below_minimum else "closed"):
                    yield f"{prefix}, which contradicts min_ticket_count at {ticket_count} tickets"
                if "fixed_date" in rules and not is_due:
                    yield f"{prefix}, before its fixed_date"
            return


def check_close_times(record: Record, chain: Chain) -> Iterator[str]:
    """A draw that is not sold out stays open until its close time, and for at most a minute more.

    This uses only the headers and the certified confirmed times, and no rule of the closing time.
    """
    creations = find_operations(record, chain, "create_draw", "create_draw_with_rules")
    close_times_ms = {
        each.created["draw"]: each.fields.get("terms", each.fields)["close_time_ms"]
        for each in creations
    }
    for purchase in find_operations(record, chain, "buy_tickets", "buy_tickets_with_total"):
        delay_ms = (
            chain.blocks[purchase.height].timestamp_ms - close_times_ms[purchase.fields["draw"]]
        )
        if delay_ms > MAX_SALE_DELAY_MS:
            yield f"{purchase.transaction.id} bought tickets {delay_ms} ms after the close time"
    for height, summary in enumerate(record.reference["summaries"], 1):
        block, confirmed_time_ms = chain.blocks[height], summary["extension"]["confirmed_time_ms"]
        for draw_id, draw in enumerate(block.results.tables["draws"]):
            status, close_time_ms = split_variant(draw["status"])[0], close_times_ms[draw_id]
            prefix = f"draw {draw_id} is {status} at height {height}"
            if status == "open" and confirmed_time_ms > close_time_ms + MAX_SALE_DELAY_MS:
                yield f"{prefix}, over a minute after its close time"
            has_closed = status in ("closed", "refunded") and draw["status_height"] == height
            if has_closed and not is_sold_out(draw) and block.timestamp_ms < close_time_ms:
                yield f"{prefix}, before its close time"


def index_unfinished_draws(tables: dict[str, list[Json]]) -> dict[int, Json]:
    return {
        draw_id: draw
        for draw_id, draw in enumerate(tables["draws"])
        if split_variant(draw["status"])[0] in ("open", "closed")
    }


def sum_held_units(results: BlockResults) -> Counter[int]:
    """Returns the units of each asset in balances, holdings, draws, tables and offers."""
    totals = Counter({COIN: sum(int(account["balance"]) for account in results.tables["accounts"])})
    for (_, asset_id), balance in results.holdings.items():
        totals[asset_id] += balance
    for draw in index_unfinished_draws(results.tables).values():
        totals.update(sum_amounts(list_prizes(draw["terms"], draw["rules"])))
        totals[get_draw_asset(draw["rules"])] += compute_revenue(draw)
    for table in results.market["prize-tables"]:
        stock = sum_series_stock(table["terms"], table["remaining_counts"])
        totals.update({index: amount for (kind, index), amount in stock.items() if kind == "asset"})
    for offer in filter(None, results.market["offers"]):
        terms = offer["terms"]
        totals[terms["asset"]] += int(terms["price"]) * offer["remaining_quantity"]
    return totals


def sum_coins(summary: Json, chain: Chain) -> int:
    """Adds the pooled fees and the totals of a ledger summary to the coins in its tables."""
    results = chain.blocks[summary["height"]].results
    total: int = results.pooled + int(summary["burned"]) + sum(map(int, summary["bonds"].values()))
    return total + sum_held_units(results)[COIN]


def check_coin_conservation(record: Record, chain: Chain) -> Iterator[str]:
    supply = sum_coins(record.reference["genesis"]["state"]["ledger"], chain)
    for exchange in select_answers(record, "state", "balances"):
        summary = exchange.response.get("state", exchange.response)["summary"]["ledger"]
        if summary["height"] < len(chain.blocks) and (total := sum_coins(summary, chain)) != supply:
            yield f"{exchange}: the coins sum to {total}, but the supply is {supply}"


def list_item_prizes(results: BlockResults) -> Iterator[tuple[int, Json]]:
    """Yields the ID and the expected owner of each item that is still to be won."""
    for draw_id, draw in index_unfinished_draws(results.tables).items():
        prizes = draw["terms"]["prizes"]
        yield from ((prize["item"], {"draw": draw_id}) for prize in prizes if "item" in prize)
    for table_id, table in enumerate(results.market["prize-tables"]):
        stock = zip(table["terms"]["outcomes"], table["remaining_counts"], strict=False)
        prizes = [outcome["prize"] for outcome, count in stock if count]
        yield from ((prize["item"], {"table": table_id}) for prize in prizes if "item" in prize)


def check_item_conservation(record: Record, chain: Chain) -> Iterator[str]:
    """Only mints, plays and burns change the item count, and each draw and table holds exactly
    its remaining item prizes."""
    count_changes = Counter(height for height, _ in list_edition_prizes(chain))
    for operation in find_operations(record, chain, "mint_item", "mint_editions", "burn_item"):
        is_burn = operation.name == "burn_item"
        count_changes[operation.height] += -1 if is_burn else operation.fields.get("count", 1)
    expected_count = len(record.reference["items"])
    for height, block in enumerate(chain.blocks):
        expected_count += count_changes[height]
        owners = [item["owner"] for item in block.results.tables["items"]]
        if (item_count := len(owners) - owners.count("burned")) != expected_count:
            yield f"height {height} has {item_count} items, expected {expected_count}"
        escrow = [each for each in enumerate(owners) if "draw" in each[1] or "table" in each[1]]
        prizes = sorted(list_item_prizes(block.results), key=lambda prize: prize[0])
        if escrow != prizes:
            yield f"height {height} has the items {escrow} in escrow, expected {prizes}"
