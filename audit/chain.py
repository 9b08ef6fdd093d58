"""Verifies the reference chain from the chain ID alone, and executes its blocks in the model."""

from dataclasses import dataclass

from audit import encoding
from audit.attestations import Attestations, compute_quorum
from audit.blocks import parse_body
from audit.chain_time import BlockTime
from audit.channel_order import BlockEntry, defer_early_entries
from audit.crypto import Sampler, compute_root, hash_bytes, hash_parts
from audit.encoding import Json
from audit.items import BURNED_ITEM
from audit.ledger import Ledger
from audit.proofs import (
    index_keys,
    index_roots,
    verify_beacon,
    verify_history_entry,
    verify_key_path,
    verify_state,
    verify_summary,
)
from audit.record import Record
from audit.state import BlockResults
from audit.transactions import find_transactions, index_by_salt

VERSION_ROOT_KIND = 3


class ViolationError(Exception):
    """A response contradicts a promise."""


class UnknownHeightError(ViolationError):
    """A response names a final height that the reference chain lacks."""


def require_true(condition: object, message: str) -> None:
    if not condition:
        raise ViolationError(message)


def require_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise ViolationError(f"{name} is {actual}, expected {expected}")


def require_fields(name: str, actual: Json, expected: Json) -> None:
    """Compares the fields that `expected` has."""
    for field_name, value in expected.items():
        require_equal(f"{field_name} of {name}", actual.get(field_name), value)


def get_leaf(results: BlockResults, table: str, leaf_index: int) -> list[Json]:
    size = encoding.RECORDS_PER_LEAF[table]
    records = results.tables[table][leaf_index * size : (leaf_index + 1) * size]
    is_removed = table == "draws" and leaf_index in results.removed_draws
    return [] if is_removed or all(record == BURNED_ITEM for record in records) else records


def summarize_ledger(results: BlockResults) -> Json:
    """Returns the fields of a ledger summary that the model determines."""
    summary: Json = {"burned": str(results.burned)}
    for table, records in results.tables.items():
        leaf_count = -(-len(records) // encoding.RECORDS_PER_LEAF[table])
        leaves = (get_leaf(results, table, leaf_index) for leaf_index in range(leaf_count))
        if table != "collections":
            summary[f"{table.removesuffix('s')}_count"] = len(records)
        summary[table] = compute_root(map(encoding.TABLE_LEAVES[table], leaves))
    return summary


def select_group(active_keys: dict[int, str], beacon: str) -> Json:
    seed = hash_parts("dervanta/group-selection", hash_bytes(bytes.fromhex(beacon)))
    group_id = sorted(active_keys)[Sampler(seed).sample_below(len(active_keys))]
    return {"group_id": group_id, "public_key": active_keys[group_id]}


@dataclass(frozen=True)
class Block:
    response: Json  # The expected BlockResponse.
    beacon: Json  # The expected BeaconResponse.
    group: Json  # The key of the group that this height's beacon selects.
    state_root: str
    results: BlockResults
    ledger_summary: Json
    time: BlockTime

    @property
    def timestamp_ms(self) -> int:
        return int(self.response["timestamp_ms"])

    @property
    def statement(self) -> Json:
        names = ("height", "block_id", "timestamp_ms")
        return {name: self.response[name] for name in names} | {"state_root": self.state_root}


class Chain:
    """The constructor raises ViolationError or ProofError if the reference chain is invalid."""

    def __init__(self, record: Record) -> None:
        self._reference, self._transactions = record.reference, index_by_salt(record.transactions)
        genesis, tip_state = record.reference["genesis"], record.reference["state"]
        self.id = hash_parts("dervanta/genesis", encoding.GENESIS(genesis))
        require_equal("the hash of genesis", self.id.hex(), record.chain_id)
        tip_keys = verify_key_path(self.id, genesis, record.reference["key_path"])
        verify_state(self.id, tip_keys, tip_state)

        self.parameters = genesis["parameters"]
        self.group_keys = index_keys(genesis["group_keys"])
        self._active_keys = dict(self.group_keys)
        self._state_roots = [
            *(block["header"]["parent_state_root"] for block in record.reference["blocks"]),
            tip_state["certificate"]["statement"]["state_root"],
        ]
        self.ledger = Ledger(self.parameters, self._reference["accounts"], self._reference["items"])
        self.blocks = [
            Block(
                {"height": 0, "block_id": record.chain_id, "timestamp_ms": genesis["timestamp_ms"]},
                {"signature": record.chain_id},
                select_group(self._active_keys, record.chain_id),
                self._state_roots[0],
                self.ledger.results,
                summarize_ledger(self.ledger.results),
                BlockTime(genesis["timestamp_ms"], genesis["timestamp_ms"]),
            )
        ]
        require_fields("genesis", genesis["state"]["ledger"], self.blocks[0].ledger_summary)
        # The height, the index within the block, and the receipt, by transaction ID.
        self.receipts: dict[str, tuple[int, int, Json]] = {}
        self._attestations = Attestations(self.id, self._reference["validators"])
        for height in range(1, tip_state["certificate"]["statement"]["height"] + 1):
            self._append_block(height)

    def get_block(self, height: int) -> Block:
        if height >= len(self.blocks):
            raise UnknownHeightError(f"height {height} is above the tip, {len(self.blocks) - 1}")
        return self.blocks[height]

    def _append_block(self, height: int) -> None:
        proof = self._reference["history"][height - 1]["proof"]
        proven_height = verify_history_entry(proof, self._reference["state"]["summary"]["history"])
        require_equal("the height of a history entry", proven_height, height)
        entry, response = proof["leaf"], self._reference["blocks"][height - 1]
        recorded = entry["block"]["recorded"]
        beacon = self._verify_beacon(height, response["header"]["beacon"])
        group = select_group(self._active_keys, beacon["signature"])
        require_fields(f"entry {height}", recorded, {"beacon": beacon["signature"], "group": group})
        self._verify_header(height, response, recorded)
        time = self._verify_time(response["header"])
        results = self._execute_block(response, time, beacon, entry)
        state_root = self._state_roots[height]
        summary = summarize_ledger(results)
        certified_summary = self._reference["summaries"][height - 1]
        verify_summary(certified_summary, state_root)
        require_fields(f"state {height}", certified_summary["ledger"], summary)
        roots = index_roots(certified_summary)
        versions = [encoding.INTEGER(number) for number in range(5, time.version + 1)]
        version_root = {VERSION_ROOT_KIND: compute_root(versions) if versions else None}
        expected_roots = results.extension_roots | version_root
        require_fields(f"the root kinds of state {height}", roots, expected_roots)
        self.blocks.append(Block(response, beacon, group, state_root, results, summary, time))
        self._active_keys |= index_keys(entry["activated_keys"])
        self.group_keys |= self._active_keys
        for group_id in entry["retired_groups"]:
            del self._active_keys[group_id]

    def _verify_beacon(self, height: int, signature: str) -> Json:
        group, previous_signature = self.blocks[-1].group, self.blocks[-1].beacon["signature"]
        randomness = verify_beacon(self.id, height, group, previous_signature, signature)
        return {
            "height": height,
            "signature": signature,
            "previous_signature": previous_signature,
            "randomness": randomness.hex(),
            "group_id": group["group_id"],
            "group_public_key": group["public_key"],
        }

    def _verify_header(self, height: int, response: Json, recorded: Json) -> None:
        header, parent = response["header"], self.blocks[-1]
        block_id = hash_parts("dervanta/header", encoding.HEADER(header)).hex()
        identity = {"block_id": block_id, "timestamp_ms": header["timestamp_ms"]}
        position = {"height": height, "parent_id": parent.response["block_id"]}
        require_fields(f"header {height}", header, position)
        require_fields(f"entry {height}", recorded, identity)
        require_fields(f"block {height}", response, identity | position)
        if height > 1:
            vote = {"height": height - 1, "kind": {"commit": header["parent_id"]}}
            require_fields("a parent certificate", header["parent_certificate"]["vote"], vote)
            # No proof covers the validators' terms, so each certificate must agree with them.
            signer_count = int(header["parent_certificate"]["signers"], 16).bit_count()
            validator_count = len(self._attestations.list_validators(height - 1))
            require_true(
                compute_quorum(validator_count) <= signer_count <= validator_count,
                f"block {height - 1} has {signer_count} signers of {validator_count} validators",
            )

    def _verify_time(self, header: Json) -> BlockTime:
        rules, parent = self.ledger.time_rules, self.blocks[-1].time
        body = bytes.fromhex(self._reference["bodies"][header["height"] - 1])
        batches = parse_body(header, body)
        has_backlog = any(batch.leaves_backlog for batch in batches)
        extension = self._reference["summaries"][header["height"] - 1].get("extension")
        certified_time_ms = extension["confirmed_time_ms"] if extension else header["timestamp_ms"]
        attested_time_ms = self._attestations.attested_time_ms
        time = rules.compute_block_time(parent, header, has_backlog, attested_time_ms)
        require_equal("the confirmed time", certified_time_ms, time.confirmed_time_ms)
        self._attestations.record_block(header["height"], time, [each.entries for each in batches])
        description = f"block {header['height']} has {time} after {parent}"
        require_true(
            rules.is_timestamp_valid(parent, time),
            f"{description}: it is dated less than a round interval after its parent",
        )
        require_true(
            time.confirmed_time_ms >= parent.confirmed_time_ms + rules.interval_ms,
            f"{description}: the confirmed time rises by less than a round interval",
        )
        return time

    def _execute_block(
        self, response: Json, time: BlockTime, beacon: Json, entry: Json
    ) -> BlockResults:
        height = response["height"]
        body = bytes.fromhex(self._reference["bodies"][height - 1])
        lane_entries: list[BlockEntry] = []
        proposer_entries: list[BlockEntry] = []
        for batch in parse_body(response["header"], body):
            (lane_entries if batch.is_in_lane else proposer_entries).extend(
                (transaction, batch.check_height)
                for transaction in find_transactions(batch.entries, self._transactions)
            )
        entries = defer_early_entries(lane_entries) + proposer_entries
        randomness = bytes.fromhex(beacon["randomness"])
        results = self.ledger.execute_block(response, time, randomness, entries)
        expected_roots = {
            "receipt_root": compute_root(map(encoding.RECEIPT, results.receipts)),
            "retired_root": compute_root(map(encoding.BYTES, results.retired_ids)),
            "draw_root": compute_root(map(encoding.DRAW_RECORD, results.finished_draws)),
        }
        require_fields(f"entry {height}", entry, expected_roots)
        for index, receipt in enumerate(results.receipts):
            self.receipts[receipt["transaction_id"]] = (height, index, receipt)
        return results
