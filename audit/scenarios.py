"""The fault schedules, and the devnet that each runs on."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from audit.driver import FAULT_DURATION_S, NODE_COUNT, Driver, wait_until
from audit.record import DOUBLE_NOTARIZATION_MESSAGE

BYZANTINE_NODES = [3, 6, 9]
LONG_PARTITION_S = 18  # Exceeds the age up to which a node serves its state as current.
LONG_PAUSE_S = 35  # Exceeds the threshold of a jump.
SNAPSHOT_SYNC_HEIGHT = 85  # High enough for an empty node to install a snapshot.
MIN_FINAL_HEIGHT = 55  # High enough for the readers to get each kind of response.


async def run_crash_schedule(driver: Driver) -> None:
    cluster = driver.cluster
    await driver.restart_producers(2, "current", "current")
    await driver.restart_all_with_backup()
    await driver.stop_group()
    await driver.restart_producers(2, "old", "current")
    await driver.partition_nodes(3, LONG_PARTITION_S)
    await driver.restart_indexes("old")
    await driver.partition_nodes(5, LONG_PARTITION_S)

    killed = driver.choose_pruning_nodes(4)
    cluster.kill_nodes(killed[:2])
    await driver.wait_for_receipt("SIGKILL to 2", driver.exclude_nodes(killed))
    await driver.wait_for_height(SNAPSHOT_SYNC_HEIGHT)
    cluster.kill_nodes(killed[2:])
    with driver.record_outage([driver.exclude_nodes(killed)]):
        await asyncio.sleep(FAULT_DURATION_S)
    cluster.start_node(killed[1], "empty", "empty")
    cluster.start_node(killed[2], "empty")
    cluster.start_node(killed[3], "old")
    await driver.recover_nodes(f"Restart of {killed}, 3 with lost data")

    await driver.restart_indexes("empty")
    await driver.restart_producers(2, "empty", "empty")
    await driver.restart_producers(1, "old", "old")
    for node in driver.random.sample(cluster.all_nodes, NODE_COUNT):
        cluster.kill_nodes([node])
        await asyncio.sleep(driver.random.random())
        cluster.start_node(node)
    await driver.recover_nodes("Rolling restart")
    await driver.inject_random_faults(35)

    cluster.kill_nodes(cluster.all_nodes)
    empty_node, old_node = driver.choose_pruning_nodes(2)
    cluster.start_node(empty_node, "empty")
    cluster.start_node(old_node, "old")
    await driver.recover_nodes(f"Restart of all, {empty_node} and {old_node} with lost data")


async def run_pause_schedule(driver: Driver) -> None:
    """Lets enough validators run through one pause to attest it, and one fewer through another."""
    await driver.wait_for_height(MIN_FINAL_HEIGHT)
    held_ms = await driver.pause_chain(4, LONG_PAUSE_S)
    if held_ms >= 1000 * LONG_PAUSE_S:
        raise RuntimeError(f"4 validators have not attested a jump of {held_ms} ms")
    await driver.pause_chain(3, LONG_PAUSE_S)


async def run_byzantine_schedule(driver: Driver) -> None:
    async def run_behaviours(behaviours: str) -> None:
        driver.cluster.set_behaviours(f"false-api {behaviours}")
        await asyncio.sleep(FAULT_DURATION_S)
        await driver.wait_for_actions()
        await driver.wait_for_receipt(behaviours, driver.cluster.correct_nodes)

    # Beside `drop-relay` and `drop-transactions`, a node rarely holds a dealing to discard.
    await run_behaviours("dkg-censor")
    await run_behaviours("censor")
    await driver.wait_for_producers(BYZANTINE_NODES)
    await run_behaviours("invalid-lane-batch")
    # A banned node gets no block to sign a share for. A restart ends all bans, and the shares then
    # precede the two other behaviours that cause one.
    driver.cluster.set_behaviours("false-api")
    await driver.restart_all_nodes()
    await driver.run_until_action("invalid-shares")
    await run_behaviours("forge-transactions invalid-shares invalid-votes")
    driver.cluster.set_behaviours("false-api censor")
    await driver.restart_all_with_backup()
    await run_behaviours("withhold drop-relay drop-transactions late-proposal dkg-censor")
    await driver.wait_for_producers(BYZANTINE_NODES)
    await run_behaviours("admit-everything delay-batches subscribe-all backdated-proposal")
    await run_behaviours("batches-to-proposer withhold-batches omit-lanes")
    await run_behaviours("batches-to-group borderline-proposal selective-reveal")
    await run_behaviours("pad-batches free-entry-flood future-proposal dkg-silent-deal")
    await run_behaviours("censor unfinished-proposal share-flood")
    # The flood has cut its senders off, and a restart ends that.
    driver.cluster.set_behaviours("false-api")
    await driver.restart_all_nodes()
    await driver.restart_producers(1, "current", "current")
    await run_behaviours("admit-everything early-proposal dkg-silent-deal")
    await run_behaviours("admit-everything late-proposal dkg-silent-report")
    await run_behaviours("admit-everything late-proposal dkg-padded-report")
    await driver.wait_for_height(SNAPSHOT_SYNC_HEIGHT)
    # A node with lost data counts as a fourth fault, so the others deviate only in what they serve.
    driver.cluster.set_behaviours("false-api false-sync")
    await driver.restart_producers(1, "empty", "current")
    await driver.restart_producers(1, "old", "current")
    # No DKG advances during the partition, so the bad shares are dealt just before it.
    driver.cluster.set_behaviours("false-api dkg-bad-shares")
    await driver.wait_for_actions()
    # Equivocation is last, because correct nodes then disconnect the offenders.
    driver.cluster.set_behaviours("false-api sign-everything equivocate dkg-bad-shares")
    # Both sides notarize only if a faulty node proposes, and each side has a group majority.
    await driver.partition_nodes(3, LONG_PARTITION_S)
    await driver.wait_for_actions()


async def run_slashing_schedule(driver: Driver) -> None:
    """Gives each Byzantine node one offence, since its peers disconnect it after the first."""
    await driver.wait_for_producers(BYZANTINE_NODES)
    await driver.wait_for_height(driver.workload.height + 2)
    producers = await driver.find_producers()
    nodes = sorted(BYZANTINE_NODES, key=lambda node: node not in producers)
    offences = ("equivocate-batches", "dkg-bad-shares", "dkg-false-complaint")
    for node, offence in zip(nodes, offences, strict=True):
        driver.cluster.set_behaviours(f"false-api {offence}", [node])
    await driver.wait_for_height(driver.workload.height + 40)
    await driver.wait_for_actions()


async def run_split_view_schedule(driver: Driver) -> None:
    """Ends only once each Byzantine node is slashed for its two proposals."""
    await driver.wait_for_producers(driver.cluster.all_nodes)
    await driver.run_until_action("split-ranks", "late-shares")
    await driver.run_until_action("split-prepares")
    first_height = driver.workload.height + 1
    await driver.run_until_action("split-view")
    await driver.wait_for_view_change(first_height)
    await driver.wait_for_slashing()
    await driver.wait_for_height(MIN_FINAL_HEIGHT)


async def run_double_notarization_schedule(driver: Driver) -> None:
    """Holds a partition until its sides have notarized different blocks in one view."""
    cluster = driver.cluster
    await driver.wait_for_producers(cluster.all_nodes)
    await driver.run_until_action("late-body", "late-shares")
    await driver.run_until_action("late-votes")
    minority = driver.random.sample(cluster.correct_nodes, 3)
    sides = [minority, driver.exclude_nodes(minority)]
    cluster.set_partition(sides)
    cluster.set_behaviours("false-api sign-everything")
    with driver.record_outage(sides):
        notarizations = wait_until(lambda: cluster.count_log_messages(DOUBLE_NOTARIZATION_MESSAGE))
        await driver.measure_wait(f"Until both of {sides} notarize", notarizations)
        await asyncio.sleep(FAULT_DURATION_S)
    await driver.recover_nodes("End of the partition")
    await driver.wait_for_slashing()
    await driver.wait_for_height(MIN_FINAL_HEIGHT)


@dataclass(frozen=True)
class Scenario:
    devnet_flags: list[str]
    byzantine_nodes: list[int]
    run_schedule: Callable[[Driver], Awaitable[None]]


SCENARIOS = {
    # Three stopped nodes can take a group of 6 below its threshold while a quorum runs.
    "crash": Scenario(["--round-interval=500ms", "--group-size=6"], [], run_crash_schedule),
    "pauses": Scenario(["--round-interval=500ms", "--group-size=6"], [], run_pause_schedule),
    # Three faulty nodes can neither reach nor deny the threshold of a group of 7.
    "byzantine": Scenario(
        ["--round-interval=750ms", "--group-size=7", "--regions=0,1"],
        BYZANTINE_NODES,
        run_byzantine_schedule,
    ),
    "slashing": Scenario(
        ["--round-interval=500ms", "--group-size=7"], BYZANTINE_NODES, run_slashing_schedule
    ),
    # In a group of all 10, three correct members and the faulty ones reach the threshold of 6.
    "split-view": Scenario(
        ["--round-interval=500ms", "--group-size=10"], BYZANTINE_NODES, run_split_view_schedule
    ),
    "double-notarization": Scenario(
        ["--round-interval=500ms", "--group-size=10"],
        BYZANTINE_NODES,
        run_double_notarization_schedule,
    ),
}
