"""The model's operations on draws, and their closing, settlement and removal."""

from collections import Counter

from audit.assets import get_asset
from audit.encoding import Json, split_operation, split_variant
from audit.items import get_owned_item, move_item, trade_item
from audit.prize_tables import format_amount
from audit.state import COIN, HOLDING_BYTES, PPM, State, fail_unless
from audit.winners import hash_ticket_list, select_winners


def index_rules(rules: list[Json]) -> dict[str, Json]:
    """Returns the fields of each rule by its name. Use `get_tiers` for `prize_tier`."""
    return dict(map(split_variant, rules))


def get_tiers(rules: list[Json]) -> list[Json]:
    return [fields for name, fields in map(split_variant, rules) if name == "prize_tier"]


def get_draw_asset(rules: list[Json]) -> int:
    return int(index_rules(rules).get("asset", COIN))


def split_amount(prize: Json) -> tuple[int, int]:
    """Returns the asset and the amount of a prize. An item has the amount 0."""
    if "asset" in prize:
        return prize["asset"]["asset"], int(prize["asset"]["amount"])
    return COIN, int(prize.get("coins", 0))


def list_prizes(terms: Json, rules: list[Json]) -> list[Json]:
    """Returns all prizes in the order of selection, without the revenue shares."""
    prizes = list(terms["prizes"])
    for tier in get_tiers(rules):
        prizes += [format_amount(get_draw_asset(rules), int(tier["amount"]))] * tier["winner_count"]
    return prizes


def sum_amounts(prizes: list[Json]) -> Counter[int]:
    """Returns the total by asset."""
    totals: Counter[int] = Counter()
    for asset_id, amount in map(split_amount, prizes):
        totals[asset_id] += amount
    return totals


def compute_revenue(draw: Json) -> int:
    return int(draw["terms"]["ticket_price"]) * int(draw["ticket_count"])


def compute_awards(draw: Json, winner_count: int) -> list[Json]:
    """Returns the prize of each of `winner_count` winners, including the revenue shares."""
    awards: list[Json] = draw["terms"]["prizes"][:winner_count]
    for tier in get_tiers(draw["rules"]):
        if count := min(tier["winner_count"], winner_count - len(awards)):
            share = compute_revenue(draw) * tier["revenue_share_ppm"] // PPM // count
            awards += [
                format_amount(get_draw_asset(draw["rules"]), int(tier["amount"]) + share)
            ] * count
    return awards


def count_draw_bytes(terms: Json, rules: list[Json]) -> int:
    uri = index_rules(rules).get("document", {"uri": ""})["uri"]
    text_bytes = len((terms["name"] + uri).encode())
    holding_bytes = sum(HOLDING_BYTES for prize in terms["prizes"] if "asset" in prize)
    return 512 + text_bytes + 64 * len(rules) + 24 * len(list_prizes(terms, rules)) + holding_bytes


def is_sold_out(draw: Json) -> bool:
    return bool(draw["ticket_count"] == draw["terms"]["ticket_cap"])


def has_unsold_winner(draw: Json) -> bool:
    winners = draw["status"]["settled"]["winners"] if "settled" in draw["status"] else []
    return any(winner["ticket"] >= draw["ticket_count"] for winner in winners)


def is_due(state: State, draw: Json) -> bool:
    close_time_ms: int = draw["terms"]["close_time_ms"]
    return close_time_ms + state.time_rules.close_tolerance_ms <= state.closing_time_ms


def check_sale_period(state: State, draw: Json) -> None:
    fail_unless(draw["status"] == "open" and not is_sold_out(draw), "draw_not_open")
    is_late = state.timestamp_ms > draw["terms"]["close_time_ms"] + 60_000
    fail_unless(not is_late, "draw_not_open" if is_due(state, draw) else "sales_suspended")


def get_draw(state: State, draw_id: int) -> Json:
    fail_unless(draw_id < len(state.draws), "unknown_draw")
    fail_unless(draw_id not in state.removed_draws, "draw_not_open")
    return state.draws[draw_id]


def find_draws(state: State, *statuses: str) -> list[int]:
    return [
        draw_id
        for draw_id, draw in enumerate(state.draws)
        if draw_id not in state.removed_draws and split_variant(draw["status"])[0] in statuses
    ]


def set_status(state: State, draw_id: int, status: Json) -> None:
    state.draws[draw_id] = state.draws[draw_id] | {"status": status, "status_height": state.height}
    name, fields = split_variant(status)
    change = {"height": state.height, "draw": draw_id, "status": name}
    if name == "settled":
        change["winners"] = fields["winners"]
    state.results.draw_changes.append(change)


def measure_purchase(rules: list[Json]) -> int:
    return 34 if "account_limit" in index_rules(rules) else 10


def count_ticket_bytes(state: State, entries: list[Json]) -> int:
    """Returns the bytes that the purchases among a transaction's operation `entries` pay for."""
    operations = [split_operation(entry["operation"]) for entry in entries]
    new_rules = [
        rule
        for name, fields in operations
        if name == "create_draw_with_rules"
        for rule in fields["rules"]
    ]
    total_bytes = 0
    for entry, (name, fields) in zip(entries, operations, strict=True):
        if name in ("buy_tickets", "buy_tickets_with_total"):
            draw_id = fields["draw"]
            is_stored = draw_id < len(state.draws) and draw_id not in state.removed_draws
            is_known = is_stored and not entry["reference_mask"] & 1
            total_bytes += measure_purchase(
                state.draws[draw_id]["rules"] if is_known else new_rules
            )
    return total_bytes


def create_draw(state: State, creator: int, terms: Json, rules: list[Json]) -> int:
    fail_unless(terms["close_time_ms"] > state.timestamp_ms, "close_time_passed")
    draw_id, asset_id = len(state.draws), get_draw_asset(rules)
    for prize in terms["prizes"]:
        if "item" in prize:
            get_owned_item(state, prize["item"], creator)
            move_item(state, prize["item"], {"draw": draw_id})
        elif "asset" in prize:
            get_asset(state, prize["asset"]["asset"])
    if "asset" in index_rules(rules):
        get_asset(state, asset_id)
    for prize_asset, amount in sum_amounts(list_prizes(terms, rules)).items():
        state.change_balance(creator, -amount, "draw_escrow", draw=draw_id, asset=prize_asset)
    state.add_holding(creator, asset_id)
    state.purchases.append([])
    state.draws.append(
        {
            "creator": creator,
            "terms": terms,
            "ticket_count": 0,
            "purchase_count": 0,
            "ticket_list_hash": hash_ticket_list([]),
            "ticket_list_format": "tree",
            "open_time_ms": state.timestamp_ms,
            "deposit": "0",
            "rules": rules,
        }
    )
    set_status(state, draw_id, "open")
    return draw_id


def buy_tickets(state: State, buyer: int, cosigners: list[Json], fields: Json) -> int:
    """Returns the number of the first new ticket."""
    draw_id, ticket_count = fields["draw"], fields["ticket_count"]
    draw = get_draw(state, draw_id)
    first_ticket: int = draw["ticket_count"]
    rules, total = index_rules(draw["rules"]), int(draw["terms"]["ticket_price"]) * ticket_count
    purchases = [*state.purchases[draw_id], {"buyer": buyer, "ticket_count": ticket_count}]
    fail_unless(not is_sold_out(draw), "sold_out")
    check_sale_period(state, draw)
    fail_unless(first_ticket + ticket_count <= draw["terms"]["ticket_cap"], "sold_out")
    asset_id = get_draw_asset(draw["rules"])
    fail_unless(fields.get("asset", COIN) == asset_id, "asset_mismatch")
    fail_unless(int(fields.get("total", total)) == total, "price_mismatch")
    if "admission_key" in rules:
        fail_unless({"key": rules["admission_key"]} in cosigners, "admission_key_required")
    if "account_limit" in rules:
        held_count = sum(each["ticket_count"] for each in purchases if each["buyer"] == buyer)
        fail_unless(held_count <= rules["account_limit"], "account_limit_exceeded")
    state.change_balance(buyer, -total, "ticket_purchase", draw=draw_id, asset=asset_id)
    state.add_holding(buyer, asset_id)
    state.purchases[draw_id] = purchases
    state.draws[draw_id] = draw | {
        "ticket_count": first_ticket + ticket_count,
        "purchase_count": len(purchases),
        "ticket_list_hash": hash_ticket_list(purchases),
    }
    entry = {
        "draw": draw_id,
        "first_ticket": first_ticket,
        "ticket_count": ticket_count,
        "height": state.height,
        "transaction_id": state.transaction_id,
    }
    state.results.tickets.append((buyer, entry))
    return first_ticket


def cancel_draw(state: State, sender: int, draw_id: int) -> None:
    draw = get_draw(state, draw_id)
    fail_unless(draw["creator"] == sender, "not_draw_creator")
    check_sale_period(state, draw)
    fail_unless(draw["ticket_count"] == 0, "draw_has_tickets")
    finish_draw(state, draw_id, "cancelled")


def close_draws(state: State) -> None:
    closing = {"closing_height": state.height}
    for draw_id in find_draws(state, "open"):
        if is_sold_out(state.draws[draw_id]) and "fixed_date" not in state.draws[draw_id]["rules"]:
            set_status(state, draw_id, {"closed": closing})
    for _, draw_id in sorted(
        (state.draws[draw_id]["terms"]["close_time_ms"], draw_id)
        for draw_id in find_draws(state, "open")
    ):
        draw = state.draws[draw_id]
        if not is_due(state, draw):
            break
        if draw["ticket_count"] >= index_rules(draw["rules"]).get("min_ticket_count", 0):
            set_status(state, draw_id, {"closed": closing})
            continue
        asset_id = get_draw_asset(draw["rules"])
        for purchase in state.purchases[draw_id]:
            refund = int(draw["terms"]["ticket_price"]) * purchase["ticket_count"]
            state.change_balance(
                purchase["buyer"], refund, "ticket_refund", draw=draw_id, asset=asset_id
            )
        finish_draw(state, draw_id, {"refunded": closing})


def settle_draw(state: State, draw_id: int, randomness: bytes) -> None:
    draw = state.draws[draw_id]
    prizes, purchases = list_prizes(draw["terms"], draw["rules"]), state.purchases[draw_id]
    creator, revenue = draw["creator"], compute_revenue(draw)
    if "fixed_odds" in draw["rules"]:
        unsold_count = draw["terms"]["ticket_cap"] - draw["ticket_count"]
        purchases = [*purchases, {"buyer": creator, "ticket_count": unsold_count}]
    winners = select_winners(randomness, draw_id, purchases, len(prizes))
    for index, award in enumerate(compute_awards(draw, len(winners))):
        winner = winners[index]["account"]
        if winners[index]["ticket"] >= draw["ticket_count"]:
            return_prize(state, draw_id, award)
        elif "item" in award:
            trade_item(state, award["item"], creator, winner, kind="prize", draw=draw_id)
        else:
            asset_id, amount = split_amount(award)
            state.change_balance(winner, amount, "prize", draw=draw_id, asset=asset_id)
            revenue -= amount - split_amount(prizes[index])[1]
    asset_id = get_draw_asset(draw["rules"])
    state.change_balance(creator, revenue, "draw_revenue", draw=draw_id, asset=asset_id)
    status = {"settled": draw["status"]["closed"] | {"winners": winners}}
    finish_draw(state, draw_id, status, len(winners))


def return_prize(state: State, draw_id: int, prize: Json) -> None:
    creator = state.draws[draw_id]["creator"]
    if "item" in prize:
        move_item(state, prize["item"], {"account": creator})
    else:
        asset_id, amount = split_amount(prize)
        state.change_balance(creator, amount, "draw_escrow", draw=draw_id, asset=asset_id)


def finish_draw(state: State, draw_id: int, status: Json, winner_count: int = 0) -> None:
    """Returns the prizes beyond `winner_count` to the creator."""
    draw = state.draws[draw_id]
    for prize in list_prizes(draw["terms"], draw["rules"])[winner_count:]:
        return_prize(state, draw_id, prize)
    set_status(state, draw_id, status)
    state.results.finished_draws.append({"draw_id": draw_id, "draw": state.draws[draw_id]})


def remove_finished_draws(state: State) -> None:
    finished_ids = find_draws(state, "settled", "cancelled", "refunded")
    finished_ids.sort(key=lambda draw_id: state.draws[draw_id]["status_height"])
    total_bytes = 0
    for draw_id in reversed(finished_ids):
        draw = state.draws[draw_id]
        total_bytes += count_draw_bytes(draw["terms"], draw["rules"])
        if total_bytes > state.recent_draw_bytes:
            state.removed_draws.add(draw_id)
