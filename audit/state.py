"""The tables of the ledger model. Records are in their JSON form and are never changed in place."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from audit.chain_time import TimeRules
from audit.crypto import compute_sparse_root, hash_parts
from audit.encoding import ACCOUNT_TREES, Json, encode_integer

PPM = 1_000_000


class OperationError(Exception):
    """An operation fails; the argument is the `failure` of its receipt."""


def fail_unless(condition: object, failure: str) -> None:
    if not condition:
        raise OperationError(failure)


def read_version(digest: bytes) -> str:
    return str(int.from_bytes(digest[:8], "little"))


class BalanceChange(NamedTuple):
    account: int
    amount: int
    transaction_id: str | None
    cause: str
    item: int | None
    draw: int | None


@dataclass
class BlockResults:
    receipts: list[Json] = field(default_factory=list)
    no_op_count: int = 0
    stale_entry_count: int = 0
    retired_ids: list[str] = field(default_factory=list)
    balance_changes: list[BalanceChange] = field(default_factory=list)
    trades: list[tuple[int, Json]] = field(default_factory=list)  # With the item's ID.
    tickets: list[tuple[int, Json]] = field(default_factory=list)  # With the buyer's ID.
    draw_changes: list[Json] = field(default_factory=list)
    finished_draws: list[Json] = field(default_factory=list)
    tables: dict[str, list[Json]] = field(default_factory=dict)
    # By the name of the tree and the account, each record that differs from the default.
    account_trees: dict[str, dict[int, Json]] = field(default_factory=dict)
    removed_draws: frozenset[int] = frozenset()
    burned: int = 0
    # The fees that have entered the validators' pool.
    pooled: int = 0

    @cached_property
    def account_roots(self) -> Json:
        """The root of each account tree, by its kind."""
        roots = {}
        for name, tree in ACCOUNT_TREES.items():
            records = self.account_trees[name]
            leaves = {account: tree.encode_leaf([record]) for account, record in records.items()}
            roots[tree.root_kind] = compute_sparse_root(leaves, tree.encode_leaf([]), 32)
        return roots


class State:
    def __init__(self, parameters: Json, accounts: list[Json], items: list[Json]) -> None:
        self.space_price = int(parameters["transaction_fee"])
        self.state_price = int(parameters["state_byte_price"])
        self.time_rules = TimeRules(parameters)
        self.recent_draw_bytes = parameters["recent_draw_bytes"]
        self.accounts, self.items = list(accounts), list(items)
        self.collections: list[Json] = []
        self.draws: list[Json] = []
        self.tables = {
            "accounts": self.accounts,
            "items": self.items,
            "collections": self.collections,
            "draws": self.draws,
        }
        self.purchases: list[list[Json]] = []
        self.removed_draws: set[int] = set()
        self.height = self.timestamp_ms = self.closing_time_ms = self.version = 0
        self.round_interval_ms: int = parameters["round_interval_ms"]
        # By account, each replaced key with its `last_height`, and each recovery version.
        self.replaced_keys: list[tuple[int, str, int]] = []
        self.recovery_versions: list[tuple[int, str]] = []
        self.channel_numbers: Counter[tuple[int, int]] = Counter()  # By account and channel.
        self.randomness = b""
        self.transaction_id: str | None = None  # None while the block itself changes balances.
        self.results = BlockResults()

    @contextmanager
    def roll_back_on_failure(self) -> Iterator[None]:
        results = self.results
        lists: list[list[Json]] = [
            *self.tables.values(),
            self.purchases,
            self.replaced_keys,
            self.recovery_versions,
            results.trades,
            results.tickets,
        ]
        lists += [results.balance_changes, results.draw_changes, results.finished_draws]
        copies = [list(values) for values in lists]
        try:
            yield
        except OperationError:
            for values, copy in zip(lists, copies, strict=True):
                values[:] = copy
            raise

    def get_account(self, account_id: int) -> Json:
        fail_unless(account_id < len(self.accounts), "unknown_account")
        return self.accounts[account_id]

    def get_recovery_version(self, account_id: int) -> str:
        return dict(self.recovery_versions).get(account_id, "0")

    def derive_version(self, domain: str, record_id: int, old_version: str) -> str:
        parts = self.randomness, encode_integer(record_id), encode_integer(old_version)
        return read_version(hash_parts(domain, *parts))

    def change_balance(
        self,
        account_id: int,
        amount: int,
        cause: str,
        item: int | None = None,
        draw: int | None = None,
    ) -> None:
        account = self.accounts[account_id]
        balance = int(account["balance"]) + amount
        fail_unless(balance >= 0, "insufficient_balance")
        self.accounts[account_id] = account | {"balance": str(balance)}
        change = BalanceChange(account_id, amount, self.transaction_id, cause, item, draw)
        self.results.balance_changes.append(change)
