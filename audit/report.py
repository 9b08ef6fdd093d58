"""Checks a record, and prints the coverage and the verdict."""

import io
import logging
from collections import Counter
from collections.abc import Mapping
from contextlib import redirect_stdout
from enum import IntEnum
from pathlib import Path

from audit.chain import Chain, ViolationError
from audit.checker import CHAIN_CHECK, CHECK_NAMES, run_check
from audit.crypto import ProofError
from audit.encoding import split_variant
from audit.history_checks import select_answers
from audit.invariant_checks import (
    count_superseded_listings,
    find_operations,
    list_executed_transactions,
)
from audit.market_mutations import generate_market_mutations
from audit.marketplace_mutations import generate_marketplace_mutations
from audit.mutations import generate_mutations
from audit.record import Record, load_record
from audit.required_cases import REQUIRED_CASES, name_payment_case, name_receipt_cases

MAX_PRINTED_VIOLATIONS = 5
MAX_MESSAGE_LENGTH = 600


class Verdict(IntEnum):
    """The values are exit codes. Members are in descending order of severity."""

    SAFETY_VIOLATION = 1
    LIVENESS_TIMEOUT = 3
    INCOMPLETE = 4
    PASSED = 0


def format_counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.items()) or "none"


def count_required_cases(record: Record, chain: Chain) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for transaction in list_executed_transactions(record, chain):
        counts.update(name_receipt_cases(transaction, chain.receipts[transaction.id][2]))
    for block in chain.blocks:
        for change in block.results.balance_changes:
            counts[name_payment_case(change.cause, change.asset, change.transaction_id)] += 1
    return {name: counts[name] for name in REQUIRED_CASES}


def count_marketplace_cases(record: Record, chain: Chain) -> dict[str, int]:
    """Counts the cases without which a check of the marketplace would pass vacuously."""
    receipts = [receipt for _, _, receipt in chain.receipts.values()]
    groups = [split_variant(receipt["group"]) for receipt in receipts if receipt["group"]]
    executed = list_executed_transactions(record, chain)
    pages = [each.response for each in select_answers(record, "accounts/N/statement")]
    return {
        "applied groups": sum(name == "applied" for name, _ in groups),
        "rolled-back groups": sum(
            name == "failed" and fields["operation_index"] > 0 for name, fields in groups
        ),
        "sponsored": sum(each.group["payer_index"] > 0 for each in executed),
        "key changes": len(list(find_operations(record, chain, "change_key"))),
        "recoveries": len(list(find_operations(record, chain, "recover_account"))),
        "superseded listings": count_superseded_listings(record, chain),
        "applied channel numbers": chain.ledger.channel_numbers.total(),
        "stale entries": sum(block.results.stale_entry_count for block in chain.blocks),
        "entries without a valid grant": sum(
            block.results.invalid_grant_count for block in chain.blocks
        ),
        "statements": sum(page["next_cursor"] is None for page in pages),
        "statement rows": sum(len(page["entries"]) for page in pages),
    } | count_required_cases(record, chain)


def print_coverage(record: Record, chain: Chain) -> None:
    executed = [each for each in record.transactions if each.id in chain.receipts]
    coverage: dict[str, Mapping[str, int]] = {
        "Record": {
            "heights": len(chain.blocks) - 1,
            "requests": len(record.exchanges),
            "restarts": len(record.processes) - record.node_count,
            "new groups": len(chain.group_keys) - chain.parameters["group_count"],
        },
        "Transactions": {
            "signed": len(record.transactions),
            "executed": len(executed),
            "of those with preconditions": sum(bool(each.preconditions) for each in executed),
            "no-ops in blocks": sum(block.results.no_op_count for block in chain.blocks),
        },
        "Outcomes": Counter(
            receipt["outcome"].get("failed", "applied") for _, _, receipt in chain.receipts.values()
        ),
        "Marketplace": count_marketplace_cases(record, chain),
        "Draws": Counter(split_variant(draw["status"])[0] for draw in chain.ledger.draws),
        "Validators": Counter(
            entry["stage"]
            for exchange in select_answers(record, "validators")[-1:]
            for entry in exchange.response["entries"]
        ),
        "Log lines": record.log_counts,
        "Byzantine actions": record.behaviour_counts,
    }
    for name, counts in coverage.items():
        print(f"  {name}: {format_counts(counts)}")


def count_violations(record: Record, chain: Chain) -> int:
    violation_count = 0
    for name in CHECK_NAMES:
        counts: Counter[str] = Counter()
        violations = [] if name == CHAIN_CHECK else list(run_check(name, record, chain, counts))
        print(f"  Check of {name}: {format_counts({'violations': len(violations), **counts})}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"    VIOLATION {violation[:MAX_MESSAGE_LENGTH]}")
        violation_count += len(violations)
    return violation_count


def detects_all_mutations(record: Record, chain: Chain) -> bool:
    try:
        mutations = [
            *generate_mutations(record, chain),
            *generate_marketplace_mutations(record, chain),
            *generate_market_mutations(record, chain),
        ]
    except LookupError as error:
        print(f"  INCOMPLETE {error}")
        return False
    detected_count = 0
    for mutation in mutations:
        violations = run_check(
            mutation.check_name, mutation.record, mutation.chain or chain, Counter()
        )
        if any(mutation.expected_message in violation for violation in violations):
            detected_count += 1
        else:
            print(f"    UNDETECTED {mutation.name}")
    print(f"  Planted violations: {detected_count} of {len(mutations)} detected")
    untested_checks = set(CHECK_NAMES) - {mutation.check_name for mutation in mutations}
    if untested_checks:
        print(f"  INCOMPLETE no violation was planted for {sorted(untested_checks)}")
    return detected_count == len(mutations) and not untested_checks


def check_record(record: Record) -> Verdict:
    if "summaries" not in record.reference:
        print("  INCOMPLETE the record has no reference chain")
        return Verdict.INCOMPLETE
    try:
        chain = Chain(record)
    except (ProofError, ViolationError) as error:
        print(f"  VIOLATION in the {CHAIN_CHECK}: {error}")
        return Verdict.SAFETY_VIOLATION
    print_coverage(record, chain)
    if count_violations(record, chain):
        return Verdict.SAFETY_VIOLATION
    is_complete = detects_all_mutations(record, chain)
    for name, count in count_marketplace_cases(record, chain).items():
        if not count:
            print(f"  INCOMPLETE the record has no case of {name}")
            is_complete = False
    for name, count in record.behaviour_counts.items():
        if not count:
            print(f"  INCOMPLETE the behaviour {name} was enabled, but never acted")
            is_complete = False
    if record.has_timeout:
        return Verdict.LIVENESS_TIMEOUT
    return Verdict.PASSED if is_complete else Verdict.INCOMPLETE


def check_record_file(path: Path) -> tuple[Verdict, str]:
    """Returns the verdict and the text of the report."""
    with redirect_stdout(io.StringIO()) as report:
        try:
            verdict = check_record(load_record(path))
        except Exception:
            # Python's own exit code, 1, would mean a safety violation.
            logging.getLogger(__name__).exception("The check of %s failed", path)
            verdict = Verdict.INCOMPLETE
    return verdict, f"Record {path}: {verdict.name}\n{report.getvalue()}"
