"""Signs transactions of formats 1 and 2, and locates them in a batch."""

import re
from collections.abc import Iterator
from dataclasses import dataclass

from nacl.signing import SigningKey

from audit.crypto import hash_parts
from audit.encoding import EXTENSIONS, OPERATION, Json, encode_integer, encode_text

# A salt is FIRST_SALT plus the transaction's index, so its last two encoded bytes are constant.
FIRST_SALT = 0x0F << 28 | 0x55 << 21
SALT_SUFFIX = re.compile(rb"\xd5\x0f")


@dataclass(frozen=True)
class Body:
    sender: int
    expiry: int
    salt: int
    max_fee: int | None  # None selects format 1.
    operation: Json
    extensions: list[Json]


@dataclass(frozen=True)
class Transaction(Body):
    id: str
    encoded: str


def sign_transaction(chain_id: bytes, key: SigningKey, body: Body) -> Transaction:
    encoded = b"".join(map(encode_integer, (body.sender, body.expiry, body.salt)))
    if body.max_fee is None:
        format_byte, domain = b"\1", "dervanta/transaction-id"
        encoded += OPERATION(body.operation)
    else:
        format_byte, domain = b"\2", "dervanta/transaction-id/2"
        encoded += encode_integer(body.max_fee) + OPERATION(body.operation)
        encoded += EXTENSIONS(body.extensions)
    transaction_id = hash_parts(domain, chain_id, encoded)
    signature = key.sign(encode_text("dervanta/transaction") + transaction_id).signature
    return Transaction(
        **vars(body), id=transaction_id.hex(), encoded=(format_byte + encoded + signature).hex()
    )


def find_transactions(entries: bytes, transactions: list[Transaction]) -> Iterator[Transaction]:
    """Yields each occurrence of one of `transactions` in a batch's entries, in order.

    The docs do not specify the validators' entries, so a batch cannot be parsed sequentially.
    A transaction that this search misses would make the block's receipt root differ.
    """
    for match in SALT_SUFFIX.finditer(entries, 3):
        salt_offset = match.start() - 3
        index = sum((entries[salt_offset + digit] & 0x7F) << 7 * digit for digit in range(3))
        if index >= len(transactions):
            continue
        transaction = transactions[index]
        tag = b"\0" if transaction.max_fee is None else b"\2"
        prefix = tag + encode_integer(transaction.sender) + encode_integer(transaction.expiry)
        entry = tag + bytes.fromhex(transaction.encoded)[1:]
        if entries.startswith(entry, salt_offset - len(prefix)):
            yield transaction
