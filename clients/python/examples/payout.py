"""Pay each row of a CSV file (to,amount,currency, optionally reference and id) once.

A payout is its sender and its --payout-id. Reruns with that name, by this program or by
`basalt payout`, pay only the rows that are still unpaid. Another name pays again.
"""

import argparse
import sqlite3
import sys
from datetime import UTC, date, datetime, time
from pathlib import Path
from typing import NoReturn

from basalt_ledger import BasaltError, Receipt, SigningKey, Transfer
from basalt_ledger.keys import has_secret_key_prefix, redact_secret_keys
from basalt_ledger.payout_files import read_rows
from basalt_ledger.payout_history import ChunkClient
from basalt_ledger.payout_ids import DERIVED_NAME_PREFIX, Row, fold_name
from basalt_ledger.payout_journals import settle_journal
from basalt_ledger.payouts import Payout


class RedactingParser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        super().error(redact_secret_keys(message))


def parse_arguments() -> argparse.Namespace:
    parser = RedactingParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--network", type=Path, default=Path("localnet/network.json"))
    parser.add_argument("--sender", required=True, help="the sender's account id")
    parser.add_argument("--key", type=Path, required=True, help="the sender's key file")
    identity = parser.add_mutually_exclusive_group()
    identity.add_argument("--payout-id", help="the payout's name, such as salaries-2027-01")
    identity.add_argument("--journal", type=Path, help="finish a payout of an earlier release")
    parser.add_argument("--date", type=parse_date, help="the --date of that earlier payout")
    parser.add_argument(
        "--accept-earlier-run",
        action="store_true",
        help="state that release 0.3.0 has run this file with these ids, and has continued no "
        "other journal with equal rows",
    )
    parser.add_argument(
        "--new-payments",
        action="store_true",
        help="state that no release before 0.3.0 has paid an unpaid row",
    )
    parser.add_argument(
        "--accept-changed-references",
        action="store_true",
        help="state that this is the file that the payout has paid, with other references",
    )
    parser.add_argument(
        "--trust-statement",
        action="store_true",
        help="state that one replica is honest, so that statements replace the proofs of past ids",
    )
    parser.add_argument(
        "--allow-hex-text",
        action="store_true",
        help="accept a value of 64 hexadecimal digits, which is public and no secret key",
    )
    arguments = parser.parse_args()
    if has_secret_key_prefix(arguments.payout_id or ""):
        parser.error("--payout-id is a secret key")
    if arguments.payout_id is None and not arguments.journal:
        parser.error(
            "name the payout with --payout-id. If a release before 0.3.0 has run this file, a name "
            "would start a second payout: pass that run's --journal, or remove the rows it paid"
        )
    if fold_name(arguments.payout_id or "").startswith(DERIVED_NAME_PREFIX):
        parser.error("only its --journal identifies a payout whose name starts with unnamed-")
    if arguments.date and not arguments.journal:
        parser.error("--date needs --journal; only its --payout-id identifies a new payout")
    return arguments


def parse_date(text: str) -> int:
    """Return the Unix time in milliseconds at which the date `text` starts in UTC."""
    return 1000 * int(datetime.combine(date.fromisoformat(text), time(), UTC).timestamp())


def describe_result(row: Row, receipt: Receipt | None) -> str:
    if receipt is None:
        return "not_sent"
    if receipt.decline_reason:
        return f"declined: {receipt.decline_reason}"
    if isinstance(paid := receipt.operation, Transfer) and paid != row.transfer:
        return f"credited with the reference {paid.reference!r}"
    return "credited"


def main() -> int:
    arguments = parse_arguments()
    sender, payout_id = arguments.sender, arguments.payout_id
    key = SigningKey.from_file(arguments.key)
    with ChunkClient.from_network_file(arguments.network) as client:
        client.track_branch()  # Also learns the currencies that were added after the genesis.
        rows = all_rows = read_rows(
            client.genesis, arguments.file, allow_hex_text=arguments.allow_hex_text
        )
        if arguments.journal:
            payout_id, rows = settle_journal(
                client,
                arguments.journal,
                sender,
                rows,
                arguments.date or 0,
                accept_earlier_run=arguments.accept_earlier_run,
            )
        receipts: list[Receipt | None] = []
        with Payout(
            arguments.network,
            sender,
            payout_id,
            rows,
            new_payments=arguments.new_payments,
            accept_changed_references=arguments.accept_changed_references,
            accept_earlier_run=arguments.accept_earlier_run,
            trust_statement=arguments.trust_statement,
        ) as payout:
            receipts += payout.pay_rows(key) if rows else []
        if arguments.journal:
            client.check_branch()  # A restore may have undone the journal's payments meanwhile.
    results = dict(zip(map(id, rows), map(describe_result, rows, receipts), strict=True))
    for row in all_rows:
        print(f"{row.id or row.transfer.reference!r} {results.get(id(row), 'credited')}")
    sys.stdout.flush()
    credits = [receipt for receipt in receipts if receipt and not receipt.decline_reason]
    new_count = sum(receipt.debit_height > payout.start_height for receipt in credits)
    unpaid_count = len(rows) - len(credits)
    earlier_count = len(all_rows) - unpaid_count - new_count
    summary = f"{new_count} paid during this run, {earlier_count} already paid"
    print(f"{summary}, {unpaid_count} unpaid", file=sys.stderr)
    return 1 if unpaid_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BasaltError, OSError, ValueError, sqlite3.Error) as error:
        sys.exit(redact_secret_keys(f"error: {error}"))
