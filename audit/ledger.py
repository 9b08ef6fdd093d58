"""A model of docs/spec/ledger.md and docs/spec/prices.md.

It omits what the workload cannot reach: prices above the base, the budgets of a block, the
capacity limits and the membership operations.
"""

from collections import defaultdict

from audit import draws, items, keys, preconditions
from audit.encoding import Json, split_variant
from audit.groups import resolve_operation
from audit.royalties import RoyaltyGuard
from audit.state import BlockResults, OperationError, State, fail_unless
from audit.transactions import Transaction


def count_record_bytes(operation: Json) -> int:
    name, fields = split_variant(operation)
    match name:
        case "create_account":
            return 48
        case "change_key" | "set_recovery_key":
            return 128
        case "mint_item":
            return 32 + len(fields["name"].encode())
        case "mint_editions":
            return 32 * int(fields["count"])
        case "create_collection":
            return 256 + len((fields["name"] + fields["metadata"]["uri"]).encode())
        case "create_draw":
            return draws.count_draw_bytes(fields, [])
        case "create_draw_with_rules":
            return draws.count_draw_bytes(fields["terms"], fields["rules"])
    return 0


class Ledger(State):
    def __init__(self, parameters: Json, accounts: list[Json], genesis_items: list[Json]) -> None:
        super().__init__(parameters, accounts, genesis_items)
        self._replay_set: dict[int, set[str]] = defaultdict(set)
        self._burned = 0
        self._pooled = 0
        # In execution order. Several encodings share an ID if different keys signed one body.
        self.executed_encodings: list[str] = []
        self._store_state()

    def execute_block(
        self,
        block: Json,
        closing_time_ms: int,
        randomness: bytes,
        entries: list[tuple[Transaction, int]],
    ) -> BlockResults:
        """Each of `entries` is a transaction and the check height of its batch."""
        self.height, self.timestamp_ms = block["height"], block["timestamp_ms"]
        self.closing_time_ms, self.randomness = closing_time_ms, randomness
        self.version, self.results = block["header"]["version"], BlockResults()
        draws.remove_finished_draws(self)
        for draw_id in draws.find_draws(self, "closed"):
            draws.settle_draw(self, draw_id, randomness)
        reward = sum(self._execute_transaction(*entry) for entry in entries)
        self.transaction_id = None
        draws.close_draws(self)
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
        self.results.removed_draws = frozenset(self.removed_draws)
        self.results.burned, self.results.pooled = self._burned, self._pooled

    def _execute_transaction(self, transaction: Transaction, check_height: int) -> int:
        """Returns the share of the fee that the proposer and the validators' pool divide."""
        group, operations = transaction.group, transaction.operations
        payer = transaction.signers[group["payer_index"]]["account"]
        size = len(transaction.encoded) // 2
        size += 128 * len(group["operations"]) + 64 * len(group["cosigners"])
        space_fee = -(-size // 128) * self.space_price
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
        if (
            is_stale
            or transaction.expiry < self.height
            or transaction.id in self._replay_set[transaction.expiry]
            or transaction.max_fee < fee
            or int(self.accounts[payer]["balance"]) < fee
        ):
            self.results.no_op_count += 1
            return 0
        self._replay_set[transaction.expiry].add(transaction.id)
        self.executed_encodings.append(transaction.encoded)
        self.transaction_id = transaction.id
        self.change_balance(payer, -fee, "fee")
        outcome, group_outcome = self._apply_operations(transaction)
        if "failed" in outcome:
            self.change_balance(payer, fee - space_fee, "fee")
            fee = space_fee
        self._burned += fee
        receipt = {"transaction_id": transaction.id, "outcome": outcome, "fee": str(fee)}
        self.results.receipts.append(receipt | {"group": group_outcome if operations[1:] else None})
        return space_fee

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
                    old_items = list(self.items)
                    result = self._apply_operation(transaction, *operation)
                    guard.record_operation(*operation, old_items)
                    fail_unless(not guard.is_bypassed(), "royalty_bypassed")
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
            case "transfer":
                self._transfer_coins(sender, fields["recipient"], int(fields["amount"]))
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
            case "list_item" | "cancel_listing":
                items.set_listing(self, transaction, sender, fields["item"], fields.get("price"))
            case "burn_item":
                items.get_owned_item(self, fields["item"], sender)
                self.items[fields["item"]] = items.BURNED_ITEM
            case "buy_item":
                items.buy_item(self, sender, fields["item"], int(fields["price"]))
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
        return None

    def _transfer_coins(self, sender: int, recipient: int, amount: int) -> None:
        self.get_account(recipient)
        self.change_balance(sender, -amount, "transfer")
        self.change_balance(recipient, amount, "transfer")
