"""The model's operations on the keys of accounts."""

from audit.encoding import Json
from audit.grants import end_grants
from audit.state import State, fail_unless
from audit.transactions import Transaction

RECOVERY_MARKER = "0" * 16


def get_key_change(state: State, account_id: int) -> Json:
    return state.get_account(account_id)["key_change"] or {"height": 0, "recovery_key": None}


def get_key_history(state: State, account_id: int) -> Json:
    replaced_keys = [
        {"key_prefix": key[:16], "last_height": last_height}
        for account, key, last_height in state.replaced_keys
        if account == account_id
    ]
    version = state.get_recovery_version(account_id)
    return {"recovery_version": version, "replaced_keys": replaced_keys}


def index_key_histories(state: State) -> dict[int, Json]:
    accounts = {each[0] for each in state.replaced_keys} | dict(state.recovery_versions).keys()
    return {account: get_key_history(state, account) for account in accounts}


def replace_key(
    state: State, account_id: int, public_key: str, *, is_recovery: bool = False
) -> None:
    old_key = state.accounts[account_id]["public_key"]
    if state.version >= 3 and public_key != old_key:
        max_distance = max(-(-86_400_000 // state.round_interval_ms), 60)
        for key in get_key_history(state, account_id)["replaced_keys"]:
            has_expired = state.height > key["last_height"]
            fail_unless(has_expired or key["key_prefix"] != public_key[:16], "weak_public_key")
        entry = (account_id, old_key, state.height + max_distance)
        _add_replaced_key(state, entry, is_recovery=is_recovery)
    end_grants(state, account_id)
    key_change = get_key_change(state, account_id) | {"height": state.height}
    changes = {"public_key": public_key, "key_change": key_change}
    state.accounts[account_id] = state.accounts[account_id] | changes


def set_recovery_key(state: State, transaction: Transaction, account_id: int, fields: Json) -> None:
    key_change = get_key_change(state, account_id)
    if key_change["recovery_key"] is not None:
        _check_recovery_key(state, transaction, account_id)
    _replace_recovery_version(state, account_id)
    state.accounts[account_id] = state.accounts[account_id] | {"key_change": key_change | fields}


def recover_account(state: State, transaction: Transaction, fields: Json) -> None:
    _check_recovery_key(state, transaction, fields["account"])
    _replace_recovery_version(state, fields["account"])
    replace_key(state, fields["account"], fields["public_key"], is_recovery=True)


def _add_replaced_key(state: State, entry: tuple[int, str, int], *, is_recovery: bool) -> None:
    account_id, _, last_height = entry
    entries = [each for each in state.replaced_keys if each[0] == account_id]
    if state.version == 3:
        entries = [*entries[-15:], entry]
    else:
        entries = [each for each in entries if state.height <= each[2]]
        markers = [index for index, each in enumerate(entries) if each[1] == RECOVERY_MARKER]
        change_count = len(entries) - 1 - max(markers, default=-1)
        is_below_limit = len(markers) < 16 if is_recovery else change_count < 32
        fail_unless(is_below_limit, "key_change_limit_exceeded")
        entries += [entry, (account_id, RECOVERY_MARKER, last_height)] if is_recovery else [entry]
    state.replaced_keys[:] = [
        each for each in state.replaced_keys if each[0] != account_id
    ] + entries


def _check_recovery_key(state: State, transaction: Transaction, account_id: int) -> None:
    cosigner = {"key": get_key_change(state, account_id)["recovery_key"]}
    fail_unless(cosigner in transaction.group["cosigners"], "recovery_key_required")


def _replace_recovery_version(state: State, account_id: int) -> None:
    old_version = state.get_recovery_version(account_id)
    version = state.derive_version("dervanta/recovery-version", account_id, old_version)
    state.recovery_versions.append((account_id, version))
