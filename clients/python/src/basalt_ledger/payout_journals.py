"""Reads the SQLite journals of examples/payout.py from releases 0.1.0 and 0.2.0."""

import sqlite3
from collections.abc import Collection, Sequence
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple
from uuid import UUID

from blake3 import blake3

from .client import Client
from .errors import NotAcceptedError, OutcomeUnknownError, RejectedError, UnavailableError
from .keys import quote_input
from .payment_ids import get_created_ms
from .payout_history import Debit
from .payout_ids import DERIVED_NAME_PREFIX, JOURNAL_SEPARATOR, Row, normalize_reference
from .receipts import Receipt
from .transactions import Attempt, Transfer

PAID_STATES = ("credited", "paid_by_another_run")


class _Record(NamedTuple):
    """What a journal has about a paid row."""

    state: str
    attempt: str | None
    payment_id: UUID | None


def settle_journal(
    client: Client,
    path: Path,
    sender: str,
    rows: Sequence[Row],
    from_time_ms: int = 0,
    *,
    accept_earlier_run: bool = False,
) -> tuple[str, list[Row]]:
    """Record the outcomes of the open attempts. Return a name for the payout and its unpaid rows.

    A row that was paid before `from_time_ms` is refused, because it may belong to another payout.
    So is one that the journal records as paid, unless the chain proves that.

    Journals with equal rows share their locks and find each other's payments, but each accepts only
    its own. `accept_earlier_run` selects the ids of release 0.3.0, which identify no journal.
    """
    with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True)) as journal:
        journal.executescript("""PRAGMA locking_mode = EXCLUSIVE;
            CREATE TABLE IF NOT EXISTS payment_ids
                (reference TEXT PRIMARY KEY, payment_id, is_repeat);""")
        path.chmod(path.stat().st_mode & ~0o007)
        terms = dict(journal.execute("SELECT reference, terms FROM payments ORDER BY reference"))
        row_terms = {normalize_reference(reference): text for reference, text in terms.items()}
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
        query = """SELECT reference, state, attempt, payment_id
            FROM payments LEFT JOIN payment_ids USING (reference)"""
        records = {
            normalize_reference(reference): _Record(state, attempt, payment_id and UUID(payment_id))
            for reference, state, attempt, payment_id in journal.execute(query)
            if state in PAID_STATES
        }
        # Releases from 0.3.0 on change none of these columns.
        query = """SELECT reference, attempt, payment_id, is_repeat
            FROM payments LEFT JOIN payment_ids USING (reference) ORDER BY reference"""
        identity = repr((from_time_ms, journal.execute(query).fetchall()))
    paid = {
        row.transfer: records[text] for row in rows if (text := row.transfer.reference) in records
    }
    _check_date(paid, from_time_ms)
    _prove_credits(client, sender, paid)
    name = DERIVED_NAME_PREFIX + blake3(repr(terms).encode()).hexdigest(16)
    if not accept_earlier_run:
        name += JOURNAL_SEPARATOR + blake3(identity.encode()).hexdigest(16)
    return name, [row for row in rows if row.transfer not in paid]


def _check_date(paid: dict[Transfer, _Record], from_time_ms: int) -> None:
    """Raise `ValueError` if a payment precedes `from_time_ms`, and name those that do not.

    Release 0.2.0 replaced the records of recurring references only as it sent their rows.
    """
    earlier: list[str] = []
    later: list[str] = []
    for transfer, (_, _, payment_id) in paid.items():
        is_earlier = (get_created_ms(payment_id) if payment_id else 0) < from_time_ms
        (earlier if is_earlier else later).append(transfer.reference)
    if earlier:
        advice = "a new payment needs a new payout and a reference of its own"
        if later:
            advice += f". Omit the rows that were paid since the date: {quote_input(later)}"
        raise ValueError(f"{quote_input(earlier[0])} was paid before the date; {advice}")


def _prove_credits(client: Client, sender: str, paid: dict[Transfer, _Record]) -> None:
    """Raise `ValueError` unless the chain has each payment, which a restore may have undone."""
    payment_ids = [record.payment_id for record in paid.values() if record.payment_id]
    statuses = dict(zip(payment_ids, client.get_payments(sender, payment_ids), strict=True))
    # Release 0.2.0 recorded no id for a payment of 0.1.0 that it found in the statement.
    adopted = {
        transfer
        for transfer, record in paid.items()
        if record.state == "paid_by_another_run" and not record.payment_id
    }
    adopted_ids: dict[Transfer, str] | None = None
    for transfer, (_, attempt, payment_id) in paid.items():
        receipt, cause = statuses[payment_id].receipt if payment_id else None, ""
        try:
            if transfer in adopted:
                adopted_ids = adopted_ids or _find_nonce_debits(client, sender, adopted)
                if transfer in adopted_ids:
                    receipt = client.get_receipt(adopted_ids[transfer])
            elif attempt and not payment_id:
                receipt = client.get_receipt(Attempt.from_json(attempt).id)
        except (OutcomeUnknownError, UnavailableError) as error:
            cause = f" ({error})"
        is_credited = receipt and (receipt.state, receipt.sender) == ("credited", sender.upper())
        operation = receipt.operation if receipt and is_credited else None
        if not isinstance(operation, Transfer) or transfer != replace(
            operation, reference=transfer.reference
        ):
            raise ValueError(
                f"the journal records {transfer} as paid, but no node proves that{cause}. If "
                "history is pruned, use an archive. After a restore from a backup, pay the rows "
                "that the sender's statement lacks under a new --payout-id, without the journal"
            )


def _find_nonce_debits(
    client: Client, sender: str, transfers: Collection[Transfer]
) -> dict[Transfer, str]:
    """Return the id of the latest debit without a payment id that equals each of `transfers`."""
    ids: dict[Transfer, str] = {}
    for entry in client.iter_statement(sender):
        if entry["direction"] == "debit" and not (debit := Debit.from_entry(entry)).payment_id:
            reference = normalize_reference(debit.transfer.reference)
            if (transfer := replace(debit.transfer, reference=reference)) in transfers:
                ids.setdefault(transfer, debit.id)
            if len(ids) == len(transfers):
                break
    return ids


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
