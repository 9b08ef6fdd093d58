"""A light client's verification of states, key paths, receipts and expiries."""

from audit import encoding
from audit.crypto import (
    ProofError,
    compute_root,
    hash_bytes,
    hash_parts,
    is_group_signature,
    verify_leaf,
)
from audit.encoding import Json


def index_roots(summary: Json) -> Json:
    return {each["kind"]: each["root"] for each in summary["extension"]["roots"]}


def verify_summary(summary: Json, state_root: str) -> None:
    if hash_parts("dervanta/state-summary", encoding.SUMMARY(summary)).hex() != state_root:
        raise ProofError(f"the summary does not hash to state_root {state_root}")


def verify_state(chain_id: bytes, group_keys: dict[int, str], state: Json) -> None:
    certificate = state["certificate"]
    statement, group_id = certificate["statement"], certificate["group_id"]
    verify_summary(state["summary"], statement["state_root"])
    message = hash_parts("dervanta/state", chain_id, encoding.STATEMENT(statement))
    if group_id not in group_keys:
        raise ProofError(f"group {group_id} has no proven key")
    if not is_group_signature(group_keys[group_id], message, certificate["signature"]):
        raise ProofError(f"group {group_id} did not sign the state of height {statement['height']}")


def verify_beacon(
    chain_id: bytes, height: int, group: Json, previous_signature: str, signature: str
) -> bytes:
    """Returns the randomness."""
    preimage = chain_id + height.to_bytes(8, "big") + bytes.fromhex(previous_signature)
    if not is_group_signature(group["public_key"], hash_bytes(preimage), signature):
        raise ProofError(f"group {group['group_id']} did not sign beacon {height}")
    return hash_bytes(bytes.fromhex(signature))


def index_keys(group_keys: list[Json]) -> dict[int, str]:
    return {key["group_id"]: key["public_key"] for key in group_keys}


def verify_key_path(chain_id: bytes, genesis: Json, key_path: Json) -> dict[int, str]:
    """Returns the keys that `key_path` proves, starting from those of `genesis`."""
    trusted_root = compute_root(map(encoding.GROUP_KEY, genesis["group_keys"]))
    previous_height = 0
    for step in key_path["steps"]:
        height = step["certificate"]["statement"]["height"]
        if height <= previous_height:
            raise ProofError(f"a key path goes from height {previous_height} to {height}")
        verify_leaf(step["signer"], encoding.GROUP_KEY, trusted_root)
        summary = step["preimage"]["summary"]
        state = {"certificate": step["certificate"], "summary": summary}
        verify_state(chain_id, index_keys([step["signer"]["leaf"]]), state)
        trusted_root, previous_height = summary["group_keys"], height
    if compute_root(map(encoding.GROUP_KEY, key_path["group_keys"])) != trusted_root:
        raise ProofError(f"a key path's group_keys do not have the root {trusted_root}")
    return index_keys(key_path["group_keys"])


def verify_history_entry(proof: Json, history_root: Json) -> int:
    """Returns the height of the proven entry."""
    return verify_leaf(proof, encoding.HISTORY_ENTRY, history_root) + 1


def verify_receipt(proof: Json, history_root: Json, transaction_id: str) -> tuple[int, int, Json]:
    """Returns the height, the index within the block, and the receipt."""
    height = verify_history_entry(proof["history"], history_root)
    receipt_root = proof["history"]["leaf"]["receipt_root"]
    index = verify_leaf(proof["receipt"], encoding.RECEIPT, receipt_root)
    receipt = proof["receipt"]["leaf"]
    if receipt["transaction_id"] != transaction_id:
        raise ProofError(f"the receipt is of {receipt['transaction_id']}, not {transaction_id}")
    return height, index, receipt


def verify_expiry(proof: Json, history_root: Json, transaction_id: str, expiry: int) -> None:
    height = verify_history_entry(proof["history"], history_root)
    if height != expiry:
        raise ProofError(f"the expiry proof is of height {height}, not {expiry}")
    root = proof["history"]["leaf"]["retired_root"]
    predecessor, successor = proof["predecessor"], proof["successor"]
    lower_index = verify_leaf(predecessor, encoding.BYTES, root) if predecessor else -1
    upper_index = verify_leaf(successor, encoding.BYTES, root) if successor else root["leaf_count"]
    if (
        upper_index != lower_index + 1
        or (predecessor and predecessor["leaf"] >= transaction_id)
        or (successor and successor["leaf"] <= transaction_id)
    ):
        raise ProofError(f"leaves {lower_index} and {upper_index} do not enclose {transaction_id}")


def verify_finished_draw(proof: Json, history_root: Json, draw_id: int) -> Json:
    """Returns the proven draw."""
    verify_history_entry(proof["history"], history_root)
    verify_leaf(proof["record"], encoding.DRAW_RECORD, proof["history"]["leaf"]["draw_root"])
    leaf = proof["record"]["leaf"]
    if leaf["draw_id"] != draw_id:
        raise ProofError(f"the proof is of draw {leaf['draw_id']}, not {draw_id}")
    return leaf["draw"]
