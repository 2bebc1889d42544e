"""Light client of the Basalt ledger. It trusts only the genesis."""

from .client import Client
from .errors import (
    BasaltError,
    NotAcceptedError,
    OutcomeUnknownError,
    ProofError,
    RejectedError,
    UnavailableError,
)
from .genesis import Genesis
from .proofs import Account, ProofVerifier, Receipt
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
    "Client",
    "Genesis",
    "NotAcceptedError",
    "OpenAccount",
    "OutcomeUnknownError",
    "ProofError",
    "ProofVerifier",
    "Receipt",
    "RejectedError",
    "RotateKey",
    "SigningKey",
    "Transaction",
    "Transfer",
    "UnavailableError",
    "format_account_id",
    "parse_account_id",
]
