"""Pay each row of a CSV file (to,amount,currency,reference) once, however often it is run.

The reference identifies a row in the journal, which has each attempt before it is sent. Rows get
the same payment ids as in `basalt payout`, so the ledger excludes concurrent runs of either
program. The sender's statement shows what earlier runs without this journal paid.
"""

import argparse
import csv
import itertools
import json
import sqlite3
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, date, datetime, time
from pathlib import Path
from typing import Any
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
from basalt_ledger.payment_set import derive_record_key
from basalt_ledger.payout_ids import IdSeries, RowKey, compute_window_start_ms

COLUMNS = ["to", "amount", "currency", "reference"]
PAID_STATES = ("credited", "paid_by_another_run")
BATCH_SIZE = 8192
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
    key: RowKey
    terms: str
    attempt: str | None = None
    state: str = "new"
    payment_id: str | None = None
    is_repeat: bool = False

    def is_unsent(self) -> bool:
        return self.state in ("new", "not_sent")


def read_transfers(client: Client, path: Path) -> list[Transfer]:
    transfers: dict[str, Transfer] = {}
    with path.open(encoding="utf-8-sig", newline="") as file:
        reader, line = csv.reader(file, strict=True), 1
        try:
            if (header := next(reader, None)) != COLUMNS:
                raise ValueError(f"the header is {header}, expected {COLUMNS}")
            while (line := reader.line_num + 1) and (fields := next(reader, None)) is not None:
                if not fields:
                    continue
                if len(fields) != len(COLUMNS):
                    raise ValueError(f"the row has {len(fields)} fields, expected {len(COLUMNS)}")
                to, amount, currency, reference = fields
                if len(reference.splitlines()) > 1 and reference.count(",") >= len(COLUMNS) - 1:
                    raise ValueError("a stray quote joins this row with the next one")
                if not reference or reference in transfers:
                    raise ValueError(f"reference {reference!r} is empty or repeated")
                minor_units = client.genesis.parse_amount(amount, currency)
                transfers[reference] = Transfer(to.upper(), currency, minor_units, reference)
        except (csv.Error, ValueError) as error:
            raise ValueError(f"line {line}: {error}") from error
    return [transfers[reference] for reference in sorted(transfers)]


class Payout:
    def __init__(self, client: Client, arguments: argparse.Namespace) -> None:
        self.client, self.sender = client, arguments.sender
        self.key, self.paid_now_count = SigningKey.from_file(arguments.key), 0
        transfers = read_transfers(client, arguments.file)
        self.from_height = arguments.unpaid_below_height
        self.from_time_ms: int | None = None
        self.sorted_rows: dict[int, list[Row]] = {}
        self.start_height = height = client.get_head_height() + 1
        if self.from_height > height:
            raise ValueError(f"--unpaid-below-height must be at most the next height, {height}")
        nodes = json.loads(arguments.network.read_bytes())["nodes"]
        shard = client.genesis.get_shard(self.sender)
        self.replicas = [
            Client(client.genesis, [node["api_url"]], transaction_timeout_seconds=5)
            for node in [node for node in nodes if shard in node.get("shards", ())] or nodes
        ]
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
        return Row(transfer, RowKey.from_transfer(transfer), *record)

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
        self.from_time_ms = 1000 * int(midnight.timestamp())
        for row in self.rows:
            created_ms = get_created_ms(UUID(row.payment_id)) if row.payment_id else 0
            if row.state != "unknown" and created_ms < self.from_time_ms:
                row.state, row.is_repeat = "not_sent", False

    def pay_rows(self) -> None:
        open_rows = [row for row in self.rows if row.state == "unknown"]
        # No payment id protects an attempt with a nonce, so it must expire before it is sent again.
        for row in open_rows:
            if row.attempt and not row.payment_id:
                self.client.wait_for_height(Attempt.from_json(row.attempt).expiry_height)
        self.submit_rows(open_rows)
        idle_round_count = 0
        while any(map(Row.is_unsent, self.rows)) and idle_round_count < MAX_IDLE_ROUNDS:
            self.client.get_head_height()
            # The statement is read at or after this time, when no earlier window's id can execute.
            chain_time_ms = self.client.verified_timestamp_ms
            self.adopt_debits()
            batch = self.sign_rows(chain_time_ms)
            self.submit_rows(batch)
            if any(row.state == "unknown" for row in batch):
                return
            idle_round_count = idle_round_count + 1 if all(map(Row.is_unsent, batch)) else 0

    def list_debits(self) -> list[dict[str, Any]]:
        """Merge the statements of a majority of replicas, because one node could omit a debit."""
        debits: dict[str, dict[str, Any]] = {}

        def read_statement(replica: Client) -> None:
            replica.wait_for_height(self.client.verified_height)
            for entry in replica.iter_statement(
                self.sender, self.from_height, from_time_ms=self.from_time_ms
            ):
                if entry["direction"] == "debit":
                    debits[repr(entry)] = entry

        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(read_statement, replica) for replica in self.replicas]
        failures = [future for future in futures if future.exception()]
        if 2 * len(failures) >= len(futures):
            failures[0].result()
        return list(debits.values())

    def adopt_debits(self) -> None:
        """Mark the unsent rows that the sender's statement has. Refuse a likely repeat."""
        client, sender, transfers = self.client, self.sender, {row.transfer for row in self.rows}
        unsent = {row.transfer: row for row in self.rows if row.is_unsent() and not row.is_repeat}
        next_height, entries, other_ids = client.verified_height + 1, {}, {}
        try:
            for entry in self.list_debits() if unsent else ():
                to, amount = entry["counterparty"], int(entry["amount"])
                transfer = Transfer(to, entry["currency"], amount, entry["reference"])
                if transfer in unsent:
                    entries[unsent.pop(transfer)] = entry
                elif transfer not in transfers:
                    other_ids[RowKey.from_transfer(transfer)] = entry["id"]
        except BasaltError as error:
            advice = "pass the payout's --date or --unpaid-below-height, or use an archive node"
            raise ValueError(f"the rows may have been paid; {advice}: {error}") from error
        for row in unsent.values():
            if other_id := other_ids.get(row.key) or other_ids.get(row.key._replace(reference="")):
                message = f"{row.transfer.reference!r} is a likely repeat of transfer {other_id}"
                raise ValueError(f"{message}; use the original file, or pass --allow-repeat")
        # A statement has no proof.
        ids = [entry["payment_id"] for entry in entries.values() if "payment_id" in entry]
        statuses = iter(client.get_payments(sender, ids))
        for row, entry in entries.items():
            has_id = "payment_id" in entry
            receipt = next(statuses).receipt if has_id else client.get_receipt(entry["id"])
            terms = receipt and (receipt.sender, receipt.operation, receipt.decline_reason)
            if terms != (sender.upper(), row.transfer, None):
                raise ValueError(f"a node listed transfer {entry['id']}, which has no proof")
            row.state, row.payment_id = "paid_by_another_run", entry.get("payment_id")
        self.save_rows(list(entries))
        self.from_height = next_height

    def sort_rows(self, window_start_ms: int) -> list[Row]:
        """Return the rows in the order of the payment set, in which they execute fastest."""

        def compute_position(row: Row) -> int:
            series = IdSeries(self.client.genesis, row.key, window_start_ms)
            return derive_record_key((self.sender, series.get_id(0, 0)))

        if window_start_ms not in self.sorted_rows:
            self.sorted_rows = {window_start_ms: sorted(self.rows, key=compute_position)}
        return self.sorted_rows[window_start_ms]

    def assign_ids(self, window_start_ms: int) -> dict[Row, UUID | None]:
        """Return the payment id of each row of the next batch. A repeat gets a random one."""
        groups, slots = defaultdict(list), {}
        for row in self.rows:
            groups[row.key].append(row)
        unsent = filter(Row.is_unsent, self.sort_rows(window_start_ms))
        batch = list(itertools.islice(unsent, BATCH_SIZE))
        for key in {row.key for row in batch}:
            series = IdSeries(self.client.genesis, key, window_start_ms)
            sent = {row for row in groups[key] if row.state in ("unknown", *PAID_STATES)}
            used = {series.find_slot(UUID(row.payment_id)) for row in sent if row.payment_id}
            # The payments of earlier windows stand for the first slots.
            candidates = itertools.count(len(sent) - len(used - {None}))
            for row in groups[key]:
                if row not in sent:
                    slots[row] = (series, next(slot for slot in candidates if slot not in used))
        ids: dict[Row, UUID | None] = dict.fromkeys(batch)
        rows, decline_count = [row for row in batch if not row.is_repeat], 0
        while rows:
            next_ids = {row: slots[row][0].get_id(slots[row][1], decline_count) for row in rows}
            statuses = zip(
                rows, self.client.get_payments(self.sender, next_ids.values()), strict=True
            )
            rows = [row for row, status in statuses if status.state == "declined"]
            ids, decline_count = ids | next_ids, decline_count + 1
        return ids

    def sign_rows(self, chain_time_ms: int) -> list[Row]:
        start_ms = compute_window_start_ms(self.client.genesis, self.sender, chain_time_ms)
        ids, window_ms = self.assign_ids(start_ms), self.client.genesis.payment_id_window_ms
        for row, payment_id in ids.items():
            try:
                attempt = self.client.prepare_attempt(
                    self.sender, self.key, row.transfer, payment_id=payment_id
                )
            except RejectedError:
                if self.client.verified_timestamp_ms >= start_ms + window_ms:
                    break  # The next round uses the ids of the new window.
                raise
            row.attempt, row.payment_id = attempt.to_json(), str(attempt.payment_id)
            row.state = "unknown"
        rows = [row for row in ids if row.state == "unknown"]
        self.save_rows(rows)
        return rows

    def submit_rows(self, rows: list[Row]) -> None:
        results = self.client.submit_attempts(
            [Attempt.from_json(row.attempt or "") for row in rows]
        )
        for row, result in zip(rows, results, strict=True):
            match result:
                case Receipt(is_repeat=True):
                    row.state = "paid_by_another_run"
                case Receipt():
                    row.state = "credited"
                    self.paid_now_count += result.debit_height >= self.start_height
                case NotAcceptedError() | PaymentConflictError():
                    row.state = "not_sent"
                case RejectedError():
                    row.state = f"declined: {result}" if result.receipt else "not_sent"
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
    earlier_count = len(payout.rows) - unpaid_count - payout.paid_now_count
    summary = f"{payout.paid_now_count} paid now, {earlier_count} already paid"
    print(f"{summary}, {unpaid_count} unpaid or unknown", file=sys.stderr)
    if unpaid_count == 0:
        payout.journal.executescript("DELETE FROM unfinished_repeat")
    return 0 if all(row.state == "credited" for row in payout.rows) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BasaltError, OSError, ValueError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
