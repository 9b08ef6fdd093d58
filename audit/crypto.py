"""The hashes, Merkle trees, sampler and signatures of docs/spec/cryptography.md."""

import hashlib
import itertools
from collections.abc import Iterable
from functools import cache

from py_arkworks_bls12381 import GT, G1Point, G2Point

from audit.encoding import Encoder, Json, encode_text

GROUP_SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"


class ProofError(Exception):
    """A response fails verification. Only a Byzantine node may send one."""


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash_parts(domain: str, *parts: bytes) -> bytes:
    return hash_bytes(encode_text(domain) + b"".join(parts))


def compute_root(leaves: Iterable[bytes]) -> Json:
    level = [hash_bytes(b"\0" + leaf) for leaf in leaves]
    leaf_count = len(level)
    while len(level) > 1:
        pairs = (level[index : index + 2] for index in range(0, len(level), 2))
        level = [hash_bytes(b"\1" + b"".join(pair)) if pair[1:] else pair[0] for pair in pairs]
    return {"leaf_count": leaf_count, "hash": (level[0] if level else bytes(32)).hex()}


def compute_sparse_root(leaves: dict[int, bytes], empty_leaf: bytes, depth: int) -> Json:
    """Returns the root of 2^`depth` leaves, which are `empty_leaf` at all other indices."""
    level = {index: hash_bytes(b"\0" + leaf) for index, leaf in leaves.items()}
    empty = hash_bytes(b"\0" + empty_leaf)
    for _ in range(depth):
        pairs = {
            index // 2: level.get(index & ~1, empty) + level.get(index | 1, empty)
            for index in level
        }
        level = {index: hash_bytes(b"\1" + pair) for index, pair in pairs.items()}
        empty = hash_bytes(b"\1" + empty + empty)
    return {"leaf_count": 2**depth, "hash": level.get(0, empty).hex()}


def verify_leaf(proof: Json, encode_leaf: Encoder, root: Json) -> int:
    """Verifies a leaf proof under `root`, and returns the leaf's index."""
    leaf_index: int = proof["path"]["leaf_index"]
    index, level_size = leaf_index, root["leaf_count"]
    if not 0 <= index < level_size:
        raise ProofError(f"leaf_index {index} is outside a tree of {level_size} leaves")
    siblings = [bytes.fromhex(sibling) for sibling in reversed(proof["path"]["siblings"])]
    digest = hash_bytes(b"\0" + encode_leaf(proof["leaf"]))
    while level_size > 1:
        if index ^ 1 < level_size:
            if not siblings:
                raise ProofError(f"the path of leaf {leaf_index} has too few siblings")
            sibling = siblings.pop()
            digest = hash_bytes(b"\1" + (sibling + digest if index & 1 else digest + sibling))
        index, level_size = index // 2, (level_size + 1) // 2
    if siblings or digest.hex() != root["hash"]:
        raise ProofError(f"the path of leaf {leaf_index} does not lead to root {root['hash']}")
    return leaf_index


class Sampler:
    def __init__(self, seed: bytes) -> None:
        self._words = (
            int.from_bytes(hash_bytes(seed + index.to_bytes(8, "big"))[:8], "big")
            for index in itertools.count()
        )

    def sample_below(self, bound: int) -> int:
        return next(word for word in self._words if word >= (1 << 64) % bound) % bound


@cache
def is_group_signature(public_key: str, message: bytes, signature: str) -> bool:
    try:
        key_point = G2Point.from_compressed_bytes(bytes.fromhex(public_key))
        signature_point = G1Point.from_compressed_bytes(bytes.fromhex(signature))
    except ValueError:
        return False
    message_point = G1Point.hash_to_curve(message, GROUP_SIGNATURE_TAG)
    return signature_point != G1Point.identity() and GT.pairing_check(
        [signature_point, -message_point], [G2Point(), key_point]
    )
