"""Errors, classified by what they imply for a payment."""

import json
import os
from typing import Any

from .receipts import Receipt, parse_receipt


class BasaltError(Exception):
    """Base class of this package's errors."""


class RejectedError(BasaltError):
    """The operation had no effect, and repeating it unchanged is expected to fail again."""

    def __init__(self, message: str, receipt: Receipt | None = None) -> None:
        super().__init__(message)
        self.receipt = receipt
        """The proved decline, or the transaction that has used the payment id."""


class PaymentConflictError(RejectedError):
    """The sender has used the payment id with other terms, which `receipt` has."""


class NotAcceptedError(BasaltError):
    """The attempt is proved never to execute. Prepare a new one, with the same payment id."""


class OutcomeUnknownError(BasaltError):
    """The transaction may have executed. Submit the same attempt or payment id again."""

    code: str | None = None
    """A node's last error code. `unauthenticated` and `forbidden` need another token first."""
    is_temporary: bool = True
    """False only if every node has answered `forbidden`."""


class UnavailableError(BasaltError):
    """No node gave a valid answer to a read."""

    code: str | None = None
    """The most specific error code that a node gave, such as `not_retained`."""
    is_temporary: bool = True
    """Whether that cause may end by itself."""
    missing_heights: range | None = None
    """The heights that a node has named with the code `not_retained`."""


class ChainRestartedError(BasaltError):
    """The chain has restarted from a backup, so answers about later heights may be untrue."""

    height: int = 0
    """The last height that the restarted chain has kept."""


class ProofError(BasaltError):
    """A saved receipt is malformed or fails verification."""


def create_error(failure: dict[str, Any]) -> Exception:
    """Return the exception for a `Failure` of the extension."""
    message = failure["message"]
    match failure["kind"]:
        case "rejected" | "payment_conflict" as kind:
            error_type = RejectedError if kind == "rejected" else PaymentConflictError
            return error_type(message, failure["receipt"] and parse_receipt(failure["receipt"]))
        case "unavailable":
            error = UnavailableError(message)
            error.code, error.is_temporary = failure["code"], failure["is_temporary"]
            if heights := failure["missing_heights"]:
                error.missing_heights = range(heights["first"], heights["last"] + 1)
            return error
        case "chain_restarted":
            restart = ChainRestartedError(message)
            restart.height = failure["height"]
            return restart
        case "not_accepted":
            return NotAcceptedError(message)
        case "proof":
            return ProofError(message)
        case "file":
            return OSError(failure["errno"], os.strerror(failure["errno"]), failure["path"])
        case "value":
            return ValueError(message)
    unknown_outcome = OutcomeUnknownError(message)
    unknown_outcome.code = failure.get("code")
    unknown_outcome.is_temporary = failure.get("is_temporary", True)
    return unknown_outcome


def parse_error(text: str) -> Exception:
    """Like `create_error`, from JSON. The extension calls it."""
    return create_error(json.loads(text))
