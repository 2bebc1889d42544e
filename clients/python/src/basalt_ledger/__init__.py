"""Light client of the Basalt ledger: a binding of the Rust SDK. It trusts only the genesis."""

from ._native import Genesis, format_account_id, parse_account_id
from .base_client import Endpoint
from .client import AsyncClient, Client
from .errors import (
    BasaltError,
    ChainRestartedError,
    NotAcceptedError,
    OutcomeUnknownError,
    PaymentConflictError,
    ProofError,
    RejectedError,
    UnavailableError,
)
from .events import BlockEvents
from .exchange import AccountGroup, CoSignedOrder, OrderStatus, Quote
from .keys import KeySet, KeySetSigner, Signer, SigningKey
from .payment_ids import create_payment_id, format_payment_id, parse_payment_id
from .proofs import ProofVerifier
from .proposals import Proposal
from .receipts import Account, PaymentStatus, Period, Receipt, Recovery
from .transactions import (
    Attempt,
    ChangeAccount,
    Hold,
    Leg,
    OpenAccount,
    OpenHold,
    Payment,
    Release,
    RotateKey,
    Settlement,
    Transaction,
    Transfer,
)

__all__ = [
    "Account",
    "AccountGroup",
    "AsyncClient",
    "Attempt",
    "BasaltError",
    "BlockEvents",
    "ChainRestartedError",
    "ChangeAccount",
    "Client",
    "CoSignedOrder",
    "Endpoint",
    "Genesis",
    "Hold",
    "KeySet",
    "KeySetSigner",
    "Leg",
    "NotAcceptedError",
    "OpenAccount",
    "OpenHold",
    "OrderStatus",
    "OutcomeUnknownError",
    "Payment",
    "PaymentConflictError",
    "PaymentStatus",
    "Period",
    "ProofError",
    "ProofVerifier",
    "Proposal",
    "Quote",
    "Receipt",
    "Recovery",
    "RejectedError",
    "Release",
    "RotateKey",
    "Settlement",
    "Signer",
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
