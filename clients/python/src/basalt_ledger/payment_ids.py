"""Payment ids: 128 bits, of which the first 48 are the creation time in milliseconds."""

import re
import secrets
from uuid import UUID

from blake3 import blake3

CHECK_DIGIT_COUNT = 6
ULID_DIGITS = str.maketrans("ABCDEFGHJKMNPQRSTVWXYZ", "abcdefghijklmnopqrstuv")


def create_payment_id(created_ms: int, random_bytes: bytes | None = None) -> UUID:
    """Return a UUIDv7. Its version and variant replace 6 bits of the 10 `random_bytes`."""
    fields = bytearray(created_ms.to_bytes(6) + (random_bytes or secrets.token_bytes(10)))
    fields[6], fields[8] = fields[6] & 0x0F | 0x70, fields[8] & 0x3F | 0x80
    return UUID(bytes=bytes(fields))


def get_created_ms(payment_id: UUID) -> int:
    return payment_id.int >> 80


def format_payment_id(payment_id: UUID) -> str:
    """Append a period and check digits, as the wallet does, for an id that a person will copy."""
    return f"{payment_id}.{blake3(str(payment_id).encode()).hexdigest()[:CHECK_DIGIT_COUNT]}"


def parse_payment_id(payment_id: UUID | str) -> UUID:
    """Accept a UUID, or the text of a UUID or ULID with optional check digits."""
    if isinstance(payment_id, UUID):
        return payment_id
    text, period, check_digits = payment_id.partition(".")
    try:
        is_ulid = re.fullmatch("[0-7][0-9A-HJKMNP-TV-Z]{25}", text.upper())
        parsed = UUID(int=int(text.upper().translate(ULID_DIGITS), 32)) if is_ulid else UUID(text)
    except ValueError:
        raise ValueError(f"payment_id is {payment_id!r}, expected a UUIDv7 or ULID") from None
    if period and format_payment_id(parsed) != f"{parsed}.{check_digits.lower()}":
        raise ValueError(f"the check digits of payment_id {payment_id} do not match; check the id")
    return parsed
