"""Account ids, keys, operations and signed transactions."""

import json
import re
import struct
import zlib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Self
from uuid import UUID

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .encoding import Domain, Json, Reader, compute_hash, encode_varint
from .keys import (
    SECRET_KEY_PREFIX,
    AmbiguousPublicKey,
    create_key_file,
    generate_seed,
    quote_input,
    read_key_file,
)

MAX_REFERENCE_BYTES = 64
PUBLIC_KEY_BYTES = 32
PAYMENT_ID_TAG = b"\x80"
SIGNATURE_PREFIX = b"\x06basalt"


def format_transaction_id(expiry_height: int, sender: int, transaction_hash: bytes) -> str:
    """Return 96 hexadecimal digits of the fields and 8 check digits."""
    fields = struct.pack(">QQ", expiry_height, sender) + transaction_hash
    return f"{fields.hex()}{zlib.crc32(fields):08x}"


def parse_transaction_id(transaction_id: str) -> tuple[int, int, bytes]:
    """Return the expiry height, the sender and the hash. The check digits are optional."""
    if not re.fullmatch("[0-9a-f]{96}([0-9a-f]{8})?", text := transaction_id.lower()):
        raise ValueError(
            f"transaction id is {quote_input(transaction_id)}, expected 104 hexadecimal digits"
        )
    expiry_height, sender, transaction_hash = struct.unpack_from(">QQ32s", bytes.fromhex(text))
    if not format_transaction_id(expiry_height, sender, transaction_hash).startswith(text):
        raise ValueError(f"the check digits of transaction id {text} do not match; check the id")
    return expiry_height, sender, transaction_hash


def format_account_id(number: int) -> str:
    """Add the check digits to an account number."""
    return f"BP{98 - number * 100 % 97:02}-{number}"


def parse_account_id(account_id: str) -> int:
    """Return the number of `account_id` after checking its check digits."""
    match = re.fullmatch(r"BP[0-9]{2}-([0-9]{1,20})", account_id.upper())
    if not match or format_account_id(int(match[1])) != match[0]:
        raise ValueError(
            f"account id {quote_input(account_id)} is malformed or has wrong check digits"
        )
    return int(match[1])


class SigningKey:
    """The Ed25519 key of an account."""

    def __init__(self, seed: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    @classmethod
    def from_file(cls, path: str | Path) -> Self:
        """Read a file that `generate_file` or `basalt key generate` of any release wrote."""
        seed, is_ambiguous = read_key_file(path)
        key = cls(seed)
        if is_ambiguous:
            key.public_key = AmbiguousPublicKey(key.public_key)
        return key

    @classmethod
    def generate_file(cls, path: str | Path) -> Self:
        """Create a random key and its file, which must not exist."""
        create_key_file(path, seed := generate_seed())
        return cls(seed)

    @classmethod
    def from_test_seed(cls, seed: int, account_id: str) -> Self:
        """Derive the key of an account of the test network with `seed`."""
        data = struct.pack("<QBQ", seed, 0, parse_account_id(account_id))
        return cls(compute_hash(Domain.DERIVED_KEY, data))

    @classmethod
    def from_test_registrar_seed(cls, seed: int) -> Self:
        """Derive the key of all registrar accounts of the test network with `seed`."""
        return cls(compute_hash(Domain.DERIVED_KEY, struct.pack("<QBQ", seed, 1, 0)))

    def sign_hash(self, transaction_hash: bytes) -> bytes:
        return self._private_key.sign(SIGNATURE_PREFIX + transaction_hash)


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
            raise ValueError(
                f"amount is {quote_input(self.amount)}, expected an int from 1 to 2^63 - 1"
            )
        if len(self.reference.encode()) > MAX_REFERENCE_BYTES:
            raise ValueError(
                f"reference {quote_input(self.reference)} exceeds {MAX_REFERENCE_BYTES} bytes"
            )


@dataclass(frozen=True)
class _KeyOperation:
    public_key: bytes

    def __post_init__(self) -> None:
        if len(self.public_key) != PUBLIC_KEY_BYTES:
            raise ValueError(f"public_key has {len(self.public_key)} bytes, expected 32")
        if isinstance(self.public_key, AmbiguousPublicKey):
            raise ValueError(
                "the key's file appears to hold a public key, expected a secret key; only if "
                f"release 0.2.0 or earlier generated it, prefix its digits with {SECRET_KEY_PREFIX}"
            )


class OpenAccount(_KeyOperation):
    """Opens an account. The sender must be a registrar account."""


class RotateKey(_KeyOperation):
    """Replaces the sender's key."""


Operation = Transfer | OpenAccount | RotateKey


def format_operation(operation: Operation) -> Json:
    """Return `operation` as the HTTP API represents it."""
    if isinstance(operation, Transfer):
        return {"type": "transfer", **asdict(operation), "amount": str(operation.amount)}
    name = "open_account" if isinstance(operation, OpenAccount) else "rotate_key"
    return {"type": name, "public_key": operation.public_key.hex()}


def _read_common_fields(reader: Reader) -> tuple[int, int, int, UUID | None]:
    """Read a transaction's sender, nonce, expiry height and payment id."""
    sender, nonce, expiry_height = reader.read_varint(), reader.read_varint(), reader.read_varint()
    has_id = reader.data.startswith(PAYMENT_ID_TAG, reader.offset)
    return sender, nonce, expiry_height, UUID(bytes=reader.read_bytes(17)[1:]) if has_id else None


@dataclass(frozen=True)
class Attempt:
    """A signed transaction. Persist it before submitting it, unless its payment id is stored."""

    id: str
    sender: str
    nonce: int
    expiry_height: int
    created_after: int
    """A height that was finalized before the transaction was created."""
    transaction_hex: str
    signature_hex: str

    @property
    def payment_id(self) -> UUID | None:
        """None if the transaction uses its nonce instead."""
        return _read_common_fields(Reader(bytes.fromhex(self.transaction_hex)))[3]

    def to_json(self) -> str:
        return json.dumps(asdict(self))

    @classmethod
    def from_json(cls, text: str) -> Self:
        return cls(**json.loads(text))


@dataclass(frozen=True)
class Transaction:
    """The fields that an account signs. `nonce` is 0 if there is a `payment_id`."""

    sender: str
    nonce: int
    expiry_height: int
    operation: Operation
    payment_id: UUID | None = None

    @classmethod
    def decode(cls, encoded: bytes, currency_codes: list[str]) -> Self:
        reader = Reader(encoded)
        sender, nonce, expiry_height, payment_id = _read_common_fields(reader)
        operation: Operation
        if tag := reader.read_integer(1):
            operation = (OpenAccount, RotateKey)[tag - 1](reader.read_bytes(PUBLIC_KEY_BYTES))
        else:
            to, currency, amount = reader.read_varint(), reader.read_varint(), reader.read_varint()
            reference = reader.read_bytes(reader.read_integer(1)).decode()
            operation = Transfer(format_account_id(to), currency_codes[currency], amount, reference)
        reader.check_end()
        return cls(format_account_id(sender), nonce, expiry_height, operation, payment_id)

    def encode(self, currency_codes: list[str]) -> bytes:
        fields = [parse_account_id(self.sender), self.nonce, self.expiry_height]
        prefix = b"".join(map(encode_varint, fields))
        if self.payment_id:
            if self.nonce:
                raise ValueError(f"nonce is {self.nonce}, expected 0 with a payment_id")
            prefix += PAYMENT_ID_TAG + self.payment_id.bytes
        match self.operation:
            case Transfer(to, currency, amount, reference):
                if currency not in currency_codes:
                    raise ValueError(
                        f"currency is {quote_input(currency)}, expected one of {currency_codes}"
                    )
                fields = [0, parse_account_id(to), currency_codes.index(currency), amount]
                suffix = bytes([len(reference.encode())]) + reference.encode()
                return prefix + b"".join(map(encode_varint, fields)) + suffix
            case OpenAccount(public_key):
                return prefix + b"\x01" + public_key
            case RotateKey(public_key):
                return prefix + b"\x02" + public_key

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
