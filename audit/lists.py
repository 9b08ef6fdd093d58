"""Derives the lists of a node's index from the reference chain."""

from collections import Counter

from audit.chain import Block, Chain
from audit.cluster import INDEXED_NODES
from audit.draws import compute_awards
from audit.encoding import Json, split_variant
from audit.grants import is_live
from audit.items import get_royalty_ppm, is_in_collection
from audit.record import Exchange
from audit.sales import compute_proceeds, get_sale_terms, is_covered
from audit.state import COIN

# By route, the table of the listed records.
RECORD_LIST_TABLES = {
    "accounts": "accounts",
    "accounts/N/items": "items",
    "collections/N/items": "items",
    "listings": "items",
    "draws": "draws",
    "assets": "assets",
    "accounts/N/holdings": "holdings",
    "prize-tables": "prize-tables",
    "accounts/N/offers": "offers",
    "collections/N/offers": "offers",
    "items/N/offers": "offers",
    "accounts/N/grants": "grants",
}
RECORD_LIST_ROUTES = tuple(RECORD_LIST_TABLES)
PLAY_LIST_ROUTES = ("accounts/N/plays", "prize-tables/N/plays")
HISTORY_LIST_ROUTES = ("accounts/N/tickets", "items/N/trades", *PLAY_LIST_ROUTES)
LIST_ROUTES = (*RECORD_LIST_ROUTES, *HISTORY_LIST_ROUTES)
INDEX_HISTORY_ROUTES = (*HISTORY_LIST_ROUTES, "accounts/N/statement", "balances", "plays/N/N")


def is_index_refusal(exchange: Exchange) -> bool:
    is_history = exchange.route in INDEX_HISTORY_ROUTES
    return exchange.status == 410 and is_history and exchange.node in INDEXED_NODES


def is_for_sale(query: dict[str, str], item: Json, block: Block) -> bool:
    terms = get_sale_terms(item)
    if not terms or ("listing" in item and "asset" not in query) or block.time.has_expired(terms):
        return False
    min_price, max_price = int(query.get("min_price", 0)), int(query.get("max_price", 2**64))
    return (
        terms["asset"] == int(query.get("asset", COIN))
        and min_price <= int(terms["price"]) <= max_price
    )


def is_open_offer(exchange: Exchange, offer: Json, block: Block) -> bool:
    terms = offer["terms"]
    if terms["asset"] != int(exchange.query.get("asset", COIN)) or block.time.has_expired(terms):
        return False
    if exchange.route == "collections/N/offers":
        return bool(terms["target"] == {"collection": exchange.index})
    item = block.results.tables["items"][exchange.index]
    return item["owner"] != "burned" and is_covered(offer, exchange.index, item)


def format_filter(value: Json) -> str:
    return str(value) if isinstance(value, int) else split_variant(value)[0]


def is_listed(exchange: Exchange, entry: Json, block: Block) -> bool:
    """Whether `entry` belongs to the list that `exchange` requests."""
    query = exchange.query
    if "collection" in query and not is_in_collection(entry, int(query["collection"])):
        return False
    match exchange.route:
        case "accounts" if "recovery_key" in query:
            return bool((entry["key_change"] or {}).get("recovery_key") == query["recovery_key"])
        case "accounts/N/items":
            return bool(entry["owner"] == {"account": exchange.index})
        case "collections/N/items":
            return is_in_collection(entry, exchange.index)
        case "listings":
            return is_for_sale(query, entry, block)
        case "accounts/N/holdings":
            return bool(entry["key"]["account"] == exchange.index)
        case "accounts/N/offers":
            return bool(entry["bidder"] == exchange.index)
        case "collections/N/offers" | "items/N/offers":
            return is_open_offer(exchange, entry, block)
        case "accounts/N/grants":
            statuses = block.results.grant_statuses
            return (
                entry["account"] == exchange.index
                and is_live(entry, entry["id"], statuses)
                and not block.time.has_expired(entry["terms"])
            )
        case "draws" if entry["id"] in block.results.removed_draws:
            return False
    filters = query.keys() & {"public_key", "issuer", "creator", "status"}
    return all(format_filter(entry[name]) == query[name] for name in filters)


def compute_record_list(exchange: Exchange, block: Block) -> list[Json]:
    table, tables = RECORD_LIST_TABLES[exchange.route], block.results.tables
    records = enumerate((tables | block.results.market)[table], int(table == "assets"))
    entries = [record | {"id": index} for index, record in records if record]
    entries = [entry for entry in entries if is_listed(exchange, entry, block)]
    if table == "holdings":
        entries = [entry | {"id": entry["key"]["asset"]} for entry in entries]
        return sorted(entries, key=lambda entry: entry["id"])
    if exchange.route in ("collections/N/offers", "items/N/offers"):
        if exchange.route == "items/N/offers":
            royalty_ppm = get_royalty_ppm(tables["collections"], tables["items"][exchange.index])
        else:
            royalty_ppm = tables["collections"][exchange.index]["terms"]["royalty_ppm"]
        return sorted(entries, key=lambda entry: -compute_proceeds(entry["terms"], royalty_ppm))
    has_bound = exchange.query.keys() & {"min_price", "max_price"}
    order = exchange.query.get("sort", "price_ascending" if has_bound else "id")
    if order != "id":
        entries.sort(key=lambda entry: int(get_sale_terms(entry)["price"]))
    is_descending = order == "price_descending" or table not in ("accounts", "items")
    return entries[::-1] if is_descending else entries


def add_ticket_result(entry: Json, draw: Json) -> Json:
    status, fields = split_variant(draw["status"])
    winners = fields["winners"] if status == "settled" else []
    prizes = [
        prize
        for winner, prize in zip(winners, compute_awards(draw, len(winners)), strict=True)
        if 0 <= winner["ticket"] - entry["first_ticket"] < entry["ticket_count"]
    ]
    asset_totals: Counter[int] = Counter()
    for prize in (prize["asset"] for prize in prizes if "asset" in prize):
        asset_totals[prize["asset"]] += int(prize["amount"])
    results = {"settled": "won" if prizes else "lost", "refunded": "refunded"}
    return entry | {
        "result": results.get(status, "open"),
        "prize_count": len(prizes),
        "won_coins": str(sum(int(prize.get("coins", 0)) for prize in prizes)),
        "won_items": [prize["item"] for prize in prizes if "item" in prize],
        "won_assets": [
            {"asset": asset, "amount": str(total)} for asset, total in asset_totals.items()
        ],
    }


def list_plays(block: Block, field_name: str, record_id: int) -> list[Json]:
    """Returns the plays that `block` settled, and whose `field_name` is `record_id`."""
    return [
        {
            "height": block.response["height"] - 1,
            "play_index": play_index,
            "table": settled["play"]["table"],
            "recipient": settled["play"]["recipient"],
            "results": settled["results"],
        }
        for play_index, settled in enumerate(block.results.market["settled-plays"])
        if settled["play"][field_name] == record_id
    ]


def compute_list(exchange: Exchange, chain: Chain) -> list[Json]:
    """Returns all entries of the requested list, at the heights that the response states."""
    height = exchange.response["height"]
    block = chain.get_block(height)
    if exchange.route in RECORD_LIST_ROUTES:
        return compute_record_list(exchange, block)
    blocks = chain.blocks[exchange.response["first_height"] : height + 1]
    if exchange.route in PLAY_LIST_ROUTES:
        field_name = "recipient" if exchange.route == "accounts/N/plays" else "table"
        entries = [
            entry for each in blocks for entry in list_plays(each, field_name, exchange.index)
        ]
    elif exchange.route == "items/N/trades":
        entries = [
            trade
            for each in blocks
            for item_id, trade in each.results.trades
            if item_id == exchange.index
        ]
    else:
        entries = [
            add_ticket_result(entry, block.results.tables["draws"][entry["draw"]])
            for each in blocks
            for buyer, entry in each.results.tickets
            if buyer == exchange.index
        ]
    return entries[::-1]
