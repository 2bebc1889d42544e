"""Reads the SQLite journals of examples/payout.py from releases 0.1.0 and 0.2.0."""

import sqlite3
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from uuid import UUID

from blake3 import blake3

from .client import Client
from .errors import NotAcceptedError, RejectedError
from .keys import quote_input
from .payment_ids import get_created_ms
from .payout_files import REFUSED_CONTROL
from .payout_ids import DERIVED_NAME_PREFIX, Row
from .receipts import Receipt
from .transactions import Attempt

PAID_STATES = ("credited", "paid_by_another_run")


def settle_journal(
    client: Client, path: Path, sender: str, rows: Sequence[Row], from_time_ms: int = 0
) -> tuple[str, list[Row]]:
    """Record the outcomes of the open attempts. Return a name for the payout and its unpaid rows.

    A row that was paid before `from_time_ms` is refused, because it may belong to another payout.
    """
    with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True)) as journal:
        journal.executescript("""PRAGMA locking_mode = EXCLUSIVE;
            CREATE TABLE IF NOT EXISTS payment_ids
                (reference TEXT PRIMARY KEY, payment_id, is_repeat);""")
        path.chmod(path.stat().st_mode & ~0o007)
        terms = dict(journal.execute("SELECT reference, terms FROM payments ORDER BY reference"))
        row_terms = {_replace_controls(reference): text for reference, text in terms.items()}
        for transfer, _ in rows:
            expected = f"{transfer.amount} {transfer.currency} from {sender} to {transfer.to}"
            expected += f" on chain {client.genesis.chain_id.hex()}"
            if row_terms.get(transfer.reference, expected) != expected:
                raise ValueError(
                    f"payment {quote_input(transfer.reference)} differs from the journal"
                )
        if len({row.transfer.reference for row in rows}) < len(rows):
            raise ValueError("the references are not unique, as the journal requires")
        _settle_attempts(client, journal)
        query = """SELECT reference, state, payment_id
            FROM payments LEFT JOIN payment_ids USING (reference)"""
        paid_times_ms = {
            _replace_controls(reference): get_created_ms(UUID(payment_id)) if payment_id else 0
            for reference, state, payment_id in journal.execute(query)
            if state in PAID_STATES
        }
    for transfer, _ in rows:
        if paid_times_ms.get(transfer.reference, from_time_ms) < from_time_ms:
            advice = "a new payment needs a new payout and a reference of its own"
            raise ValueError(
                f"{quote_input(transfer.reference)} was paid before the date; {advice}"
            )
    name = DERIVED_NAME_PREFIX + blake3(repr(terms).encode()).hexdigest(16)
    return name, [row for row in rows if row.transfer.reference not in paid_times_ms]


def _replace_controls(reference: str) -> str:
    """Earlier releases accepted control characters, for which a file must now have spaces."""
    return REFUSED_CONTROL.sub(" ", reference.replace("\r\n", "\n")).strip()


def _settle_attempts(client: Client, journal: sqlite3.Connection) -> None:
    query = "SELECT reference, attempt FROM payments WHERE state = 'unknown'"
    attempts = {reference: Attempt.from_json(text) for reference, text in journal.execute(query)}
    # No payment id protects an attempt with a nonce, so it must expire before it is sent again.
    heights = [attempt.expiry_height for attempt in attempts.values() if not attempt.payment_id]
    client.wait_for_height(max(heights, default=0))
    results = client.submit_attempts(list(attempts.values()))
    for reference, result in zip(attempts, results, strict=True):
        if not isinstance(result, Receipt | RejectedError | NotAcceptedError):
            raise result
        state = "credited" if isinstance(result, Receipt) else "not_sent"
        journal.execute("UPDATE payments SET state = ? WHERE reference = ?", [state, reference])
    journal.commit()
