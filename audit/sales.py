"""The model's listings, purchases and offers of items."""

from audit import assets, items
from audit.encoding import Json
from audit.state import COIN, PPM, State, fail_unless, read_version
from audit.transactions import Transaction

LISTING_BYTES = 24


def get_sale_terms(item: Json) -> Json:
    """Returns the `listing` of an item, its plain price in that form, or None."""
    if item["price"] is None:
        return item.get("listing")
    return {"asset": COIN, "price": item["price"], "expiry_time_ms": None, "commission": None}


def compute_commission(terms: Json) -> int:
    share_ppm: int = terms["commission"]["share_ppm"] if terms["commission"] else 0
    return int(terms["price"]) * share_ppm // PPM


def compute_proceeds(terms: Json, royalty_ppm: int) -> int:
    price = int(terms["price"])
    return price - price * royalty_ppm // PPM - compute_commission(terms)


def is_covered(offer: Json, item_id: int, item: Json) -> bool:
    target = offer["terms"]["target"]
    if "item" in target:
        return bool(target["item"] == item_id)
    return item_id < offer["item_count"] and items.is_in_collection(item, target["collection"])


def list_item(state: State, transaction: Transaction, sender: int, fields: Json) -> None:
    item = items.get_owned_item(state, fields["item"], sender)
    if listing := fields.get("listing"):
        _check_terms(state, listing, items.get_royalty_ppm(state.collections, item))
        state.metered_bytes += 0 if "listing" in item else LISTING_BYTES
    terms = {"listing": listing} if listing else {"price": fields["price"]}
    version = read_version(bytes.fromhex(transaction.id))
    state.items[fields["item"]] = items.remove_listing(item) | terms | {"version": version}


def buy_item(state: State, buyer: int, fields: Json) -> None:
    item_id, is_plain = fields["item"], "asset" not in fields
    item = items.get_item(state, item_id)
    terms = get_sale_terms(item)
    fail_unless(terms and not (is_plain and "listing" in item), "item_not_listed")
    state.check_expiry(terms)
    fail_unless(fields.get("asset", COIN) == terms["asset"], "asset_mismatch")
    fail_unless(int(fields["price"]) == int(terms["price"]), "price_mismatch")
    state.change_balance(buyer, -int(terms["price"]), "item_sale", item_id, asset=terms["asset"])
    _complete_sale(state, item_id, buyer, terms)


def create_offer(state: State, bidder: int, terms: Json) -> int:
    target = terms["target"]
    if "item" in target:
        edition = items.get_item(state, target["item"])["edition"]
        collection = edition and state.collections[edition["collection"]]
    else:
        collection = items.get_collection(state, target["collection"])
    _check_terms(state, terms, collection["terms"]["royalty_ppm"] if collection else 0)
    escrow = int(terms["price"]) * terms["quantity"]
    state.change_balance(bidder, -escrow, "offer_escrow", asset=terms["asset"])
    offer = {"bidder": bidder, "terms": terms, "item_count": len(state.items)}
    state.offers.append(offer | {"remaining_quantity": terms["quantity"]})
    return len(state.offers) - 1


def get_offer(state: State, offer_id: int) -> Json:
    fail_unless(offer_id < len(state.offers) and state.offers[offer_id], "unknown_offer")
    return state.offers[offer_id]


def accept_offer(state: State, seller: int, fields: Json) -> None:
    offer, item_id = get_offer(state, fields["offer"]), fields["item"]
    terms = offer["terms"]
    state.check_expiry(terms)
    item = items.get_owned_item(state, item_id, seller)
    fail_unless(is_covered(offer, item_id, item), "item_not_covered")
    fail_unless(fields["asset"] == terms["asset"], "asset_mismatch")
    proceeds = compute_proceeds(terms, items.get_royalty_ppm(state.collections, item))
    fail_unless(int(fields["proceeds"]) == proceeds, "price_mismatch")
    quantity = offer["remaining_quantity"] - 1
    state.offers[fields["offer"]] = offer | {"remaining_quantity": quantity} if quantity else None
    _complete_sale(state, item_id, offer["bidder"], terms)


def cancel_offer(state: State, sender: int, offer_id: int) -> None:
    fail_unless(get_offer(state, offer_id)["bidder"] == sender, "not_bidder")
    _refund_offer(state, offer_id)


def refund_expired_offers(state: State) -> None:
    for offer_id in state.list_due_records(state.offers):
        _refund_offer(state, offer_id)


def _check_terms(state: State, terms: Json, royalty_ppm: int) -> None:
    assets.check_currency(state, terms["asset"])
    state.check_expiry(terms)
    if commission := terms["commission"]:
        state.get_account(commission["recipient"])
        fail_unless(commission["share_ppm"] + royalty_ppm <= PPM, "commission_too_high")


def _complete_sale(state: State, item_id: int, buyer: int, terms: Json) -> None:
    """Distributes a price that has been debited, and moves the item."""
    item, asset_id, price = state.items[item_id], terms["asset"], int(terms["price"])
    seller, commission = item["owner"]["account"], compute_commission(terms)
    proceeds = compute_proceeds(terms, items.get_royalty_ppm(state.collections, item))
    royalty = price - proceeds - commission
    state.change_balance(item["issuer"], royalty, "royalty", item_id, asset=asset_id)
    if terms["commission"]:
        recipient = terms["commission"]["recipient"]
        state.change_balance(recipient, commission, "commission", item_id, asset=asset_id)
    state.change_balance(seller, proceeds, "item_sale", item_id, asset=asset_id)
    amounts: Json = {"price": str(price), "royalty": str(royalty)}
    if asset_id == COIN and not commission:
        items.trade_item(state, item_id, seller, buyer, kind="sale", **amounts)
    else:
        payment = amounts | {"asset": asset_id, "commission": str(commission)}
        items.trade_item(state, item_id, seller, buyer, kind="market_sale", payment=payment)


def _refund_offer(state: State, offer_id: int) -> None:
    offer = state.offers[offer_id]
    escrow = int(offer["terms"]["price"]) * offer["remaining_quantity"]
    state.change_balance(offer["bidder"], escrow, "offer_escrow", asset=offer["terms"]["asset"])
    state.offers[offer_id] = None
