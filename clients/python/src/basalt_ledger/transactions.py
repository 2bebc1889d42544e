"""Operations and signed transactions."""

import json
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from typing import Any, Literal, Self, TypeVar
from uuid import UUID

from . import _native
from ._native import format_account_id, parse_account_id
from .keys import (
    KeySet,
    ProvenPublicKey,
    Signer,
    SigningKey,
    check_synchronous,
    format_key_set,
    parse_key_set,
)

__all__ = [
    "Attempt",
    "ChangeAccount",
    "Hold",
    "Json",
    "Leg",
    "OpenAccount",
    "OpenHold",
    "Operation",
    "Payment",
    "Release",
    "RotateKey",
    "Settlement",
    "SigningKey",
    "Transaction",
    "Transfer",
    "format_account_id",
    "format_operation",
    "parse_account_id",
    "parse_operation",
]

Json = dict[str, Any]
T = TypeVar("T")


@dataclass(frozen=True)
class Transfer:
    """Moves `amount` minor units of `currency` to the account `to`."""

    to: str
    currency: str
    amount: int
    reference: str = ""

    def __post_init__(self) -> None:
        _native.check_transfer(self.to, self.amount, self.reference)


@dataclass(frozen=True)
class Leg:
    """Moves `amount` minor units of `currency` from `from_account` to `to_account`."""

    from_account: str
    to_account: str
    currency: str
    amount: int

    def __post_init__(self) -> None:
        parse_account_id(self.from_account)
        _native.check_transfer(self.to_account, self.amount, "")


def format_legs(legs: Sequence[Leg]) -> list[Json]:
    return [
        {
            "from": leg.from_account,
            "to": leg.to_account,
            "currency": leg.currency,
            "amount": str(leg.amount),
        }
        for leg in legs
    ]


def parse_legs(legs: list[Json]) -> tuple[Leg, ...]:
    return tuple(
        _create_unchecked(Leg, leg["from"], leg["to"], leg["currency"], int(leg["amount"]))
        for leg in legs
    )


def _create_unchecked(data_class: type[T], *values: object) -> T:
    """A declined transaction can have an amount that the constructor refuses."""
    instance = object.__new__(data_class)
    vars(instance).update(zip(data_class.__annotations__, values, strict=True))
    return instance


@dataclass(frozen=True)
class Payment:
    """Applies from 1 to 16 `legs` together or not at all.

    Every debited account is on the sender's shard, and signs. No leg can spend another's credit.
    """

    legs: Sequence[Leg]
    valid_until_ms: int | None = None
    """No later block applies the payment. Required if it has a co-signer."""
    reference: str = ""

    def __post_init__(self) -> None:
        object.__setattr__(self, "legs", tuple(self.legs))
        _native.check_operation(get_operation_argument(self))


@dataclass(frozen=True)
class Hold:
    """Reserves the amounts of `legs`, which follow the rules of a `Payment`."""

    legs: Sequence[Leg]
    settler: str
    """The account, on the sender's shard, that may settle or void the hold."""
    expires_at_ms: int
    """In the chain's time, at most 31 days ahead. No later block pays a leg."""
    valid_until_ms: int | None = None
    """No later block creates the hold."""
    reference: str = ""

    def __post_init__(self) -> None:
        object.__setattr__(self, "legs", tuple(self.legs))
        _native.check_operation(get_operation_argument(self))


@dataclass(frozen=True)
class OpenHold:
    """A hold with the `id` of the transaction that created it."""

    id: str
    terms: Hold


@dataclass(frozen=True)
class Settlement:
    """Ends `hold`, pays each leg its element of `amounts`, and releases the rest."""

    hold: OpenHold
    amounts: Sequence[int]

    def __post_init__(self) -> None:
        object.__setattr__(self, "amounts", tuple(self.amounts))
        held = [leg.amount for leg in self.hold.terms.legs]
        if len(self.amounts) != len(held) or not all(
            type(amount) is int and 0 <= amount <= limit
            for amount, limit in zip(self.amounts, held, strict=True)
        ):
            raise ValueError(f"amounts is {self.amounts!r}, expected ints from 0 to each of {held}")

    @classmethod
    def full(cls, hold: OpenHold) -> Self:
        """Return the settlement that pays every leg in full."""
        return cls(hold, [leg.amount for leg in hold.terms.legs])

    @classmethod
    def void(cls, hold: OpenHold) -> Self:
        """Return the settlement that pays nothing."""
        return cls(hold, [0] * len(hold.terms.legs))


@dataclass(frozen=True)
class Release:
    """Only in receipts: a producer ended the expired `hold`."""

    hold: OpenHold


def _format_terms(terms: Hold) -> Json:
    fields = {**vars(terms), "legs": format_legs(terms.legs)}
    return {name: value for name, value in fields.items() if value is not None}


def _parse_terms(fields: Json) -> Hold:
    times = fields["expires_at_ms"], fields.get("valid_until_ms")
    return Hold(parse_legs(fields["legs"]), fields["settler"], *times, fields["reference"])


def parse_open_hold(fields: Json) -> OpenHold:
    return OpenHold(fields["id"], _parse_terms(fields))


@dataclass(frozen=True)
class _KeyOperation:
    public_key: bytes

    def __post_init__(self) -> None:
        _native.check_new_key(self.public_key, getattr(self.public_key, "is_ambiguous", False))


class OpenAccount(_KeyOperation):
    """Opens an account. The sender must be a registrar account."""


class RotateKey(_KeyOperation):
    """Replaces the sender's key."""


@dataclass(frozen=True)
class ChangeAccount:
    """Changes the keys or the status of `account`.

    The account sends `set_keys`, and either it or its controller `close` and `reopen`. Only the
    controller sends the others. An applied `complete_recovery` leaves an account with holds
    frozen, which `get_account` shows.
    """

    account: str
    change: Literal[
        "set_keys", "freeze", "unfreeze", "request_recovery", "complete_recovery", "close", "reopen"
    ]
    keys: KeySet | None = None
    """Present exactly for `set_keys`, `request_recovery` and `complete_recovery`."""

    def __post_init__(self) -> None:
        _native.check_operation(get_operation_argument(self))


Operation = (
    Transfer | Payment | Hold | Settlement | Release | OpenAccount | RotateKey | ChangeAccount
)


def format_operation(operation: Operation) -> Json:
    """Return `operation` as the HTTP API represents it."""
    if isinstance(operation, Transfer):
        return {"type": "transfer", **vars(operation), "amount": str(operation.amount)}
    if isinstance(operation, Payment):
        return {"type": "payment", **vars(operation), "legs": format_legs(operation.legs)}
    if isinstance(operation, Hold):
        return {"type": "hold", **_format_terms(operation)}
    if isinstance(operation, Settlement | Release):
        hold = {"id": operation.hold.id, **_format_terms(operation.hold.terms)}
        if isinstance(operation, Release):
            return {"type": "release", "hold": hold}
        return {"type": "settle", "hold": hold, "amounts": list(map(str, operation.amounts))}
    if isinstance(operation, ChangeAccount):
        keys = {"keys": format_key_set(operation.keys)} if operation.keys else {}
        return {
            "type": "change_account",
            "account": operation.account,
            "change": operation.change,
        } | keys
    name = "open_account" if isinstance(operation, OpenAccount) else "rotate_key"
    return {"type": name, "public_key": operation.public_key.hex()}


def get_operation_argument(operation: Operation) -> tuple[str, bytes | None]:
    """Return the JSON of `operation`, and the concatenated proofs of its new keys."""
    keys: Sequence[bytes] = [operation.public_key] if isinstance(operation, _KeyOperation) else []
    if isinstance(operation, ChangeAccount):
        keys = operation.keys.public_keys if operation.keys else []
    proofs = [key.proof for key in keys if isinstance(key, ProvenPublicKey)]
    is_proved = proofs and len(proofs) == len(keys)
    return json.dumps(format_operation(operation)), b"".join(proofs) if is_proved else None


def parse_operation(fields: Json) -> Operation:
    """The inverse of `format_operation`."""
    if fields["type"] == "transfer":
        amount = int(fields["amount"])
        return _create_unchecked(
            Transfer, fields["to"], fields["currency"], amount, fields["reference"]
        )
    if fields["type"] == "payment":
        return Payment(
            parse_legs(fields["legs"]), fields.get("valid_until_ms"), fields["reference"]
        )
    if fields["type"] == "hold":
        return _parse_terms(fields)
    if fields["type"] == "settle":
        return Settlement(parse_open_hold(fields["hold"]), list(map(int, fields["amounts"])))
    if fields["type"] == "release":
        return Release(parse_open_hold(fields["hold"]))
    if fields["type"] == "change_account":
        return ChangeAccount(fields["account"], fields["change"], parse_key_set(fields.get("keys")))
    public_key = bytes.fromhex(fields["public_key"])
    return OpenAccount(public_key) if fields["type"] == "open_account" else RotateKey(public_key)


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
        text = _native.decode_payment_id(self.transaction_hex)
        return UUID(text) if text else None

    def to_json(self) -> str:
        return json.dumps(asdict(self))

    @staticmethod
    def from_json(text: str) -> "Attempt":
        return parse_attempt(json.loads(text))


@dataclass(frozen=True)
class KeyAttempt(Attempt):
    """An attempt with the proofs of possession that nodes require for its new keys."""

    key_proof_hex: str


def parse_attempt(fields: Json) -> Attempt:
    return (KeyAttempt if "key_proof_hex" in fields else Attempt)(**fields)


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
        fields = json.loads(_native.decode_transaction(encoded, currency_codes))
        fields["operation"] = parse_operation(fields["operation"])
        fields["payment_id"] = fields["payment_id"] and UUID(fields["payment_id"])
        return cls(**fields)

    def encode(self, currency_codes: list[str]) -> bytes:
        operation = get_operation_argument(self.operation)
        payment_id = str(self.payment_id) if self.payment_id else None
        return _native.encode_transaction(
            self.sender, self.nonce, self.expiry_height, operation, payment_id, currency_codes
        )

    def sign(
        self,
        chain_id: bytes,
        currency_codes: list[str],
        key: Signer,
        created_after: int,
        *,
        incarnation_id: bytes | None = None,
    ) -> Attempt:
        """Sign without a network. A restarted chain also needs `Genesis.incarnation_id`."""
        draft = _native.DraftAttempt(
            self.encode(currency_codes), chain_id, incarnation_id or chain_id, created_after
        )
        [signature] = check_synchronous(key.sign_messages([draft.message]))
        _, key_proof = get_operation_argument(self.operation)
        return parse_attempt(json.loads(draft.add_signature(key.public_key, signature, key_proof)))
