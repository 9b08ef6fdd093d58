"""The model's operations on items and collections."""

from audit.encoding import Json
from audit.state import PPM, State, fail_unless
from audit.transactions import Transaction

HEIGHT_ORDERED_OPERATIONS = {"list_item", "recover_account", "set_recovery_key"}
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


def move_item(state: State, item_id: int, previous_owner: int, owner: int) -> None:
    item = state.items[item_id] | {"owner": {"account": owner}, "price": None}
    if owner != previous_owner:
        sequence = 0
        if state.version >= 3 and state.transaction_id is not None:
            state.previous_sequences[item_id, previous_owner] = int(item["version"])
            sequence = state.previous_sequences.get((item_id, owner), 0)
        item["version"] = str(sequence)
    state.items[item_id] = item


def trade_item(
    state: State, item_id: int, previous_owner: int, owner: int, **details: Json
) -> None:
    """Moves an item, and records a trade with the further fields `details`."""
    move_item(state, item_id, previous_owner, owner)
    trade = {
        "height": state.height,
        "timestamp_ms": state.timestamp_ms,
        "previous_owner": previous_owner,
        "owner": owner,
        "transaction_id": state.transaction_id,
    }
    state.results.trades.append(
        (item_id, dict.fromkeys(["price", "royalty", "draw"]) | trade | details)
    )


def set_listing(
    state: State, transaction: Transaction, sender: int, item_id: int, price: str | None
) -> None:
    item = get_owned_item(state, item_id, sender)
    if price is None and transaction.max_fee is None:
        fail_unless(item["price"] is not None, "item_not_listed")
    sequence = transaction.get_extension("listing_sequence", transaction.expiry << 20)
    limit, min_sequence = (state.height + 61) << 20, int(item["version"])
    if state.version >= 3 and price is not None:
        previous_sequence = state.previous_sequences.get((item_id, sender), 0)
        fail_unless(previous_sequence <= sequence < limit, "stale_listing")
        is_explicit = transaction.get_extension("listing_sequence", None) is not None
        min_sequence += is_explicit and item["price"] is not None
    elif state.version >= 3 and item["price"] is not None and sequence >= 1 << 52:
        min_sequence += 1 << 52
    is_repeated = state.version >= 3 and ("item", item_id) in state.ordered_records
    fail_unless(is_repeated or sequence >= min_sequence, "stale_listing")
    state.ordered_records.add(("item", item_id))
    if state.version >= 3 and price is None:
        operations = [entry["operation"] for entry in transaction.operations]
        names = {name for entry in operations if isinstance(entry, dict) for name in entry}
        sequence = limit if names & HEIGHT_ORDERED_OPERATIONS else sequence + 1
    state.items[item_id] = item | {"price": price, "version": str(min(sequence, limit))}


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
