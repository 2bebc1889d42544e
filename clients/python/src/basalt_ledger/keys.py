"""Key files, and the checks of keys before they are used."""

import os
import re
import secrets
from pathlib import Path
from time import monotonic

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

SECRET_KEY_PREFIX = "basalt-secret-key-2:"
PUBLIC_KEY_PREFIX = "basalt-public-key:"
# Fewer digits leave at least 100 bits of a key unknown. A UUID has 32.
MIN_REDACTED_DIGITS = 40
TRANSACTION_ID_DIGITS = 104
CHECK_DIGIT_COUNT = 8
MAX_CHECKED_KEYS = 65_536
RECHECK_INTERVAL_SECONDS = 1.0
FIELD_PRIME = (1 << 255) - 19
GROUP_ORDER = (1 << 252) + 27742317777372353535851937790883648493
# A valid X25519 scalar that is 0 modulo the cofactor and -1 modulo the group's order.
_NEGATING_SCALAR = X25519PrivateKey.from_private_bytes((5 * GROUP_ORDER - 1).to_bytes(32, "little"))


def redact_secret_keys(text: str) -> str:
    """Replace whatever may be the digits of a secret key, with or without its prefix."""
    return re.sub(
        f"[0-9a-fA-F]{{{MIN_REDACTED_DIGITS},}}",
        lambda match: match[0] if len(match[0]) == TRANSACTION_ID_DIGITS else "<redacted>",
        text,
    )


def has_secret_key_prefix(text: str) -> bool:
    """Return whether `text` has the prefix in any letter case, even without its first word."""
    return SECRET_KEY_PREFIX.removeprefix("basalt-") in text.lower()


def has_unmarked_key(text: str) -> bool:
    """Return whether `text` has as many hexadecimal digits in a row as a secret key."""
    return any(len(run) == 64 for run in re.findall("[0-9a-fA-F]+", text))


def quote_input(value: object) -> str:
    """Return the representation of a caller's `value` for an error message."""
    return redact_secret_keys(repr(value))


def read_file(path: str | Path) -> bytes:
    """Return the file's content. An `OSError` omits a secret key that was passed as `path`."""
    try:
        return Path(path).read_bytes()
    except OSError as error:
        error.filename = redact_secret_keys(str(path))
        raise


def has_prime_order(public_key: bytes) -> bool:
    """Return True for the public key of every secret key, but for only 1 in 16 random values."""
    y = int.from_bytes(public_key, "little") % (1 << 255)
    try:
        u = ((1 + y) * pow(1 - y, -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(32, "little")
        return _NEGATING_SCALAR.exchange(X25519PublicKey.from_public_bytes(u)) == u
    except ValueError:  # The point has small order.
        return False


def generate_seed() -> bytes:
    """Return a random secret key that nodes and SDKs refuse in place of a public key."""
    while has_prime_order(seed := secrets.token_bytes(32)):
        pass
    return seed


def format_public_key(public_key: bytes) -> str:
    """Return the text of `basalt key show`, which has check digits, for a person to copy."""
    check_digits = blake3(public_key).hexdigest()[:CHECK_DIGIT_COUNT]
    return f"{PUBLIC_KEY_PREFIX}{public_key.hex()}.{check_digits}"


def parse_public_key(text: str) -> bytes:
    """Parse the output of `basalt key show`. Digits alone are refused: they may be a secret key."""
    match = re.fullmatch(rf"{PUBLIC_KEY_PREFIX}([0-9a-fA-F]{{64}})\.\w+", text.strip())
    if not match:
        expected = f"{PUBLIC_KEY_PREFIX}, 64 digits, a period and {CHECK_DIGIT_COUNT} check digits"
        raise ValueError(f"text is no public key, expected {expected}")
    public_key = bytes.fromhex(match[1])
    if format_public_key(public_key) != match[0].lower() or not has_prime_order(public_key):
        raise ValueError("text is no public key; it is mistyped, or it is a secret key")
    return public_key


class AmbiguousPublicKey(bytes):
    """The public key of a file that may itself hold a public key, and so no secret."""


def create_key_file(path: str | Path, seed: bytes) -> None:
    """Create and sync a file with mode 0600. Raises `FileExistsError` instead of overwriting."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
        print(SECRET_KEY_PREFIX + seed.hex(), file=file, flush=True)
        os.fsync(file)
    directory = os.open(Path(path).parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def read_key_file(path: str | Path) -> tuple[bytes, bool]:
    """Return the seed, and whether it may be a public key. Releases up to 0.2.0 wrote no prefix."""
    pattern = f"({SECRET_KEY_PREFIX})?([0-9a-fA-F]{{64}})"
    if re.fullmatch(pattern, str(path).strip()) and not Path(path).exists():
        raise ValueError("path is a key, expected the path of a secret key file")
    if not (match := re.fullmatch(pattern.encode(), read_file(path).strip())):
        raise ValueError(f"{path}: expected a secret key file from `basalt key generate`")
    seed = bytes.fromhex(match[2].decode())
    return seed, not match[1] and has_prime_order(seed)


class KeyChecks:
    """Decides when a sender's key is compared with its account before signing.

    That happens at its first use, after a sign that it was replaced, and otherwise for one
    payment in each interval, which bounds the cost for a client of many senders.
    """

    def __init__(self) -> None:
        self._keys_by_sender: dict[str, bytes] = {}
        self._next_repeat_at = 0.0

    def is_due(self, sender: str, public_key: bytes) -> bool:
        if self._keys_by_sender.get(sender) != public_key:
            return True
        if is_due := monotonic() >= self._next_repeat_at:
            self._next_repeat_at = monotonic() + RECHECK_INTERVAL_SECONDS
        return is_due

    def add_key(self, sender: str, public_key: bytes) -> None:
        if len(self._keys_by_sender) >= MAX_CHECKED_KEYS:
            self._keys_by_sender.clear()
        self._keys_by_sender[sender] = public_key

    def remove_key(self, sender: str) -> None:
        self._keys_by_sender.pop(sender, None)
