"""The checks of a sender's key and of an operation that need no submission."""

import asyncio
from contextlib import suppress

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .errors import RejectedError, UnavailableError
from .genesis import Genesis
from .keys import FIELD_PRIME
from .node_pool import HEDGE_DELAY_SECONDS, apply_deadline
from .session import Session
from .transactions import (
    SIGNATURE_PREFIX,
    Attempt,
    OpenAccount,
    Transaction,
    Transfer,
    parse_transaction_id,
)

CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME


async def check_sender_key(session: Session, sender: str, public_key: bytes) -> None:
    """Read a recent head, and raise `RejectedError` if `public_key` does not control `sender`.

    The account is read at the same time as the head, and is not required. It reveals a wrong key
    before anything is signed; afterward, only the expiry proves that the signature has no effect.
    """

    async def is_key_suspect() -> bool:
        with apply_deadline(HEDGE_DELAY_SECONDS), suppress(UnavailableError):
            account = await session.fetch_account(sender)
            return account is None or account.public_key != public_key
        return False

    head_refresh = session.refresh_head(requires_barrier=False)
    if (await asyncio.gather(is_key_suspect(), head_refresh))[0]:
        await session.refresh_head(requires_barrier=True)
        if (account := await session.fetch_account(sender)) is None:
            raise RejectedError(f"account {sender} has not been opened")
        if account.public_key != public_key:
            expected = f"account {sender} has {account.public_key.hex()}"
            raise RejectedError(
                f"the signing key has public key {public_key.hex()}, but {expected}"
            )


async def has_wrong_signature(session: Session, attempt: Attempt) -> bool:
    """Return whether the sender is proved to be unopened, or to have another key."""
    if (account := await session.fetch_account(attempt.sender)) is None:
        return True
    message = SIGNATURE_PREFIX + parse_transaction_id(attempt.id)[2]
    with suppress(InvalidSignature):
        key = Ed25519PublicKey.from_public_bytes(account.public_key)
        key.verify(bytes.fromhex(attempt.signature_hex), message)
        return False
    return True


def find_rule_violation(genesis: Genesis, transaction: Transaction) -> str | None:
    """Return why `transaction` is invalid in every state of the ledger, if it is."""
    if isinstance(transaction.operation, Transfer):
        return None
    registrar = genesis.get_registrar_account(genesis.get_shard(transaction.sender))
    if isinstance(transaction.operation, OpenAccount) and transaction.sender != registrar:
        return f"the sender of an opening is {transaction.sender}, expected {registrar}"
    y = int.from_bytes(transaction.operation.public_key, "little") % (1 << 255) % FIELD_PRIME
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME)
    # x is 0 at the orders 1 and 2, y is 0 at order 4, and doubling gives y = 0 at order 8.
    has_small_order = x_squared * y * (x_squared + y * y) % FIELD_PRIME == 0
    if has_small_order or pow(x_squared, FIELD_PRIME // 2, FIELD_PRIME) != 1:
        return "public_key is not a curve point, or has small order"
    return None
