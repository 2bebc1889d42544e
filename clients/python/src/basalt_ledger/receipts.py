"""Results of look-ups."""

from dataclasses import dataclass
from typing import Literal
from uuid import UUID

from .transactions import Operation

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
class Period:
    """The heights of a statement, with the balances in minor units before and after them."""

    from_height: int
    to_height: int
    is_unfinished: bool
    """Whether the period extends beyond the latest block, so that it may gain entries."""
    opening_balances: dict[str, int]
    closing_balances: dict[str, int]
