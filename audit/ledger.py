"""A model of ledger.md, market.md and prices.md in docs/spec.

It omits what the workload cannot reach: prices above the base, the budgets of a block, the
capacity limits and the membership operations.
"""

from collections import defaultdict
from itertools import accumulate

from audit import assets, draws, grants, items, keys, preconditions, prize_tables, sales
from audit.chain_time import BlockTime
from audit.encoding import Json, split_operation
from audit.groups import resolve_operation
from audit.royalties import RoyaltyGuard
from audit.state import COIN, BlockResults, OperationError, State, fail_unless
from audit.transactions import Transaction


def count_record_bytes(operation: Json) -> int:
    name, fields = split_operation(operation)
    match name:
        case "create_account":
            return 48
        case "change_key" | "set_recovery_key":
            return 128
        case "mint_item":
            return items.ITEM_BYTES + len(fields["name"].encode())
        case "mint_editions":
            return items.ITEM_BYTES * int(fields["count"])
        case "create_collection":
            return 256 + len((fields["name"] + fields["metadata"]["uri"]).encode())
        case "create_draw":
            return draws.count_draw_bytes(fields, [])
        case "create_draw_with_rules":
            return draws.count_draw_bytes(fields["terms"], fields["rules"])
        case "create_asset":
            return 256 + len(fields["name"].encode())
        case "create_table":
            return 512 + len(fields["name"].encode()) + 64 * len(fields["outcomes"])
        case "create_offer":
            return 192
        case "create_grant":
            terms = fields["terms"]
            return 256 + 24 * len(terms["budgets"]) + 4 * len(terms["counterparties"])
    return 0


def count_item_prizes(name: str, fields: Json) -> int:
    match name:
        case "create_draw" | "create_draw_with_rules":
            prizes = fields.get("terms", fields)["prizes"]
        case "create_table":
            prizes = [outcome["prize"] for outcome in fields["outcomes"]]
        case _:
            return 0
    return sum(isinstance(prize, dict) and "item" in prize for prize in prizes)


def measure_size(transaction: Transaction, version: int) -> int:
    """Returns the bytes of block space for which `transaction` pays in a block of `version`."""
    group = transaction.group
    size = len(transaction.encoded) // 2
    size += 128 * len(group["operations"]) + 64 * len(group["cosigners"])
    prize_count = 0
    for name, fields in (split_operation(each["operation"]) for each in transaction.operations):
        prize_count += count_item_prizes(name, fields)
        if name == "play":
            size += 256 + 128 * fields["count"]
        elif name == "close_table":
            size += 4096
    return size + (128 * max(prize_count - 1, 0) if version >= 5 else 0)


def count_units(size_bytes: int) -> int:
    return -(-size_bytes // 128)


def count_rewarded_units(paid_sizes: list[int], max_block_bytes: int) -> int:
    """Counts the units of the transactions that end within the first quarter of a full block."""
    sizes_and_ends = zip(paid_sizes, accumulate(paid_sizes), strict=True)
    return sum(count_units(size) for size, end in sizes_and_ends if end <= max_block_bytes // 4)


class Ledger(State):
    def __init__(self, parameters: Json, accounts: list[Json], genesis_items: list[Json]) -> None:
        super().__init__(parameters, accounts, genesis_items)
        self._replay_set: dict[int, set[str]] = defaultdict(set)
        self._max_block_bytes: int = parameters["max_block_bytes"]
        self._burned = 0
        self._pooled = 0
        self._fee = 0  # What the current transaction has paid.
        # In execution order. Several encodings share an ID if different keys signed one body.
        self.executed_encodings: list[str] = []
        self._store_state()

    def execute_block(
        self,
        block: Json,
        time: BlockTime,
        randomness: bytes,
        entries: list[tuple[Transaction, int]],
    ) -> BlockResults:
        """Each of `entries` is a transaction and the check height of its batch."""
        self.height, self.timestamp_ms = block["height"], block["timestamp_ms"]
        self.confirmed_time_ms, self.closing_time_ms = time.confirmed_time_ms, time.closing_time_ms
        self.randomness = randomness
        self.version, self.results = block["header"]["version"], BlockResults()
        draws.remove_finished_draws(self)
        for draw_id in draws.find_draws(self, "closed"):
            draws.settle_draw(self, draw_id, randomness)
        prize_tables.settle_plays(self)
        paid_sizes = [self._execute_transaction(*entry) for entry in entries]
        reward = self.space_price * count_rewarded_units(paid_sizes, self._max_block_bytes)
        self.transaction_id = None
        draws.close_draws(self)
        sales.refund_expired_offers(self)
        grants.remove_expired_grants(self)
        proposer_share = -(-reward // 8) if self.version >= 4 else reward
        self.change_balance(block["fee_recipient"], proposer_share, "proposer_reward")
        self._burned -= reward
        self._pooled += reward - proposer_share
        self.results.retired_ids = sorted(self._replay_set.pop(self.height, ()))
        self.results.finished_draws.sort(key=lambda record: record["draw_id"])
        self._store_state()
        return self.results

    def _store_state(self) -> None:
        self.results.tables = {name: list(records) for name, records in self.tables.items()}
        self.results.account_trees = {
            "key-history": keys.index_key_histories(self),
            "channels": preconditions.index_channels(self),
        }
        market = self.market | {"holdings": self.list_holdings()}
        self.results.market = {name: list(records) for name, records in market.items()}
        self.results.holdings = dict(self.holdings)
        self.results.grant_statuses = dict(self.grant_statuses)
        self.results.removed_draws = frozenset(self.removed_draws)
        self.results.burned, self.results.pooled = self._burned, self._pooled

    def _execute_transaction(self, transaction: Transaction, check_height: int) -> int:
        """Returns the bytes of block space for which the transaction has paid."""
        operations = transaction.operations
        size_bytes = measure_size(transaction, self.version)
        space_fee = count_units(size_bytes) * self.space_price
        record_bytes = sum(count_record_bytes(each["operation"]) for each in operations)
        record_bytes += draws.count_ticket_bytes(self, operations)
        record_bytes += preconditions.count_channel_bytes(transaction)
        fee = space_fee + record_bytes * self.state_price
        is_stale = any(
            keys.get_key_change(self, signer["account"])["height"] > check_height
            for signer in transaction.signers
            if "account" in signer
        )
        self.results.stale_entry_count += is_stale
        lacks_grant = bool(transaction.scoped_key) and not grants.is_valid_scoped_key(
            self, transaction
        )
        self.results.invalid_grant_count += lacks_grant
        if (
            is_stale
            or lacks_grant
            or transaction.expiry < self.height
            or transaction.id in self._replay_set[transaction.expiry]
            or transaction.max_fee < fee
            or self._get_fee_limit(transaction) < fee
        ):
            self.results.no_op_count += 1
            return 0
        self._replay_set[transaction.expiry].add(transaction.id)
        self.executed_encodings.append(transaction.encoded)
        self.transaction_id = transaction.id
        self._fee = 0
        self._pay_fee(transaction, fee)
        outcome, group_outcome = self._apply_operations(transaction)
        if "failed" in outcome:
            # The rollback has returned the metered fees.
            self._fee = fee
            self._pay_fee(transaction, space_fee - fee)
        self._burned += self._fee
        receipt = {"transaction_id": transaction.id, "outcome": outcome, "fee": str(self._fee)}
        self.results.receipts.append(receipt | {"group": group_outcome if operations[1:] else None})
        return size_bytes

    def _get_fee_limit(self, transaction: Transaction) -> int:
        balance = int(self.accounts[transaction.payer]["balance"])
        if not transaction.is_fee_budgeted:
            return balance
        terms = self.grants[transaction.scoped_key["grant"]]["terms"]
        return min(balance, grants.get_budget(terms, grants.FEE_BUDGET))

    def _pay_fee(self, transaction: Transaction, amount: int) -> None:
        """A negative `amount` returns a part of the fee."""
        fail_unless(self._fee + amount <= transaction.max_fee, "fee_below_price")
        fail_unless(amount <= int(self.accounts[transaction.payer]["balance"]), "insufficient_fee")
        self.change_balance(transaction.payer, -amount, "fee")
        if transaction.is_fee_budgeted:
            grants.debit_budget(self, transaction.scoped_key["grant"], grants.FEE_BUDGET, amount)
        self._fee += amount

    def _apply_operations(self, transaction: Transaction) -> tuple[Json, Json]:
        """Applies all operations or none, and returns the receipt's `outcome` and `group`."""
        try:
            preconditions.check_preconditions(self, transaction)
        except OperationError as error:
            return {"failed": str(error)}, None
        created: list[Json] = []
        guard = RoyaltyGuard(self)
        try:
            with self.roll_back_on_failure():
                for index in range(len(transaction.operations)):
                    operation = resolve_operation(transaction, index, created)
                    old_items, old_offers = list(self.items), list(self.offers)
                    if transaction.scoped_key:
                        grants.use_grant(self, transaction.scoped_key["grant"], *operation[1:])
                    self.metered_bytes = 0
                    result = self._apply_operation(transaction, *operation)
                    self._pay_fee(transaction, self.metered_bytes * self.state_price)
                    guard.record_operation(*operation, old_items, old_offers)
                    fail_unless(index == 0 or not guard.is_bypassed(), "royalty_bypassed")
                    created.append(result or "nothing")
        except OperationError as error:
            return {"failed": str(error)}, {"failed": {"operation_index": len(created)}}
        preconditions.advance_channels(self, transaction)
        return {"applied": created[0]}, {"applied": created}

    def _apply_operation(
        self, transaction: Transaction, sender: int, name: str, fields: Json
    ) -> Json:
        """Returns what the operation created, or None."""
        cosigners = transaction.group["cosigners"]
        match name:
            case "create_account":
                self.change_balance(sender, -int(fields["amount"]), "account_creation")
                account_id = len(self.accounts)
                account = {"public_key": fields["public_key"], "balance": "0", "key_change": None}
                self.accounts.append(account)
                self.change_balance(account_id, int(fields["amount"]), "account_creation")
                return {"account": account_id}
            case "transfer" | "transfer_asset":
                asset_id, amount = fields.get("asset", COIN), int(fields["amount"])
                assets.transfer_asset(self, sender, asset_id, amount, fields["recipient"])
            case "change_key":
                keys.replace_key(self, sender, fields["public_key"])
            case "set_recovery_key":
                keys.set_recovery_key(self, transaction, sender, fields)
            case "recover_account":
                keys.recover_account(self, transaction, fields)
            case "mint_item":
                item = {"owner": {"account": sender}, "issuer": sender, "name": fields["name"]}
                self.items.append(items.BURNED_ITEM | item)
                return {"item": len(self.items) - 1}
            case "transfer_item":
                items.get_owned_item(self, fields["item"], sender)
                self.get_account(fields["recipient"])
                items.trade_item(self, fields["item"], sender, fields["recipient"], kind="transfer")
            case "list_item":
                sales.list_item(self, transaction, sender, fields)
            case "cancel_listing":
                items.get_owned_item(self, fields["item"], sender)
                items.move_item(self, fields["item"], {"account": sender})
            case "burn_item":
                items.get_owned_item(self, fields["item"], sender)
                self.items[fields["item"]] = items.BURNED_ITEM
            case "buy_item":
                sales.buy_item(self, sender, fields)
            case "create_collection":
                self.collections.append({"issuer": sender, "terms": fields, "minted_count": 0})
                return {"collection": len(self.collections) - 1}
            case "mint_editions":
                arguments = fields["collection"], fields["count"], fields["recipient"]
                return {"items": {"first_item": items.mint_editions(self, sender, *arguments)}}
            case "create_draw":
                return {"draw": draws.create_draw(self, sender, fields, [])}
            case "create_draw_with_rules":
                return {"draw": draws.create_draw(self, sender, fields["terms"], fields["rules"])}
            case "buy_tickets" | "buy_tickets_with_total":
                first_ticket = draws.buy_tickets(self, sender, cosigners, fields)
                return {"tickets": {"first_ticket": first_ticket}}
            case "cancel_draw":
                draws.cancel_draw(self, sender, fields["draw"])
            case _:
                return self._apply_market_operation(sender, name, fields)
        return None

    def _apply_market_operation(self, sender: int, name: str, fields: Json) -> Json:
        match name:
            case "create_asset":
                self.assets.append({"issuer": sender, "terms": fields, "supply": "0"})
                return {"asset": len(self.assets)}
            case "mint_asset":
                amount = int(fields["amount"])
                assets.mint_asset(self, sender, fields["asset"], amount, fields["recipient"])
            case "burn_asset":
                assets.burn_asset(self, sender, fields["asset"], int(fields["amount"]))
            case "create_table":
                return {"table": prize_tables.create_table(self, sender, fields)}
            case "play":
                return {"plays": {"play_index": prize_tables.buy_plays(self, sender, fields)}}
            case "close_table":
                prize_tables.close_table(self, sender, fields["table"])
            case "create_offer":
                return {"offer": sales.create_offer(self, sender, fields)}
            case "accept_offer":
                sales.accept_offer(self, sender, fields)
            case "cancel_offer":
                sales.cancel_offer(self, sender, fields["offer"])
            case "create_grant":
                return {"grant": grants.create_grant(self, sender, fields)}
            case "revoke_grant":
                grants.revoke_grant(self, sender, fields["grant"])
            case "revoke_all_grants":
                grants.revoke_all_grants(self, sender)
        return None
