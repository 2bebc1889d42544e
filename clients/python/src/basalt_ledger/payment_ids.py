"""Payment ids: 128 bits, of which the first 48 are the creation time in milliseconds."""

import re
import secrets
from uuid import UUID

from blake3 import blake3

from .keys import quote_input

CHECK_DIGIT_COUNT = 8
# Release 0.2.0 printed this many check digits, which cover only the id.
ID_ONLY_CHECK_DIGIT_COUNT = 6
ULID_DIGITS = str.maketrans("ABCDEFGHJKMNPQRSTVWXYZ", "abcdefghijklmnopqrstuv")


def create_payment_id(created_ms: int, random_bytes: bytes | None = None) -> UUID:
    """Return a UUIDv7. Its version and variant replace 6 bits of the 10 `random_bytes`."""
    fields = bytearray(created_ms.to_bytes(6) + (random_bytes or secrets.token_bytes(10)))
    fields[6], fields[8] = fields[6] & 0x0F | 0x70, fields[8] & 0x3F | 0x80
    return UUID(bytes=bytes(fields))


def get_created_ms(payment_id: UUID) -> int:
    return payment_id.int >> 80


def derive_successor_id(payment_id: UUID, window_ms: int) -> UUID:
    """Return the id whose window starts where that of `payment_id` ends.

    It keeps the last two bytes, which select the registrar of an opening.
    """
    random_bytes = blake3(payment_id.bytes).digest(8) + payment_id.bytes[-2:]
    return create_payment_id(get_created_ms(payment_id) + window_ms, random_bytes)


def format_payment_id(payment_id: UUID, sender: str | None = None) -> str:
    """Append a period and the check digits of `sender` and the id, for a person to copy.

    Without `sender` they cover only the id, and no look-up reports that id as unused.
    """
    text = f"{sender.upper()} {payment_id}" if sender else str(payment_id)
    digit_count = CHECK_DIGIT_COUNT if sender else ID_ONLY_CHECK_DIGIT_COUNT
    return f"{payment_id}.{blake3(text.encode()).hexdigest()[:digit_count]}"


def has_id_only_digits(payment_id: UUID | str) -> bool:
    """Return whether `payment_id` has check digits that do not cover its sender."""
    return len(str(payment_id).partition(".")[2]) == ID_ONLY_CHECK_DIGIT_COUNT


def parse_payment_id(payment_id: UUID | str, sender: str | None = None) -> UUID:
    """Accept a UUID, or the text of a UUID or ULID with optional check digits of `sender`."""
    if isinstance(payment_id, UUID):
        return payment_id
    text, period, check_digits = payment_id.partition(".")
    try:
        is_ulid = re.fullmatch("[0-7][0-9A-HJKMNP-TV-Z]{25}", text.upper())
        parsed = UUID(int=int(text.upper().translate(ULID_DIGITS), 32)) if is_ulid else UUID(text)
    except ValueError:
        raise ValueError(
            f"payment_id is {quote_input(payment_id)}, expected a UUIDv7 or ULID"
        ) from None
    valid_texts = (format_payment_id(parsed, sender), format_payment_id(parsed))
    if period and f"{parsed}.{check_digits.lower()}" not in valid_texts:
        message = f"the check digits of payment_id {payment_id} do not match sender {sender}"
        raise ValueError(f"{message}; check the id and the sender")
    return parsed
