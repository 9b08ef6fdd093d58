"""The model's operations on the keys of accounts."""

from audit.encoding import Json
from audit.state import State, fail_unless
from audit.transactions import Transaction


def get_key_change(state: State, account_id: int) -> Json:
    return state.get_account(account_id)["key_change"] or {"height": 0, "recovery_key": None}


def replace_key(state: State, account_id: int, public_key: str) -> None:
    old_key = state.accounts[account_id]["public_key"]
    if state.version >= 3 and public_key != old_key:
        max_distance = max(-(-86_400_000 // state.round_interval_ms), 60)
        for _, key, height in [each for each in state.replaced_keys if each[0] == account_id][-16:]:
            has_expired = state.height > height + max_distance
            fail_unless(has_expired or key[:16] != public_key[:16], "weak_public_key")
        state.replaced_keys.append((account_id, old_key, state.height))
    key_change = get_key_change(state, account_id) | {"height": state.height}
    changes = {"public_key": public_key, "key_change": key_change}
    state.accounts[account_id] = state.accounts[account_id] | changes


def set_recovery_key(state: State, transaction: Transaction, account_id: int, fields: Json) -> None:
    key_change = get_key_change(state, account_id)
    if key_change["recovery_key"] is not None:
        _check_recovery_key(state, transaction, account_id)
    _advance_recovery_height(state, transaction, account_id)
    state.accounts[account_id] = state.accounts[account_id] | {"key_change": key_change | fields}


def recover_account(state: State, transaction: Transaction, fields: Json) -> None:
    _check_recovery_key(state, transaction, fields["account"])
    _advance_recovery_height(state, transaction, fields["account"])
    replace_key(state, fields["account"], fields["public_key"])


def _check_recovery_key(state: State, transaction: Transaction, account_id: int) -> None:
    cosigner = {"key": get_key_change(state, account_id)["recovery_key"]}
    fail_unless(cosigner in transaction.group["cosigners"], "recovery_key_required")


def _advance_recovery_height(state: State, transaction: Transaction, account_id: int) -> None:
    if state.version < 3 or ("account", account_id) in state.ordered_records:
        return
    state.ordered_records.add(("account", account_id))
    sequence = transaction.get_extension("listing_sequence", None)
    if sequence is None:
        default_distance = min(max(-(-60_000 // state.round_interval_ms), 12), 120)
        signing_height = max(transaction.expiry - default_distance, 0)
        next_height = min(signing_height, state.height)
    else:
        signing_height, next_height = max((sequence >> 20) - 61, 0), state.height
        fail_unless(signing_height < state.height, "recovery_key_required")
    recovery_height = dict(state.recovery_heights).get(account_id, 0)
    fail_unless(signing_height >= recovery_height, "recovery_key_required")
    state.recovery_heights.append((account_id, next_height))
