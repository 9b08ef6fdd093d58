"""The cases without which a check would pass vacuously. A scenario waits for all of them."""

from collections.abc import Iterator

from audit.draws import has_unsold_winner
from audit.encoding import MARKET_OPERATIONS, PERMISSIONS, Json, split_operation, split_variant
from audit.grants import measure_usage
from audit.mutations import RESPONSE_CORRUPTIONS, is_corruptible
from audit.record import Exchange, Record
from audit.state import COIN
from audit.transactions import Body

REQUIRED_FAILURES = [
    "recovery_key_required",
    "supply_cap_exceeded",
    "royalty_bypassed",
    "admission_key_required",
    "account_limit_exceeded",
    "version_conflict",
    "precondition_required",
    "channel_number_used",
    "channel_number_early",
    "fee_below_price",
    "unknown_asset",
    "not_asset_issuer",
    "asset_mismatch",
    "unknown_table",
    "table_not_open",
    "not_table_creator",
    "stock_below_minimum",
    "expiry_time_passed",
    "commission_too_high",
    "unknown_offer",
    "not_bidder",
    "item_not_covered",
    "unknown_grant",
    "grant_limit_exceeded",
    "not_permitted",
    "budget_exceeded",
]
REQUIRED_CASES = (
    *REQUIRED_FAILURES,
    *(f"applied market {name}" for name in MARKET_OPERATIONS),
    *(f"scoped {permission}" for permission in PERMISSIONS),
    *(
        f"{cause} in {currency}"
        for cause in ("royalty", "commission", "block's ticket_refund", "block's prize")
        for currency in ("coins", "an asset")
    ),
    *(f"block's {cause} in an asset" for cause in ("play_prize", "table_escrow", "offer_escrow")),
)
UNSOLD_WINNER_CASE = "unsold winner"
EVENT_CASES = ("holding event", "play event")
# The responses in which the checker plants violations.
RESPONSE_CASES = {f"{path} of {route}": (route, path) for _, route, path, _ in RESPONSE_CORRUPTIONS}


def name_receipt_cases(body: Body, receipt: Json) -> Iterator[str]:
    status, failure = split_variant(receipt["outcome"])
    if status == "failed":
        yield failure
        return
    for entry in body.operations:
        name, fields = split_operation(entry["operation"])
        if "market" in entry["operation"]:
            yield f"applied market {name}"
        if body.scoped_key:
            yield f"scoped {measure_usage(name, fields).permission}"


def name_payment_case(cause: str, asset_id: int, transaction_id: str | None) -> str:
    source = "" if transaction_id else "block's "
    return f"{source}{cause} in {'coins' if asset_id == COIN else 'an asset'}"


class CaseObserver:
    """Finds the cases in the responses of correct nodes so far."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._bodies: dict[str, Body] = {}
        self._transaction_count = self._exchange_count = 0
        self._missing_cases = {*REQUIRED_CASES, UNSOLD_WINNER_CASE, *EVENT_CASES, *RESPONSE_CASES}

    def list_missing_cases(self) -> list[str]:
        record = self._record
        self._bodies |= {each.id: each for each in record.transactions[self._transaction_count :]}
        for exchange in record.exchanges[self._exchange_count :]:
            if exchange.status == 200 and exchange.node not in record.byzantine_nodes:
                self._missing_cases -= set(self._name_cases(exchange))
        self._transaction_count, self._exchange_count = (
            len(record.transactions),
            len(record.exchanges),
        )
        return sorted(self._missing_cases)

    def _name_cases(self, exchange: Exchange) -> Iterator[str]:
        for name in self._missing_cases & RESPONSE_CASES.keys():
            route, path = RESPONSE_CASES[name]
            if exchange.route == route and is_corruptible(exchange, path):
                yield name
        if exchange.route == "draws" and any(map(has_unsold_winner, exchange.response["entries"])):
            yield UNSOLD_WINNER_CASE
        elif exchange.route == "events":
            yield from (f"{event['topic']} event" for event in exchange.response)
        elif exchange.route == "receipts":
            for result in exchange.response["results"]:
                if proof := result.get("receipt_proof"):
                    yield from name_receipt_cases(
                        self._bodies[result["id"]], proof["receipt"]["leaf"]
                    )
        elif exchange.route == "accounts/N/statement":
            for row in exchange.response["entries"]:
                yield name_payment_case(row["cause"], row["asset"], row["transaction_id"])
