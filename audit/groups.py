"""Builds the `group` extension, and resolves the signers and references of its operations."""

from collections.abc import Callable
from itertools import count
from typing import NamedTuple, TypeAlias

from audit.encoding import Json, split_operation, split_variant
from audit.transactions import Body

Signer: TypeAlias = int | str  # An account ID, or a public key in hex.
ID_FIELDS = (
    "account",
    "recipient",
    "item",
    "collection",
    "edition",
    "draw",
    "asset",
    "table",
    "offer",
)
KEY_OPERATIONS = ("create_account", "change_key", "recover_account")


class Step(NamedTuple):
    """An operation of a group. Its fields must be in encoding order if it has a reference."""

    signer: Signer
    operation: Json
    reference_mask: int = 0


def build_group(steps: list[Step], payer: int | None, cosigners: list[Signer]) -> Json:
    """The signer of `steps[0]` is the sender, and also the payer if `payer` is None."""
    paying_signer = steps[0].signer if payer is None else payer
    signers = list(dict.fromkeys([*(step.signer for step in steps), *cosigners, paying_signer]))
    return {
        "cosigners": [
            {"key" if isinstance(each, str) else "account": each} for each in signers[1:]
        ],
        "payer_index": signers.index(paying_signer),
        "operations": [
            {"signer_index": signers.index(signer), "operation": operation, "reference_mask": mask}
            for signer, operation, mask in steps[1:]
        ],
    }


def get_key_holder(sender: int, name: str, fields: Json, created: Json) -> int:
    """Returns the account to which one of KEY_OPERATIONS assigned its key."""
    return int(created["account"] if name == "create_account" else fields.get("account", sender))


def map_ids(entry: Json, convert_id: Callable[[str, int, bool], int]) -> tuple[str, Json]:
    """Returns the name and the fields of an operation entry, with each ID converted.

    `convert_id` gets the name of the field, its value, and whether that is a reference.
    """
    bits = count()

    def convert_value(name: str, value: Json) -> Json:
        if isinstance(value, dict):
            return {key: convert_value(key, each) for key, each in value.items()}
        if isinstance(value, list):
            return [convert_value("", each) for each in value]
        if name in ID_FIELDS:
            return convert_id(name, value, bool(entry["reference_mask"] >> next(bits) & 1))
        return value

    name, fields = split_operation(entry["operation"])
    return name, convert_value("", fields)


def list_stated_ids(entry: Json, field_name: str) -> list[int]:
    """Returns the IDs in the fields `field_name` of an operation entry, except references."""
    record_ids = []

    def collect_id(name: str, value: int, is_reference: bool) -> int:
        if name == field_name and not is_reference:
            record_ids.append(value)
        return value

    map_ids(entry, collect_id)
    return record_ids


def resolve_operation(body: Body, index: int, created: list[Json]) -> tuple[int, str, Json]:
    """Returns the acting account, name and fields of operation `index`.

    `created` holds the results of at least the earlier operations.
    """

    def resolve_id(_: str, value: int, is_reference: bool) -> int:
        if not is_reference:
            return value
        kind, result = split_variant(created[value])
        return int(result["first_item"] if kind == "items" else result)

    entry = body.operations[index]
    has_references = entry["reference_mask"]
    name, fields = (
        map_ids(entry, resolve_id) if has_references else split_operation(entry["operation"])
    )
    signer = body.signers[entry["signer_index"]]
    if "account" in signer:
        return signer["account"], name, fields
    for earlier_index in reversed(range(index)):
        sender, earlier_name, earlier_fields = resolve_operation(body, earlier_index, created)
        if earlier_name in KEY_OPERATIONS and earlier_fields["public_key"] == signer["key"]:
            holder = get_key_holder(sender, earlier_name, earlier_fields, created[earlier_index])
            return holder, name, fields
    raise ValueError(f"no operation before index {index} assigns the key of signer {signer}")
