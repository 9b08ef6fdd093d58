"""Checks that relate several responses to each other, or to the injected faults."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from audit import proofs
from audit.chain import Chain, UnknownHeightError, ViolationError, require_equal, require_fields
from audit.cluster import ARCHIVE_NODES
from audit.crypto import ProofError
from audit.encoding import Json
from audit.lists import HISTORY_LIST_ROUTES, LIST_ROUTES, compute_list, is_index_refusal
from audit.record import BAN_MESSAGE, Exchange, Record
from audit.response_checks import STATE_ROUTES, is_current_read

# A node polls its partition file, and can still process messages that it had received.
FAULT_ONSET_MS = 1500
VERIFICATION_FAILURE_EXIT_CODE = 5
MIN_PROVABLE_HEIGHT_COUNT = 32


def select_answers(record: Record, *routes: str) -> list[Exchange]:
    """Returns the correct nodes' successful exchanges on `routes`."""
    return [
        exchange
        for exchange in record.exchanges
        if exchange.status == 200
        and exchange.route in routes
        and exchange.node not in record.byzantine_nodes
    ]


def group_by_process(exchanges: list[Exchange]) -> dict[int, list[Exchange]]:
    groups = defaultdict(list)
    for exchange in exchanges:
        if exchange.process_index is not None:
            groups[exchange.process_index].append(exchange)
    return groups


def find_regressions(
    bounds: Iterable[tuple[Exchange, int]], reads: Iterable[tuple[Exchange, int]]
) -> Iterator[str]:
    """Yields each read whose height is below a bound that was received before its request."""
    pending_bounds = sorted(bounds, key=lambda bound: -bound[0].end_ms)
    min_height, source = 0, None
    for read, read_height in sorted(reads, key=lambda read: read[0].start_ms):
        while pending_bounds and pending_bounds[-1][0].end_ms < read.start_ms:
            exchange, height = pending_bounds.pop()
            if height > min_height:
                min_height, source = height, exchange
        if read_height < min_height:
            yield f"{read}: height {read_height} is below {min_height}, implied by {source}"


def may_lag(read: Exchange) -> bool:
    """Whether an index may answer `read` at its own height, which can be below the node's."""
    return read.route in LIST_ROUTES and not is_current_read(read)


def check_read_order(record: Record, _: Chain) -> Iterator[str]:
    """No height decreases while a node keeps its data, and no current read's ever does. A list
    with `allow_stale=true` must only not fall below the earlier lists of its process."""
    reads_by_process = group_by_process(select_answers(record, "status", *STATE_ROUTES))
    for node in range(record.node_count):
        sequences: list[list[Exchange]] = [[]]
        for process_index, process in enumerate(record.processes):
            if process.node == node:
                if process.data != "current":
                    sequences.append([])
                sequences[-1] += reads_by_process[process_index]
        current_reads = [read for reads in sequences for read in reads if is_current_read(read)]
        for reads in (*sequences, current_reads):
            bounds = [(read, read.response["height"]) for read in reads]
            yield from find_regressions(bounds, (each for each in bounds if not may_lag(each[0])))
    for reads in reads_by_process.values():
        bounds = [(read, read.response["height"]) for read in reads if read.route in LIST_ROUTES]
        yield from find_regressions(bounds, bounds)


def get_provable_height(exchange: Exchange) -> int | None:
    """Returns the upper bound that `exchange` gives for the heights that its node proves."""
    if exchange.status in (0, 429):
        return None
    if exchange.target == "state?allow_stale=true":
        state = exchange.response.get("state")
        return int(state["certificate"]["statement"]["height"]) if state else 0
    if exchange.route == "history/blocks/N" and not exchange.query and exchange.status != 200:
        is_old = exchange.index <= exchange.response["height"] - MIN_PROVABLE_HEIGHT_COUNT
        return None if exchange.status == 410 and is_old else exchange.index - 1
    return None


def check_visible_heights(record: Record, _: Chain) -> Iterator[str]:
    """Once a process has stated a height, it proves that height, also in a pause."""
    routes = ("status", "receipts", "transactions", "accounts/N/statement", *STATE_ROUTES)
    exchanges = group_by_process(record.exchanges)
    for process_index, answers in group_by_process(select_answers(record, *routes)).items():
        heights = ((each, get_provable_height(each)) for each in exchanges[process_index])
        yield from find_regressions(
            ((answer, answer.response["height"]) for answer in answers),
            ((exchange, height) for exchange, height in heights if height is not None),
        )


def check_confirmed_time(record: Record, chain: Chain) -> Iterator[str]:
    """The confirmed times of the served states rise by at least a round interval for each height."""
    summaries = (each.response["state"]["summary"] for each in select_answers(record, "state"))
    times = {
        (each["ledger"]["height"], each["extension"]["confirmed_time_ms"]) for each in summaries
    }
    for (height, time_ms), (next_height, next_time_ms) in pairwise(sorted(times)):
        min_time_ms = time_ms + (next_height - height) * chain.parameters["round_interval_ms"]
        if next_time_ms < min_time_ms:
            yield f"confirmed_time_ms of height {next_height} is {next_time_ms}, below {min_time_ms}"


def check_history_refusals(record: Record, _: Chain) -> Iterator[str]:
    """An index refuses a history only if it lacks a requested height, and an archive lacks none."""
    for exchange in record.exchanges:
        if not is_index_refusal(exchange) or exchange.node in record.byzantine_nodes:
            continue
        from_height = int(exchange.query.get("from_height", 1))
        if exchange.route == "balances":
            from_height = exchange.request["height"] + 1
        elif exchange.route == "plays/N/N":
            from_height = exchange.index + 1
        if exchange.node in ARCHIVE_NODES:
            yield f"{exchange}: an archive answered {exchange.response}"
        elif from_height >= exchange.response.get("first_height", 0):
            yield f"{exchange}: first_height is not above {from_height} in {exchange.response}"


def check_history_pages(record: Record, chain: Chain) -> Iterator[str]:
    """The pages of a traversal hold each entry from the requested height once, on any nodes."""
    # By route, index, from_height and cursor, the number of entries that follow the cursor.
    remaining_counts: dict[tuple[str, int, int, str], int] = {}
    for exchange in select_answers(record, *HISTORY_LIST_ROUTES):
        page, query = exchange.response, exchange.query
        from_height = int(query.get("from_height", 1))
        traversal = exchange.route, exchange.index, from_height
        try:
            require_equal("first_height", page["first_height"], from_height)
            entries = compute_list(exchange, chain)
            if "cursor" in query:
                if (count := remaining_counts.get((*traversal, query["cursor"]))) is None:
                    continue  # The preceding page is a violation, or above the reference tip.
                entries = entries[max(0, len(entries) - count) :]
            require_equal("the page", page["entries"], entries[: int(query["limit"])])
            remaining_count = len(entries) - len(page["entries"])
            if page["next_cursor"] is None:
                require_equal("the number of entries after the last page", remaining_count, 0)
            else:
                remaining_counts[*traversal, page["next_cursor"]] = remaining_count
        except ViolationError as error:
            if not (record.has_timeout and isinstance(error, UnknownHeightError)):
                yield f"{exchange}: {error}"


def check_outcome_stability(record: Record, _: Chain) -> Iterator[str]:
    """A process never reports as pending an outcome that it has proven."""
    for exchanges in group_by_process(select_answers(record, "receipts")).values():
        proof_times_ms: dict[str, float] = {}
        for exchange in sorted(exchanges, key=lambda exchange: exchange.end_ms):
            for result in exchange.response["results"]:
                if result["status"] in ("applied", "failed", "expired"):
                    proof_times_ms.setdefault(result["id"], exchange.end_ms)
                was_proven = proof_times_ms.get(result["id"], exchange.end_ms) < exchange.start_ms
                if was_proven and result["status"] == "pending":
                    yield f"{exchange}: {result['id']} is pending after its outcome was proven"


def check_beacon_release(record: Record, chain: Chain) -> Iterator[str]:
    """A node serves a beacon only once the block before it is final there."""
    clock_tolerance_ms = 2 * chain.parameters["network_delay_ms"]
    beacons = select_answers(record, "beacons/N")
    for exchange in beacons:
        for parent in chain.blocks[exchange.index - 1 : exchange.index]:
            if exchange.end_ms + clock_tolerance_ms < parent.timestamp_ms:
                yield f"{exchange}: served before the previous block's time, {parent.timestamp_ms}"
    statuses = group_by_process(select_answers(record, "status"))
    for process_index, exchanges in group_by_process(beacons).items():
        bounds = ((exchange, exchange.index - 1) for exchange in exchanges)
        tips = ((each, each.response["executed_tip"]["height"]) for each in statuses[process_index])
        yield from find_regressions(bounds, tips)


def check_pauses(record: Record, chain: Chain) -> Iterator[str]:
    """A block that is proposed and final within an outage had a quorum and both thresholds."""
    members = {
        group["group_id"]: set(group["members"])
        for exchange in select_answers(record, "groups")
        for group in exchange.response["entries"]
        if "members" in group
    }
    statuses = select_answers(record, "status")
    for outage in record.outages:
        reports = [status.response for status in statuses if status.end_ms < outage.end_ms]
        quorum = 2 * min(report["validator_count"] for report in reports) // 3 + 1
        components = [set(nodes) for nodes in outage.components if len(nodes) >= quorum]
        tip_height = max(report["executed_tip"]["height"] for report in reports)
        for block in chain.blocks[1 : tip_height + 1]:
            if block.timestamp_ms < outage.start_ms + FAULT_ONSET_MS:
                continue
            height = block.response["height"]
            groups = [members[key["group_id"]] for key in (block.beacon, block.group)]
            if not components:
                yield f"block {height} became final without a quorum in {outage}"
            elif not any(
                all(len(group & component) > len(group) // 2 for group in groups)
                for component in components
            ):
                yield f"block {height} became final without a threshold of {groups} in {outage}"


def check_process_exits(record: Record, _: Chain) -> Iterator[str]:
    for process in record.processes:
        if process.exit_code is not None and process.node not in record.byzantine_nodes:
            yield f"node {process.node} exited by itself with code {process.exit_code}"


def check_bans(record: Record, _: Chain) -> Iterator[str]:
    """No correct node bans another, although signatures become stale while they are relayed."""
    if not record.byzantine_nodes and (ban_count := record.log_counts[BAN_MESSAGE]):
        yield f"the correct nodes logged {ban_count} bans of each other"


def check_draw_proof(proof: Json, genesis: Json, chain: Chain) -> None:
    draw_id, anchor = proof["draw_id"], proof["anchor"]
    state = anchor["certification"]["state"]
    keys = proofs.verify_key_path(chain.id, genesis, anchor["certification"]["key_path"])
    proofs.verify_state(chain.id, keys, state)
    draw = proofs.verify_finished_draw(anchor["draw"], state["summary"]["history"], draw_id)
    require_fields(f"draw {draw_id}", draw, chain.ledger.draws[draw_id])
    settlement, purchases = draw["status"]["settled"], chain.ledger.purchases[draw_id]
    expected = {
        "genesis": genesis,
        "winners": settlement["winners"],
        "beacon": chain.get_block(settlement["closing_height"] + 1).beacon,
        "purchases": [[purchase["buyer"], purchase["ticket_count"]] for purchase in purchases],
    }
    require_fields(f"the proof of draw {draw_id}", proof, expected)


def check_draw_exports(record: Record, chain: Chain) -> Iterator[str]:
    for export in record.draw_exports:
        try:
            for name, exit_code in export.exit_codes.items():
                expected = VERIFICATION_FAILURE_EXIT_CODE if name.startswith("changed") else 0
                require_equal(f"the exit code for the {name}", exit_code, expected)
            check_draw_proof(export.proof, record.reference["genesis"], chain)
        except (ProofError, ViolationError) as error:
            yield str(error)
