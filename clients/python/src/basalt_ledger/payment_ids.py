"""Payment ids: 128 bits, of which the first 48 are the creation time in milliseconds."""

import secrets
from uuid import UUID

from . import _native


def create_payment_id(created_ms: int, random_bytes: bytes | None = None) -> UUID:
    """Return a UUIDv7. Its version and variant replace 6 bits of the 10 `random_bytes`."""
    return UUID(_native.create_payment_id(created_ms, random_bytes or secrets.token_bytes(10)))


def get_created_ms(payment_id: UUID) -> int:
    """Return the Unix time at which the window of `payment_id` starts."""
    return _native.get_created_ms(str(payment_id))


def format_payment_id(payment_id: UUID, sender: str) -> str:
    """Append a period and the check digits of `sender` and the id, for a person to copy."""
    return _native.format_payment_id(str(payment_id), sender)


def parse_payment_id(payment_id: UUID | str, sender: str | None = None) -> UUID:
    """Accept a UUID, or the text of a UUID or ULID with optional check digits of `sender`."""
    return UUID(_native.parse_payment_id(str(payment_id), sender))
