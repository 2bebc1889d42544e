"""Results of look-ups."""

from dataclasses import dataclass
from typing import Literal
from uuid import UUID

from .keys import KeySet, parse_key_set
from .transactions import Hold, Json, OpenHold, Operation, parse_open_hold, parse_operation

ExecutedState = Literal["debited", "credited", "applied", "declined"]


@dataclass(frozen=True)
class Receipt:
    """The proved terms and outcome of a transaction."""

    id: str
    """For a repeated payment id, the transaction that used it first."""
    state: ExecutedState
    debit_height: int
    sender: str
    operation: Operation
    payment_id: UUID | None
    timestamp_ms: int | None
    """Unix time of the block at `debit_height`. None if the proof has only a later block."""
    credit_height: int | None = None
    decline_reason: str | None = None
    opened_account: str | None = None
    is_repeat: bool = False
    """Whether another attempt with the payment id executed, and not the submitted one."""
    declined_leg: int | None = None
    """The index of the leg that caused `decline_reason`."""
    is_account_frozen: bool | None = None
    """After a completed recovery, whether the account is frozen now. Open holds keep it so.

    None for other operations, in a saved receipt, and if the account could not be read.
    """

    @property
    def hold(self) -> OpenHold | None:
        """The hold that the transaction created, which may have ended since."""
        if isinstance(self.operation, Hold) and self.state == "applied":
            return OpenHold(self.id, self.operation)
        return None


@dataclass(frozen=True)
class PaymentStatus:
    """What is proved about one payment id of one sender.

    `pending`: unused through `height`. `expired`: never used, and its window has ended.
    `unknown`: no node has the evidence, or the id's check digits omit the sender, so the payment
    may have executed. Other states have a `receipt`.
    """

    state: ExecutedState | Literal["pending", "expired", "unknown"]
    height: int = 0
    receipt: Receipt | None = None


@dataclass(frozen=True)
class Recovery:
    """A requested recovery, which can complete after a block with this height and time."""

    public_key: bytes
    """The `public_key` that the account will have."""
    due_height: int
    due_time_ms: int


@dataclass(frozen=True)
class Account:
    """An account as of the finalized block at `height`.

    A past height has only `balances` and, unless a gap in the history hides it, `held`.
    """

    height: int
    balances: dict[str, int]
    """The available minor units by currency code."""
    public_key: bytes | None = None
    """The only key, or the hash of `keys`."""
    next_nonce: int | None = None
    """The lowest nonce above all used ones."""
    nonce_floor: int | None = None
    """Every nonce below this one is unavailable."""
    keys: KeySet | None = None
    """Present if the account has several keys."""
    sequence: int | None = None
    """The number of the next proposal."""
    is_frozen: bool | None = None
    is_closed: bool | None = None
    """Whether payers should not pay the account."""
    recovery: Recovery | None = None
    held: dict[str, int] | None = None
    """The minor units that open holds reserve, in addition to `balances`."""
    holds: tuple[OpenHold, ...] | None = None
    """The open holds that the account has sent."""


@dataclass(frozen=True)
class Period:
    """The heights of a statement, with the available minor units before and after them."""

    from_height: int
    to_height: int
    is_unfinished: bool
    """Whether the period extends beyond the latest block, so that it may gain entries."""
    opening_balances: dict[str, int]
    closing_balances: dict[str, int]
    opening_held: dict[str, int] | None = None
    """What open holds reserve in addition. None if a gap in the history hides it."""
    closing_held: dict[str, int] | None = None


def parse_receipt(fields: Json, expected: Operation | None = None) -> Receipt:
    """`fields` may omit the operation if it equals `expected`."""
    is_expected = "operation" not in fields
    return Receipt(
        id=fields["id"],
        state=fields["state"],
        debit_height=fields["debit_height"],
        sender=fields["sender"],
        operation=expected if expected and is_expected else parse_operation(fields["operation"]),
        payment_id=UUID(text) if (text := fields.get("payment_id")) else None,
        timestamp_ms=fields.get("timestamp_ms"),
        credit_height=fields.get("credit_height"),
        decline_reason=fields.get("decline_reason"),
        opened_account=fields.get("opened_account"),
        is_repeat=fields["is_repeat"],
        declined_leg=fields.get("declined_leg"),
        is_account_frozen=fields.get("is_account_frozen"),
    )


def parse_payment_status(fields: Json) -> PaymentStatus:
    receipt = fields["receipt"] and parse_receipt(fields["receipt"])
    return PaymentStatus(fields["state"], fields["height"], receipt)


def parse_account(fields: Json | None) -> Account | None:
    if fields is None:
        return None
    height, balances = fields["height"], _parse_balances(fields["balances"])
    if "public_key" not in fields:
        return Account(height, balances, held=_parse_held(fields["held"]))
    nonces = int(fields["next_nonce"]), int(fields["nonce_floor"])
    if recovery := fields.get("recovery"):
        recovery = Recovery(**recovery | {"public_key": bytes.fromhex(recovery["public_key"])})
    return Account(
        height,
        balances,
        bytes.fromhex(fields["public_key"]),
        *nonces,
        keys=parse_key_set(fields.get("keys")),
        sequence=fields.get("sequence", 0),
        is_frozen=fields.get("is_frozen", False),
        is_closed=fields.get("is_closed", False),
        recovery=recovery,
        held=dict.fromkeys(balances, 0) | _parse_balances(fields["held"]),
        holds=tuple(map(parse_open_hold, fields.get("holds", ()))),
    )


def parse_period(page: Json) -> Period:
    return Period(
        page["from_height"],
        page["to_height"],
        page["is_unfinished"],
        _parse_balances(page["opening_balances"]),
        _parse_balances(page["closing_balances"]),
        _parse_held(page.get("opening_held")),
        _parse_held(page.get("closing_held")),
    )


def _parse_held(amounts: dict[str, str] | None) -> dict[str, int] | None:
    return None if amounts is None else _parse_balances(amounts)


def _parse_balances(amounts: dict[str, str]) -> dict[str, int]:
    return {code: int(amount) for code, amount in amounts.items()}
