"""A model of docs/spec/ordering.md."""

from audit.encoding import Json, split_operation, split_variant
from audit.groups import KEY_OPERATIONS, list_stated_ids
from audit.items import get_item
from audit.state import State, fail_unless
from audit.transactions import EMPTY_GROUP, Body

OPTIONAL_VERSION_OPERATIONS = (
    "transfer_item",
    "burn_item",
    "create_draw",
    "create_draw_with_rules",
)


def list_versioned_records(body: Body) -> set[tuple[str, int]]:
    """Returns the kind and the ID of each record whose version `body` may need to state."""
    records: set[tuple[str, int | None]] = set()
    key_holders: dict[str, int | None] = {}  # None stands for an account that `body` creates.
    for entry in body.operations:
        name, fields = split_operation(entry["operation"])
        signer, mask = body.signers[entry["signer_index"]], entry["reference_mask"]
        account = signer["account"] if "account" in signer else key_holders.get(signer["key"])
        if name in ("recover_account", "create_account"):
            account = None if mask else fields.get("account")
        if name in KEY_OPERATIONS:
            key_holders[fields["public_key"]] = account
        if name in ("recover_account", "set_recovery_key"):
            records.add(("recovery", account))
        if name not in ("buy_item", "create_offer"):
            records |= {("item", item_id) for item_id in list_stated_ids(entry, "item")}
    return {(kind, record_id) for kind, record_id in records if record_id is not None}


def list_channel_numbers(body: Body) -> list[Json]:
    return [each["channel"] for each in body.preconditions if "channel" in each]


def count_channel_bytes(body: Body) -> int:
    return sum(128 for each in list_channel_numbers(body) if each["number"] == 0)


def check_preconditions(state: State, body: Body) -> None:
    stated_records = set()
    for kind, fields in map(split_variant, body.preconditions):
        if kind == "channel":
            next_number = state.channel_numbers[fields["account"], fields["channel"]]
            fail_unless(fields["number"] >= next_number, "channel_number_used")
            fail_unless(fields["number"] <= next_number, "channel_number_early")
        elif kind == "item":
            version = get_item(state, fields["item"])["version"]
            fail_unless(version in fields["versions"], "version_conflict")
            stated_records.add((kind, fields["item"]))
        else:
            state.get_account(fields["account"])
            version = state.get_recovery_version(fields["account"])
            fail_unless(version == fields["version"], "version_conflict")
            stated_records.add((kind, fields["account"]))
    for _, record_id in list_versioned_records(body) - stated_records:
        fail_unless(_may_omit_version(state, body, record_id), "precondition_required")


def _may_omit_version(state: State, body: Body, record_id: int) -> bool:
    name, _ = split_variant(body.operations[0]["operation"])
    if body.group is not EMPTY_GROUP or name not in OPTIONAL_VERSION_OPERATIONS:
        return False
    if record_id >= len(state.items):
        return True
    item = state.items[record_id]
    return bool(item["version"] == "0" or item["owner"] != body.signers[0])


def index_channels(state: State) -> dict[int, Json]:
    records: dict[int, Json] = {}
    for (account, channel), number in sorted(state.channel_numbers.items()):
        channels = records.setdefault(account, {"channels": []})["channels"]
        channels.append({"channel": channel, "next_number": number})
    return records


def advance_channels(state: State, body: Body) -> None:
    for fields in list_channel_numbers(body):
        state.channel_numbers[fields["account"], fields["channel"]] += 1
