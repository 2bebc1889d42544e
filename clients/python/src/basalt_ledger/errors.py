"""Errors, classified by what they imply for a payment."""


class BasaltError(Exception):
    """Base class of this package's errors."""


class RejectedError(BasaltError):
    """The operation had no effect, and repeating it unchanged is expected to fail again."""


class NotAcceptedError(BasaltError):
    """The attempt is proved never to execute. Preparing a new one is safe."""


class OutcomeUnknownError(BasaltError):
    """The attempt may have executed. Submit the same attempt again; do not prepare a new one."""


class UnavailableError(BasaltError):
    """No node gave a valid answer to a read."""


class ProofError(BasaltError):
    """A response is malformed or fails verification."""
