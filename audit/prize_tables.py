"""The model's operations on prize tables, and the settlement of their plays."""

from audit import assets, items
from audit.encoding import Json, split_variant
from audit.prize_stock import find_largest_prizes, sample_play
from audit.state import COIN, State, fail_unless

TIES_OFFSET = 128


def get_table(state: State, table_id: int) -> Json:
    fail_unless(table_id < len(state.prize_tables), "unknown_table")
    return state.prize_tables[table_id]


def create_table(state: State, creator: int, terms: Json) -> int:
    assets.check_currency(state, terms["asset"])
    table_id, is_series = len(state.prize_tables), terms["kind"] == "series"
    table = {
        "creator": creator,
        "terms": terms,
        "status": "open",
        "remaining_counts": [],
        "settled_count": 0,
        "pending_count": 0,
        "previous_beacon": None,
    }
    state.prize_tables.append(table)
    for outcome in terms["outcomes"]:
        name, prize = split_variant(outcome["prize"])
        count = outcome["weight"] if is_series else 0
        if name == "item":
            items.get_owned_item(state, prize, creator)
            items.move_item(state, prize, {"table": table_id})
        elif name == "edition":
            items.check_mint(state, creator, prize, count)
        elif name == "amount" and is_series:
            assets.check_currency(state, prize["asset"])
            escrow = count * int(prize["amount"])
            state.change_balance(creator, -escrow, "table_escrow", asset=prize["asset"])
        elif name == "amount":
            assets.check_issuer(state, creator, prize["asset"])
        if is_series:
            table = table | {"remaining_counts": [*table["remaining_counts"], count]}
            state.prize_tables[table_id] = table
    state.add_holding(creator, terms["asset"])
    return table_id


def sum_stock(table: Json, outcome_index: int, version: int) -> int:
    """Returns the stock that a `min_stock` with `outcome_index` bounds in a block of `version`."""
    outcomes, counts = table["terms"]["outcomes"], dict(enumerate(table["remaining_counts"]))
    if version < 5 or not 0 <= outcome_index - TIES_OFFSET < len(outcomes):
        return int(counts.get(outcome_index, 0))
    weight = outcomes[outcome_index - TIES_OFFSET]["weight"]
    return sum(
        count
        for index, count in counts.items()
        if outcomes[index]["weight"] == weight and outcomes[index]["prize"] != "nothing"
    )


def buy_plays(state: State, sender: int, fields: Json) -> int:
    """Returns the `play_index`."""
    table_id, count, recipient = fields["table"], fields["count"], fields["recipient"]
    table = get_table(state, table_id)
    terms, counts = table["terms"], table["remaining_counts"]
    fail_unless(table["status"] == "open", "table_not_open")
    if terms["kind"] == "series":
        fail_unless(table["pending_count"] + count <= sum(counts), "sold_out")
    if minimum := fields["min_stock"]:
        stock_count = sum_stock(table, minimum["outcome_index"], state.version)
        fail_unless(stock_count >= minimum["count"], "stock_below_minimum")
    total = int(terms["price"]) * count
    fail_unless(fields["asset"] == terms["asset"], "asset_mismatch")
    fail_unless(int(fields["total"]) == total, "price_mismatch")
    state.get_account(recipient)
    state.change_balance(sender, -total, "play_purchase", asset=terms["asset"])
    state.change_balance(table["creator"], total, "play_purchase", asset=terms["asset"])
    largest_prizes = find_largest_prizes(terms)
    for (kind, record_id), quantity in largest_prizes.items():
        if kind == "asset":
            state.add_holding(recipient, record_id)
        if terms["kind"] == "fixed_odds" and kind == "asset":
            assets.check_supply_cap(state, record_id, quantity * count)
        elif terms["kind"] == "fixed_odds":
            items.check_mint(state, table["creator"], record_id, quantity * count)
    if any(kind == "edition" for kind, _ in largest_prizes):
        state.metered_bytes += items.ITEM_BYTES * count
    play = {"table": table_id, "recipient": recipient, "first_position": table["pending_count"]}
    state.pending_plays.append(play | {"count": count})
    state.prize_tables[table_id] = table | {"pending_count": table["pending_count"] + count}
    return len(state.pending_plays) - 1


def close_table(state: State, sender: int, table_id: int) -> None:
    table = get_table(state, table_id)
    fail_unless(table["creator"] == sender, "not_table_creator")
    fail_unless(table["status"] == "open", "table_not_open")
    state.prize_tables[table_id] = table | {"status": "closing"}


def settle_plays(state: State) -> None:
    """Settles the previous block's plays, and then returns the stock of each closing table."""
    previous_tables = list(state.prize_tables)
    state.settled_plays.clear()
    for play in state.pending_plays:
        indices = sample_play(state.randomness, play, previous_tables[play["table"]])
        results = [
            {"outcome_index": index, "prize": _pay_prize(state, play, index)} for index in indices
        ]
        state.settled_plays.append({"play": play, "results": results})
    state.pending_plays.clear()
    for table_id, table in enumerate(state.prize_tables):
        if table["status"] == "closing":
            _return_stock(state, table)
            state.prize_tables[table_id] = table | {"status": "closed", "remaining_counts": []}


def format_amount(asset_id: int, amount: int) -> Json:
    """Returns the prize of a draw or of a settled play."""
    if asset_id == COIN:
        return {"coins": str(amount)}
    return {"asset": {"asset": asset_id, "amount": str(amount)}}


def _pay_prize(state: State, play: Json, outcome_index: int) -> Json:
    table, recipient = state.prize_tables[play["table"]], play["recipient"]
    state.prize_tables[play["table"]] = table | {
        "remaining_counts": [
            count - (index == outcome_index)
            for index, count in enumerate(table["remaining_counts"])
        ],
        "settled_count": table["settled_count"] + 1,
        "pending_count": table["pending_count"] - 1,
    }
    name, prize = split_variant(table["terms"]["outcomes"][outcome_index]["prize"])
    match name:
        case "amount":
            asset_id, amount = prize["asset"], int(prize["amount"])
            if table["terms"]["kind"] == "fixed_odds":
                assets.change_supply(state, asset_id, amount)
            state.change_balance(recipient, amount, "play_prize", asset=asset_id)
            return format_amount(asset_id, amount)
        case "item":
            items.trade_item(state, prize, table["creator"], recipient, kind="play_prize")
            return {"item": prize}
        case "edition":
            item_id = items.append_edition(state, prize, recipient)
            items.record_trade(state, item_id, table["creator"], recipient, kind="play_prize")
            return {"item": item_id}
    return None


def _return_stock(state: State, table: Json) -> None:
    for outcome, count in zip(table["terms"]["outcomes"], table["remaining_counts"], strict=False):
        name, prize = split_variant(outcome["prize"])
        if name == "amount":
            escrow = count * int(prize["amount"])
            state.change_balance(table["creator"], escrow, "table_escrow", asset=prize["asset"])
        elif name == "item" and count:
            items.move_item(state, prize, {"account": table["creator"]})
