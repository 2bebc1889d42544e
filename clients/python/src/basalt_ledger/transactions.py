"""Account ids, keys, operations and signed transactions."""

import json
import re
import struct
import zlib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .encoding import Domain, compute_hash, encode_varint

MAX_REFERENCE_BYTES = 64


def format_transaction_id(expiry_height: int, sender: int, transaction_hash: bytes) -> str:
    """Returns 96 hexadecimal digits of the fields and 8 check digits."""
    fields = struct.pack(">QQ", expiry_height, sender) + transaction_hash
    return f"{fields.hex()}{zlib.crc32(fields):08x}"


def format_account_id(number: int) -> str:
    """Add the check digits to an account number."""
    return f"BP{98 - number * 100 % 97:02}-{number}"


def parse_account_id(account_id: str) -> int:
    """Return the number of `account_id` after checking its check digits."""
    match = re.fullmatch(r"BP[0-9]{2}-([0-9]{1,20})", account_id.upper())
    if not match or format_account_id(int(match[1])) != match[0]:
        raise ValueError(f"account id {account_id!r} is malformed or has wrong check digits")
    return int(match[1])


class SigningKey:
    """The Ed25519 key of an account."""

    def __init__(self, seed: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    @classmethod
    def from_file(cls, path: str | Path) -> Self:
        """Read a file that `basalt key generate` wrote."""
        return cls(bytes.fromhex(Path(path).read_text()))

    @classmethod
    def from_test_seed(cls, seed: int, account_id: str) -> Self:
        """Derive the key of an account of the test network with `seed`."""
        data = struct.pack("<QBQ", seed, 0, parse_account_id(account_id))
        return cls(compute_hash(Domain.DERIVED_KEY, data))

    def sign_hash(self, transaction_hash: bytes) -> bytes:
        return self._private_key.sign(b"\x06basalt" + transaction_hash)


@dataclass(frozen=True)
class Transfer:
    """Moves `amount` minor units of `currency` to the account `to`."""

    to: str
    currency: str
    amount: int
    reference: str = ""

    def __post_init__(self) -> None:
        parse_account_id(self.to)
        if type(self.amount) is not int or not 0 < self.amount < 1 << 63:
            raise ValueError(f"amount is {self.amount!r}, expected an int from 1 to 2^63 - 1")
        if len(self.reference.encode()) > MAX_REFERENCE_BYTES:
            raise ValueError(f"reference {self.reference!r} exceeds {MAX_REFERENCE_BYTES} bytes")


@dataclass(frozen=True)
class _KeyOperation:
    public_key: bytes

    def __post_init__(self) -> None:
        if len(self.public_key) != 32:
            raise ValueError(f"public_key has {len(self.public_key)} bytes, expected 32")


class OpenAccount(_KeyOperation):
    """Opens an account. The sender must be a registrar account."""


class RotateKey(_KeyOperation):
    """Replaces the sender's key."""


Operation = Transfer | OpenAccount | RotateKey


@dataclass(frozen=True)
class Attempt:
    """A signed transaction whose outcome can be proved later. Persist it before submitting it."""

    id: str
    sender: str
    nonce: int
    expiry_height: int
    created_after: int
    """A height that was finalized before the transaction was created."""
    transaction_hex: str
    signature_hex: str

    def to_json(self) -> str:
        return json.dumps(asdict(self))

    @classmethod
    def from_json(cls, text: str) -> Self:
        return cls(**json.loads(text))


@dataclass(frozen=True)
class Transaction:
    """The fields that an account signs."""

    sender: str
    nonce: int
    expiry_height: int
    operation: Operation

    def encode(self, currency_codes: list[str]) -> bytes:
        fields = [parse_account_id(self.sender), self.nonce, self.expiry_height]
        match self.operation:
            case Transfer(to, currency, amount, reference):
                if currency not in currency_codes:
                    raise ValueError(f"currency is {currency!r}, expected one of {currency_codes}")
                fields += [0, parse_account_id(to), currency_codes.index(currency), amount]
                suffix = bytes([len(reference.encode())]) + reference.encode()
            case OpenAccount(public_key):
                suffix = b"\x01" + public_key
            case RotateKey(public_key):
                suffix = b"\x02" + public_key
        return b"".join(map(encode_varint, fields)) + suffix

    def sign(
        self, chain_id: bytes, currency_codes: list[str], key: SigningKey, created_after: int
    ) -> Attempt:
        encoded = self.encode(currency_codes)
        transaction_hash = compute_hash(Domain.TRANSACTION, chain_id + encoded)
        sender = parse_account_id(self.sender)
        return Attempt(
            id=format_transaction_id(self.expiry_height, sender, transaction_hash),
            sender=self.sender,
            nonce=self.nonce,
            expiry_height=self.expiry_height,
            created_after=created_after,
            transaction_hex=encoded.hex(),
            signature_hex=key.sign_hash(transaction_hash).hex(),
        )
