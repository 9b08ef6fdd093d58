"""The model's operations on items and collections."""

from audit.encoding import Json
from audit.state import PPM, State, fail_unless, read_version
from audit.transactions import Transaction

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


def get_royalty_ppm(state: State, item: Json) -> int:
    """Returns the royalty of a sale by the current owner of `item`."""
    if item["edition"] is None or item["owner"] == {"account": item["issuer"]}:
        return 0
    return int(state.collections[item["edition"]["collection"]]["terms"]["royalty_ppm"])


def move_item(state: State, item_id: int, owner: Json) -> None:
    item = state.items[item_id]
    version = state.derive_version("dervanta/item-version", item_id, item["version"])
    state.items[item_id] = item | {"owner": owner, "price": None, "version": version}


def trade_item(
    state: State, item_id: int, previous_owner: int, owner: int, **details: Json
) -> None:
    """Moves an item, and records a trade with the further fields `details`."""
    move_item(state, item_id, {"account": owner})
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


def set_listing(
    state: State, transaction: Transaction, sender: int, item_id: int, price: str | None
) -> None:
    item = get_owned_item(state, item_id, sender)
    if price is None:
        move_item(state, item_id, item["owner"])
    else:
        version = read_version(bytes.fromhex(transaction.id))
        state.items[item_id] = item | {"price": price, "version": version}


def buy_item(state: State, buyer: int, item_id: int, price: int) -> None:
    item = get_item(state, item_id)
    fail_unless(item["price"] is not None, "item_not_listed")
    fail_unless(int(item["price"]) == price, "price_mismatch")
    seller, royalty = item["owner"]["account"], price * get_royalty_ppm(state, item) // PPM
    state.change_balance(buyer, -price, "item_sale", item=item_id)
    state.change_balance(seller, price - royalty, "item_sale", item=item_id)
    state.change_balance(item["issuer"], royalty, "royalty", item=item_id)
    trade_item(state, item_id, seller, buyer, kind="sale", price=str(price), royalty=str(royalty))


def mint_editions(state: State, sender: int, collection_id: int, count: int, recipient: int) -> int:
    """Returns the ID of the first new item."""
    fail_unless(collection_id < len(state.collections), "unknown_collection")
    collection = state.collections[collection_id]
    serials = range(collection["minted_count"], collection["minted_count"] + count)
    fail_unless(collection["issuer"] == sender, "not_collection_issuer")
    fail_unless(serials.stop <= collection["terms"]["supply_cap"], "supply_cap_exceeded")
    state.get_account(recipient)
    state.collections[collection_id] = collection | {"minted_count": serials.stop}
    for serial in serials:
        edition = {"collection": collection_id, "serial": serial}
        item = {"owner": {"account": recipient}, "issuer": sender, "edition": edition}
        state.items.append(BURNED_ITEM | item)
    return len(state.items) - count
