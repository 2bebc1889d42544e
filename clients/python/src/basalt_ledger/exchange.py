"""Quotes, the orders of a co-signer, and account groups."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from decimal import Decimal
from typing import Literal, Self, cast
from uuid import UUID

from . import _native
from ._native import Genesis, parse_account_id
from .receipts import Receipt
from .transactions import Hold, Payment, format_operation, get_operation_argument, parse_operation


@dataclass(frozen=True, kw_only=True)
class Quote:
    """A provider's offer to take one currency from `sender` and pay another to `recipient`.

    The provider agrees to it by co-signing its payment. Amounts are in minor units.
    """

    sender: str
    recipient: str
    provider: str
    """The provider's member on the shard of `sender`."""
    source_currency: str
    source_amount: int
    target_currency: str
    rate: Decimal | str
    """Major units of `target_currency` for one of `source_currency`, with at most 38 significant
    digits. The result is rounded down."""
    valid_until_ms: int
    """In the chain's time. The payment must execute five block intervals earlier."""
    fee: int = 0
    """In `source_currency`. The sender pays it in addition to `source_amount`."""
    fee_account: str | None = None
    """By default the provider."""
    reference: str = ""

    def to_payment(self, genesis: Genesis) -> Payment:
        """Return the payment. Leg 0 pays the provider, leg 1 the recipient, and leg 2 any fee."""
        if not isinstance(self.rate, Decimal | str):
            raise ValueError(f"rate is {self.rate!r}, expected a Decimal or a str")
        for name in ("source_amount", "fee", "valid_until_ms"):
            value = getattr(self, name)
            if type(value) is not int or not 0 <= value < 2**63:
                raise ValueError(f"{name} is {value!r}, expected an int from 0 to 2^63 - 1")
        rate = f"{self.rate:f}" if isinstance(self.rate, Decimal) else self.rate
        return cast(
            Payment, parse_operation(json.loads(_native.build_exchange(genesis, self, rate)))
        )


@dataclass(frozen=True)
class CoSignedOrder:
    """What a co-signer has agreed to. Persist it before signing.

    The ledger executes one transaction for each sender and payment id. That is a co-signer's only
    protection from paying twice, so an order gets another id only through `renew_order`.
    """

    sender: str
    payment_id: UUID
    payment: Payment | Hold

    def to_json(self) -> str:
        payment = format_operation(self.payment)
        return json.dumps(
            {"sender": self.sender, "payment_id": str(self.payment_id), "payment": payment}
        )

    @classmethod
    def from_json(cls, text: str) -> Self:
        fields = json.loads(text)
        payment = cast(Payment | Hold, parse_operation(fields["payment"]))
        return cls(fields["sender"], UUID(fields["payment_id"]), payment)


def get_order_argument(order: CoSignedOrder) -> tuple[str, str, tuple[str, bytes | None]]:
    return order.sender, str(order.payment_id), get_operation_argument(order.payment)


@dataclass(frozen=True)
class OrderStatus:
    """What is proved about a `CoSignedOrder`.

    `open`: it may still execute. `paid`: all legs are debited, or reserved for a hold.
    `unpaid`: no leg has applied, and none ever will.
    """

    state: Literal["open", "paid", "unpaid"]
    receipt: Receipt | None = None
    """The transaction that has used the payment id. It may be declined, or have other terms."""


@dataclass(frozen=True, init=False)
class AccountGroup:
    """One account on each shard. A transaction debits only accounts of its sender's shard."""

    members: tuple[str, ...]
    """In the order of their shards."""

    def __init__(self, genesis: Genesis, members: Iterable[str]) -> None:
        object.__setattr__(self, "members", tuple(_native.sort_group(genesis, list(members))))

    def select_member(self, sender: str) -> str:
        """Return the member that a transaction of `sender` can debit."""
        return self.members[parse_account_id(sender) % len(self.members)]
