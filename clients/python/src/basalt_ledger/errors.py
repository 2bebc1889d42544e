"""Errors, classified by what they imply for a payment."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .receipts import Receipt

# The built-in errors that result from JSON of an unexpected shape.
SHAPE_ERRORS = (ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError)


class BasaltError(Exception):
    """Base class of this package's errors."""


class RejectedError(BasaltError):
    """The operation had no effect, and repeating it unchanged is expected to fail again."""

    def __init__(self, message: str, receipt: "Receipt | None" = None) -> None:
        super().__init__(message)
        self.receipt = receipt
        """The proved decline, or the transaction that has used the payment id."""


class PaymentConflictError(RejectedError):
    """The sender has used the payment id with other terms, which `receipt` has."""


class NotAcceptedError(BasaltError):
    """The attempt is proved never to execute. Prepare a new one, with the same payment id."""


class OutcomeUnknownError(BasaltError):
    """The transaction may have executed. Submit the same attempt or payment id again."""


class UnavailableError(BasaltError):
    """No node gave a valid answer to a read."""

    code: str | None = None
    """The most specific error code that a node gave, such as `not_retained`."""
    is_temporary: bool = True
    """Whether any of the causes may end by itself."""
    missing_heights: range | None = None
    """The heights that a node has named with the code `not_retained`."""


class ProofError(BasaltError):
    """A response or a saved receipt is malformed or fails verification."""
