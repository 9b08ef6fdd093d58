"""The steps of a fault schedule. A timeout ends its schedule, but is no safety violation."""

import asyncio
import os
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TypeVar

from audit.cluster import ARCHIVE_NODES
from audit.readers import MAX_PAGE_SIZE, read_statement
from audit.record import DiskState, Outage, Wait, get_time_ms
from audit.reference import ARCHIVE_NODE, fetch_from_archive
from audit.required_cases import CaseObserver
from audit.workload import Workload

NODE_COUNT = 10
FAULT_DURATION_S = 5
PRODUCER_REPLACEMENT_S = 10
MAX_CLOSING_DELAY_S = 60  # By which a grace period can delay refunds; see docs/spec/time.md.

Result = TypeVar("Result")


class LivenessTimeoutError(Exception):
    pass


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.1)


class Driver:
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
            await wait_until(lambda: self.workload.height >= target_height)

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
        """Returns the producers of the lane batches of the newest block."""
        status = await fetch_from_archive(self.client, "status")
        block = await fetch_from_archive(self.client, f"blocks/{status['height']}")
        terms = [
            "{lane}@{start_height}".format(**lane["term"]) for lane in block["header"]["lanes"]
        ]
        producers = self.cluster.read_term_producers()
        return {producers[term] for term in terms if term in producers}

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

    async def restart_all_nodes(self) -> None:
        self.cluster.kill_nodes(self.cluster.all_nodes)
        await self.recover_nodes("Restart of all")

    async def restart_all_with_backup(self) -> None:
        self.cluster.kill_nodes(self.cluster.all_nodes)
        for node in self.cluster.correct_nodes:
            self.cluster.back_up_node(node)
        await self.recover_nodes("Restart of all, after a backup")

    async def partition_nodes(self, minority_size: int, duration_s: float) -> None:
        minority = self.random.sample(self.cluster.correct_nodes, minority_size)
        sides = [minority, self.exclude_nodes(minority)]
        self.cluster.set_partition(sides)
        with self.record_outage(sides):
            await asyncio.sleep(duration_s)
        await self.recover_nodes(f"End of partition {sides}")

    async def pause_chain(self, running_count: int, duration_s: float) -> int:
        """Kills all nodes but `running_count`. Returns the jumps that are held 20 blocks later."""
        killed = self.cluster.all_nodes[running_count:]
        self.cluster.kill_nodes(killed)
        with self.record_outage([self.exclude_nodes(killed)]):
            await asyncio.sleep(duration_s)
        await self.recover_nodes(f"Restart of {killed}")
        await self.wait_for_height(self.workload.height + 20)
        state = (await fetch_from_archive(self.client, "state"))["state"]
        timestamp_ms: int = state["certificate"]["statement"]["timestamp_ms"]
        confirmed_time_ms: int = state["summary"]["extension"]["confirmed_time_ms"]
        return timestamp_ms - confirmed_time_ms

    async def restart_indexes(self, index: DiskState) -> None:
        """Restarts an archive and a pruning node with their blocks, but without their index."""
        nodes = self.cluster.correct_indexed_nodes[1:3]
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            self.cluster.replace_index(node, index)
        await self.recover_nodes(f"Restart of {nodes} with {index} index")
        reads = (self.poll_statement(node, self.workload.choose_account()) for node in nodes)
        await self.measure_wait("Then until both serve a statement", asyncio.gather(*reads))

    async def poll_statement(self, node: int, account_id: int) -> None:
        while not await read_statement(self.workload, [node], account_id, {"limit": MAX_PAGE_SIZE}):
            await asyncio.sleep(0.1)

    async def read_all_statements(self) -> None:
        async def read_statements(node: int) -> None:
            for account_id in range(self.workload.account_count):
                await self.poll_statement(node, account_id)

        reads = asyncio.gather(*map(read_statements, self.cluster.correct_indexed_nodes))
        await self.measure_wait("Until each index has served every statement", reads)

    async def wait_for_actions(self) -> None:
        """Waits until each behaviour that is enabled has acted. One that needs a role may not get
        it in time, which makes the record incomplete, and is no failure of liveness."""
        actions = wait_until(lambda: not self.cluster.list_unused_behaviours())
        with suppress(TimeoutError):
            await asyncio.wait_for(actions, self.timeout_s)

    async def wait_for_cases(self) -> None:
        """Continues the load until each required case has occurred. Otherwise the record is
        incomplete, which is no failure of liveness."""
        observer, start_s = CaseObserver(self.record), time.monotonic()
        missing_cases = observer.list_missing_cases()
        with suppress(TimeoutError):
            cases = wait_until(lambda: not observer.list_missing_cases())
            await asyncio.wait_for(cases, self.timeout_s + MAX_CLOSING_DELAY_S)
        print(f"  Until the cases {missing_cases}: {time.monotonic() - start_s:.1f} s", flush=True)

    async def run_until_action(self, behaviour: str, other_behaviours: str = "") -> None:
        previous_count = self.cluster.count_actions(behaviour)
        self.cluster.set_behaviours(f"false-api {behaviour} {other_behaviours}")
        action = wait_until(lambda: self.cluster.count_actions(behaviour) > previous_count)
        await self.measure_wait(f"Until {behaviour} acts", action)
        await self.wait_for_actions()
        await self.wait_for_height(self.workload.height + 2)

    async def wait_for_view_change(self, first_height: int) -> None:
        """Waits for a height from `first_height` whose commit certificate is not of view 0."""

        async def poll_headers() -> None:
            child_height = first_height + 1
            while True:
                block = await self.client.fetch_json(ARCHIVE_NODE, f"blocks/{child_height}")
                if not block:
                    await asyncio.sleep(0.3)
                elif block["header"]["parent_certificate"]["vote"]["view"] > 0:
                    return
                else:
                    child_height += 1

        await self.measure_wait("Until a height is final in a later view", poll_headers())

    async def wait_for_slashing(self) -> None:
        async def poll_stages() -> None:
            while True:
                page = await fetch_from_archive(self.client, "validators?allow_stale=true")
                slashed = {
                    each["validator"] for each in page["entries"] if each["stage"] == "slashed"
                }
                if slashed >= set(self.record.byzantine_nodes):
                    return
                await asyncio.sleep(0.3)

        await self.measure_wait("Until all Byzantine validators are slashed", poll_stages())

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
