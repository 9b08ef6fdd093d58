"""A model of the attested time of docs/spec/time.md."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from io import BytesIO

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from audit.blocks import read_integer
from audit.chain_time import BlockTime
from audit.crypto import hash_parts
from audit.encoding import Json, encode_text

INTEGER_PATTERN = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
# The body and the signature of a heartbeat. The lookahead also finds overlapping candidates.
HEARTBEAT_PATTERN = re.compile(
    rb"\x01(?=(" + 2 * INTEGER_PATTERN + rb"\x00.{16})(.{64}))", re.DOTALL
)
SIGNATURE_NAMESPACE = encode_text("dervanta/validator-transaction")
ATTESTATION_PREFIX = b"min-time"
MAX_SIGNED_AGE = 60


@dataclass(frozen=True)
class Heartbeat:
    sender: int
    signed_height: int
    nonce: bytes


def compute_quorum(validator_count: int) -> int:
    return 2 * validator_count // 3 + 1


class Attestations:
    def __init__(self, chain_id: bytes, validators: list[Json]) -> None:
        self.attested_time_ms = 0
        self._chain_id = chain_id
        self._validators = {each["validator"]: each for each in validators}
        self._signed_heights: dict[int, int] = {}
        self._times_ms: dict[int, int] = {}

    def list_validators(self, height: int) -> set[int]:
        """Returns the validator set of `height`."""
        return {
            validator_id
            for validator_id, each in self._validators.items()
            if each["join_height"] is not None
            and each["join_height"] <= height < (each["exit_height"] or height + 1)
        }

    def record_block(self, height: int, time: BlockTime, batch_entries: list[bytes]) -> None:
        """`batch_entries` has the entries of each batch, in block order."""
        for entries in batch_entries:
            for heartbeat in self._find_heartbeats(height, entries):
                if heartbeat.signed_height > self._signed_heights.get(heartbeat.sender, -1):
                    self._signed_heights[heartbeat.sender] = heartbeat.signed_height
                    if heartbeat.nonce.startswith(ATTESTATION_PREFIX):
                        self._times_ms[heartbeat.sender] = int.from_bytes(heartbeat.nonce[8:])
        validator_ids = self.list_validators(height)
        is_holding = time.version >= 5 and bool(time.held_jumps)
        self._times_ms = {
            sender: time_ms
            for sender, time_ms in self._times_ms.items()
            if is_holding and sender in validator_ids and time_ms > time.confirmed_time_ms
        }
        required_count = len(validator_ids) - compute_quorum(len(validator_ids)) + 1
        if len(self._times_ms) >= required_count:
            time_ms = sorted(self._times_ms.values())[-required_count]
            self.attested_time_ms = max(self.attested_time_ms, time_ms)

    def _find_heartbeats(self, height: int, entries: bytes) -> Iterator[Heartbeat]:
        """Yields the heartbeats that are valid at `height`. The signature excludes other bytes."""
        for match in HEARTBEAT_PATTERN.finditer(entries):
            body, signature = match.groups()
            stream = BytesIO(body)
            sender, signed_height = read_integer(stream), read_integer(stream)
            if sender not in self._validators or not 0 <= height - signed_height <= MAX_SIGNED_AGE:
                continue
            transaction_id = hash_parts("dervanta/validator-transaction-id", self._chain_id, body)
            key = VerifyKey(bytes.fromhex(self._validators[sender]["identity_key"]))
            try:
                key.verify(SIGNATURE_NAMESPACE + transaction_id, signature)
            except BadSignatureError:
                continue
            yield Heartbeat(sender, signed_height, body[-16:])
