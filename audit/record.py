"""Everything that the clients sent and received in one run, and the faults injected meanwhile."""

import gzip
import json
import re
import time
from dataclasses import dataclass, field, fields
from functools import cached_property
from pathlib import Path
from typing import Literal, TypeAlias
from urllib.parse import parse_qsl

from audit.encoding import Json
from audit.transactions import Transaction

DiskState: TypeAlias = Literal["current", "old", "empty"]
INDEX_SEGMENT = re.compile(r"/(\d+)")
BAN_MESSAGE = "banning a peer"
DOUBLE_NOTARIZATION_MESSAGE = "two sides notarized different blocks"
COUNTED_LOG_MESSAGES = ("installed a snapshot", BAN_MESSAGE, DOUBLE_NOTARIZATION_MESSAGE)


def get_time_ms() -> float:
    return time.time() * 1000


@dataclass(frozen=True)
class Exchange:
    """One HTTP request and its response."""

    node: int
    process_index: int | None  # In Record.processes; None if the node restarted meanwhile.
    target: str
    request: Json
    start_ms: float
    end_ms: float
    status: int  # 0 after a timeout or a connection error.
    response: Json  # A block body is hex, and an event stream is a list of events.

    @cached_property
    def route(self) -> str:
        """The path below /v1/, with N for its index."""
        return INDEX_SEGMENT.sub("/N", self.target.partition("?")[0])

    @property
    def indices(self) -> list[int]:
        return list(map(int, INDEX_SEGMENT.findall(self.target)))

    @property
    def index(self) -> int:
        return self.indices[0]

    @cached_property
    def query(self) -> dict[str, str]:
        return dict(parse_qsl(self.target.partition("?")[2]))

    def __str__(self) -> str:
        return f"node {self.node}, /v1/{self.target} at {self.start_ms:.0f}"


@dataclass
class Process:
    node: int
    start_ms: float
    data: DiskState
    safety_log: DiskState
    exit_code: int | None = None  # Set only if the process ended by itself.


@dataclass(frozen=True)
class Outage:
    """An interval in which only the nodes within each component ran and could communicate."""

    start_ms: float
    end_ms: float
    components: list[list[int]]


@dataclass(frozen=True)
class Wait:
    """A liveness measurement."""

    name: str
    duration_s: float
    has_timed_out: bool
    load_average: float


@dataclass(frozen=True)
class DrawExport:
    proof: Json  # None if the export failed.
    exit_codes: dict[str, int]  # Of the export, and of `draw verify` for each variant.


@dataclass
class Record:
    chain_id: str
    node_count: int
    byzantine_nodes: list[int]
    reference: dict[str, Json] = field(default_factory=dict)  # Downloaded by reference.py.
    behaviour_counts: dict[str, int] = field(default_factory=dict)
    log_counts: dict[str, int] = field(default_factory=dict)  # Of COUNTED_LOG_MESSAGES.
    transactions: list[Transaction] = field(default_factory=list)
    # The rule that each violates, by its encoding. These are not in `transactions`.
    malformed_transactions: dict[str, str] = field(default_factory=dict)
    exchanges: list[Exchange] = field(default_factory=list)
    processes: list[Process] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)
    draw_exports: list[DrawExport] = field(default_factory=list)

    @property
    def has_timeout(self) -> bool:
        return any(wait.has_timed_out for wait in self.waits)


def save_record(record: Record, path: Path) -> None:
    def get_fields(value: Json) -> Json:
        return {member.name: getattr(value, member.name) for member in fields(value)}

    path.write_bytes(gzip.compress(json.dumps(record, default=get_fields).encode(), 1))


def load_record(path: Path) -> Record:
    values = json.loads(gzip.decompress(path.read_bytes()))
    element_types = {
        "transactions": Transaction,
        "exchanges": Exchange,
        "processes": Process,
        "outages": Outage,
        "waits": Wait,
        "draw_exports": DrawExport,
    }
    for name, element_type in element_types.items():
        values[name] = [element_type(**element) for element in values[name]]
    return Record(**values)
