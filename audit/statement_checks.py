"""Checks each traversal of a statement against the proven balances and the model's changes."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from audit.chain import (
    Chain,
    UnknownHeightError,
    ViolationError,
    require_equal,
    require_fields,
    require_true,
)
from audit.cluster import ARCHIVE_NODES
from audit.encoding import Json
from audit.history_checks import select_answers
from audit.record import Exchange, Record
from audit.response_checks import parse_event_id
from audit.state import COIN, BalanceChange

OPENING_CAUSES = ("genesis", "opening_balance")
FIRST_BALANCE_EVENT = 2**31


class StatementChecks:
    def __init__(self, record: Record, chain: Chain) -> None:
        self._chain = chain
        self._memos = {each.id: each.get_extension("memo", None) for each in record.transactions}
        # The rows that precede a cursor, by account, asset, from_height, to_height and cursor.
        self._preceding_rows: dict[tuple[int, int, int, int, str], list[Json]] = {}
        # By height, index, and whether the row is in coins.
        self._rows_by_position: dict[tuple[int, int, bool], Json] = {}
        self._whole_statements: dict[int, tuple[int, list[Json]]] = {}  # With their to_height.
        self._changes: dict[tuple[int, int, int], list[BalanceChange]] = defaultdict(list)
        for height, block in enumerate(chain.blocks):
            for change in block.results.balance_changes:
                self._changes[change.account, change.asset, height].append(change)

    def _get_balance(self, account_id: int, asset_id: int, height: int) -> int:
        return self._chain.get_block(height).results.get_balance(account_id, asset_id)

    def check_page(self, exchange: Exchange) -> None:
        page, account_id, query = exchange.response, exchange.index, exchange.query
        asset_id = int(query.get("asset", COIN))
        if exchange.node in ARCHIVE_NODES:
            require_equal("first_height of an archive", page["first_height"], 1)
        period = {name: int(query[name]) for name in ("from_height", "to_height") if name in query}
        defaults = {"from_height": 1, "to_height": page["height"]}
        require_fields("the page", page, defaults | period)
        closing_balance = self._get_balance(account_id, asset_id, page["to_height"])
        require_equal("closing_balance", int(page["closing_balance"]), closing_balance)
        for row in page["entries"]:
            self._check_row(account_id, asset_id, row)
        statement = account_id, asset_id, page["from_height"], page["to_height"]
        rows = page["entries"]
        if "cursor" in query:
            require_true((*statement, query["cursor"]) in self._preceding_rows, "unknown cursor")
            rows = self._preceding_rows[*statement, query["cursor"]] + rows
        if page["next_cursor"] is None:
            self._check_sums(rows, closing_balance)
            self._check_changes(*statement, rows)
            if page["from_height"] == 1 and asset_id == COIN:
                self._whole_statements[account_id] = page["to_height"], rows
        else:
            self._preceding_rows[*statement, page["next_cursor"]] = rows

    def check_stream(self, exchange: Exchange) -> None:
        """Compares `balance` events with the account's last whole statement that was checked."""
        to_height, rows = self._whole_statements.get(int(exchange.query["account"]), (0, []))
        start_id = parse_event_id(exchange.query["last_event_id"])
        end_id = parse_event_id(exchange.response[-1]["id"])
        expected = [
            {"id": f"{row['height']}-{index}", "topic": "balance", "data": row}
            for row in rows
            if row["cause"] not in OPENING_CAUSES
            and start_id < (row["height"], index := FIRST_BALANCE_EVENT + row["index"]) <= end_id
        ]
        events = [
            each
            for each in exchange.response
            if each["data"] and each["data"]["height"] <= to_height
        ]
        require_equal("the list of balance events", events, expected)

    def _check_row(self, account_id: int, asset_id: int, row: Json) -> None:
        position = row["height"], row["index"]
        expected = {
            "account": account_id,
            "asset": asset_id,
            "timestamp_ms": self._chain.get_block(row["height"]).timestamp_ms,
            "memo": self._memos.get(row["transaction_id"]),
        }
        require_fields(f"row {position}", row, expected)
        require_true(int(row["amount"]) or int(row["fee"]), f"row {position} changes nothing")
        if row["cause"] == "fee":
            require_equal(f"the amount of fee row {position}", int(row["amount"]), -int(row["fee"]))
        if row["cause"] not in OPENING_CAUSES:
            first_copy = self._rows_by_position.setdefault((*position, asset_id == COIN), row)
            require_equal(f"another copy of row {position}", row, first_copy)

    def _check_sums(self, rows: list[Json], closing_balance: int) -> None:
        positions = [(row["height"], row["index"]) for row in rows]
        require_true(positions == sorted(set(positions)), "the rows do not strictly ascend")
        balance = 0
        for position, row in zip(positions, rows, strict=True):
            balance += int(row["amount"])
            require_equal(f"the balance of row {position}", int(row["balance"]), balance)
        require_equal("the sum of the rows", balance, closing_balance)

    def _check_changes(
        self, account_id: int, asset_id: int, from_height: int, to_height: int, rows: list[Json]
    ) -> None:
        """Compares the total of each height, transaction, cause, item and draw with the model's."""
        opening_balance = 0
        if rows and rows[0]["cause"] in OPENING_CAUSES:
            opening_balance, rows = int(rows[0]["amount"]), rows[1:]
        expected_balance = self._get_balance(account_id, asset_id, from_height - 1)
        require_equal("the opening balance", opening_balance, expected_balance)
        totals: Counter[tuple[object, ...]] = Counter()
        for height in range(from_height, to_height + 1):
            for _, _, amount, *attributes in self._changes[account_id, asset_id, height]:
                totals[height, *attributes] -= amount
        for row in rows:
            origin, fee = (row["height"], row["transaction_id"]), int(row["fee"])
            totals[*origin, row["cause"], row["item"], row["draw"]] += int(row["amount"]) + fee
            totals[*origin, "fee", None, None] -= fee
        differences = {key: amount for key, amount in totals.items() if amount}
        require_equal("the difference from the model's changes", differences, {})


def check_statements(record: Record, chain: Chain) -> Iterator[str]:
    checks = StatementChecks(record, chain)
    for exchange in select_answers(record, "accounts/N/statement") + select_answers(
        record, "events"
    ):
        try:
            if exchange.route != "events":
                checks.check_page(exchange)
            elif exchange.query["topics"] == "balance" and exchange.response:
                checks.check_stream(exchange)
        except ViolationError as error:
            # After a timeout, the reference archive may lag behind other nodes.
            if not (record.has_timeout and isinstance(error, UnknownHeightError)):
                yield f"{exchange}: {error}"
