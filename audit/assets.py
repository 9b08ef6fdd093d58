"""The model's operations on assets."""

from audit.encoding import Json
from audit.prize_stock import count_reserved
from audit.state import COIN, State, fail_unless

MAX_AMOUNT = 2**64 - 1


def get_asset(state: State, asset_id: int) -> Json:
    """Fails for the coin, which has no record."""
    fail_unless(COIN < asset_id <= len(state.assets), "unknown_asset")
    return state.assets[asset_id - 1]


def check_currency(state: State, asset_id: int) -> None:
    """Fails unless `asset_id` is the coin or an asset."""
    fail_unless(asset_id <= len(state.assets), "unknown_asset")


def check_issuer(state: State, sender: int, asset_id: int) -> None:
    fail_unless(get_asset(state, asset_id)["issuer"] == sender, "not_asset_issuer")


def check_supply_cap(state: State, asset_id: int, amount: int) -> None:
    asset = get_asset(state, asset_id)
    total = int(asset["supply"]) + count_reserved(state.prize_tables, ("asset", asset_id)) + amount
    fail_unless(total <= int(asset["terms"]["supply_cap"] or MAX_AMOUNT), "supply_cap_exceeded")


def change_supply(state: State, asset_id: int, amount: int) -> None:
    asset = get_asset(state, asset_id)
    state.assets[asset_id - 1] = asset | {"supply": str(int(asset["supply"]) + amount)}


def mint_asset(state: State, sender: int, asset_id: int, amount: int, recipient: int) -> None:
    check_issuer(state, sender, asset_id)
    check_supply_cap(state, asset_id, amount)
    state.get_account(recipient)
    change_supply(state, asset_id, amount)
    state.change_balance(recipient, amount, "issuance", asset=asset_id)


def transfer_asset(state: State, sender: int, asset_id: int, amount: int, recipient: int) -> None:
    check_currency(state, asset_id)
    state.get_account(recipient)
    state.change_balance(sender, -amount, "transfer", asset=asset_id)
    state.change_balance(recipient, amount, "transfer", asset=asset_id)


def burn_asset(state: State, sender: int, asset_id: int, amount: int) -> None:
    get_asset(state, asset_id)
    state.change_balance(sender, -amount, "issuance", asset=asset_id)
    change_supply(state, asset_id, -amount)
