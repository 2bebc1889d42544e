"""Pay each row of a CSV file (to,amount,currency,reference) once, however often it is run.

The reference identifies a row in the journal, which has each attempt before it is sent. Rows get
the same payment ids as in `basalt payout`, so the ledger excludes concurrent runs of either
program. The sender's statement shows what earlier runs without this journal paid.
"""

import argparse
import sqlite3
import sys
from dataclasses import dataclass
from datetime import UTC, date, datetime, time
from pathlib import Path
from uuid import UUID

from basalt_ledger import (
    Attempt,
    BasaltError,
    Client,
    NotAcceptedError,
    PaymentConflictError,
    Receipt,
    RejectedError,
    SigningKey,
    Transfer,
)
from basalt_ledger.payment_ids import get_created_ms
from basalt_ledger.payouts import BATCH_SIZE, PayoutPlanner, read_transfers

PAID_STATES = ("credited", "paid_by_another_run")
MAX_IDLE_ROUNDS = 3
SCHEMA = """
    PRAGMA locking_mode = EXCLUSIVE;  -- The lock lasts until exit, which excludes a second run.
    PRAGMA synchronous = EXTRA;
    BEGIN EXCLUSIVE;
    CREATE TABLE IF NOT EXISTS payments (reference TEXT PRIMARY KEY, terms, attempt, state);
    CREATE TABLE IF NOT EXISTS payment_ids (reference TEXT PRIMARY KEY, payment_id, is_repeat);
    CREATE TABLE IF NOT EXISTS unfinished_repeat (marker PRIMARY KEY);
    COMMIT;
"""


@dataclass(eq=False)
class Row:
    transfer: Transfer
    terms: str
    attempt: str | None = None
    state: str = "new"
    payment_id: str | None = None
    is_repeat: bool = False

    def is_unsent(self) -> bool:
        return self.state in ("new", "not_sent")


class Payout:
    def __init__(self, client: Client, arguments: argparse.Namespace) -> None:
        self.client, self.sender = client, arguments.sender
        self.key = SigningKey.from_file(arguments.key)
        self.new_receipts: list[Receipt] = []
        transfers = read_transfers(client.genesis, arguments.file)
        self.planner = PayoutPlanner(client, arguments.network, self.sender, self.key)
        self.planner.from_height = arguments.unpaid_below_height
        self.declined_transfers: set[Transfer] = set()
        self.start_height = height = client.get_head_height() + 1
        if arguments.unpaid_below_height > height:
            raise ValueError(f"--unpaid-below-height must be at most the next height, {height}")
        self.journal = sqlite3.connect(arguments.journal)
        self.journal.executescript(SCHEMA)
        self.rows = list(map(self.load_row, transfers))

    def load_row(self, transfer: Transfer) -> Row:
        terms = f"{transfer.amount} {transfer.currency} from {self.sender} to {transfer.to}"
        terms += f" on chain {self.client.genesis.chain_id.hex()}"
        query = """SELECT terms, attempt, state, payment_id, is_repeat
            FROM payments LEFT JOIN payment_ids USING (reference) WHERE reference = ?"""
        record = self.journal.execute(query, [transfer.reference]).fetchone() or [terms]
        if record[0] != terms:
            raise ValueError(f"payment {transfer.reference!r} differs from the journal")
        return Row(transfer, *record)

    def save_rows(self, rows: list[Row]) -> None:
        records = [{**vars(row), "reference": row.transfer.reference} for row in rows]
        with self.journal:
            for table in (
                "payments VALUES (:reference, :terms, :attempt, :state)",
                "payment_ids VALUES (:reference, :payment_id, :is_repeat)",
            ):
                self.journal.executemany(f"REPLACE INTO {table}", records)

    def start_repeat(self) -> None:
        """Pay every row again, or only the remaining ones if the journal is unfinished."""
        is_finished = not self.journal.execute("SELECT 1 FROM unfinished_repeat").fetchone()
        is_finished &= all(row.state in ("new", *PAID_STATES) for row in self.rows)
        for row in self.rows:
            if is_finished or row.is_unsent():
                row.state, row.is_repeat = "not_sent", True
        self.journal.execute("REPLACE INTO unfinished_repeat VALUES (1)")
        self.save_rows(self.rows)

    def select_date(self, payout_date: date) -> None:
        """Count only the payments from `payout_date` on."""
        midnight = datetime.combine(payout_date, time(), UTC)
        self.planner.from_time_ms = from_time_ms = 1000 * int(midnight.timestamp())
        for row in self.rows:
            created_ms = get_created_ms(UUID(row.payment_id)) if row.payment_id else 0
            if row.state != "unknown" and created_ms < from_time_ms:
                row.state, row.is_repeat = "not_sent", False

    def pay_rows(self) -> None:
        open_rows = [row for row in self.rows if row.state == "unknown"]
        # No payment id protects an attempt with a nonce, so it must expire before it is sent again.
        for row in open_rows:
            if row.attempt and not row.payment_id:
                self.client.wait_for_height(Attempt.from_json(row.attempt).expiry_height)
        for row in self.rows:
            if row.payment_id and row.state in PAID_STATES:
                self.planner.used_ids[UUID(row.payment_id)] = row.transfer
        self.submit_rows(open_rows)
        idle_round_count = 0
        while any(map(Row.is_unsent, self.rows)) and idle_round_count < MAX_IDLE_ROUNDS:
            if any(row.state == "unknown" and row.payment_id for row in self.rows):
                return
            used_count = len(self.planner.used_ids)
            self.submit_rows(self.sign_rows())
            is_idle = len(self.planner.used_ids) == used_count
            idle_round_count = idle_round_count + 1 if is_idle else 0

    def sign_rows(self) -> list[Row]:
        """Journal what other runs have paid, and the next attempts. A repeat gets a random id."""
        rows = {row.transfer: row for row in self.rows}
        unsent = [row.transfer for row in self.rows if row.is_unsent() and not row.is_repeat]
        try:
            paid = self.planner.find_paid_transfers(unsent, rows)
        except BasaltError as error:
            advice = "pass the payout's --date or --unpaid-below-height, or use an archive node"
            raise ValueError(f"the rows may have been paid; {advice}: {error}") from error
        for transfer, receipt in paid.items():
            rows[transfer].state = "paid_by_another_run"
            rows[transfer].payment_id = str(receipt.payment_id) if receipt.payment_id else None
        unsent = [transfer for transfer in unsent if transfer not in paid]
        attempts = self.planner.sign_transfers(unsent, self.declined_transfers)
        repeats = [row.transfer for row in self.rows if row.is_unsent() and row.is_repeat]
        for transfer in repeats[:BATCH_SIZE]:
            attempts[transfer] = self.client.prepare_attempt(self.sender, self.key, transfer)
        for transfer, attempt in attempts.items():
            row = rows[transfer]
            row.attempt, row.payment_id = attempt.to_json(), str(attempt.payment_id)
            row.state = "unknown"
        self.save_rows([rows[transfer] for transfer in (*paid, *attempts)])
        return [rows[transfer] for transfer in attempts]

    def submit_rows(self, rows: list[Row]) -> None:
        results = self.client.submit_attempts(
            [Attempt.from_json(row.attempt or "") for row in rows]
        )
        for row, result in zip(rows, results, strict=True):
            receipt = result.receipt if isinstance(result, RejectedError) else result
            if isinstance(receipt, Receipt):
                self.planner.record_receipt(receipt)
            match result:
                case Receipt():
                    row.state = "paid_by_another_run" if result.is_repeat else "credited"
                    if result.debit_height >= self.start_height:
                        self.new_receipts.append(result)
                case PaymentConflictError() | RejectedError(receipt=Receipt(is_repeat=True)):
                    row.state = "not_sent"
                case RejectedError(receipt=Receipt()):
                    row.state = f"declined: {result}"
                    self.declined_transfers.add(row.transfer)
                case NotAcceptedError() | RejectedError():
                    row.state = "not_sent"
        self.save_rows(rows)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--network", type=Path, default=Path("localnet/network.json"))
    parser.add_argument("--sender", required=True, help="the sender's account id")
    parser.add_argument("--key", type=Path, required=True, help="the sender's key file")
    parser.add_argument("--journal", type=Path, required=True, help="reuse it for every run")
    parser.add_argument("--create-journal", action="store_true", help="for the first run only")
    parser.add_argument("--allow-repeat", action="store_true", help="pay rows again on purpose")
    parser.add_argument(
        "--date", type=date.fromisoformat, help="payments before this UTC date are other payouts"
    )
    parser.add_argument(
        "--unpaid-below-height", type=int, default=1, help="no row was paid below this height"
    )
    arguments = parser.parse_args()
    if not (arguments.create_journal or arguments.journal.exists()):
        parser.error(f"{arguments.journal} does not exist; a first run needs --create-journal")
    if arguments.date and (arguments.allow_repeat or arguments.unpaid_below_height != 1):
        parser.error("--date excludes --allow-repeat and --unpaid-below-height")
    with Client.from_network_file(arguments.network) as client:
        payout = Payout(client, arguments)
        if arguments.allow_repeat:
            payout.start_repeat()
        elif arguments.date:
            payout.select_date(arguments.date)
        payout.pay_rows()
    for row in payout.rows:
        print(f"{row.transfer.reference!r} {'not_sent' if row.is_unsent() else row.state}")
    sys.stdout.flush()
    unpaid_count = sum(row.state not in PAID_STATES for row in payout.rows)
    earlier_count = len(payout.rows) - unpaid_count - len(payout.new_receipts)
    # Two runs can sign a row with equal bytes, and then neither can tell which one has paid it.
    has_concurrent_run = any(receipt.is_repeat for receipt in payout.new_receipts)
    payer = "by this or a concurrent run" if has_concurrent_run else "now"
    summary = f"{len(payout.new_receipts)} paid {payer}, {earlier_count} already paid"
    print(f"{summary}, {unpaid_count} unpaid or unknown", file=sys.stderr)
    if unpaid_count == 0:
        payout.journal.executescript("DELETE FROM unfinished_repeat")
    return 0 if all(row.state == "credited" for row in payout.rows) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BasaltError, OSError, ValueError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
