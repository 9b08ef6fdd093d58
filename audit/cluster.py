"""Creates a devnet, and runs its nodes as child processes into which faults are injected."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

from audit.encoding import Json
from audit.record import DiskState, Process, Record, get_time_ms

FIRST_PORT, LAST_PORT = map(
    int, (os.getenv("DERVANTA_TEST_BASE_PORTS") or "20000-30000").split("-")
)
BASE_PORTS = range(FIRST_PORT + 1, LAST_PORT - 50, 100)
STARTUP_TIMEOUT = "120s"
BEHAVIOUR_COUNTS_PATH = "keys/behaviour-counts.json"
ARCHIVE_NODES = (0, 1)  # A devnet starts these with --archive and --index.
INDEXED_NODES = (*ARCHIVE_NODES, 2, 3, 4, 5)


def find_free_base_port(node_count: int) -> int:
    for base_port in random.sample(BASE_PORTS, len(BASE_PORTS)):
        try:
            with ExitStack() as listeners:
                for port in range(base_port - 1, base_port + 3 * node_count):
                    listeners.enter_context(socket.create_server(("127.0.0.1", port)))
        except OSError:
            continue
        return base_port
    raise RuntimeError(f"no base port in {BASE_PORTS} is free for {node_count} nodes")


def create_devnet(executable: Path, directory: Path, node_count: int, flags: list[str]) -> Json:
    """Runs `dervanta devnet` until it is ready, stops it, and returns its devnet.json."""
    command = [str(executable), "devnet", f"--directory={directory}", f"--nodes={node_count}"]
    command += [f"--base-port={find_free_base_port(node_count)}"]
    command += [f"--startup-timeout={STARTUP_TIMEOUT}", *flags]
    log_path, manifest_path = directory.with_suffix(".log"), directory / "devnet.json"
    with log_path.open("wb") as log, subprocess.Popen(command, stdout=log, stderr=log) as devnet:
        try:
            while not manifest_path.exists():
                if devnet.poll() is not None:
                    raise RuntimeError(f"devnet exited with {devnet.returncode}; see {log_path}")
                time.sleep(0.1)
            return json.loads(manifest_path.read_text())
        finally:
            devnet.terminate()


def replace_file(path: Path, text: str) -> None:
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(text)
    temporary_path.replace(path)


class Cluster:
    def __init__(self, manifest: Json, byzantine_executable: Path, record: Record) -> None:
        self._nodes = manifest["nodes"]
        self._enabled_behaviours: dict[int, set[str]] = {}
        self._byzantine_executable = byzantine_executable
        self._record = record
        self._children: dict[int, subprocess.Popen[bytes]] = {}
        self.process_indices: dict[int, int] = {}
        self.all_nodes = list(range(record.node_count))
        self.correct_nodes = sorted(set(self.all_nodes) - set(record.byzantine_nodes))
        self.correct_indexed_nodes = [node for node in INDEXED_NODES if node in self.correct_nodes]
        self.set_partition([])

    def get_api_url(self, node: int) -> str:
        return str(self._nodes[node]["api_url"])

    def _get_directory(self, node: int) -> Path:
        return Path(self._nodes[node]["data_directory"]).parent

    def _get_partition_path(self, node: int) -> Path:
        return self._get_directory(node) / "partition.json"

    def start_node(
        self, node: int, data: DiskState = "current", safety_log: DiskState = "current"
    ) -> None:
        """Starts a killed node. "old" restores the copy that `back_up_node` made."""
        directory = self._get_directory(node)
        if data != "current":
            shutil.rmtree(directory / "data")
        if data == "old":
            shutil.copytree(directory / "backup/data", directory / "data")
        if safety_log != "current":
            (directory / "keys/safety.log").unlink()
        if safety_log == "old":
            shutil.copy(directory / "backup/safety.log", directory / "keys")
        command = [
            *self._nodes[node]["command"],
            "--partition-file",
            self._get_partition_path(node),
        ]
        if node in INDEXED_NODES and node not in ARCHIVE_NODES:
            command.append("--index")
        if node in self._record.byzantine_nodes:
            command[0] = self._byzantine_executable
        self.process_indices[node] = len(self._record.processes)
        self._record.processes.append(Process(node, get_time_ms(), data, safety_log))
        with (directory / "node.log").open("ab") as log:
            self._children[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def back_up_node(self, node: int) -> None:
        """Copies the data directory and the safety log of a killed node."""
        directory = self._get_directory(node)
        shutil.copytree(directory / "data", directory / "backup/data")
        shutil.copy(directory / "keys/safety.log", directory / "backup")

    def replace_index(self, node: int, index: DiskState) -> None:
        """Deletes the index of a killed node. "old" then restores that of `back_up_node`."""
        directory = self._get_directory(node)
        shutil.rmtree(directory / "data/index")
        if index == "old":
            shutil.copytree(directory / "backup/data/index", directory / "data/index")

    def signal_nodes(self, nodes: Iterable[int], signal_number: signal.Signals) -> None:
        for node in nodes:
            self._children[node].send_signal(signal_number)

    def kill_nodes(self, nodes: Iterable[int]) -> None:
        children = {node: self._children.pop(node) for node in nodes if node in self._children}
        for node, child in children.items():
            self._record.processes[self.process_indices[node]].exit_code = child.poll()
            child.kill()
        for node, child in children.items():
            child.wait()
            self._collect_behaviour_counts(node)

    def _read_behaviour_counts(self, node: int) -> dict[str, int]:
        path = self._get_directory(node) / BEHAVIOUR_COUNTS_PATH
        return json.loads(path.read_text()) if path.exists() else {}

    def _collect_behaviour_counts(self, node: int) -> None:
        totals = self._record.behaviour_counts
        for name, count in self._read_behaviour_counts(node).items():
            totals[name] = totals.get(name, 0) + count
        (self._get_directory(node) / BEHAVIOUR_COUNTS_PATH).unlink(missing_ok=True)

    def count_actions(self, behaviour: str) -> int:
        """Returns how often `behaviour` has acted in the running processes."""
        return sum(self._read_behaviour_counts(node).get(behaviour, 0) for node in self.all_nodes)

    def set_partition(self, sides: list[list[int]]) -> None:
        """Disconnects the sides from each other. A node on no side reaches all."""
        for node in self.all_nodes:
            other_sides = [side for side in sides if node not in side]
            unreachable = [peer for side in other_sides for peer in side if other_sides != sides]
            replace_file(self._get_partition_path(node), json.dumps(unreachable))

    def set_behaviours(self, behaviours: str, nodes: list[int] | None = None) -> None:
        names = set(behaviours.split()) - {"none"}
        for name in names:
            self._record.behaviour_counts.setdefault(name, 0)
        for node in nodes or self._record.byzantine_nodes:
            self._enabled_behaviours[node] = names
            replace_file(self._get_directory(node) / "keys/behaviours", behaviours)

    def list_unused_behaviours(self) -> list[str]:
        """Returns the behaviours that are enabled now, and have not acted in any process."""
        return [
            name
            for names in self._enabled_behaviours.values()
            for name in names
            if not self._record.behaviour_counts[name] and not self.count_actions(name)
        ]

    def restore_nodes(self) -> None:
        """Ends the partition, continues the stopped nodes and starts the killed ones."""
        self.set_partition([])
        self.signal_nodes(self._children, signal.SIGCONT)
        for node in self.all_nodes:
            if node not in self._children:
                self.start_node(node)

    def read_term_producers(self) -> dict[str, int]:
        """Returns the producer of each lane term whose start a node has logged."""
        matches = re.findall(rb'"term_started" term=(\S+) producer=(\d+)', self._read_logs())
        return {term.decode(): int(producer) for term, producer in matches}

    def count_log_messages(self, message: str) -> int:
        return self._read_logs().count(message.encode())

    def _read_logs(self) -> bytes:
        log_paths = (self._get_directory(node) / "node.log" for node in self.all_nodes)
        return b"".join(path.read_bytes() for path in log_paths)
