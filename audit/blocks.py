"""Parses a block's binary body, and verifies it against the header."""

import itertools
from collections import deque
from dataclasses import dataclass
from io import BytesIO

from audit.crypto import ProofError, hash_parts
from audit.encoding import HEADER, Json, encode_integer


@dataclass(frozen=True)
class Batch:
    id: bytes
    entries: bytes
    check_height: int
    is_in_lane: bool
    leaves_backlog: bool = False
    """Whether it is the last batch of its segment, and has the backlog flag."""


def read_integer(stream: BytesIO) -> int:
    value = 0
    for shift in itertools.count(0, 7):
        (byte,) = stream.read(1)
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            break
    return value


def read_expected(stream: BytesIO, expected: bytes, field_name: str) -> None:
    if stream.read(len(expected)) != expected:
        raise ProofError(f"the body's {field_name} is not {expected.hex()}")


def read_entries(stream: BytesIO, size_bytes: int, expected_hash: bytes) -> bytes:
    read_expected(stream, encode_integer(size_bytes), "length of the entries")
    entries = stream.read(size_bytes)
    if hash_parts("dervanta/batch", entries) != expected_hash:
        raise ProofError(f"a batch's entries do not hash to {expected_hash.hex()}")
    return entries


def read_segment(stream: BytesIO, segment: Json) -> list[Batch]:
    term = encode_integer(segment["term"]["lane"]) + encode_integer(segment["term"]["start_height"])
    batches: list[Batch] = []
    for offset in range(segment["batch_count"]):
        position = term + encode_integer(segment["first_sequence"] + offset)
        read_expected(stream, position, "term and sequence number")
        previous_id = stream.read(32)
        if batches and previous_id != batches[-1].id:
            raise ProofError(f"batch {offset} of segment {segment} has another predecessor")
        check_height = read_integer(stream)
        entries_hash = stream.read(32)
        sizes = read_integer(stream)
        batch_id = hash_parts(
            "dervanta/lane-batch-id",
            position + previous_id + encode_integer(check_height),
            entries_hash + encode_integer(sizes),
        )
        stream.read(64)  # No block ID covers the signature.
        entries = read_entries(stream, sizes % 2**32, entries_hash)
        leaves_backlog = offset + 1 == segment["batch_count"] and sizes >= 2**63
        batches.append(Batch(batch_id, entries, check_height, True, leaves_backlog))
    if batches[-1].id.hex() != segment["tip_id"]:
        raise ProofError(f"segment {segment} ends with batch {batches[-1].id.hex()}")
    return batches


def parse_body(header: Json, body: bytes) -> list[Batch]:
    """Returns the batches that `header` commits to, in execution order."""
    stream = BytesIO(body)
    read_expected(stream, b"\2" + HEADER(header), "version and header")
    read_expected(stream, encode_integer(len(header["batches"])), "count of proposer batches")
    proposer_batches = []
    for reference in header["batches"]:
        batch_id = bytes.fromhex(reference["id"])
        entries = read_entries(stream, reference["size_bytes"], batch_id)
        proposer_batches.append(Batch(batch_id, entries, header["height"] - 1, is_in_lane=False))
    batch_count = sum(segment["batch_count"] for segment in header["lanes"])
    read_expected(stream, encode_integer(batch_count), "count of lane batches")
    segments = deque(read_segment(stream, segment) for segment in header["lanes"])
    segments.rotate(-header["height"])
    rounds = itertools.zip_longest(*segments)
    lane_batches = [batch for batches in rounds for batch in batches if batch]
    return lane_batches + proposer_batches
