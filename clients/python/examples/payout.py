"""Pay each row of a CSV file (to,amount,currency, optionally reference and id) once.

A payout is its sender and its --payout-id. Reruns with that name, by this program or by
`basalt payout`, pay only the rows that are still unpaid. Another name pays again.
"""

import argparse
import signal
import sys
from pathlib import Path
from typing import NoReturn

from basalt_ledger import BasaltError, Client, Receipt, SigningKey, Transfer
from basalt_ledger.keys import redact_secret_keys
from basalt_ledger.payouts import Payout, Row, read_rows


class RedactingParser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        super().error(redact_secret_keys(message))


def parse_arguments() -> argparse.Namespace:
    parser = RedactingParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--network", type=Path, default=Path("localnet/network.json"))
    parser.add_argument("--sender", required=True, help="the sender's account id")
    parser.add_argument("--key", type=Path, required=True, help="the sender's key file")
    parser.add_argument("--payout-id", help="the payout's name, such as salaries-2027-01")
    parser.add_argument("--currency", help="the currency of a file without that column")
    parser.add_argument("--ignore-column", action="append", default=[], metavar="NAME")
    parser.add_argument("--ignore-title", action="append", default=[], metavar="TEXT")
    parser.add_argument("--journal", help=argparse.SUPPRESS)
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
        "--allow-hex-text",
        action="store_true",
        help="accept a value of 64 hexadecimal digits, which is public and no secret key",
    )
    arguments = parser.parse_args()
    if arguments.journal:
        parser.error("finish a payout with the --journal of 0.1.0 or 0.2.0 with release 0.4.0")
    if arguments.payout_id is None:
        parser.error(
            "name the payout with --payout-id. If a release before 0.3.0 has run this file, a name "
            "would start a second payout: finish it with release 0.4.0, or remove the rows it paid"
        )
    return arguments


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
    # A container's first process has no default action for SIGTERM.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("error: terminated; run the payout again"))
    key = SigningKey.from_file(arguments.key)
    with Client.from_network_file(arguments.network) as client:
        client.get_head_height()  # Learns the currencies that were added after the genesis.
        rows = read_rows(
            client.genesis,
            arguments.file,
            currency=arguments.currency,
            ignored_columns=arguments.ignore_column,
            ignored_titles=arguments.ignore_title,
            allow_hex_text=arguments.allow_hex_text,
        )
        payout = Payout(
            client,
            arguments.sender,
            arguments.payout_id,
            rows,
            new_payments=arguments.new_payments,
            accept_changed_references=arguments.accept_changed_references,
        )
        receipts = payout.pay_rows(key)
    for row, receipt in zip(rows, receipts, strict=True):
        print(f"{row.id or row.transfer.reference!r} {describe_result(row, receipt)}")
    sys.stdout.flush()
    credits = [receipt for receipt in receipts if receipt and not receipt.decline_reason]
    new_count = sum(receipt.debit_height > payout.start_height for receipt in credits)
    unpaid_count = len(rows) - len(credits)
    summary = f"{new_count} paid during this run, {len(credits) - new_count} already paid"
    print(f"{summary}, {unpaid_count} unpaid", file=sys.stderr)
    return 1 if unpaid_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BasaltError, OSError, ValueError) as error:
        sys.exit(redact_secret_keys(f"error: {error}"))
