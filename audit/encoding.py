"""Encoders from the API's JSON values to the binary records of docs/spec/encoding.md."""

from collections.abc import Callable
from typing import Any, NamedTuple, TypeAlias

Json: TypeAlias = Any
Encoder: TypeAlias = Callable[[Json], bytes]


def encode_integer(value: int | str) -> bytes:
    """Returns the unsigned LEB128 encoding of a number or a decimal string."""
    remainder = int(value)
    encoded = bytearray()
    while remainder >= 0x80:
        encoded.append(remainder & 0x7F | 0x80)
        remainder >>= 7
    encoded.append(remainder)
    return bytes(encoded)


def prefix_length(data: bytes) -> bytes:
    return encode_integer(len(data)) + data


def encode_text(value: str) -> bytes:
    return prefix_length(value.encode())


def encode_bitmap(value: str) -> bytes:
    return prefix_length(bytes.fromhex(value))


def encode_byte(value: int) -> bytes:
    return bytes([value])


def reject_variant(fields: Json) -> bytes:
    """Occupies the index of a variant that only a membership operation or a relaunch produces."""
    raise NotImplementedError(f"the audit lacks the variant with the fields {fields!r}")


def define_list(element: Encoder) -> Encoder:
    return lambda values: encode_integer(len(values)) + b"".join(map(element, values))


def define_optional(element: Encoder) -> Encoder:
    return lambda value: b"\0" if value is None else b"\1" + element(value)


def define_trailing_optional(element: Encoder) -> Encoder:
    return lambda value: b"" if value is None else b"\1" + element(value)


def define_record(**fields: Encoder) -> Encoder:
    return lambda value: b"".join([encode(value[name]) for name, encode in fields.items()])


def define_variants(**variants: Encoder) -> Encoder:
    indices = {name: encode_integer(index) for index, name in enumerate(variants)}

    def encode_variant(value: Json) -> bytes:
        name, fields = split_variant(value)
        if name not in variants:
            raise NotImplementedError(f"the audit lacks {name!r}; expected one of {[*variants]}")
        return indices[name] + variants[name](fields)

    return encode_variant


def split_variant(value: Json) -> tuple[str, Json]:
    """Returns the name of a variant and its fields, which are None if it has none."""
    if isinstance(value, str):
        return value, None
    ((name, fields),) = value.items()
    return name, fields


def split_operation(operation: Json) -> tuple[str, Json]:
    """Returns the name and the fields of an operation, or of the market operation within it.

    The market's `list_item`, `buy_item` and `buy_tickets` differ from the plain ones by their
    field `listing` or `asset`.
    """
    name, fields = split_variant(operation)
    if name == "market":
        name, fields = split_variant(fields)
    return name, fields or {}


INTEGER: Encoder = encode_integer
BYTES: Encoder = bytes.fromhex
UNIT = define_record()

ROOT = define_record(leaf_count=INTEGER, hash=BYTES)
GROUP_KEY = define_record(group_id=INTEGER, public_key=BYTES)
BASE_SUMMARY = define_record(
    ledger=define_record(
        height=INTEGER,
        account_count=INTEGER,
        item_count=INTEGER,
        draw_count=INTEGER,
        accounts=ROOT,
        items=ROOT,
        draws=ROOT,
        collections=ROOT,
        replay_set_hash=BYTES,
        bonds=define_record(bonded=INTEGER, forfeited=INTEGER),
        burned=INTEGER,
        state_bytes=INTEGER,
        congestion=INTEGER,
        prices=define_record(space_unit=INTEGER, state_byte=INTEGER),
    ),
    history=ROOT,
    group_keys=ROOT,
    membership_hash=BYTES,
)
SUMMARY_EXTENSION = define_record(
    confirmed_time_ms=INTEGER, roots=define_list(define_record(kind=INTEGER, root=ROOT))
)


def encode_summary(summary: Json) -> bytes:
    if "extension" not in summary:
        return BASE_SUMMARY(summary)
    prefix = BASE_SUMMARY(summary | {"membership_hash": "ff" * 32})
    return prefix + BYTES(summary["membership_hash"]) + SUMMARY_EXTENSION(summary["extension"])


SUMMARY: Encoder = encode_summary
STATEMENT = define_record(height=INTEGER, block_id=BYTES, timestamp_ms=INTEGER, state_root=BYTES)
PARAMETER_NAMES = """
    round_interval_ms network_delay_ms max_block_bytes transaction_fee group_size group_count
    epoch_length group_lifetime activation_delay dkg_phase_length max_key_setup_bytes bond
    evidence_period ejection_timeout ejection_penalty state_byte_price max_state_bytes
    recent_draw_bytes upgrade_notice_period
"""
BASE_PARAMETERS = define_record(**dict.fromkeys(PARAMETER_NAMES.split(), INTEGER))
PARAMETER_ENTRIES = define_list(lambda entry: encode_text(entry[0]) + INTEGER(entry[1]))


def encode_parameters(parameters: Json) -> bytes:
    if not parameters.get("extension"):
        return BASE_PARAMETERS(parameters)
    prefix = BASE_PARAMETERS(parameters | {"upgrade_notice_period": 0})
    entries = PARAMETER_ENTRIES(sorted(parameters["extension"].items()))
    return prefix + INTEGER(parameters["upgrade_notice_period"]) + entries


GENESIS = define_record(
    version=INTEGER,
    parameters=encode_parameters,
    timestamp_ms=INTEGER,
    genesis_dealer_count=INTEGER,
    group_keys=define_list(GROUP_KEY),
    state=SUMMARY,
)
CERTIFICATE = define_record(
    vote=define_record(
        height=INTEGER, view=INTEGER, kind=define_variants(prepare=BYTES, commit=BYTES, skip=UNIT)
    ),
    signers=encode_bitmap,
    signature=BYTES,
)


def encode_batch_reference(reference: Json) -> bytes:
    sizes = reference.get("surcharge", 0) * 2**32 + reference["size_bytes"]
    return BYTES(reference["id"]) + INTEGER(sizes)


HEADER = define_record(
    version=INTEGER,
    height=INTEGER,
    parent_id=BYTES,
    timestamp_ms=INTEGER,
    proposer=INTEGER,
    beacon=BYTES,
    parent_certificate=define_optional(CERTIFICATE),
    parent_state_root=BYTES,
    parent_state_signature=define_optional(BYTES),
    parent_receipt_root=ROOT,
    batches=define_list(encode_batch_reference),
    lanes=define_list(
        define_record(
            term=define_record(lane=INTEGER, start_height=INTEGER),
            first_sequence=INTEGER,
            batch_count=INTEGER,
            size_bytes=INTEGER,
            tip_id=BYTES,
        )
    ),
)

KEY_CHANGE = define_record(height=INTEGER, recovery_key=define_optional(BYTES))
ACCOUNT = define_record(public_key=BYTES, balance=INTEGER, key_change=define_optional(KEY_CHANGE))
COMMISSION = define_optional(define_record(recipient=INTEGER, share_ppm=INTEGER))
LISTING = define_record(
    asset=INTEGER, price=INTEGER, expiry_time_ms=define_optional(INTEGER), commission=COMMISSION
)
ITEM_PREFIX = define_record(
    owner=define_variants(account=INTEGER, draw=INTEGER, burned=UNIT, table=INTEGER), issuer=INTEGER
)
PLAIN_PRICE = define_optional(INTEGER)
ITEM_SUFFIX = define_record(
    name=encode_text,
    version=INTEGER,
    edition=define_optional(define_record(collection=INTEGER, serial=INTEGER)),
)


def encode_item(item: Json) -> bytes:
    listing = item.get("listing")
    price = PLAIN_PRICE(item["price"]) if listing is None else b"\2" + LISTING(listing)
    return ITEM_PREFIX(item) + price + ITEM_SUFFIX(item)


ITEM: Encoder = encode_item
DOCUMENT = define_record(uri=encode_text, hash=BYTES)
COLLECTION_TERMS = define_record(
    name=encode_text, supply_cap=INTEGER, metadata=DOCUMENT, royalty_ppm=INTEGER
)
COLLECTION = define_record(issuer=INTEGER, terms=COLLECTION_TERMS, minted_count=INTEGER)
RULE = define_variants(
    prize_tier=define_record(winner_count=INTEGER, amount=INTEGER, revenue_share_ppm=INTEGER),
    account_limit=INTEGER,
    min_ticket_count=INTEGER,
    fixed_date=UNIT,
    admission_key=BYTES,
    document=DOCUMENT,
    previous_beacon=reject_variant,
    asset=INTEGER,
    fixed_odds=UNIT,
)
ASSET_AMOUNT = define_record(asset=INTEGER, amount=INTEGER)
PRIZE = define_variants(coins=INTEGER, item=INTEGER, asset=ASSET_AMOUNT)
TERMS = define_record(
    name=encode_text,
    ticket_price=INTEGER,
    ticket_cap=INTEGER,
    close_time_ms=INTEGER,
    prizes=define_list(PRIZE),
)
DRAW = define_record(
    creator=INTEGER,
    terms=TERMS,
    ticket_count=INTEGER,
    purchase_count=INTEGER,
    ticket_list_hash=BYTES,
    status=define_variants(
        open=UNIT,
        closed=define_record(closing_height=INTEGER),
        settled=define_record(
            closing_height=INTEGER,
            winners=define_list(define_record(ticket=INTEGER, account=INTEGER)),
        ),
        cancelled=UNIT,
        refunded=define_record(closing_height=INTEGER),
    ),
    ticket_list_format=define_variants(chain=UNIT, tree=UNIT),
    status_height=INTEGER,
    open_time_ms=INTEGER,
    deposit=INTEGER,
    rules=define_list(RULE),
)
DRAW_RECORD = define_record(draw_id=INTEGER, draw=DRAW)
PURCHASES = define_list(define_record(buyer=INTEGER, ticket_count=INTEGER))
TICKET_LEAF = define_record(first_ticket=INTEGER, purchases=PURCHASES)
TABLE_LEAVES = {
    "accounts": define_list(ACCOUNT),
    "items": define_list(ITEM),
    "collections": define_list(COLLECTION),
    "draws": define_list(DRAW),
}
RECORDS_PER_LEAF = {"accounts": 8, "items": 16, "collections": 1, "draws": 1}
KEY_HISTORY = define_record(
    recovery_version=INTEGER,
    replaced_keys=define_list(define_record(key_prefix=BYTES, last_height=INTEGER)),
)
CHANNELS = define_record(channels=define_list(define_record(channel=INTEGER, next_number=INTEGER)))


class AccountTree(NamedTuple):
    root_kind: int
    encode_leaf: Encoder
    default_record: Json


ACCOUNT_TREES = {
    "key-history": AccountTree(
        0, define_list(KEY_HISTORY), {"recovery_version": "0", "replaced_keys": []}
    ),
    "channels": AccountTree(1, define_list(CHANNELS), {"channels": []}),
}

ASSET_TERMS = define_record(
    name=encode_text, decimals=encode_byte, supply_cap=define_optional(INTEGER)
)
HOLDING_KEY = define_record(account=INTEGER, asset=INTEGER)
TABLE_TERMS = define_record(
    name=encode_text,
    kind=define_variants(series=UNIT, fixed_odds=UNIT),
    asset=INTEGER,
    price=INTEGER,
    outcomes=define_list(
        define_record(
            weight=INTEGER,
            prize=define_variants(nothing=UNIT, amount=ASSET_AMOUNT, item=INTEGER, edition=INTEGER),
        )
    ),
)
PRIZE_TABLE = define_record(
    creator=INTEGER,
    terms=TABLE_TERMS,
    status=define_variants(open=UNIT, closing=UNIT, closed=UNIT),
    remaining_counts=define_list(INTEGER),
    settled_count=INTEGER,
    pending_count=INTEGER,
    previous_beacon=define_optional(reject_variant),
)
PENDING_PLAY = define_record(
    table=INTEGER, recipient=INTEGER, first_position=INTEGER, count=INTEGER
)
PLAY_RESULT = define_record(outcome_index=encode_byte, prize=define_optional(PRIZE))
OFFER_TERMS = define_record(
    target=define_variants(item=INTEGER, collection=INTEGER),
    asset=INTEGER,
    price=INTEGER,
    quantity=INTEGER,
    expiry_time_ms=INTEGER,
    commission=COMMISSION,
)
PERMISSIONS = ("transfer", "transfer_item", "sell", "buy", "buy_tickets", "play", "burn", "mint")
BUDGET_KIND = define_variants(spending=INTEGER, items=UNIT, minting=INTEGER, editions=INTEGER)
GRANT_TERMS = define_record(
    public_key=BYTES,
    expiry_time_ms=INTEGER,
    permissions=define_list(define_variants(**dict.fromkeys(PERMISSIONS, UNIT))),
    budgets=define_list(define_record(kind=BUDGET_KIND, amount=INTEGER)),
    counterparties=define_list(INTEGER),
)


class MarketTree(NamedTuple):
    root_kind: int
    encode_leaf: Encoder
    records_per_leaf: int = 1


def define_leaf(**fields: Encoder) -> Encoder:
    return define_list(define_record(**fields))


MARKET_TREES = {
    "assets": MarketTree(12, define_leaf(issuer=INTEGER, terms=ASSET_TERMS, supply=INTEGER)),
    "holdings": MarketTree(
        13, define_leaf(key=HOLDING_KEY, balance=INTEGER, next_key=HOLDING_KEY), 4
    ),
    "prize-tables": MarketTree(14, define_list(PRIZE_TABLE)),
    "pending-plays": MarketTree(15, define_list(PENDING_PLAY)),
    "settled-plays": MarketTree(
        16, define_leaf(play=PENDING_PLAY, results=define_list(PLAY_RESULT))
    ),
    "offers": MarketTree(
        17,
        define_leaf(
            bidder=INTEGER, terms=OFFER_TERMS, item_count=INTEGER, remaining_quantity=INTEGER
        ),
    ),
    "grants": MarketTree(18, define_leaf(account=INTEGER, terms=GRANT_TERMS)),
}
GRANT_STATUS_TREE = MarketTree(
    19, define_leaf(version=INTEGER, min_grant=INTEGER, live_count=INTEGER, created_count=INTEGER)
)

HISTORY_ENTRY = define_record(
    block=define_variants(
        recorded=define_record(
            block_id=BYTES,
            timestamp_ms=INTEGER,
            beacon=BYTES,
            group=GROUP_KEY,
            active_group_count=INTEGER,
        ),
        ancestor_of=INTEGER,
    ),
    receipt_root=ROOT,
    retired_root=ROOT,
    draw_root=ROOT,
    activated_keys=define_list(GROUP_KEY),
    retired_groups=define_list(INTEGER),
)
FAILURE_NAMES = """
    insufficient_fee insufficient_balance unknown_account unknown_item unknown_draw
    not_item_owner item_not_listed price_mismatch draw_not_open sold_out
    close_time_passed not_draw_creator draw_has_tickets weak_public_key capacity_exceeded
    unknown_validator not_validator_owner invalid_bond_request key_already_registered
    already_leaving bond_locked already_withdrawn already_slashed evidence_expired invalid_evidence
    verification_limit_exceeded fee_below_price stale_listing state_full block_limit_exceeded
    recovery_key_required unknown_collection not_collection_issuer supply_cap_exceeded
    royalty_bypassed admission_key_required account_limit_exceeded version_conflict
    precondition_required channel_number_used channel_number_early sales_suspended
    key_change_limit_exceeded unknown_asset not_asset_issuer asset_mismatch unknown_table
    table_not_open not_table_creator stock_below_minimum expiry_time_passed commission_too_high
    unknown_offer not_bidder item_not_covered unknown_grant grant_limit_exceeded not_permitted
    budget_exceeded
"""
CREATED = define_variants(
    nothing=UNIT,
    account=INTEGER,
    item=INTEGER,
    draw=INTEGER,
    tickets=define_record(first_ticket=INTEGER),
    validator=INTEGER,
    collection=INTEGER,
    items=define_record(first_item=INTEGER),
    asset=INTEGER,
    table=INTEGER,
    plays=define_record(play_index=INTEGER),
    offer=INTEGER,
    grant=INTEGER,
)
FAILURE = define_variants(**dict.fromkeys(FAILURE_NAMES.split(), UNIT))
GROUP_OUTCOME = define_variants(
    applied=define_list(CREATED), failed=define_record(operation_index=encode_byte)
)
RECEIPT = define_record(
    transaction_id=BYTES,
    outcome=define_variants(applied=CREATED, failed=FAILURE),
    fee=define_trailing_optional(INTEGER),
    group=define_trailing_optional(GROUP_OUTCOME),
)

ASSET_PAYMENT = define_record(asset=INTEGER, amount=INTEGER, recipient=INTEGER)
MARKET_OPERATIONS: dict[str, Encoder] = {
    "create_asset": ASSET_TERMS,
    "mint_asset": ASSET_PAYMENT,
    "transfer_asset": ASSET_PAYMENT,
    "burn_asset": ASSET_AMOUNT,
    "buy_tickets": define_record(draw=INTEGER, ticket_count=INTEGER, asset=INTEGER, total=INTEGER),
    "list_item": define_record(item=INTEGER, listing=LISTING),
    "buy_item": define_record(item=INTEGER, asset=INTEGER, price=INTEGER),
    "create_table": TABLE_TERMS,
    "play": define_record(
        table=INTEGER,
        count=INTEGER,
        asset=INTEGER,
        total=INTEGER,
        recipient=INTEGER,
        min_stock=define_optional(define_record(outcome_index=encode_byte, count=INTEGER)),
    ),
    "close_table": define_record(table=INTEGER),
    "create_offer": OFFER_TERMS,
    "accept_offer": define_record(offer=INTEGER, item=INTEGER, asset=INTEGER, proceeds=INTEGER),
    "cancel_offer": define_record(offer=INTEGER),
    "create_grant": define_record(terms=GRANT_TERMS, version=INTEGER),
    "revoke_grant": define_record(grant=INTEGER),
    "revoke_all_grants": UNIT,
}
OPERATION = define_variants(
    create_account=define_record(public_key=BYTES, amount=INTEGER),
    transfer=define_record(recipient=INTEGER, amount=INTEGER),
    mint_item=define_record(name=encode_text),
    transfer_item=define_record(item=INTEGER, recipient=INTEGER),
    list_item=define_record(item=INTEGER, price=INTEGER),
    cancel_listing=define_record(item=INTEGER),
    buy_item=define_record(item=INTEGER, price=INTEGER),
    create_draw=TERMS,
    buy_tickets=define_record(draw=INTEGER, ticket_count=INTEGER),
    cancel_draw=define_record(draw=INTEGER),
    **dict.fromkeys(["bond", "exit", "withdraw", "submit_evidence"], reject_variant),
    burn_item=define_record(item=INTEGER),
    change_key=define_record(public_key=BYTES),
    set_recovery_key=define_record(recovery_key=define_optional(BYTES)),
    recover_account=define_record(account=INTEGER, public_key=BYTES),
    create_collection=COLLECTION_TERMS,
    mint_editions=define_record(collection=INTEGER, count=INTEGER, recipient=INTEGER),
    create_draw_with_rules=define_record(terms=TERMS, rules=define_list(RULE)),
    buy_tickets_with_total=define_record(draw=INTEGER, ticket_count=INTEGER, total=INTEGER),
    market=define_variants(**MARKET_OPERATIONS),
)
GROUP = define_record(
    cosigners=define_list(define_variants(account=INTEGER, key=BYTES)),
    payer_index=encode_byte,
    operations=define_list(
        define_record(signer_index=encode_byte, operation=OPERATION, reference_mask=INTEGER)
    ),
)
PRECONDITION = define_variants(
    channel=define_record(account=INTEGER, channel=INTEGER, number=INTEGER),
    item=define_record(item=INTEGER, versions=define_list(INTEGER)),
    recovery=define_record(account=INTEGER, version=INTEGER),
)
EXTENSIONS = define_list(
    define_variants(
        listing_sequence=INTEGER,
        memo=encode_text,
        group=GROUP,
        preconditions=define_list(PRECONDITION),
        scoped_key=define_record(grant=INTEGER, public_key=BYTES),
    )
)
