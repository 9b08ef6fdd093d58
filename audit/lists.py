"""Derives the lists of a node's index from the reference chain."""

from audit.chain import Chain
from audit.draws import compute_awards
from audit.encoding import Json, split_variant
from audit.record import Exchange

RECORD_LIST_ROUTES = ("listings", "accounts", "accounts/N/items", "collections/N/items")
HISTORY_LIST_ROUTES = ("accounts/N/tickets", "items/N/trades")
LIST_ROUTES = (*RECORD_LIST_ROUTES, *HISTORY_LIST_ROUTES)
INDEX_HISTORY_ROUTES = (*HISTORY_LIST_ROUTES, "accounts/N/statement", "balances")


def is_in_collection(item: Json, collection_id: int) -> bool:
    return bool(item["edition"] and item["edition"]["collection"] == collection_id)


def is_listed(exchange: Exchange, record: Json) -> bool:
    """Whether `record` belongs to the list that `exchange` requests."""
    query = exchange.query
    match exchange.route:
        case "accounts" if "public_key" in query:
            return bool(record["public_key"] == query["public_key"])
        case "accounts":
            return bool((record["key_change"] or {}).get("recovery_key") == query["recovery_key"])
        case "accounts/N/items":
            return bool(record["owner"] == {"account": exchange.index})
        case "collections/N/items":
            return is_in_collection(record, exchange.index)
    min_price, max_price = int(query.get("min_price", 0)), int(query.get("max_price", 2**64))
    return (
        record["price"] is not None
        and min_price <= int(record["price"]) <= max_price
        and ("collection" not in query or is_in_collection(record, int(query["collection"])))
    )


def add_ticket_result(entry: Json, draw: Json) -> Json:
    status, fields = split_variant(draw["status"])
    winners = fields["winners"] if status == "settled" else []
    prizes = [
        prize
        for winner, prize in zip(winners, compute_awards(draw, len(winners)), strict=True)
        if 0 <= winner["ticket"] - entry["first_ticket"] < entry["ticket_count"]
    ]
    results = {"settled": "won" if prizes else "lost", "refunded": "refunded"}
    return entry | {
        "result": results.get(status, "open"),
        "prize_count": len(prizes),
        "won_coins": str(sum(int(prize.get("coins", 0)) for prize in prizes)),
        "won_items": [prize["item"] for prize in prizes if "item" in prize],
        "won_assets": [],
    }


def compute_list(exchange: Exchange, chain: Chain) -> list[Json]:
    """Returns all entries of the requested list, at the heights that the response states."""
    height = exchange.response["height"]
    tables = chain.get_block(height).results.tables
    if exchange.route in RECORD_LIST_ROUTES:
        records = enumerate(tables["accounts" if exchange.route == "accounts" else "items"])
        entries = [each | {"id": index} for index, each in records if is_listed(exchange, each)]
        order = exchange.query.get("sort", "id")
        if order != "id":
            entries.sort(key=lambda entry: int(entry["price"]))
        return entries[::-1] if order == "price_descending" else entries
    results = [
        block.results for block in chain.blocks[exchange.response["first_height"] : height + 1]
    ]
    if exchange.route == "items/N/trades":
        entries = [
            trade for each in results for item_id, trade in each.trades if item_id == exchange.index
        ]
    else:
        entries = [
            add_ticket_result(entry, tables["draws"][entry["draw"]])
            for each in results
            for buyer, entry in each.tickets
            if buyer == exchange.index
        ]
    return entries[::-1]
