"""Pay each row of a CSV file (to,amount,currency,reference) once, however often it is run.

The reference identifies a payment. Its signed attempt is committed to SQLite before it is
submitted, and replaced only after the client has proved that it can never execute. Against
runs with another journal, the sender's statement shows finalized payments, and nonces that follow
from the rows exclude concurrent ones.
"""

import argparse
import csv
import hashlib
import sqlite3
import sys
from pathlib import Path

from basalt_ledger import (
    Account,
    Attempt,
    BasaltError,
    Client,
    NotAcceptedError,
    Receipt,
    RejectedError,
    SigningKey,
    Transaction,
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
                transfers[reference] = Transfer(to.upper(), currency, minor_units, reference)
        except ValueError as error:
            raise ValueError(f"line {rows.line_num}: {error}") from error
    return [transfers[reference] for reference in sorted(transfers)]


class RepeatGuard:
    """Keeps this run from paying a row that a run with another journal pays."""

    def __init__(self, transfers: list[Transfer], from_height: int) -> None:
        first_residue = int.from_bytes(hashlib.sha256(repr(transfers).encode()).digest()[:4])
        self.residues = {row: first_residue + index for index, row in enumerate(transfers)}
        self.from_height = from_height
        self.debits: set[Transfer] = set()

    def read_debits(self, client: Client, sender: str, key: SigningKey) -> Account:
        """Return the sender's account, after adding all debits through its height to `debits`."""
        account = client.get_account(sender)
        if account is None or account.public_key != key.public_key:
            raise ValueError(f"account {sender} is not opened or has another key")
        if self.from_height > account.height + 1:
            limit = f"at most the next height, {account.height + 1}"
            raise ValueError(f"--unpaid-below-height must be {limit}")
        has_sent = any(account.used_nonces)
        try:
            for entry in client.iter_statement(sender, self.from_height) if has_sent else ():
                if entry["direction"] == "debit":
                    to, amount = entry["counterparty"], int(entry["amount"])
                    self.debits.add(Transfer(to, entry["currency"], amount, entry["reference"]))
        except BasaltError as error:
            advice = "use an archive node, or pass --unpaid-below-height"
            message = f"the ledger cannot show that the rows are unpaid; {advice}: {error}"
            raise ValueError(message) from error
        self.from_height = account.height + 1
        return account


class Payout:
    def __init__(
        self,
        client: Client,
        sender: str,
        key: SigningKey,
        journal_file: Path,
        guard: RepeatGuard | None,
    ) -> None:
        self.client, self.sender, self.key, self.guard = client, sender, key, guard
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

    def sign_transfers(self, transfers: list[Transfer]) -> None:
        client, guard, genesis = self.client, self.guard, self.client.genesis
        account = guard.read_debits(client, self.sender, self.key) if guard else None
        expiry_height = client.choose_expiry_height()
        statement = "UPDATE payments SET attempt = ?, state = ? WHERE reference = ?"
        with self.journal:
            for transfer in transfers:
                if not (guard and account):
                    attempt = client.prepare_attempt(self.sender, self.key, transfer)
                elif transfer in guard.debits:
                    self.journal.execute(
                        statement, [None, "paid_by_another_run", transfer.reference]
                    )
                    continue
                else:
                    nonce = account.find_usable_nonce(guard.residues[transfer])
                    attempt = Transaction(self.sender, nonce, expiry_height, transfer).sign(
                        genesis.chain_id, genesis.currency_codes, self.key, account.height
                    )
                self.journal.execute(statement, [attempt.to_json(), "unknown", transfer.reference])

    def send_transfers(self, transfers: list[Transfer]) -> None:
        if unsent := [row for row in transfers if self.get_record(row)["state"] == "not_sent"]:
            self.sign_transfers(unsent)
        attempts = {
            record["reference"]: Attempt.from_json(record["attempt"])
            for record in map(self.get_record, transfers)
            if record["state"] == "unknown"
        }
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
    parser.add_argument("--allow-repeat", action="store_true", help="pay rows again on purpose")
    parser.add_argument(
        "--unpaid-below-height", type=int, default=1, help="no row was paid below this height"
    )
    arguments = parser.parse_args()
    if not (arguments.create_journal or arguments.journal.exists()):
        parser.error(f"{arguments.journal} does not exist; a first run needs --create-journal")
    with Client.from_network_file(arguments.network) as client:
        transfers = read_transfers(client, arguments.file)
        key = SigningKey.from_file(arguments.key)
        from_height = arguments.unpaid_below_height
        guard = None if arguments.allow_repeat else RepeatGuard(transfers, from_height)
        payout = Payout(client, arguments.sender, key, arguments.journal, guard)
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
