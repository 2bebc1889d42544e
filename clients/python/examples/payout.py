"""Pay each row of a CSV file (to,amount,currency,reference) once, however often it is run.

The reference identifies a payment. Its signed attempt is committed to SQLite before it is
submitted, and replaced only after the client has proved that it can never execute.
"""

import argparse
import csv
import sqlite3
import sys
from pathlib import Path

from basalt_ledger import (
    Attempt,
    BasaltError,
    Client,
    NotAcceptedError,
    Receipt,
    RejectedError,
    SigningKey,
    Transfer,
)

BATCH_SIZE = 2048
MAX_ATTEMPT_COUNT = 3
SCHEMA = """
    PRAGMA locking_mode = EXCLUSIVE;  -- The lock lasts until exit, which excludes a second run.
    PRAGMA synchronous = EXTRA;
    BEGIN EXCLUSIVE;
    CREATE TABLE IF NOT EXISTS payments (reference TEXT PRIMARY KEY, terms, attempt, state);
    COMMIT;
"""


def read_transfers(client: Client, path: Path) -> list[Transfer]:
    transfers: dict[str, Transfer] = {}
    with path.open(encoding="utf-8-sig", newline="") as file:
        rows = csv.reader(file)
        if next(rows, None) != ["to", "amount", "currency", "reference"]:
            raise ValueError("the header must be to,amount,currency,reference")
        try:
            for to, amount, currency, reference in filter(None, rows):
                if not reference or reference in transfers:
                    raise ValueError(f"reference {reference!r} is empty or repeated")
                minor_units = client.genesis.parse_amount(amount, currency)
                transfers[reference] = Transfer(to, currency, minor_units, reference)
        except ValueError as error:
            raise ValueError(f"line {rows.line_num}: {error}") from error
    return list(transfers.values())


class Payout:
    def __init__(self, client: Client, sender: str, key: SigningKey, journal_file: Path) -> None:
        self.client, self.sender, self.key = client, sender, key
        self.journal = sqlite3.connect(journal_file)
        self.journal.row_factory = sqlite3.Row
        self.journal.executescript(SCHEMA)

    def get_record(self, transfer: Transfer) -> dict[str, str]:
        query = "SELECT * FROM payments WHERE reference = ?"
        return dict(self.journal.execute(query, [transfer.reference]).fetchone())

    def register_transfers(self, transfers: list[Transfer]) -> None:
        with self.journal:
            for transfer in transfers:
                terms = f"{transfer.amount} {transfer.currency} from {self.sender} to {transfer.to}"
                terms += f" on chain {self.client.genesis.chain_id.hex()}"
                statement = "INSERT OR IGNORE INTO payments VALUES (?, ?, NULL, 'not_sent')"
                self.journal.execute(statement, [transfer.reference, terms])
                if self.get_record(transfer)["terms"] != terms:
                    raise ValueError(f"payment {transfer.reference!r} differs from the journal")

    def send_transfers(self, transfers: list[Transfer]) -> None:
        attempts = {}
        with self.journal:
            for transfer in transfers:
                if self.get_record(transfer)["state"] == "not_sent":
                    attempt = self.client.prepare_attempt(self.sender, self.key, transfer)
                    self.journal.execute(
                        "UPDATE payments SET attempt = ?, state = 'unknown' WHERE reference = ?",
                        [attempt.to_json(), transfer.reference],
                    )
                if (record := self.get_record(transfer))["state"] == "unknown":
                    attempts[transfer.reference] = Attempt.from_json(record["attempt"])
        states = map(describe_result, self.client.submit_attempts(list(attempts.values())))
        with self.journal:
            statement = "UPDATE payments SET state = ? WHERE reference = ?"
            self.journal.executemany(statement, zip(states, attempts, strict=True))


def describe_result(result: Receipt | BasaltError) -> str:
    match result:
        case Receipt():
            return result.state
        case RejectedError():
            return f"declined: {result}"
        case NotAcceptedError():
            return "not_sent"
        case _:
            return "unknown"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--network", type=Path, default=Path("localnet/network.json"))
    parser.add_argument("--sender", required=True, help="the sender's account id")
    parser.add_argument("--key", type=Path, required=True, help="the sender's key file")
    parser.add_argument("--journal", type=Path, required=True, help="reuse it for every run")
    parser.add_argument("--create-journal", action="store_true", help="for the first run only")
    arguments = parser.parse_args()
    if not (arguments.create_journal or arguments.journal.exists()):
        parser.error(f"{arguments.journal} does not exist; a first run needs --create-journal")
    with Client.from_network_file(arguments.network) as client:
        transfers = read_transfers(client, arguments.file)
        key = SigningKey.from_file(arguments.key)
        payout = Payout(client, arguments.sender, key, arguments.journal)
        payout.register_transfers(transfers)
        for start in range(0, len(transfers), BATCH_SIZE):
            for _ in range(MAX_ATTEMPT_COUNT):
                payout.send_transfers(transfers[start : start + BATCH_SIZE])
    states = {transfer.reference: payout.get_record(transfer)["state"] for transfer in transfers}
    for reference, state in states.items():
        print(f"{reference!r} {state}")
    return 0 if set(states.values()) <= {"credited"} else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BasaltError, OSError, ValueError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
