"""Plants violations in copies of a record, to show that each check detects them."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from urllib.parse import urlencode

from audit.chain import Chain
from audit.checker import CHAIN_CHECK
from audit.encoding import Json
from audit.history_checks import select_answers
from audit.record import Exchange, Outage, Record
from audit.response_checks import is_current_read


@dataclass(frozen=True)
class Mutation:
    name: str
    check_name: str
    expected_message: str  # A substring of the violation that the check must report.
    record: Record
    chain: Chain | None = None  # Replaces the verified chain.


def change_value(document: Json, path: str, change: Callable[[Json], Json]) -> Json:
    """Returns a copy of `document` with `change` applied to the value at the dotted `path`."""
    if not path:
        return change(document)
    name, _, remaining_path = path.partition(".")
    key = int(name) if isinstance(document, list) else name
    changed: Json = copy.copy(document)
    changed[key] = change_value(changed[key], remaining_path, change)
    return changed


def corrupt_value(value: Json) -> Json:
    """Changes a number, the last digit of a string, or the length of a list."""
    if isinstance(value, str):
        return value[:-1] + ("1" if value.endswith("0") else "0")
    return value[1:] if isinstance(value, list) else value + 1


def has_value(document: Json, path: str) -> bool:
    """Whether `document` has a value at `path` that `corrupt_value` changes."""
    try:
        return bool(change_value(document, path, corrupt_value) != document)
    except (LookupError, TypeError):
        return False


def find_answer(
    record: Record, route: str, predicate: Callable[[Exchange], object] = lambda _: True
) -> Exchange:
    for exchange in reversed(select_answers(record, route)):
        if exchange.process_index is not None and predicate(exchange):
            return exchange
    raise LookupError(f"the record has no response on {route} in which to plant a violation")


def change_response(exchange: Exchange, path: str, value: Json) -> Exchange:
    return replace(exchange, response=change_value(exchange.response, path, lambda _: value))


def delay_exchange(exchange: Exchange, delay_ms: float) -> Exchange:
    start_ms, end_ms = exchange.start_ms + delay_ms, exchange.end_ms + delay_ms
    return replace(exchange, start_ms=start_ms, end_ms=end_ms)


# The check, the route, the path of the corrupted value, and the expected message.
RESPONSE_CORRUPTIONS = [
    ("beacons", "beacons/N", "signature", "signature of"),
    ("beacons", "beacons/N", "group_id", "group_id of"),
    ("blocks", "status", "block_id", "block_id of"),
    ("blocks", "status", "state_root", "state_root of"),
    ("blocks", "status", "executed_tip.block_id", "block_id of"),
    ("blocks", "blocks/N", "header.proposer", "header of"),
    ("certified history", "state", "state.certificate.statement.block_id", "did not sign"),
    ("certified history", "state", "state.summary.ledger.burned", "does not hash"),
    ("certified history", "history/draws/N", "proof.record.leaf.draw.creator", "does not lead"),
    ("submissions", "transactions", "results.0.id", "transaction ID"),
    ("receipts", "receipts", "results.0.receipt_proof.receipt.leaf.fee", "does not lead"),
    ("receipts", "receipts", "results.0.expiry_proof.successor.leaf", "does not lead"),
    ("records", "accounts/N", "balance", "balance of"),
    ("records", "accounts/N", "proof.record.leaf.0.balance", "does not lead"),
    ("records", "items/N", "owner.account", "owner of"),
    ("records", "draws/N", "ticket_count", "ticket_count of"),
    ("tickets", "draws/N/tickets", "purchases", "ticket list"),
    ("winners", "draws/N/winners", "winners.0.account", "winners of"),
    ("list pages", "listings", "entries", "the page"),
    ("records", "collections/N", "minted_count", "minted_count of"),
    ("records", "items/N", "edition.serial", "edition of"),
    ("receipts", "receipts", "results.0.receipt_proof.receipt.leaf.group.applied", "does not lead"),
    ("list pages", "collections/N/items", "entries", "the page"),
    ("past balances", "balances", "summary.ledger.height", "does not hash"),
    ("past balances", "balances", "proofs.0.leaf.0.balance", "does not lead"),
    ("past balances", "balances", "proofs", "accounts have"),
    ("history pages", "accounts/N/tickets", "entries.0.won_coins", "the page"),
    ("history pages", "items/N/trades", "entries.0.owner", "the page"),
    ("history pages", "items/N/trades", "first_height", "first_height is"),
    ("account trees", "accounts/N/channels", "channels.0.next_number", "channels of"),
    ("account trees", "accounts/N/channels", "proof.record.leaf", "does not lead"),
    ("account trees", "accounts/N/key-history", "recovery_version", "recovery_version of"),
    ("account trees", "accounts/N/key-history", "proof.record.leaf", "does not lead"),
    ("ticket proofs", "draws/N/ticket-proof", "proof.leaves", "leaf indices"),
    ("ticket proofs", "draws/N/ticket-proof", "proof.leaves.0.leaf.first_ticket", "does not lead"),
    ("coin conservation", "state", "state.summary.ledger.bonds.forfeited", "the supply is"),
    ("market records", "assets/N", "record.supply", "the record is"),
    ("market records", "assets/N", "proof.record.leaf.0.supply", "does not lead"),
    ("market records", "accounts/N/holdings/N", "record.balance", "the record is"),
    ("market records", "prize-tables/N", "proof.record.leaf.0.settled_count", "does not lead"),
    ("market records", "offers/N", "record.remaining_quantity", "the record is"),
    ("market records", "grants/N", "record.terms.budgets.0.amount", "the record is"),
    ("market records", "accounts/N/grant-status", "proof.record.leaf.0.version", "does not lead"),
    ("play proofs", "plays/N/N", "proof.pending.play.leaf.0.first_position", "does not lead"),
    ("play proofs", "plays/N/N", "proof.settled.play.leaf.0.results", "does not lead"),
    ("play proofs", "plays/N/N", "proof.settled.ancestor.header.proposer", "not that of header"),
    ("history pages", "accounts/N/plays", "entries.0.results", "the page"),
    ("list pages", "accounts/N/holdings", "entries.0.balance", "the page"),
    ("list pages", "collections/N/offers", "entries", "the page"),
    ("bonds", "validators", "entries.0.bond", "bond of"),
]
REFERENCE_CORRUPTIONS = [
    ("genesis.group_keys.0.public_key", "hash of genesis"),
    ("key_path.group_keys.0.public_key", "do not have the root"),
    ("state.certificate.statement.timestamp_ms", "did not sign the state"),
    ("history.2.proof.leaf.receipt_root.hash", "does not lead"),
    ("summaries.2.ledger.burned", "does not hash"),
    ("blocks.2.header.parent_id", "parent_id of header 3"),
    ("blocks.2.header.proposer", "block_id of entry 3"),
]


def is_corruptible(exchange: Exchange, path: str) -> bool:
    is_first_page = "cursor" not in exchange.query
    return (
        exchange.process_index is not None and is_first_page and has_value(exchange.response, path)
    )


def corrupt_responses(record: Record) -> Iterator[Mutation]:
    def corrupt_response(route: str, path: str) -> Record:
        exchange = find_answer(record, route, lambda each: is_corruptible(each, path))
        response = change_value(exchange.response, path, corrupt_value)
        return replace(record, exchanges=[replace(exchange, response=response)])

    for check_name, route, path, message in RESPONSE_CORRUPTIONS:
        name = f"changed {path} of {route}"
        yield Mutation(name, check_name, message, corrupt_response(route, path))


def corrupt_reference(record: Record, chain: Chain) -> Iterator[Mutation]:
    def change_reference(path: str, change: Callable[[Json], Json], message: str) -> Mutation:
        changed = replace(record, reference=change_value(record.reference, path, change))
        return Mutation(f"changed {path}", CHAIN_CHECK, message, changed)

    for path, message in REFERENCE_CORRUPTIONS:
        yield change_reference(path, corrupt_value, message)
    other_beacon = chain.blocks[1].beacon["signature"]
    yield change_reference("blocks.2.header.beacon", lambda _: other_beacon, "not sign beacon 3")

    yield change_reference("validators", lambda validators: validators[:4], "of 4 validators")

    transaction = next(each for each in record.transactions if each.id in chain.receipts)
    signature = transaction.encoded[-128:]
    yield change_reference(
        f"bodies.{chain.receipts[transaction.id][0] - 1}",
        lambda body: body.replace(signature, corrupt_value(signature)),
        "entries do not hash",
    )
    unsent = replace(transaction, encoded=corrupt_value(transaction.encoded))
    transactions = [unsent if each is transaction else each for each in record.transactions]
    changed = replace(record, transactions=transactions)
    yield Mutation("execution that no client signed", CHAIN_CHECK, "receipt_root of", changed)


def plant_exchanges(record: Record, chain: Chain) -> Iterator[Mutation]:
    def create_mutation(name: str, check_name: str, message: str, *exchanges: Exchange) -> Mutation:
        # Without `waits`, no timeout excuses a height above the reference tip.
        changed = replace(record, exchanges=list(exchanges), waits=[])
        return Mutation(name, check_name, message, changed)

    def has_applied_result(exchange: Exchange) -> bool:
        return bool(exchange.response["results"][0]["status"] == "applied")

    status = find_answer(record, "status", is_current_read)
    changed = change_response(status, "height", len(chain.blocks))
    yield create_mutation("lost final block", "blocks", "above the tip", changed)

    error = {"height": status.response["height"], "first_height": 1}
    for target, http_status in [
        ("state?allow_stale=true", 503),
        (f"history/blocks/{error['height']}", 404),
        (f"history/blocks/{error['height']}", 410),
    ]:
        changed = replace(
            delay_exchange(status, 60_000), target=target, status=http_status, response=error
        )
        yield create_mutation(
            f"{http_status} for {target}", "visible heights", "is below", status, changed
        )

    state = find_answer(record, "state")
    earlier = find_answer(
        record, "state", lambda each: each.response["height"] < state.response["height"]
    )
    time_ms = earlier.response["state"]["summary"]["extension"]["confirmed_time_ms"]
    changed = change_response(state, "state.summary.extension.confirmed_time_ms", time_ms)
    yield create_mutation("constant confirmed time", "confirmed time", "below", earlier, changed)

    page = find_answer(
        record,
        "items/N/trades",
        lambda each: "cursor" not in each.query and each.response["entries"],
    )
    changed = change_response(page, "entries", page.response["entries"][:-1])
    changed = change_response(changed, "next_cursor", None)
    query = page.query | {"limit": str(len(changed.response["entries"]))}
    changed = replace(changed, target=f"items/{page.index}/trades?{urlencode(query)}")
    yield create_mutation("truncated history", "history pages", "after the last page", changed)
    changed = replace(page, node=2, status=410, response=error)
    yield create_mutation("refusal of retained heights", "history refusals", "not above", changed)
    changed = replace(changed, node=0)
    yield create_mutation("refusal by an archive", "history refusals", "an archive", changed)

    submission = find_answer(record, "transactions", has_applied_result)
    changed = change_response(submission, "results.0.status", "expired")
    yield create_mutation("expiry after execution", "submissions", "expected applied", changed)
    changed = change_response(submission, "height", 0)
    yield create_mutation("applied before its block", "submissions", "expected pending", changed)
    receipts = find_answer(record, "receipts", has_applied_result)
    changed = delay_exchange(change_response(receipts, "results.0.status", "pending"), 60_000)
    yield create_mutation("revoked outcome", "outcome stability", "is pending", receipts, changed)

    read = find_answer(record, "accounts/N", is_current_read)
    height = read.response["height"]
    yield create_mutation("lost account", "absent records", "exists", replace(read, status=404))
    yield create_mutation("stale read", "freshness", "is stale", delay_exchange(read, 60_000))
    changed = replace(read, target=f"accounts/{read.index}?min_height={height + 1}")
    yield create_mutation("ignored min_height", "freshness", "below min_height", changed)
    changed = replace(changed, status=404)
    yield create_mutation("early denial", "freshness of absence", "below min_height", changed)
    changed = delay_exchange(change_response(read, "height", height - 1), 60_000)
    yield create_mutation("decreasing height", "read order", "is below", read, changed)
    page = find_answer(record, "collections/N/items", lambda each: not is_current_read(each))
    changed = delay_exchange(change_response(page, "height", page.response["height"] - 1), 60_000)
    yield create_mutation("decreasing height of an index", "read order", "is below", page, changed)

    beacon = find_answer(record, "beacons/N")
    changed = delay_exchange(beacon, -3_600_000)
    yield create_mutation("beacon before the proposal", "beacon release", "served before", changed)
    changed = replace(status, target=f"beacons/{status.response['executed_tip']['height'] + 2}")
    later = delay_exchange(status, 60_000)
    yield create_mutation("beacon before finality", "beacon release", "is below", changed, later)

    stream = find_answer(
        record,
        "events",
        lambda each: (
            len(each.response) > 1
            and all(event["data"] for event in each.response)
            and "account" not in each.query
        ),
    )
    changed = change_response(stream, "0.data.height", 0)
    yield create_mutation("changed event", "events", "an event", changed)
    changed = replace(stream, response=stream.response[1:])
    yield create_mutation("omitted event", "events", "event IDs", changed)
    changed = replace(stream, response=stream.response[:1] + stream.response)
    yield create_mutation("repeated event", "events", "event IDs", changed)

    changed = change_response(find_answer(record, "validators"), "entries.0.stage", "slashed")
    yield create_mutation("slashed correct validator", "bonds", "is slashed", changed)
    changed = replace(read, target="accounts/x")
    yield create_mutation("accepted malformed request", "errors", "expected 400", changed)


def plant_faults(record: Record, chain: Chain) -> Iterator[Mutation]:
    end_ms = record.exchanges[-1].end_ms
    nodes = list(range(record.node_count))
    changed = replace(record, outages=[Outage(0, end_ms, [nodes[:4], nodes[4:8]])])
    yield Mutation("progress without a quorum", "pauses", "without a quorum", changed)

    # The group of block 1 gets further members, none of which runs.
    group = {"group_id": chain.blocks[1].group["group_id"], "members": range(2 * len(nodes))}
    groups = change_response(find_answer(record, "groups"), "entries", [group])
    exchanges = [*record.exchanges, groups]
    changed = replace(record, exchanges=exchanges, outages=[Outage(0, end_ms, [nodes])])
    yield Mutation("progress without a threshold", "pauses", "without a threshold", changed)

    processes = [replace(process, start_ms=end_ms) for process in record.processes]
    changed = replace(record, processes=processes)
    yield Mutation("state from before the start", "freshness", "predates", changed)
    changed = replace(record, processes=[replace(record.processes[0], exit_code=101)])
    yield Mutation("panic", "process exits", "code 101", changed)

    for export in record.draw_exports[:1]:
        proof = change_value(export.proof, "winners.0.account", corrupt_value)
        changed = replace(record, draw_exports=[replace(export, proof=proof)])
        yield Mutation("false exported winner", "draw exports", "winners of", changed)
        changed = replace(record, draw_exports=[replace(export, exit_codes={"changed winner": 0})])
        yield Mutation("accepted false proof", "draw exports", "exit code", changed)


def generate_mutations(record: Record, chain: Chain) -> Iterator[Mutation]:
    """Raises LookupError if the record lacks a kind of response that a mutation changes."""
    yield from corrupt_reference(record, chain)
    yield from corrupt_responses(record)
    yield from plant_exchanges(record, chain)
    yield from plant_faults(record, chain)
