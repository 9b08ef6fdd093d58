"""Signs transactions, and locates them in a batch."""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from nacl.signing import SigningKey

from audit.crypto import hash_parts
from audit.encoding import EXTENSIONS, OPERATION, Json, encode_integer, encode_text

# A salt is FIRST_SALT plus the transaction's index, so its last two encoded bytes are constant.
FIRST_SALT = 0x0F << 28 | 0x55 << 21
SALT_SUFFIX = re.compile(rb"\xd5\x0f")
FORMAT_BYTE = b"\2"
EMPTY_GROUP = {"cosigners": [], "payer_index": 0, "operations": []}


@dataclass(frozen=True)
class Body:
    sender: int
    expiry: int
    salt: int
    max_fee: int
    operation: Json
    extensions: list[Json]

    def get_extension(self, name: str, default: Json) -> Json:
        return next((each[name] for each in self.extensions if name in each), default)

    @property
    def group(self) -> Json:
        return self.get_extension("group", EMPTY_GROUP)

    @property
    def preconditions(self) -> Json:
        return self.get_extension("preconditions", [])

    @property
    def scoped_key(self) -> Json:
        return self.get_extension("scoped_key", None)

    @property
    def signers(self) -> list[Json]:
        return [{"account": self.sender}, *self.group["cosigners"]]

    @property
    def payer(self) -> int:
        return int(self.signers[self.group["payer_index"]]["account"])

    @property
    def is_fee_budgeted(self) -> bool:
        """Whether the grant of a scoped key pays the fee."""
        return bool(self.scoped_key) and self.payer == self.sender

    @property
    def operations(self) -> list[Json]:
        first = {"signer_index": 0, "operation": self.operation, "reference_mask": 0}
        return [first, *self.group["operations"]]


@dataclass(frozen=True)
class Transaction(Body):
    id: str
    encoded: str
    signer_keys: list[str]  # The public key that made each signature.


def sign_transaction(chain_id: bytes, keys: list[SigningKey], body: Body) -> Transaction:
    """`keys` has one key for each of `body.signers`."""
    encoded = b"".join(map(encode_integer, (body.sender, body.expiry, body.salt)))
    encoded += encode_integer(body.max_fee) + OPERATION(body.operation)
    encoded += EXTENSIONS(body.extensions)
    transaction_id = hash_parts("dervanta/transaction-id/2", chain_id, encoded)
    message = encode_text("dervanta/transaction") + transaction_id
    for index, key in enumerate(keys):
        encoded += key.sign(message + bytes([index]) if index else message).signature
    signed_fields = {
        "id": transaction_id.hex(),
        "encoded": (FORMAT_BYTE + encoded).hex(),
        "signer_keys": [bytes(key.verify_key).hex() for key in keys],
    }
    return Transaction(**{**vars(body), **signed_fields})


def index_by_salt(transactions: list[Transaction]) -> dict[int, list[Transaction]]:
    """Transactions share a salt if different keys signed the same body."""
    transactions_by_salt = defaultdict(list)
    for transaction in {each.encoded: each for each in transactions}.values():
        transactions_by_salt[transaction.salt].append(transaction)
    return transactions_by_salt


def find_transactions(
    entries: bytes, transactions_by_salt: dict[int, list[Transaction]]
) -> Iterator[Transaction]:
    """Yields each occurrence of a signed transaction in a batch's entries, in order.

    The docs do not specify the validators' entries, so a batch cannot be parsed sequentially.
    A transaction that this search misses would make the block's receipt root differ.
    """
    for match in SALT_SUFFIX.finditer(entries, 3):
        salt_offset = match.start() - 3
        index = sum((entries[salt_offset + digit] & 0x7F) << 7 * digit for digit in range(3))
        for transaction in transactions_by_salt.get(FIRST_SALT + index, ()):
            prefix = FORMAT_BYTE + encode_integer(transaction.sender)
            prefix += encode_integer(transaction.expiry)
            entry = bytes.fromhex(transaction.encoded)
            if entries.startswith(entry, salt_offset - len(prefix)):
                yield transaction
