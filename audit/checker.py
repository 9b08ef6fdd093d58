"""The table of checks, and their execution on a record."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from audit import history_checks, invariant_checks, market_checks
from audit.chain import Chain, UnknownHeightError, ViolationError
from audit.crypto import ProofError
from audit.lists import RECORD_LIST_ROUTES
from audit.market_event_checks import check_market_events
from audit.market_response_checks import MarketResponseChecks
from audit.record import Exchange, Record
from audit.response_checks import (
    ACCOUNT_TREE_ROUTES,
    MARKET_RECORD_ROUTES,
    RECORD_ROUTES,
    STATE_ROUTES,
    ResponseChecks,
)
from audit.statement_checks import check_statements

# Besides ProofError, these result from a response that lacks the documented structure.
VERIFICATION_ERRORS = (ProofError, LookupError, TypeError, ValueError)


@dataclass(frozen=True)
class ResponseRule:
    check_response: Callable[[MarketResponseChecks, Exchange], None]
    routes: tuple[str, ...] | None  # None selects every route.
    status: int | None = 200  # None selects every HTTP status.
    includes_byzantine_nodes: bool = False

    def is_applicable(self, exchange: Exchange) -> bool:
        has_status = exchange.status == self.status if self.status else exchange.status != 0
        return has_status and (self.routes is None or exchange.route in self.routes)


CHAIN_CHECK = "reference chain"
RESPONSE_RULES = {
    "beacons": ResponseRule(ResponseChecks.check_beacon, ("beacons/N",)),
    "blocks": ResponseRule(ResponseChecks.check_block, ("status", "blocks/N")),
    "certified history": ResponseRule(
        ResponseChecks.check_certified_history,
        ("state", "history/blocks/N", "history/draws/N"),
        includes_byzantine_nodes=True,
    ),
    "submissions": ResponseRule(ResponseChecks.check_submission, ("transactions",)),
    "receipts": ResponseRule(
        ResponseChecks.check_receipts, ("receipts",), includes_byzantine_nodes=True
    ),
    "records": ResponseRule(
        ResponseChecks.check_record, RECORD_ROUTES, includes_byzantine_nodes=True
    ),
    "account trees": ResponseRule(
        ResponseChecks.check_account_tree, ACCOUNT_TREE_ROUTES, includes_byzantine_nodes=True
    ),
    "past balances": ResponseRule(
        ResponseChecks.check_balances, ("balances",), includes_byzantine_nodes=True
    ),
    "market records": ResponseRule(
        MarketResponseChecks.check_market_record,
        MARKET_RECORD_ROUTES,
        includes_byzantine_nodes=True,
    ),
    "play proofs": ResponseRule(
        MarketResponseChecks.check_play, ("plays/N/N",), includes_byzantine_nodes=True
    ),
    "absent plays": ResponseRule(
        MarketResponseChecks.check_play_absence, ("plays/N/N",), status=404
    ),
    "absent records": ResponseRule(ResponseChecks.check_absence, RECORD_ROUTES, status=404),
    "freshness": ResponseRule(ResponseChecks.check_freshness, ("status", *STATE_ROUTES)),
    "freshness of absence": ResponseRule(ResponseChecks.check_freshness, RECORD_ROUTES, status=404),
    "tickets": ResponseRule(ResponseChecks.check_tickets, ("draws/N/tickets",)),
    "ticket proofs": ResponseRule(
        ResponseChecks.check_ticket_proof, ("draws/N/ticket-proof",), includes_byzantine_nodes=True
    ),
    "winners": ResponseRule(ResponseChecks.check_winners, ("draws/N/winners",)),
    "events": ResponseRule(ResponseChecks.check_events, ("events",)),
    "list pages": ResponseRule(ResponseChecks.check_list_page, RECORD_LIST_ROUTES),
    "bonds": ResponseRule(ResponseChecks.check_bonds, ("validators",)),
    "errors": ResponseRule(ResponseChecks.check_error, None, status=None),
}
HISTORY_CHECKS: dict[str, Callable[[Record, Chain], Iterator[str]]] = {
    "read order": history_checks.check_read_order,
    "visible heights": history_checks.check_visible_heights,
    "confirmed time": history_checks.check_confirmed_time,
    "history pages": history_checks.check_history_pages,
    "history refusals": history_checks.check_history_refusals,
    "outcome stability": history_checks.check_outcome_stability,
    "beacon release": history_checks.check_beacon_release,
    "pauses": history_checks.check_pauses,
    "process exits": history_checks.check_process_exits,
    "draw exports": history_checks.check_draw_exports,
    "bans": history_checks.check_bans,
    "signer keys": invariant_checks.check_signer_keys,
    "recovery keys": invariant_checks.check_recovery_keys,
    "channel order": invariant_checks.check_channel_order,
    "signing order": invariant_checks.check_signing_order,
    "supply caps": invariant_checks.check_supply_caps,
    "draw rules": invariant_checks.check_draw_rules,
    "close times": invariant_checks.check_close_times,
    "coin conservation": invariant_checks.check_coin_conservation,
    "item conservation": invariant_checks.check_item_conservation,
    "asset conservation": market_checks.check_asset_conservation,
    "plays": market_checks.check_plays,
    "sales": market_checks.check_sales,
    "draw payments": market_checks.check_draw_payments,
    "grants": market_checks.check_grants,
    "market events": check_market_events,
    "statements": check_statements,
}
CHECK_NAMES = [CHAIN_CHECK, *RESPONSE_RULES, *HISTORY_CHECKS]


def apply_rule(
    rule: ResponseRule, record: Record, chain: Chain, counts: Counter[str]
) -> Iterator[str]:
    checks = MarketResponseChecks(record, chain)
    for exchange in filter(rule.is_applicable, record.exchanges):
        is_byzantine = exchange.node in record.byzantine_nodes
        if is_byzantine and not rule.includes_byzantine_nodes:
            continue
        counts["responses"] += 1
        try:
            rule.check_response(checks, exchange)
        except UnknownHeightError as error:
            # After a timeout, the reference archive may lag behind other nodes.
            if record.has_timeout:
                counts["above the reference tip"] += 1
            else:
                yield f"{exchange}: {error}"
        except ViolationError as error:
            yield f"{exchange}: {error}"
        except VERIFICATION_ERRORS as error:
            if is_byzantine:
                counts["rejected from Byzantine nodes"] += 1
            else:
                yield f"{exchange}: {error!r}"


def run_check(name: str, record: Record, chain: Chain, counts: Counter[str]) -> Iterator[str]:
    """Yields the violations that the check `name` finds, and adds its coverage to `counts`."""
    if name in RESPONSE_RULES:
        yield from apply_rule(RESPONSE_RULES[name], record, chain, counts)
    elif name in HISTORY_CHECKS:
        yield from HISTORY_CHECKS[name](record, chain)
    else:
        try:
            Chain(record)
        except (ProofError, ViolationError) as error:
            yield str(error)
