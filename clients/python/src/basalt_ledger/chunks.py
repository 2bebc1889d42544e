"""Decoding of chunk bodies."""

from .encoding import HASH_BYTES, Reader

PUBLIC_KEY_BYTES = 32
SIGNATURE_BYTES = 64


def decode_applied_transfers(body: bytes) -> dict[bytes, int]:
    """Map the encoding of each applied transfer in `body` to its recipient's account number."""
    reader = Reader(body)
    for _ in range(reader.read_integer(4)):
        reader.skip_varints(3)
        reader.skip_varints(3 * reader.read_integer(4))
        reader.read_bytes(HASH_BYTES)
    transactions = [_read_transaction(reader) for _ in range(reader.read_integer(4))]
    _outcome_count, recipients = reader.read_integer(4), {}
    for encoded, recipient in transactions:
        if reader.read_integer(1) != 0:
            reader.skip_varints(1)  # The opened account or the decline reason.
        elif recipient is not None:
            recipients[encoded] = recipient
    reader.check_end()
    return recipients


def _read_transaction(reader: Reader) -> tuple[bytes, int | None]:
    """Return the unsigned encoding of the next transaction, and the recipient of a transfer."""
    start, recipient = reader.offset, None
    reader.skip_varints(3)
    if reader.read_integer(1) == 0:
        recipient = reader.read_varint()
        reader.skip_varints(2)
        reader.read_bytes(reader.read_integer(1))
    else:
        reader.read_bytes(PUBLIC_KEY_BYTES)
    encoded = reader.data[start : reader.offset]
    reader.read_bytes(SIGNATURE_BYTES)
    return encoded, recipient
