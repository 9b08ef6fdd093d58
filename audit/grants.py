"""The model's grants, and its checks of the transactions that scoped keys sign."""

from collections.abc import Container
from typing import NamedTuple

from audit.encoding import Json
from audit.state import COIN, State, fail_unless
from audit.transactions import Body

MAX_GRANT_COUNT = 32
GRANT_STATUS_BYTES = 128
DEFAULT_GRANT_STATUS: Json = {"version": "0", "min_grant": 0, "live_count": 0, "created_count": 0}
FEE_BUDGET = {"spending": COIN}


class Usage(NamedTuple):
    """What an operation needs of a grant, apart from its counterparties."""

    permission: str
    budget_kind: Json
    amount: int


def measure_usage(name: str, fields: Json) -> Usage:
    spending = {"spending": fields.get("asset", COIN)}
    match name:
        case "transfer" | "transfer_asset":
            return Usage("transfer", spending, int(fields["amount"]))
        case "transfer_item":
            return Usage("transfer_item", "items", 1)
        case "list_item" | "cancel_listing" | "accept_offer":
            return Usage("sell", "items", int(name != "cancel_listing"))
        case "buy_item":
            return Usage("buy", spending, int(fields["price"]))
        case "buy_tickets" | "buy_tickets_with_total":
            return Usage("buy_tickets", spending, int(fields["total"]))
        case "play":
            return Usage("play", spending, int(fields["total"]))
        case "burn_item":
            return Usage("burn", "items", 1)
        case "burn_asset":
            return Usage("burn", spending, int(fields["amount"]))
        case "mint_editions":
            return Usage("mint", {"editions": fields["collection"]}, fields["count"])
        case "mint_asset":
            return Usage("mint", {"minting": fields["asset"]}, int(fields["amount"]))
    raise ValueError(f"no permission covers the operation {name!r}")


def get_budget(terms: Json, kind: Json) -> int:
    return next((int(each["amount"]) for each in terms["budgets"] if each["kind"] == kind), 0)


def is_live(grant: Json, grant_id: int, statuses: dict[int, Json]) -> bool:
    """Whether a grant is in the state and has not ended. It may have expired."""
    return bool(grant and grant_id >= statuses[grant["account"]]["min_grant"])


def is_valid_scoped_key(state: State, body: Body) -> bool:
    grant_id = body.scoped_key["grant"]
    grant = state.grants[grant_id] if grant_id < len(state.grants) else None
    return bool(
        grant
        and is_live(grant, grant_id, state.grant_statuses)
        and grant["account"] == body.sender
        and grant["terms"]["public_key"] == body.scoped_key["public_key"]
        and not state.has_expired(grant["terms"])
    )


def debit_budget(state: State, grant_id: int, kind: Json, amount: int) -> None:
    grant = state.grants[grant_id]
    remainder = get_budget(grant["terms"], kind) - amount
    fail_unless(remainder >= 0, "budget_exceeded")
    budgets = [
        each | {"amount": str(remainder)} if each["kind"] == kind else each
        for each in grant["terms"]["budgets"]
    ]
    state.grants[grant_id] = grant | {"terms": grant["terms"] | {"budgets": budgets}}


def list_counterparties(
    tables: dict[str, list[Json]], removed_draws: Container[int], name: str, fields: Json
) -> list[int]:
    """A record that `tables` lacks has no counterparty."""
    counterparties = [fields["recipient"]] if name.startswith("transfer") else []
    if "item" in fields:
        item_id = fields["item"]
        items = tables["items"][item_id : item_id + 1]
        counterparties += [item["issuer"] for item in items if item["owner"] != "burned"]
    for kind, table in (("draw", "draws"), ("table", "prize-tables")):
        if kind in fields and not (kind == "draw" and fields[kind] in removed_draws):
            record_id = fields[kind]
            counterparties += [each["creator"] for each in tables[table][record_id : record_id + 1]]
    return counterparties


def use_grant(state: State, grant_id: int, name: str, fields: Json) -> None:
    terms, usage = state.grants[grant_id]["terms"], measure_usage(name, fields)
    fail_unless(usage.permission in terms["permissions"], "not_permitted")
    counterparties = list_counterparties(
        state.tables | state.market, state.removed_draws, name, fields
    )
    fail_unless(set(counterparties) <= set(terms["counterparties"]), "not_permitted")
    debit_budget(state, grant_id, usage.budget_kind, usage.amount)


def create_grant(state: State, account_id: int, fields: Json) -> int:
    status, terms = _open_status(state, account_id), fields["terms"]
    fail_unless(fields["version"] == status["version"], "version_conflict")
    state.check_expiry(terms)
    for counterparty in terms["counterparties"]:
        state.get_account(counterparty)
    if status["live_count"] >= MAX_GRANT_COUNT:
        _replace_expired_grant(state, account_id)
        status = state.grant_statuses[account_id]
    counts = {name: status[name] + 1 for name in ("live_count", "created_count")}
    state.grant_statuses[account_id] = status | counts
    state.grants.append({"account": account_id, "terms": terms})
    return len(state.grants) - 1


def revoke_grant(state: State, account_id: int, grant_id: int) -> None:
    fail_unless(grant_id < len(state.grants), "unknown_grant")
    if grant := state.grants[grant_id]:
        fail_unless(grant["account"] == account_id, "unknown_grant")
        _remove_grant(state, grant_id)
    _replace_version(state, account_id)


def revoke_all_grants(state: State, account_id: int) -> None:
    end_grants(state, account_id)
    _replace_version(state, account_id)


def end_grants(state: State, account_id: int) -> None:
    status = state.grant_statuses.get(account_id)
    if status and status["live_count"]:
        changes = {"min_grant": len(state.grants), "live_count": 0}
        state.grant_statuses[account_id] = status | changes


def remove_expired_grants(state: State) -> None:
    for grant_id in state.list_due_records(state.grants):
        _remove_grant(state, grant_id)


def _replace_expired_grant(state: State, account_id: int) -> None:
    _, grant_id = min(
        (grant["terms"]["expiry_time_ms"], grant_id)
        for grant_id, grant in enumerate(state.grants)
        if is_live(grant, grant_id, state.grant_statuses) and grant["account"] == account_id
    )
    is_replaced = state.version >= 5 and state.has_expired(state.grants[grant_id]["terms"])
    fail_unless(is_replaced, "grant_limit_exceeded")
    _remove_grant(state, grant_id)


def _open_status(state: State, account_id: int) -> Json:
    if account_id not in state.grant_statuses:
        state.metered_bytes += GRANT_STATUS_BYTES
    return state.grant_statuses.setdefault(account_id, DEFAULT_GRANT_STATUS)


def _replace_version(state: State, account_id: int) -> None:
    status = _open_status(state, account_id)
    version = state.derive_version("dervanta/grant-version", account_id, status["version"])
    state.grant_statuses[account_id] = status | {"version": version}


def _remove_grant(state: State, grant_id: int) -> None:
    grant = state.grants[grant_id]
    if is_live(grant, grant_id, state.grant_statuses):
        status = state.grant_statuses[grant["account"]]
        state.grant_statuses[grant["account"]] = status | {"live_count": status["live_count"] - 1}
    state.grants[grant_id] = None
