"""Plants violations of the promises about groups, keys, collections, draw rules and statements.

The chain is signed, so most of these instead change what the record says that a client signed.
The chain's true results then violate the changed request.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from typing import TypeVar

from audit.chain import Chain
from audit.checker import CHAIN_CHECK
from audit.draws import index_rules
from audit.encoding import Json
from audit.history_checks import select_answers
from audit.invariant_checks import find_operations, list_executed_transactions, list_ordered_changes
from audit.mutations import Mutation, change_response, change_value, corrupt_value, find_answer
from audit.preconditions import list_channel_numbers
from audit.record import BAN_MESSAGE, Exchange, Record
from audit.transactions import Transaction
from audit.workload import UNKNOWN_ID

UNUSED_KEY = "00" * 32

Value = TypeVar("Value")


def get_first(candidates: Iterable[Value], description: str) -> Value:
    for candidate in candidates:
        return candidate
    raise LookupError(f"the record has no {description} in which to plant a violation")


def change_transaction(record: Record, transaction: Transaction, path: str, value: Json) -> Record:
    changed = Transaction(**change_value(vars(transaction), path, lambda _: value))
    transactions = [
        changed if each.encoded == changed.encoded else each for each in record.transactions
    ]
    return replace(record, transactions=transactions)


def plant_group_violations(record: Record, chain: Chain) -> Iterator[Mutation]:
    def replace_operation(name: str, group_outcome: Json, recipient: int) -> Mutation:
        executed = list_executed_transactions(record, chain)
        candidates = (
            each
            for each in executed
            if chain.receipts[each.id][2]["group"] == group_outcome
            and not any(entry["reference_mask"] for entry in each.operations)
        )
        transaction = get_first(candidates, f"group with the outcome {group_outcome}")
        transfer = {"transfer": {"recipient": recipient, "amount": "0"}}
        changed = change_transaction(
            record, transaction, "extensions.0.group.operations.0.operation", transfer
        )
        message = f"receipt_root of entry {chain.receipts[transaction.id][0]} "
        return Mutation(name, CHAIN_CHECK, message, changed)

    yield replace_operation("partly applied group", {"applied": ["nothing"] * 2}, UNKNOWN_ID)
    yield replace_operation("failure of a valid operation", {"failed": {"operation_index": 1}}, 0)
    refusals = (
        each
        for each in record.exchanges
        if each.status == 400
        and each.node not in record.byzantine_nodes
        and (each.request or {}).get("transaction") in record.malformed_transactions
    )
    accepted = replace(get_first(refusals, "malformed group"), status=200, response={})
    yield Mutation(
        "accepted malformed group",
        "errors",
        "error code for",
        replace(record, exchanges=[accepted]),
    )


def plant_key_violations(record: Record, chain: Chain) -> Iterator[Mutation]:
    executed = list_executed_transactions(record, chain)
    change = get_first(find_operations(record, chain, "change_key"), "key change")
    old_key, signer = change.transaction.signer_keys[0], {"account": change.sender}
    for index, role in enumerate(("sender", "cosigner")):
        candidates = (
            each
            for each in executed[executed.index(change.transaction) :]
            if each.signers[index : index + 1] == [signer] and each.signer_keys[index] != old_key
        )
        transaction = get_first(candidates, f"{role} with a changed key")
        changed = change_transaction(record, transaction, f"signer_keys.{index}", old_key)
        yield Mutation(f"old key as {role}", "signer keys", "not the current key", changed)

    recovery = get_first(find_operations(record, chain, "recover_account"), "recovery")
    changed = change_transaction(record, recovery.transaction, "signer_keys.2", UNUSED_KEY)
    yield Mutation("recovery by another key", "recovery keys", "lacks the recovery key", changed)
    changed = replace(record, byzantine_nodes=[], log_counts={BAN_MESSAGE: 1})
    yield Mutation("ban of a correct relay", "bans", "1 bans", changed)


def plant_order_violations(record: Record, chain: Chain) -> Iterator[Mutation]:
    payments = (
        each.transaction
        for each in find_operations(record, chain, "transfer")
        if any(fields["number"] == 1 for fields in list_channel_numbers(each.transaction))
    )
    payment = get_first(payments, "payment with channel number 1")
    for name, number in (("repeated", 0), ("skipped", 2)):
        path = "extensions.0.preconditions.0.channel.number"
        changed = change_transaction(record, payment, path, number)
        yield Mutation(f"{name} channel number", "channel order", "expected 1", changed)

    changes = list(list_ordered_changes(record, chain))
    first_changes = dict(reversed(changes))
    for kind in ("item", "account"):
        candidates = (
            each for name, each in changes if name.startswith(kind) and each != first_changes[name]
        )
        transaction = get_first(candidates, f"second change of an {kind}")
        changed = change_transaction(record, transaction, "salt", 0)
        yield Mutation(f"delayed change of an {kind}", "signing order", f"changed {kind}", changed)


def plant_collection_violations(record: Record, chain: Chain) -> Iterator[Mutation]:
    mints = find_operations(record, chain, "mint_editions")
    mint = get_first((each for each in mints if not each.transaction.extensions), "mint")
    collection_id = mint.fields["collection"]
    creation = list(find_operations(record, chain, "create_collection"))[collection_id].transaction
    supply_cap = chain.ledger.collections[collection_id]["minted_count"] - 1
    changed = change_transaction(
        record, creation, "operation.create_collection.supply_cap", supply_cap
    )
    yield Mutation("one item above the cap", "supply caps", "exceeds the supply_cap", changed)
    changed = change_transaction(record, mint.transaction, "sender", mint.sender + 1)
    yield Mutation("mint by another account", "supply caps", "not the issuer", changed)
    path, count = "operation.mint_editions.count", mint.fields["count"] + 1
    changed = change_transaction(record, mint.transaction, path, count)
    yield Mutation("lost item", "item conservation", f"height {mint.height} has", changed)


def plant_draw_violations(record: Record, chain: Chain) -> Iterator[Mutation]:
    creations = list(find_operations(record, chain, "create_draw_with_rules"))

    def change_draw(
        name: str,
        message: str,
        predicate: Callable[[Json], object],
        path: str,
        value: Json,
        check_name: str = "draw rules",
    ) -> Mutation:
        candidates = (
            each for each in creations if predicate(chain.ledger.draws[each.created["draw"]])
        )
        transaction = get_first(candidates, f"draw for the {name}").transaction
        changed = change_transaction(
            record, transaction, f"operation.create_draw_with_rules.{path}", value
        )
        return Mutation(name, check_name, message, changed)

    def has_tickets(draw: Json) -> bool:
        return "settled" in draw["status"] and draw["ticket_count"] > 0

    def is_refunded(draw: Json) -> bool:
        return "refunded" in draw["status"]

    def has_fixed_date(draw: Json) -> bool:
        return draw["status"] not in ("open", "cancelled") and "fixed_date" in index_rules(
            draw["rules"]
        )

    for rule, value in {
        "account_limit": 0,
        "admission_key": UNUSED_KEY,
        "min_ticket_count": 10**6,
    }.items():
        yield change_draw(f"ignored {rule}", rule, has_tickets, "rules", [{rule: value}])
    yield change_draw("refund without a minimum", "is refunded", is_refunded, "rules", [])
    close_time = "terms.close_time_ms"
    yield change_draw("refund after the beacon", "after its close time", is_refunded, close_time, 0)
    yield change_draw("ignored fixed_date", "fixed_date", has_fixed_date, close_time, 2**53)
    for name, message, predicate, time_ms in [
        ("early close", "before its close time", is_refunded, 2**53),
        ("unbounded close", "over a minute", is_refunded, 0),
        ("late purchase", "bought tickets", has_tickets, 0),
    ]:
        yield change_draw(name, message, predicate, close_time, time_ms, "close times")


def plant_statement_violations(record: Record) -> Iterator[Mutation]:
    def is_whole_statement(exchange: Exchange) -> bool:
        page = exchange.response
        is_single_page = "cursor" not in exchange.query and page["next_cursor"] is None
        return (
            is_single_page
            and "asset" not in exchange.query
            and len(page["entries"]) > 2
            and all(row["amount"] != "0" for row in page["entries"])
        )

    def create_mutation(name: str, message: str, *exchanges: Exchange) -> Mutation:
        return Mutation(name, "statements", message, replace(record, exchanges=list(exchanges)))

    statement = find_answer(record, "accounts/N/statement", is_whole_statement)
    rows = statement.response["entries"]
    for name, path, value, message in [
        ("omitted row", "entries", [rows[0], *rows[2:]], "the balance of row"),
        ("omitted last row", "entries", rows[:-1], "the sum of the rows"),
        ("repeated row", "entries", [*rows, rows[-1]], "strictly ascend"),
        (
            "false closing balance",
            "closing_balance",
            corrupt_value(rows[-1]["balance"]),
            "closing_",
        ),
        ("false fee with the same sum", "entries.1.fee", "999999", "fee"),
        ("false memo", "entries.1.memo", "deposit", "memo of row"),
    ]:
        yield create_mutation(name, message, change_response(statement, path, value))
    changed = change_response(statement, "entries.1.counterparty", UNKNOWN_ID)
    yield create_mutation("row that a restart changed", "another copy", statement, changed)
    changed = change_response(change_response(statement, "first_height", 2), "from_height", 2)
    changed = replace(changed, node=2, target=f"accounts/{statement.index}/statement")
    yield create_mutation("shortened period", "from_height of the page", changed)
    changed = replace(change_response(statement, "first_height", 2), node=0)
    yield create_mutation("history that an archive lost", "first_height of an archive", changed)


def plant_stream_violations(record: Record) -> Iterator[Mutation]:
    pages = select_answers(record, "accounts/N/statement")
    streams = (
        each
        for each in select_answers(record, "events")
        if each.response and each.response[0]["topic"] == "balance"
    )
    stream = get_first((each for each in streams if each.response[1:]), "stream of balance events")
    changed = replace(record, exchanges=[*pages, replace(stream, response=stream.response[1:])])
    yield Mutation("omitted balance event", "statements", "balance events", changed)


def plant_payout_violations(record: Record) -> Iterator[Mutation]:
    """Relabels the rows of one cause in all statements, which keeps every sum."""

    def relabel_rows(exchange: Exchange, cause: str) -> Exchange:
        rows = exchange.response["entries"]
        rows = [row | {"cause": "transfer"} if row["cause"] == cause else row for row in rows]
        return change_response(exchange, "entries", rows)

    pages = select_answers(record, "accounts/N/statement")
    for cause in ("royalty", "ticket_refund", "prize", "commission", "play_prize", "offer_escrow"):
        changed = replace(record, exchanges=[relabel_rows(page, cause) for page in pages])
        yield Mutation(f"missing {cause}", "statements", f"'{cause}'", changed)


def generate_marketplace_mutations(record: Record, chain: Chain) -> Iterator[Mutation]:
    """Raises LookupError if the record lacks a case that a mutation changes."""
    yield from plant_group_violations(record, chain)
    yield from plant_key_violations(record, chain)
    yield from plant_order_violations(record, chain)
    yield from plant_collection_violations(record, chain)
    yield from plant_draw_violations(record, chain)
    yield from plant_statement_violations(record)
    yield from plant_stream_violations(record)
    yield from plant_payout_violations(record)
