"""Plants violations of the market's promises, mostly by changing what a client has signed."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import pairwise

from audit.chain import Chain
from audit.draws import compute_revenue, has_unsold_winner
from audit.encoding import Json, split_operation
from audit.invariant_checks import AppliedOperation, find_operations
from audit.market_checks import index_creations
from audit.market_client import format_operation
from audit.market_event_checks import LAST_EVENT_INDEX, select_market_streams
from audit.marketplace_mutations import UNUSED_KEY, change_transaction, get_first
from audit.mutations import Mutation, change_response, corrupt_value, find_answer
from audit.readers import MARKET_TOPICS
from audit.record import Exchange, Record
from audit.state import COIN
from audit.workload import UNKNOWN_ID


class MarketMutations:
    def __init__(self, record: Record, chain: Chain) -> None:
        self._record, self._chain = record, chain

    def _find_operation(
        self, name: str, predicate: Callable[[AppliedOperation], object] = lambda _: True
    ) -> AppliedOperation:
        """Returns an applied operation that is the first of its transaction."""
        operations = find_operations(self._record, self._chain, name)
        return get_first(
            (each for each in operations if self._is_first(each) and predicate(each)), name
        )

    def _is_first(self, operation: AppliedOperation) -> bool:
        return split_operation(operation.transaction.operation) == (
            operation.name,
            operation.fields,
        )

    def _change_field(self, operation: AppliedOperation, path: str, value: Json) -> Record:
        """`path` is "sender", or is relative to the fields of `operation`."""
        if path != "sender":
            is_market = "market" in operation.transaction.operation
            path = f"operation.{'market.' * is_market}{operation.name}.{path}"
        return change_transaction(self._record, operation.transaction, path, value)

    def _replace_operation(self, operation: AppliedOperation, replacement: Json) -> Record:
        return change_transaction(self._record, operation.transaction, "operation", replacement)

    def plant_asset_violations(self) -> Iterator[Mutation]:
        check_name = "asset conservation"
        mint = self._find_operation("mint_asset", lambda each: int(each.fields["amount"]))
        changed = self._change_field(mint, "amount", corrupt_value(mint.fields["amount"]))
        yield Mutation("units that nobody minted", check_name, "in holdings and escrows", changed)
        yield Mutation("false supply", check_name, "has the supply", changed)
        changed = self._change_field(mint, "sender", mint.sender + 1)
        yield Mutation("units from another account", check_name, "not the issuer", changed)
        creation = index_creations(self._record, self._chain, "create_asset")[mint.fields["asset"]]
        changed = self._change_field(creation, "supply_cap", "1")
        yield Mutation("units above the cap", check_name, "exceeds its supply_cap", changed)

    def plant_play_violations(self) -> Iterator[Mutation]:
        chain, tables = self._chain, index_creations(self._record, self._chain, "create_table")

        def is_settled(play: AppliedOperation) -> bool:
            return play.height + 1 < len(chain.blocks)

        play = self._find_operation("play", is_settled)
        changed = self._replace_operation(play, format_operation("revoke_all_grants"))
        yield Mutation("settlement without a purchase", "plays", "purchases, expected", changed)
        other = self._find_operation("transfer_asset", is_settled)
        changed = self._replace_operation(other, play.transaction.operation)
        yield Mutation("play that was never settled", "plays", "purchases, expected", changed)
        changed = self._change_field(play, "recipient", UNKNOWN_ID)
        yield Mutation("prize for another account", "plays", "has the recipient", changed)
        changed = self._change_field(play, "count", play.fields["count"] - 1)
        yield Mutation("play that was settled twice", "plays", "has the outcomes", changed)

        play = self._find_operation(
            "play", lambda each: is_settled(each) and self._is_first(tables[each.fields["table"]])
        )
        table, prize = tables[play.fields["table"]], {"amount": {"asset": COIN, "amount": "99999"}}
        outcomes = [outcome | {"prize": prize} for outcome in table.fields["outcomes"]]
        changed = self._change_field(table, "outcomes", outcomes)
        yield Mutation("other prize than signed", "plays", "has the prizes", changed)
        yield Mutation("unpaid prize", "plays", "play_prize at", changed)

        def returns_stock(closing: AppliedOperation) -> bool:
            changes = chain.blocks[closing.height + 1].results.balance_changes
            refunds = [each for each in changes if each.cause == "table_escrow" and each.amount > 0]
            table = tables[closing.fields["table"]]
            return (
                any(each.account == table.sender for each in refunds)
                and self._is_first(table)
                and table.fields["kind"] == "series"
            )

        closings = filter(is_settled, find_operations(self._record, chain, "close_table"))
        closing = get_first(filter(returns_stock, closings), "closed series")
        changed = self._change_field(tables[closing.fields["table"]], "sender", UNKNOWN_ID)
        yield Mutation("stock that did not return", "plays", "table_escrow at", changed)

    def plant_beacon_violation(self) -> Iterator[Mutation]:
        """Gives each height the randomness of the previous one, which a player knows."""
        chain = self._chain
        changed = copy.copy(chain)
        changed.blocks = chain.blocks[:2] + [
            replace(block, beacon=parent.beacon) for parent, block in pairwise(chain.blocks[1:])
        ]
        yield Mutation(
            "play from another beacon", "plays", "has the outcomes", self._record, changed
        )

    def plant_play_responses(self) -> Iterator[Mutation]:
        def create_mutation(
            name: str, check_name: str, message: str, exchange: Exchange
        ) -> Mutation:
            return Mutation(name, check_name, message, replace(self._record, exchanges=[exchange]))

        pending = find_answer(
            self._record, "plays/N/N", lambda each: "pending" in each.response["proof"]
        )
        known_beacon = self._chain.blocks[pending.index].beacon["signature"]
        changed = change_response(pending, "proof.pending.beacon", known_beacon)
        yield create_mutation(
            "proof with the previous beacon", "play proofs", "did not sign", changed
        )
        changed = replace(pending, status=404, response={"code": "not_found"})
        yield create_mutation("denied play", "absent plays", "exists", changed)
        settled = find_answer(
            self._record,
            "plays/N/N",
            lambda each: (
                "settled" in each.response["proof"]
                and each.response["proof"]["settled"]["ancestor"]
            ),
        )
        changed = replace(settled, target=f"plays/{settled.index + 1}/{settled.indices[1]}")
        yield create_mutation(
            "play of another block", "play proofs", "the state is of height", changed
        )
        holding = find_answer(
            self._record, "accounts/N/holdings/N", lambda each: each.response["record"]
        )
        changed = change_response(holding, "proof.record", None)
        yield create_mutation("denied holding", "market records", "not that of leaf", changed)

    def plant_event_violations(self) -> Iterator[Mutation]:
        streams = select_market_streams(self._record)
        events = [event for each in streams for event in each.response if event["data"]]
        for topic in MARKET_TOPICS.split(","):
            omitted = get_first(
                (each for each in events if each["topic"] == topic), f"{topic} event"
            )
            # The end marker shows that the stream has passed the omitted event.
            end = {"id": f"{len(self._chain.blocks) - 1}-{LAST_EVENT_INDEX}", "data": None}
            stream = replace(
                streams[0], response=[*(each for each in events if each != omitted), end]
            )
            message = f"{topic} events of height {omitted['id'].partition('-')[0]} "
            changed = replace(self._record, exchanges=[stream])
            yield Mutation(f"omitted {topic} event", "market events", message, changed)

    def plant_sale_violations(self) -> Iterator[Mutation]:
        offers = index_creations(self._record, self._chain, "create_offer")

        def get_offer(operation: AppliedOperation) -> AppliedOperation:
            return offers[operation.fields["offer"]]

        purchase = self._find_operation("buy_item", lambda each: "asset" in each.fields)
        changed = self._change_field(purchase, "asset", purchase.fields["asset"] + 1)
        yield Mutation("payment in another asset", "sales", "signed the asset", changed)
        offer = get_offer(
            self._find_operation("accept_offer", lambda each: self._is_first(get_offer(each)))
        )
        changed = self._change_field(offer, "expiry_time_ms", 0)
        yield Mutation("sale after the expiry", "sales", "after the expiry", changed)
        changed = self._change_field(offer, "quantity", 0)
        yield Mutation("sale above the quantity", "sales", "exceeds the quantity", changed)
        terms = offer.fields | {
            "price": "100",
            "commission": {"recipient": UNKNOWN_ID, "share_ppm": 10**6},
        }
        changed = self._replace_operation(offer, format_operation("create_offer", **terms))
        yield Mutation("unpaid commission", "sales", "commission at", changed)
        cancellation = self._find_operation("cancel_offer")
        changed = self._change_field(cancellation, "sender", UNKNOWN_ID)
        yield Mutation("cancellation by another account", "sales", "not its bidder", changed)
        offer = self._find_operation(
            "create_offer",
            lambda each: (
                int(each.fields["price"]) and not self._chain.ledger.offers[each.created["offer"]]
            ),
        )
        changed = self._change_field(offer, "quantity", offer.fields["quantity"] + 1)
        yield Mutation("escrow that did not return", "sales", "offer_escrow at", changed)

    def plant_draw_violations(self) -> Iterator[Mutation]:
        def get_draw(creation: AppliedOperation) -> Json:
            return self._chain.ledger.draws[creation.created["draw"]]

        def has_refund(creation: AppliedOperation) -> bool:
            draw = get_draw(creation)
            return "refunded" in draw["status"] and compute_revenue(draw) > 0

        creation = self._find_operation("create_draw_with_rules", has_refund)
        changed = self._change_field(creation, "rules", [{"asset": UNKNOWN_ID}])
        yield Mutation("refund in another asset", "draw payments", "ticket_refund at", changed)
        creation = self._find_operation(
            "create_draw_with_rules", lambda each: has_unsold_winner(get_draw(each))
        )
        changed = self._change_field(creation, "rules", [])
        yield Mutation(
            "unsold winner without fixed odds", "draw payments", "has the winner", changed
        )
        changed = self._change_field(creation, "sender", UNKNOWN_ID)
        yield Mutation(
            "unsold prize for another account", "draw payments", "has the winner", changed
        )

    def _find_scoped_payments(
        self, grants: dict[int, AppliedOperation]
    ) -> Iterator[tuple[AppliedOperation, AppliedOperation]]:
        """Yields each scoped payment with a plain transfer that executed after its grant's block."""
        earlier = None
        for transfer in find_operations(self._record, self._chain, "transfer"):
            transaction = transfer.transaction
            if not transaction.extensions:
                earlier = transfer
            elif earlier and transaction.is_fee_budgeted and int(transfer.fields["amount"]):
                grant = grants[transaction.scoped_key["grant"]]
                if grant.height < earlier.height and self._is_first(grant):
                    yield transfer, earlier

    def plant_grant_violations(self) -> Iterator[Mutation]:
        grants = index_creations(self._record, self._chain, "create_grant")
        payment, earlier = get_first(self._find_scoped_payments(grants), "scoped payment")
        grant_id = payment.transaction.scoped_key["grant"]
        for name, path, value, message in [
            (
                "budget that omits the fee",
                "budgets.0.amount",
                payment.fields["amount"],
                "whose budget",
            ),
            ("ignored permission", "permissions", ["mint"], "lacks the permission"),
            ("ignored counterparty", "counterparties", [], "lacks the counterparty"),
            ("expired scoped key", "expiry_time_ms", 0, "had expired"),
            ("foreign scoped key", "public_key", UNUSED_KEY, "another account or key"),
        ]:
            changed = self._change_field(grants[grant_id], f"terms.{path}", value)
            yield Mutation(name, "grants", message, changed)

        # An unrelated transfer between the grant and its use becomes the end of the grant.
        for name, operation in {
            "revoked scoped key": format_operation("revoke_grant", grant=grant_id),
            "scoped key after a key change": {"change_key": {"public_key": UNUSED_KEY}},
        }.items():
            revocation = replace(earlier.transaction, sender=payment.sender, operation=operation)
            transactions = [
                revocation if each.id == revocation.id else each
                for each in self._record.transactions
            ]
            yield Mutation(
                name, "grants", "was revoked", replace(self._record, transactions=transactions)
            )


def generate_market_mutations(record: Record, chain: Chain) -> Iterator[Mutation]:
    """Raises LookupError if the record lacks a case that a mutation changes."""
    mutations = MarketMutations(record, chain)
    yield from mutations.plant_asset_violations()
    yield from mutations.plant_play_violations()
    yield from mutations.plant_beacon_violation()
    yield from mutations.plant_play_responses()
    yield from mutations.plant_event_violations()
    yield from mutations.plant_sale_violations()
    yield from mutations.plant_draw_violations()
    yield from mutations.plant_grant_violations()
