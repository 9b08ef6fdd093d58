"""Finds the transactions of the model that avoid a royalty."""

from audit import draws, items, sales
from audit.encoding import Json
from audit.state import COIN, State


class RoyaltyGuard:
    """What the operations of one transaction give and pay. Pairs are of account and collection."""

    def __init__(self, state: State) -> None:
        self._state = state
        self._sellers: set[int] = set()
        self._transfer_recipients: set[int] = set()
        self._listed_items: set[int] = set()
        self._prizes: set[tuple[int, int | None]] = set()
        self._coin_prize_creators: set[int] = set()
        self._private_sales: set[tuple[int, int | None]] = set()
        self._payments: set[tuple[int, int | None]] = set()

    def record_operation(
        self, sender: int, name: str, fields: Json, old_items: list[Json], old_offers: list[Json]
    ) -> None:
        """Records an operation that has succeeded. The two lists are from before it."""
        match name:
            case "transfer" | "transfer_asset" | "mint_asset" if int(fields["amount"]):
                self._transfer_recipients.add(fields["recipient"])
                self._payments.add((fields["recipient"], None))
            case "list_item":
                self._listed_items.add(fields["item"])
            case "transfer_item":
                self._private_sales.add(self._record_seller(old_items[fields["item"]]))
            case "buy_item":
                item = old_items[fields["item"]]
                is_paid = any(payee == sender for payee, _ in self._payments)
                is_private = fields["item"] in self._listed_items or (
                    fields.get("asset", COIN) != COIN and is_paid
                )
                self._record_sale(item, sender, sales.get_sale_terms(item), is_private=is_private)
            case "accept_offer":
                item, offer = old_items[fields["item"]], old_offers[fields["offer"]]
                self._record_sale(item, offer["bidder"], offer["terms"], is_private=True)
            case "create_draw" | "create_draw_with_rules":
                terms, rules = fields.get("terms", fields), fields.get("rules", [])
                has_share = any(tier["revenue_share_ppm"] for tier in draws.get_tiers(rules))
                if has_share or draws.sum_amounts(draws.list_prizes(terms, rules)).total():
                    self._coin_prize_creators.add(sender)
                self._record_item_prizes(terms["prizes"], old_items)
            case "create_table":
                prizes = [outcome["prize"] for outcome in fields["outcomes"]]
                if any("amount" in prize for prize in prizes):
                    self._coin_prize_creators.add(sender)
                self._record_item_prizes(prizes, old_items)
            case "buy_tickets" | "buy_tickets_with_total":
                draw = self._state.draws[fields["draw"]]
                self._record_entry(draw["creator"], sender, sender, draw["terms"]["ticket_price"])
            case "play":
                creator = self._state.prize_tables[fields["table"]]["creator"]
                self._record_entry(creator, sender, fields["recipient"], fields["total"])
                if fields["recipient"] != sender:
                    self._payments.add((fields["recipient"], None))

    def _record_seller(self, item: Json) -> tuple[int, int | None]:
        sale = self._describe_sale(item)
        if sale[1] is not None:
            self._sellers.add(sale[0])
        return sale

    def _record_sale(self, item: Json, buyer: int, terms: Json, *, is_private: bool) -> None:
        sale = self._record_seller(item)
        if sale[0] != buyer and is_private:
            self._private_sales.add(sale)
        if int(terms["price"]):
            payments = [sale]
            if sale[1] is not None:
                payments.append((item["issuer"], None))
            if terms["commission"]:
                payments.append((terms["commission"]["recipient"], None))
            self._payments.update(each for each in payments if each[0] != buyer)

    def _record_item_prizes(self, prizes: list[Json], old_items: list[Json]) -> None:
        prize_items = [old_items[prize["item"]] for prize in prizes if "item" in prize]
        self._prizes.update(map(self._describe_sale, prize_items))

    def _record_entry(self, creator: int, buyer: int, recipient: int, price: str) -> None:
        """Records a purchase of tickets or plays whose prizes go to `recipient`."""
        if creator != recipient:
            self._private_sales.update(each for each in self._prizes if each[0] == creator)
            if creator in self._coin_prize_creators:
                self._payments.add((recipient, None))
        if creator != buyer and int(price):
            self._payments.add((creator, None))

    def is_bypassed(self) -> bool:
        has_other_payment = any(
            seller == payee and collection not in (None, paid_collection)
            for seller, collection in self._private_sales
            for payee, paid_collection in self._payments
        )
        has_transfer = bool(self._sellers & self._transfer_recipients)
        return has_transfer or (self._state.version >= 3 and has_other_payment)

    def _describe_sale(self, item: Json) -> tuple[int, int | None]:
        has_royalty = items.get_royalty_ppm(self._state.collections, item) > 0
        return item["owner"]["account"], item["edition"]["collection"] if has_royalty else None
