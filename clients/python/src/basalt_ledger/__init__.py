"""Light client of the Basalt ledger. It trusts only the genesis."""

from .client import Client
from .errors import (
    BasaltError,
    NotAcceptedError,
    OutcomeUnknownError,
    PaymentConflictError,
    ProofError,
    RejectedError,
    UnavailableError,
)
from .events import BlockEvents
from .genesis import Genesis
from .node import Endpoint
from .payment_ids import create_payment_id, format_payment_id, parse_payment_id
from .proofs import Account, ProofVerifier
from .receipts import PaymentStatus, Period, Receipt
from .transactions import (
    Attempt,
    OpenAccount,
    RotateKey,
    SigningKey,
    Transaction,
    Transfer,
    format_account_id,
    parse_account_id,
)

__all__ = [
    "Account",
    "Attempt",
    "BasaltError",
    "BlockEvents",
    "Client",
    "Endpoint",
    "Genesis",
    "NotAcceptedError",
    "OpenAccount",
    "OutcomeUnknownError",
    "PaymentConflictError",
    "PaymentStatus",
    "Period",
    "ProofError",
    "ProofVerifier",
    "Receipt",
    "RejectedError",
    "RotateKey",
    "SigningKey",
    "Transaction",
    "Transfer",
    "UnavailableError",
    "create_payment_id",
    "format_account_id",
    "format_payment_id",
    "parse_account_id",
    "parse_payment_id",
]
