"""The model's operations on items and collections."""

from audit.encoding import Json
from audit.prize_stock import count_reserved
from audit.state import State, fail_unless

ITEM_BYTES = 32
BURNED_ITEM = {
    "owner": "burned",
    "issuer": 0,
    "price": None,
    "name": "",
    "version": "0",
    "edition": None,
}


def get_item(state: State, item_id: int) -> Json:
    exists = item_id < len(state.items) and state.items[item_id]["owner"] != "burned"
    fail_unless(exists, "unknown_item")
    return state.items[item_id]


def get_owned_item(state: State, item_id: int, owner: int) -> Json:
    item = get_item(state, item_id)
    fail_unless(item["owner"] == {"account": owner}, "not_item_owner")
    return item


def get_collection(state: State, collection_id: int) -> Json:
    fail_unless(collection_id < len(state.collections), "unknown_collection")
    return state.collections[collection_id]


def is_in_collection(item: Json, collection_id: int) -> bool:
    return bool(item["edition"] and item["edition"]["collection"] == collection_id)


def remove_listing(item: Json) -> Json:
    return {name: value for name, value in item.items() if name != "listing"} | {"price": None}


def get_royalty_ppm(collections: list[Json], item: Json) -> int:
    """Returns the royalty of a sale by the current owner of `item`."""
    if item["edition"] is None or item["owner"] == {"account": item["issuer"]}:
        return 0
    return int(collections[item["edition"]["collection"]]["terms"]["royalty_ppm"])


def move_item(state: State, item_id: int, owner: Json) -> None:
    item = state.items[item_id]
    version = state.derive_version("dervanta/item-version", item_id, item["version"])
    state.items[item_id] = remove_listing(item) | {"owner": owner, "version": version}


def trade_item(
    state: State, item_id: int, previous_owner: int, owner: int, **details: Json
) -> None:
    move_item(state, item_id, {"account": owner})
    record_trade(state, item_id, previous_owner, owner, **details)


def record_trade(
    state: State, item_id: int, previous_owner: int, owner: int, **details: Json
) -> None:
    """`details` are the further fields of the entry in the item's trades."""
    trade = {
        "height": state.height,
        "timestamp_ms": state.timestamp_ms,
        "previous_owner": previous_owner,
        "owner": owner,
        "transaction_id": state.transaction_id,
    }
    state.results.trades.append(
        (item_id, dict.fromkeys(["price", "royalty", "payment", "draw"]) | trade | details)
    )


def check_mint(state: State, sender: int, collection_id: int, count: int) -> None:
    collection = get_collection(state, collection_id)
    fail_unless(collection["issuer"] == sender, "not_collection_issuer")
    reserved_count = count_reserved(state.prize_tables, ("edition", collection_id))
    total = collection["minted_count"] + reserved_count + count
    fail_unless(total <= collection["terms"]["supply_cap"], "supply_cap_exceeded")


def append_edition(state: State, collection_id: int, owner: int) -> int:
    """Returns the ID of the new item."""
    collection = state.collections[collection_id]
    edition = {"collection": collection_id, "serial": collection["minted_count"]}
    state.collections[collection_id] = collection | {"minted_count": edition["serial"] + 1}
    item = {"owner": {"account": owner}, "issuer": collection["issuer"], "edition": edition}
    state.items.append(BURNED_ITEM | item)
    return len(state.items) - 1


def mint_editions(state: State, sender: int, collection_id: int, count: int, recipient: int) -> int:
    """Returns the ID of the first new item."""
    check_mint(state, sender, collection_id, count)
    state.get_account(recipient)
    for _ in range(count):
        append_edition(state, collection_id, recipient)
    return len(state.items) - count
