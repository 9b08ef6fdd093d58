"""The fault schedules. A wait that times out ends its schedule, but is no safety violation."""

import asyncio
import os
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import TypeVar

from audit.blocks import parse_body
from audit.record import DiskState, Outage, Wait, get_time_ms
from audit.reference import ARCHIVE_NODE, fetch_from_archive
from audit.workload import Workload

NODE_COUNT = 10
ARCHIVE_NODES = (0, 1)
BYZANTINE_NODES = [3, 6, 9]
FAULT_DURATION_S = 5
LONG_PARTITION_S = 18  # Exceeds the age up to which a node serves its state as current.
PRODUCER_REPLACEMENT_S = 10
SNAPSHOT_SYNC_HEIGHT = 85  # High enough for an empty node to install a snapshot.

Result = TypeVar("Result")


class LivenessTimeoutError(Exception):
    pass


class Driver:
    """The steps that schedules consist of."""

    def __init__(self, workload: Workload, timeout_s: float) -> None:
        self.workload, self.client, self.cluster = workload, workload.client, workload.cluster
        self.record, self.random = workload.client.record, workload.random
        self.timeout_s = timeout_s

    async def measure_wait(self, name: str, condition: Awaitable[Result]) -> Result:
        start_s, has_timed_out = time.monotonic(), False
        try:
            return await asyncio.wait_for(condition, self.timeout_s)
        except TimeoutError:
            has_timed_out = True
            await asyncio.gather(*map(self._print_diagnosis, self.cluster.correct_nodes))
            raise LivenessTimeoutError(name) from None
        finally:
            wait = Wait(name, time.monotonic() - start_s, has_timed_out, os.getloadavg()[0])
            self.record.waits.append(wait)
            print(
                f"  {'TIMEOUT ' if has_timed_out else ''}{name}: {wait.duration_s:.1f} s"
                f" (height {self.workload.height}, load average {wait.load_average:.0f})",
                flush=True,
            )

    async def _print_diagnosis(self, node: int) -> None:
        print(f"    Diagnosis of node {node}: {await self.client.fetch_json(node, 'diagnosis')}")

    def exclude_nodes(self, excluded: list[int]) -> list[int]:
        return [node for node in self.cluster.correct_nodes if node not in excluded]

    def choose_pruning_nodes(self, count: int) -> list[int]:
        return self.random.sample(self.exclude_nodes(list(ARCHIVE_NODES)), count)

    async def wait_for_receipt(self, name: str, nodes: list[int]) -> None:
        transfer = {"transfer": {"recipient": 1, "amount": "1"}}
        outcome = self.workload.execute_operation(nodes, 0, transfer)
        await self.measure_wait(f"{name}, until a new receipt", outcome)

    async def wait_for_height(self, height: int) -> None:
        async def poll_height(target_height: int) -> None:
            while self.workload.height < target_height:
                await asyncio.sleep(0.1)

        while self.workload.height < height:
            target_height = min(height, self.workload.height + 20)
            await self.measure_wait(f"Until height {target_height}", poll_height(target_height))

    async def recover_nodes(self, name: str) -> None:
        """Ends every fault but the Byzantine behaviours, and waits for all correct nodes."""

        async def poll_statuses() -> None:
            min_height = self.workload.height
            for node in self.cluster.correct_nodes:
                while True:
                    status = await self.client.fetch_json(node, "status")
                    is_voting = status and status["synced"] and status["voting"]
                    if is_voting and status["height"] >= min_height:
                        break
                    await asyncio.sleep(0.1)

        self.cluster.restore_nodes()
        await self.wait_for_receipt(name, self.cluster.correct_nodes)
        await self.measure_wait(f"{name}, then until all vote", poll_statuses())

    @contextmanager
    def record_outage(self, components: list[list[int]]) -> Iterator[None]:
        start_ms = get_time_ms()
        try:
            yield
        finally:
            components = [component + self.record.byzantine_nodes for component in components]
            self.record.outages.append(Outage(start_ms, get_time_ms(), components))

    async def find_producers(self) -> set[int]:
        """Returns the validators that signed a lane batch of the newest block."""
        chain_id = bytes.fromhex(self.record.chain_id)
        validators = await fetch_from_archive(self.client, "validators?allow_stale=true")
        block = await fetch_from_archive(self.client, f"blocks/{validators['height']}")
        body = await fetch_from_archive(self.client, f"blocks/{validators['height']}/body")
        batches = parse_body(block["header"], bytes.fromhex(body))
        return {
            entry["validator"]
            for entry in validators["entries"]
            if any(batch.is_signed_by(chain_id, entry["identity_key"]) for batch in batches)
        }

    async def wait_for_producers(self, candidates: list[int]) -> set[int]:
        """Returns the producers among `candidates`; none if only others were sampled."""

        async def poll_producers() -> set[int]:
            deadline_s = time.monotonic() + PRODUCER_REPLACEMENT_S
            while True:
                producers = await self.find_producers()
                if producers & set(candidates) or (producers and time.monotonic() > deadline_s):
                    return producers & set(candidates)
                await asyncio.sleep(0.3)

        return await self.measure_wait("Until a lane is live", poll_producers())

    async def restart_producers(self, count: int, data: DiskState, safety_log: DiskState) -> None:
        """Restarts `count` pruning nodes, as many of them producers as possible."""
        candidates = self.exclude_nodes(list(ARCHIVE_NODES))
        self.random.shuffle(candidates)
        producers = await self.wait_for_producers(candidates)
        nodes = sorted(candidates, key=lambda node: node not in producers)[:count]
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            self.cluster.start_node(node, data, safety_log)
        await self.recover_nodes(
            f"Restart of {nodes} ({len(producers & set(nodes))} producing)"
            f" with {data} data and {safety_log} safety log"
        )

    async def restart_all_with_backup(self) -> None:
        self.cluster.kill_nodes(self.cluster.all_nodes)
        for node in self.cluster.correct_nodes:
            self.cluster.back_up_node(node)
        await self.recover_nodes("Restart of all")

    async def partition_nodes(self, minority_size: int, duration_s: float) -> None:
        minority = self.random.sample(self.cluster.correct_nodes, minority_size)
        sides = [minority, self.exclude_nodes(minority)]
        self.cluster.set_partition(sides)
        with self.record_outage(sides):
            await asyncio.sleep(duration_s)
        await self.recover_nodes(f"End of partition {sides}")

    async def stop_group(self) -> None:
        """Stops half of a group's members, which leaves a quorum, and then continues one."""

        async def poll_until_paused() -> None:
            height = None
            while height != self.workload.height:
                height = self.workload.height
                await asyncio.sleep(FAULT_DURATION_S - 1)

        groups = await fetch_from_archive(self.client, "groups?allow_stale=true")
        active_groups = [group for group in groups["entries"] if group["stage"] == "active"]
        members = max(active_groups, key=lambda group: group["expiry_height"])["members"]
        candidates = [member for member in members if member != ARCHIVE_NODE]
        stopped = self.random.sample(candidates, len(members) - len(members) // 2)
        running = self.exclude_nodes(stopped)
        self.cluster.signal_nodes(stopped, signal.SIGSTOP)
        with self.record_outage([running]):
            await self.measure_wait(f"SIGSTOP to {stopped}, until a pause", poll_until_paused())
        self.cluster.signal_nodes(stopped[:1], signal.SIGCONT)
        await self.wait_for_receipt("SIGCONT to one group member", running)
        await self.recover_nodes("SIGCONT to the others")

    async def inject_random_faults(self, fault_count: int) -> None:
        """Overlaps short faults, so that they hit every step of a height and of a recovery."""
        cluster, random = self.cluster, self.random
        # A node that has lost final blocks counts as faulty, so only two ever lose any.
        data_loss_nodes = self.choose_pruning_nodes(2)
        lost_data_states: list[DiskState] = ["old", "empty"]
        for _ in range(fault_count):
            nodes = random.sample(cluster.all_nodes, random.choice([1, 2, 3, 3, 5, NODE_COUNT]))
            match random.choice(["restart", "stop", "partition"]):
                case "restart":
                    cluster.kill_nodes(nodes)
                    for node in nodes:
                        data = random.choice(lost_data_states)
                        cluster.start_node(node, data if node in data_loss_nodes else "current")
                case "stop":
                    cluster.signal_nodes(nodes, signal.SIGSTOP)
                case "partition":
                    cluster.set_partition([nodes, self.exclude_nodes(nodes)])
            await asyncio.sleep(random.uniform(0, 1.5))
            if random.random() < 0.6:
                cluster.restore_nodes()
                await asyncio.sleep(random.uniform(0, 1.5))
        await self.recover_nodes(f"{fault_count} random faults")


async def run_crash_schedule(driver: Driver) -> None:
    cluster = driver.cluster
    await driver.restart_producers(2, "current", "current")
    await driver.restart_all_with_backup()
    await driver.stop_group()
    await driver.restart_producers(2, "old", "current")
    await driver.partition_nodes(3, LONG_PARTITION_S)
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


async def run_byzantine_schedule(driver: Driver) -> None:
    async def run_behaviours(behaviours: str) -> None:
        driver.cluster.set_behaviours(f"false-api {behaviours}")
        await asyncio.sleep(FAULT_DURATION_S)
        await driver.wait_for_receipt(behaviours, driver.cluster.correct_nodes)

    await run_behaviours("censor")
    await driver.wait_for_producers(BYZANTINE_NODES)
    await run_behaviours("invalid-lane-batch")
    await run_behaviours("forge-transactions invalid-shares invalid-votes")
    # The restart also ends the bans that those behaviours caused.
    driver.cluster.set_behaviours("false-api censor")
    await driver.restart_all_with_backup()
    await run_behaviours("withhold drop-relay drop-transactions late-proposal dkg-censor")
    await driver.wait_for_producers(BYZANTINE_NODES)
    await run_behaviours("admit-everything delay-batches subscribe-all backdated-proposal")
    await run_behaviours("batches-to-proposer withhold-batches omit-lanes")
    await run_behaviours("batches-to-group borderline-proposal selective-reveal")
    await run_behaviours("pad-batches free-entry-flood future-proposal dkg-silent-deal")
    await run_behaviours("censor unfinished-proposal share-flood")
    await driver.restart_producers(1, "current", "current")
    await run_behaviours("admit-everything early-proposal dkg-silent-deal")
    await run_behaviours("admit-everything late-proposal dkg-silent-report dkg-padded-report")
    await driver.wait_for_height(SNAPSHOT_SYNC_HEIGHT)
    # A node with lost data counts as a fourth fault, so the others deviate only in what they serve.
    driver.cluster.set_behaviours("false-api false-sync")
    await driver.restart_producers(1, "empty", "current")
    await driver.restart_producers(1, "old", "current")
    # Equivocation is last, because correct nodes then disconnect the offenders.
    driver.cluster.set_behaviours("false-api sign-everything equivocate dkg-bad-shares")
    # Both sides notarize only if a faulty node proposes, and each side has a group majority.
    await driver.partition_nodes(3, LONG_PARTITION_S)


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


@dataclass(frozen=True)
class Scenario:
    devnet_flags: list[str]
    byzantine_nodes: list[int]
    run_schedule: Callable[[Driver], Awaitable[None]]


SCENARIOS = {
    # Three stopped nodes can take a group of 6 below its threshold while a quorum runs.
    "crash": Scenario(["--round-interval=500ms", "--group-size=6"], [], run_crash_schedule),
    # Three faulty nodes can neither reach nor deny the threshold of a group of 7.
    "byzantine": Scenario(
        ["--round-interval=750ms", "--group-size=7", "--regions=0,1"],
        BYZANTINE_NODES,
        run_byzantine_schedule,
    ),
    "slashing": Scenario(
        ["--round-interval=500ms", "--group-size=7"], BYZANTINE_NODES, run_slashing_schedule
    ),
}
