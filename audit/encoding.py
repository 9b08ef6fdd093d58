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


def reject_operation(fields: Json) -> bytes:
    raise ValueError(f"no encoder exists for the membership operation with fields {fields!r}")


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
PLAIN_ITEM = define_record(
    owner=define_variants(account=INTEGER, draw=INTEGER, burned=UNIT),
    issuer=INTEGER,
    price=define_optional(INTEGER),
    name=encode_text,
    version=INTEGER,
    edition=define_optional(define_record(collection=INTEGER, serial=INTEGER)),
)


def encode_item(item: Json) -> bytes:
    if item.get("listing") is not None:
        raise NotImplementedError(f"the audit lacks 'listing'; the item is {item!r}")
    return PLAIN_ITEM(item)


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
)
TERMS = define_record(
    name=encode_text,
    ticket_price=INTEGER,
    ticket_cap=INTEGER,
    close_time_ms=INTEGER,
    prizes=define_list(define_variants(coins=INTEGER, item=INTEGER)),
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
    key_change_limit_exceeded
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
    # The audit sends no membership operation; these only occupy their indices.
    **dict.fromkeys(["bond", "exit", "withdraw", "submit_evidence"], reject_operation),
    burn_item=define_record(item=INTEGER),
    change_key=define_record(public_key=BYTES),
    set_recovery_key=define_record(recovery_key=define_optional(BYTES)),
    recover_account=define_record(account=INTEGER, public_key=BYTES),
    create_collection=COLLECTION_TERMS,
    mint_editions=define_record(collection=INTEGER, count=INTEGER, recipient=INTEGER),
    create_draw_with_rules=define_record(terms=TERMS, rules=define_list(RULE)),
    buy_tickets_with_total=define_record(draw=INTEGER, ticket_count=INTEGER, total=INTEGER),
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
    )
)
