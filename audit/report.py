"""Checks a record, and prints the coverage and the verdict."""

from collections import Counter
from collections.abc import Mapping
from enum import IntEnum

from audit.chain import Chain, ViolationError
from audit.checker import CHAIN_CHECK, CHECK_NAMES, run_check
from audit.crypto import ProofError
from audit.encoding import split_variant
from audit.history_checks import select_answers
from audit.mutations import generate_mutations
from audit.record import Record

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
            "of those in format 1": sum(each.max_fee is None for each in executed),
            "no-ops in blocks": sum(block.results.no_op_count for block in chain.blocks),
        },
        "Outcomes": Counter(
            receipt["outcome"].get("failed", "applied") for _, _, receipt in chain.receipts.values()
        ),
        "Draws": Counter(split_variant(draw["status"])[0] for draw in chain.ledger.draws),
        "Validators": Counter(
            entry["stage"]
            for exchange in select_answers(record, "validators")[-1:]
            for entry in exchange.response["entries"]
        ),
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
        mutations = list(generate_mutations(record, chain))
    except LookupError as error:
        print(f"  INCOMPLETE {error}")
        return False
    detected_count = 0
    for mutation in mutations:
        violations = run_check(mutation.check_name, mutation.record, chain, Counter())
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
    if "history" not in record.reference:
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
    if record.has_timeout:
        return Verdict.LIVENESS_TIMEOUT
    return Verdict.PASSED if is_complete else Verdict.INCOMPLETE
