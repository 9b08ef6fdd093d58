"""Finds the transactions of the model that avoid a royalty."""

from audit import draws, items
from audit.encoding import Json
from audit.state import State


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

    def record_operation(self, sender: int, name: str, fields: Json, old_items: list[Json]) -> None:
        """Records an operation that has succeeded. `old_items` are the items before it."""
        match name:
            case "transfer" if int(fields["amount"]):
                self._transfer_recipients.add(fields["recipient"])
                self._payments.add((fields["recipient"], None))
            case "list_item":
                self._listed_items.add(fields["item"])
            case "transfer_item" | "buy_item":
                sale = self._describe_sale(old_items[fields["item"]])
                is_purchase = name == "buy_item" and sale[0] != sender
                if sale[1] is not None:
                    self._sellers.add(sale[0])
                    issuer = self._state.collections[sale[1]]["issuer"]
                    if name == "buy_item" and issuer != sender and int(fields["price"]):
                        self._payments.add((issuer, None))
                if name != "buy_item" or (is_purchase and fields["item"] in self._listed_items):
                    self._private_sales.add(sale)
                if is_purchase and int(fields["price"]):
                    self._payments.add(sale)
            case "create_draw" | "create_draw_with_rules":
                terms, rules = fields.get("terms", fields), fields.get("rules", [])
                has_share = any(tier["revenue_share_ppm"] for tier in draws.get_tiers(rules))
                if has_share or draws.sum_prize_coins(terms, rules):
                    self._coin_prize_creators.add(sender)
                prizes = terms["prizes"]
                prize_items = [old_items[prize["item"]] for prize in prizes if "item" in prize]
                self._prizes.update(map(self._describe_sale, prize_items))
            case "buy_tickets" | "buy_tickets_with_total":
                draw = self._state.draws[fields["draw"]]
                if (creator := draw["creator"]) != sender:
                    self._private_sales.update(each for each in self._prizes if each[0] == creator)
                    if creator in self._coin_prize_creators:
                        self._payments.add((sender, None))
                    if int(draw["terms"]["ticket_price"]):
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
        has_royalty = items.get_royalty_ppm(self._state, item) > 0
        return item["owner"]["account"], item["edition"]["collection"] if has_royalty else None
