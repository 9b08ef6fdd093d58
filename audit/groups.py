"""Builds the `group` extension, and resolves the signers and references of its operations."""

from typing import NamedTuple, TypeAlias

from audit.encoding import Json, split_variant
from audit.transactions import Body

Signer: TypeAlias = int | str  # An account ID, or a public key in hex.
ID_FIELDS = ("account", "recipient", "item", "collection", "draw")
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


def resolve_operation(body: Body, index: int, created: list[Json]) -> tuple[int, str, Json]:
    """Returns the acting account, name and fields of operation `index`.

    `created` holds the results of at least the earlier operations.
    """
    entry = body.operations[index]
    name, fields = split_variant(entry["operation"])
    for bit, field_name in enumerate([each for each in fields if each in ID_FIELDS]):
        if entry["reference_mask"] >> bit & 1:
            kind, value = split_variant(created[fields[field_name]])
            fields = fields | {field_name: value["first_item"] if kind == "items" else value}
    signer = body.signers[entry["signer_index"]]
    if "account" in signer:
        return signer["account"], name, fields
    for earlier_index in reversed(range(index)):
        sender, earlier_name, earlier_fields = resolve_operation(body, earlier_index, created)
        if earlier_name in KEY_OPERATIONS and earlier_fields["public_key"] == signer["key"]:
            holder = get_key_holder(sender, earlier_name, earlier_fields, created[earlier_index])
            return holder, name, fields
    raise ValueError(f"no operation before index {index} assigns the key of signer {signer}")
