"""The tables of the ledger model. Records are in their JSON form and are never changed in place."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from audit.chain_time import BlockTime, TimeRules
from audit.crypto import compute_root, compute_sparse_root, hash_parts
from audit.encoding import (
    ACCOUNT_TREES,
    GRANT_STATUS_TREE,
    MARKET_TREES,
    Encoder,
    Json,
    encode_integer,
)

PPM = 1_000_000
COIN = 0
HOLDING_BYTES = 64


class OperationError(Exception):
    """An operation fails; the argument is the `failure` of its receipt."""


def fail_unless(condition: object, failure: str) -> None:
    if not condition:
        raise OperationError(failure)


def read_version(digest: bytes) -> str:
    return str(int.from_bytes(digest[:8], "little"))


def compute_account_root(records: dict[int, Json], encode_leaf: Encoder) -> Json:
    leaves = {account: encode_leaf([record]) for account, record in records.items()}
    return compute_sparse_root(leaves, encode_leaf([]), 32)


class BalanceChange(NamedTuple):
    account: int
    asset: int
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
    invalid_grant_count: int = 0
    retired_ids: list[str] = field(default_factory=list)
    balance_changes: list[BalanceChange] = field(default_factory=list)
    trades: list[tuple[int, Json]] = field(default_factory=list)  # With the item's ID.
    tickets: list[tuple[int, Json]] = field(default_factory=list)  # With the buyer's ID.
    draw_changes: list[Json] = field(default_factory=list)
    finished_draws: list[Json] = field(default_factory=list)
    tables: dict[str, list[Json]] = field(default_factory=dict)
    # By the name of the tree and the account, each record that differs from the default.
    account_trees: dict[str, dict[int, Json]] = field(default_factory=dict)
    # By the names of MARKET_TREES. A removed offer or grant is None.
    market: dict[str, list[Json]] = field(default_factory=dict)
    holdings: dict[tuple[int, int], int] = field(default_factory=dict)  # By account and asset.
    grant_statuses: dict[int, Json] = field(default_factory=dict)
    removed_draws: frozenset[int] = frozenset()
    burned: int = 0
    # The fees that have entered the validators' pool.
    pooled: int = 0

    def get_balance(self, account_id: int, asset_id: int) -> int:
        if asset_id != COIN:
            return self.holdings.get((account_id, asset_id), 0)
        accounts = self.tables["accounts"]
        return int(accounts[account_id]["balance"]) if account_id < len(accounts) else 0

    def get_market_leaf(self, name: str, leaf_index: int) -> list[Json]:
        size = MARKET_TREES[name].records_per_leaf
        return list(filter(None, self.market[name][leaf_index * size : (leaf_index + 1) * size]))

    @cached_property
    def extension_roots(self) -> Json:
        """The roots of the account trees and of the market, by kind; None for an omitted one."""
        roots: Json = {}
        for name, tree in ACCOUNT_TREES.items():
            roots[tree.root_kind] = compute_account_root(self.account_trees[name], tree.encode_leaf)
        for name, (kind, encode_leaf, size) in MARKET_TREES.items():
            indices = range(-(-len(self.market[name]) // size))
            leaves = (encode_leaf(self.get_market_leaf(name, index)) for index in indices)
            roots[kind] = compute_root(leaves) if indices else None
        kind, encode_leaf, _ = GRANT_STATUS_TREE
        statuses = self.grant_statuses
        return roots | {kind: compute_account_root(statuses, encode_leaf) if statuses else None}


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
        self.assets: list[Json] = []
        self.prize_tables: list[Json] = []
        self.pending_plays: list[Json] = []
        self.settled_plays: list[Json] = []
        self.offers: list[Json] = []
        self.grants: list[Json] = []
        self.market = {
            "assets": self.assets,
            "prize-tables": self.prize_tables,
            "pending-plays": self.pending_plays,
            "settled-plays": self.settled_plays,
            "offers": self.offers,
            "grants": self.grants,
        }
        self.holdings: dict[tuple[int, int], int] = {}  # By account and asset, in creation order.
        self.grant_statuses: dict[int, Json] = {}
        self.metered_bytes = 0  # Of the current operation.
        self.purchases: list[list[Json]] = []
        self.removed_draws: set[int] = set()
        self.height = self.timestamp_ms = self.closing_time_ms = self.version = 0
        self.confirmed_time_ms = 0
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
            *self.market.values(),
            self.purchases,
            self.replaced_keys,
            self.recovery_versions,
            results.trades,
            results.tickets,
        ]
        lists += [results.balance_changes, results.draw_changes, results.finished_draws]
        copies = [list(values) for values in lists]
        holdings, grant_statuses = dict(self.holdings), dict(self.grant_statuses)
        try:
            yield
        except OperationError:
            for values, copy in zip(lists, copies, strict=True):
                values[:] = copy
            self.holdings, self.grant_statuses = holdings, grant_statuses
            raise

    def get_account(self, account_id: int) -> Json:
        fail_unless(account_id < len(self.accounts), "unknown_account")
        return self.accounts[account_id]

    def get_recovery_version(self, account_id: int) -> str:
        return dict(self.recovery_versions).get(account_id, "0")

    def derive_version(self, domain: str, record_id: int, old_version: str) -> str:
        parts = self.randomness, encode_integer(record_id), encode_integer(old_version)
        return read_version(hash_parts(domain, *parts))

    def has_expired(self, terms: Json) -> bool:
        return BlockTime(self.timestamp_ms, self.closing_time_ms).has_expired(terms)

    def check_expiry(self, terms: Json) -> None:
        if self.has_expired(terms):
            is_final = self.version < 5 or terms["expiry_time_ms"] <= self.confirmed_time_ms
            raise OperationError("expiry_time_passed" if is_final else "sales_suspended")

    def list_due_records(self, records: list[Json]) -> list[int]:
        """Returns the offers or grants that the block removes, by expiry and then by ID."""
        expiries = sorted(
            (record["terms"]["expiry_time_ms"], record_id)
            for record_id, record in enumerate(records)
            if record
        )
        return [record_id for time_ms, record_id in expiries if time_ms <= self.closing_time_ms]

    def list_holdings(self) -> list[Json]:
        keys = sorted(self.holdings)
        next_keys = dict(zip(keys, keys[1:] + keys[:1], strict=True))

        def format_key(key: tuple[int, int]) -> Json:
            return {"account": key[0], "asset": key[1]}

        return [
            {"key": format_key(key), "balance": str(amount), "next_key": format_key(next_keys[key])}
            for key, amount in self.holdings.items()
        ]

    def add_holding(self, account_id: int, asset_id: int) -> None:
        if asset_id != COIN and (account_id, asset_id) not in self.holdings:
            self.holdings[account_id, asset_id] = 0
            self.metered_bytes += HOLDING_BYTES

    def change_balance(
        self,
        account_id: int,
        amount: int,
        cause: str,
        item: int | None = None,
        draw: int | None = None,
        asset: int = COIN,
    ) -> None:
        if amount == 0:
            return
        if asset == COIN:
            account = self.accounts[account_id]
            balance = int(account["balance"]) + amount
            self.accounts[account_id] = account | {"balance": str(balance)}
        else:
            self.add_holding(account_id, asset)
            balance = self.holdings[account_id, asset] + amount
            self.holdings[account_id, asset] = balance
        fail_unless(balance >= 0, "insufficient_balance")
        change = BalanceChange(account_id, asset, amount, self.transaction_id, cause, item, draw)
        self.results.balance_changes.append(change)
