"""A model of docs/spec/ledger.md and docs/spec/prices.md.

It omits what the workload cannot reach: prices above the base, the closing budgets, the capacity
limits and the membership operations. Records are in their JSON form and are never changed in place.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from audit.encoding import Json, split_variant
from audit.transactions import Transaction
from audit.winners import hash_ticket_list, select_winners

BURNED_ITEM = {
    "owner": "burned",
    "issuer": 0,
    "price": None,
    "name": "",
    "listing_sequence": 0,
    "edition": None,
}


class OperationError(Exception):
    """An operation fails; the argument is the `failure` of its receipt."""


@dataclass
class BlockResults:
    receipts: list[Json] = field(default_factory=list)
    no_op_count: int = 0
    retired_ids: list[str] = field(default_factory=list)
    draw_changes: list[Json] = field(default_factory=list)
    finished_draws: list[Json] = field(default_factory=list)
    tables: dict[str, list[Json]] = field(default_factory=dict)
    removed_draws: frozenset[int] = frozenset()
    burned: int = 0


def fail_unless(condition: object, failure: str) -> None:
    if not condition:
        raise OperationError(failure)


def count_record_bytes(operation: Json) -> int:
    name, fields = split_variant(operation)
    if name == "create_draw":
        return 512 + len(fields["name"].encode()) + 24 * len(fields["prizes"])
    if name == "mint_item":
        return 32 + len(fields["name"].encode())
    return 48 if name == "create_account" else 0


def is_sold_out(draw: Json) -> bool:
    return bool(draw["ticket_count"] == draw["terms"]["ticket_cap"])


class Ledger:
    def __init__(self, parameters: Json, accounts: list[Json], items: list[Json]) -> None:
        self.space_price = int(parameters["transaction_fee"])
        self.state_price = int(parameters["state_byte_price"])
        self.close_tolerance_ms = min(6 * parameters["network_delay_ms"], 30_000)
        self.recent_draw_bytes = parameters["recent_draw_bytes"]
        self.accounts, self.items = list(accounts), list(items)
        self.draws: list[Json] = []
        self.purchases: list[list[Json]] = []
        self.removed_draws: set[int] = set()
        self.replay_set: dict[int, set[str]] = defaultdict(set)
        self.burned = self.height = self.timestamp_ms = 0
        self.results = BlockResults()
        self._store_state()

    def execute_block(
        self, block: Json, randomness: bytes, transactions: list[Transaction]
    ) -> BlockResults:
        self.height, self.timestamp_ms = block["height"], block["timestamp_ms"]
        self.results = BlockResults()
        self._remove_finished_draws()
        for draw_id in self._find_draws("closed"):
            self._settle_draw(draw_id, randomness)
        proposer_share = sum(map(self._execute_transaction, transactions))
        self._close_draws()
        self._credit_account(block["fee_recipient"], proposer_share)
        self.burned -= proposer_share
        self.results.retired_ids = sorted(self.replay_set.pop(self.height, ()))
        self.results.finished_draws.sort(key=lambda record: record["draw_id"])
        self._store_state()
        return self.results

    def _store_state(self) -> None:
        for draw_id, draw in enumerate(self.draws):
            if draw["ticket_list_hash"] is None:
                ticket_list_hash = hash_ticket_list(self.purchases[draw_id])
                self.draws[draw_id] = draw | {"ticket_list_hash": ticket_list_hash}
        tables = {"accounts": self.accounts, "items": self.items, "draws": self.draws}
        self.results.tables = {name: list(records) for name, records in tables.items()}
        self.results.removed_draws = frozenset(self.removed_draws)
        self.results.burned = self.burned

    def _execute_transaction(self, transaction: Transaction) -> int:
        """Returns the proposer's share of the fee."""
        space_fee = -(-len(transaction.encoded) // 256) * self.space_price
        state_fee = count_record_bytes(transaction.operation) * self.state_price
        fee = space_fee + state_fee
        if (
            transaction.expiry < self.height
            or transaction.id in self.replay_set[transaction.expiry]
            or (transaction.max_fee is not None and transaction.max_fee < fee)
            or int(self.accounts[transaction.sender]["balance"]) < fee
        ):
            self.results.no_op_count += 1
            return 0
        self.replay_set[transaction.expiry].add(transaction.id)
        self._debit_account(transaction.sender, fee)
        try:
            outcome = {"applied": self._apply_operation(transaction) or "nothing"}
        except OperationError as error:
            outcome, fee = {"failed": str(error)}, space_fee
            self._credit_account(transaction.sender, state_fee)
        self.burned += fee
        receipt = {"transaction_id": transaction.id, "outcome": outcome, "fee": str(fee)}
        self.results.receipts.append(receipt)
        return space_fee

    def _apply_operation(self, transaction: Transaction) -> Json:
        """Returns what the operation created, or None."""
        sender = transaction.sender
        name, fields = split_variant(transaction.operation)
        match name:
            case "create_account":
                self._debit_account(sender, int(fields["amount"]))
                account = {"public_key": fields["public_key"], "balance": fields["amount"]}
                self.accounts.append(account | {"key_change": None})
                return {"account": len(self.accounts) - 1}
            case "transfer":
                fail_unless(fields["recipient"] < len(self.accounts), "unknown_account")
                self._debit_account(sender, int(fields["amount"]))
                self._credit_account(fields["recipient"], int(fields["amount"]))
            case "mint_item":
                item = {"owner": {"account": sender}, "issuer": sender, "name": fields["name"]}
                self.items.append(BURNED_ITEM | item)
                return {"item": len(self.items) - 1}
            case "transfer_item":
                self._get_owned_item(fields["item"], sender)
                fail_unless(fields["recipient"] < len(self.accounts), "unknown_account")
                self._move_item(fields["item"], sender, fields["recipient"])
            case "list_item" | "cancel_listing":
                self._set_listing(transaction, fields["item"], fields.get("price"))
            case "burn_item":
                self._get_owned_item(fields["item"], sender)
                self.items[fields["item"]] = BURNED_ITEM
            case "buy_item":
                self._buy_item(sender, fields["item"], fields["price"])
            case "create_draw":
                return {"draw": self._create_draw(sender, fields)}
            case "buy_tickets":
                first_ticket = self._buy_tickets(sender, fields["draw"], fields["ticket_count"])
                return {"tickets": {"first_ticket": first_ticket}}
            case "cancel_draw":
                self._cancel_draw(sender, fields["draw"])
        return None

    def _credit_account(self, account_id: int, amount: int) -> None:
        account = self.accounts[account_id]
        self.accounts[account_id] = account | {"balance": str(int(account["balance"]) + amount)}

    def _debit_account(self, account_id: int, amount: int) -> None:
        fail_unless(int(self.accounts[account_id]["balance"]) >= amount, "insufficient_balance")
        self._credit_account(account_id, -amount)

    def _get_item(self, item_id: int) -> Json:
        exists = item_id < len(self.items) and self.items[item_id]["owner"] != "burned"
        fail_unless(exists, "unknown_item")
        return self.items[item_id]

    def _get_owned_item(self, item_id: int, owner: int) -> Json:
        item = self._get_item(item_id)
        fail_unless(item["owner"] == {"account": owner}, "not_item_owner")
        return item

    def _move_item(self, item_id: int, previous_owner: int, owner: int) -> None:
        item = self.items[item_id] | {"owner": {"account": owner}, "price": None}
        self.items[item_id] = item if owner == previous_owner else item | {"listing_sequence": 0}

    def _set_listing(self, transaction: Transaction, item_id: int, price: str | None) -> None:
        item = self._get_owned_item(item_id, transaction.sender)
        if price is None and transaction.max_fee is None:
            fail_unless(item["price"] is not None, "item_not_listed")
        extensions = dict(map(split_variant, transaction.extensions))
        sequence = extensions.get("listing_sequence", transaction.expiry << 20)
        fail_unless(sequence >= item["listing_sequence"], "stale_listing")
        sequence = min(sequence, (self.height + 61) << 20)
        self.items[item_id] = item | {"price": price, "listing_sequence": sequence}

    def _buy_item(self, buyer: int, item_id: int, price: str) -> None:
        item = self._get_item(item_id)
        fail_unless(item["price"] is not None, "item_not_listed")
        fail_unless(item["price"] == price, "price_mismatch")
        self._debit_account(buyer, int(price))
        self._credit_account(item["owner"]["account"], int(price))
        self._move_item(item_id, item["owner"]["account"], buyer)

    def _create_draw(self, creator: int, terms: Json) -> int:
        fail_unless(terms["close_time_ms"] > self.timestamp_ms, "close_time_passed")
        item_ids = [prize["item"] for prize in terms["prizes"] if "item" in prize]
        for index, item_id in enumerate(item_ids):
            self._get_owned_item(item_id, creator)
            fail_unless(item_id not in item_ids[:index], "not_item_owner")
        deposit = 10 * terms["ticket_cap"] * self.state_price
        prize_coins = sum(int(prize.get("coins", 0)) for prize in terms["prizes"])
        self._debit_account(creator, prize_coins + deposit)
        draw_id = len(self.draws)
        for item_id in item_ids:
            self.items[item_id] = self.items[item_id] | {"owner": {"draw": draw_id}, "price": None}
        self.purchases.append([])
        self.draws.append(
            {
                "creator": creator,
                "terms": terms,
                "ticket_count": 0,
                "purchase_count": 0,
                "ticket_list_hash": hash_ticket_list([]),
                "ticket_list_format": "tree",
                "open_time_ms": self.timestamp_ms,
                "deposit": str(deposit),
                "rules": [],
            }
        )
        self._set_status(draw_id, "open")
        return draw_id

    def _get_draw(self, draw_id: int) -> Json:
        fail_unless(draw_id < len(self.draws), "unknown_draw")
        fail_unless(draw_id not in self.removed_draws, "draw_not_open")
        return self.draws[draw_id]

    def _is_active(self, draw: Json) -> bool:
        is_late = self.timestamp_ms > draw["terms"]["close_time_ms"] + 60_000
        return draw["status"] == "open" and not is_sold_out(draw) and not is_late

    def _buy_tickets(self, buyer: int, draw_id: int, ticket_count: int) -> int:
        draw = self._get_draw(draw_id)
        first_ticket: int = draw["ticket_count"]
        fail_unless(self._is_active(draw), "sold_out" if is_sold_out(draw) else "draw_not_open")
        fail_unless(first_ticket + ticket_count <= draw["terms"]["ticket_cap"], "sold_out")
        self._debit_account(buyer, int(draw["terms"]["ticket_price"]) * ticket_count)
        self.purchases[draw_id].append({"buyer": buyer, "ticket_count": ticket_count})
        self.draws[draw_id] = draw | {
            "ticket_count": first_ticket + ticket_count,
            "purchase_count": draw["purchase_count"] + 1,
            "ticket_list_hash": None,  # Computed once, at the end of the block.
        }
        return first_ticket

    def _cancel_draw(self, sender: int, draw_id: int) -> None:
        draw = self._get_draw(draw_id)
        fail_unless(draw["creator"] == sender, "not_draw_creator")
        fail_unless(self._is_active(draw), "draw_not_open")
        fail_unless(draw["ticket_count"] == 0, "draw_has_tickets")
        self._finish_draw(draw_id, "cancelled", [])

    def _find_draws(self, *statuses: str) -> list[int]:
        return [
            draw_id
            for draw_id, draw in enumerate(self.draws)
            if draw_id not in self.removed_draws and split_variant(draw["status"])[0] in statuses
        ]

    def _set_status(self, draw_id: int, status: Json) -> None:
        self.draws[draw_id] = self.draws[draw_id] | {"status": status, "status_height": self.height}
        name, fields = split_variant(status)
        change = {"height": self.height, "draw": draw_id, "status": name}
        if name == "settled":
            change["winners"] = fields["winners"]
        self.results.draw_changes.append(change)

    def _close_draws(self) -> None:
        status = {"closed": {"closing_height": self.height}}
        for draw_id in self._find_draws("open"):
            if is_sold_out(self.draws[draw_id]):
                self._set_status(draw_id, status)
        for close_time_ms, draw_id in sorted(
            (self.draws[draw_id]["terms"]["close_time_ms"], draw_id)
            for draw_id in self._find_draws("open")
        ):
            if close_time_ms + self.close_tolerance_ms <= self.timestamp_ms:
                self._set_status(draw_id, status)

    def _settle_draw(self, draw_id: int, randomness: bytes) -> None:
        draw = self.draws[draw_id]
        prize_count = len(draw["terms"]["prizes"])
        winners = select_winners(randomness, draw_id, self.purchases[draw_id], prize_count)
        status = {"settled": draw["status"]["closed"] | {"winners": winners}}
        self._finish_draw(draw_id, status, winners)

    def _finish_draw(self, draw_id: int, status: Json, winners: list[Json]) -> None:
        draw = self.draws[draw_id]
        creator, terms = draw["creator"], draw["terms"]
        for index, prize in enumerate(terms["prizes"]):
            recipient = winners[index]["account"] if index < len(winners) else creator
            if "item" in prize:
                self._move_item(prize["item"], creator, recipient)
            else:
                self._credit_account(recipient, int(prize["coins"]))
        revenue = int(terms["ticket_price"]) * draw["ticket_count"]
        self._credit_account(creator, revenue + int(draw["deposit"]))
        self._set_status(draw_id, status)
        self.results.finished_draws.append({"draw_id": draw_id, "draw": self.draws[draw_id]})

    def _remove_finished_draws(self) -> None:
        finished_ids = self._find_draws("settled", "cancelled")
        finished_ids.sort(key=lambda draw_id: self.draws[draw_id]["status_height"])
        total_bytes = 0
        for draw_id in reversed(finished_ids):
            total_bytes += count_record_bytes({"create_draw": self.draws[draw_id]["terms"]})
            if total_bytes > self.recent_draw_bytes:
                self.removed_draws.add(draw_id)
