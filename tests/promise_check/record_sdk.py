#!/usr/bin/env python3
"""Record calls of the Python SDK against a test network, until SIGTERM. check.py compares them with
the chain.

Two clients pay each order concurrently, with `resolve_payment_id`. The orders' ids are up to three
windows old.
"""

import argparse
import json
import random
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ledger_format import Json

from basalt_ledger import (
    BasaltError,
    Client,
    Receipt,
    SigningKey,
    Transfer,
    create_payment_id,
    format_account_id,
)

ORDER_THREAD_COUNT = 3


def describe_receipt(receipt: Receipt | None) -> Json | None:
    names = ("id", "state", "debit_height", "credit_height", "decline_reason", "timestamp_ms")
    return receipt and {name: getattr(receipt, name) for name in names}


def describe_balance(item: Json) -> str | None:
    return None if item.get("balance") is None else str(item["balance"])


class SdkRecorder:
    def __init__(self, network_file: Path, output_file: Path) -> None:
        self.test_accounts = json.loads(network_file.read_text())["test_accounts"]
        parameters = json.loads(network_file.with_name("genesis.json").read_text())["parameters"]
        self.window_ms = parameters["payment_id_window_ms"]
        self.clients = [
            Client.from_network_file(network_file, transaction_timeout_seconds=40) for _ in range(2)
        ]
        self.output, self.lock = output_file.open("w", buffering=1), threading.Lock()
        self.stop_event = threading.Event()
        self.earlier_orders: list[Json] = []
        self.payments: list[tuple[str, str]] = []

    def write_record(self, record: Json) -> None:
        with self.lock:
            self.output.write(json.dumps(record) + "\n")

    def record_call(
        self, client: Client, name: str, call: Callable[[], Json], **context: object
    ) -> None:
        record = {"type": "sdk", "name": name, "seen_height": client.verified_height, **context}
        try:
            record |= call()
        except BasaltError as error:
            record |= {"error": type(error).__name__, "message": str(error)}
        except Exception:
            record = {"type": "exception", "traceback": traceback.format_exc()}
        self.write_record(record)

    def choose_account_id(self) -> str:
        return format_account_id(random.randrange(self.test_accounts["account_count"]))

    def create_order(self) -> Json:
        created_ms = self.clients[0].verified_timestamp_ms or int(time.time() * 1000)
        first_id = create_payment_id(
            created_ms - random.choice([0, random.randint(0, 3 * self.window_ms)])
        )
        return {
            "sender": self.choose_account_id(),
            "to": self.choose_account_id(),
            "amount": random.randint(1, 5000),
            "first_id": str(first_id),
        }

    def pay_order(self) -> None:
        try:
            order = self.earlier_orders.pop()
        except IndexError:
            order = self.create_order()
        self.write_record({"type": "order", **order})
        sender, first_id = order["sender"], order["first_id"]
        key = SigningKey.from_test_seed(self.test_accounts["seed"], sender)
        transfer = Transfer(order["to"], "USD", order["amount"], f"sdk order {first_id}")

        def submit_order(client: Client) -> None:
            details: Json = {}

            def submit() -> Json:
                payment_id = client.resolve_payment_id(sender, first_id)
                self.payments.append((sender, str(payment_id)))
                attempt = client.prepare_attempt(
                    sender, key, transfer, random.choice([4, 12, 48]), payment_id=payment_id
                )
                details.update(id=attempt.id, payment_id=str(payment_id))
                return {"receipt": describe_receipt(client.submit_attempt(attempt))}

            self.record_call(
                client,
                "submit",
                submit,
                sender=sender,
                reference=transfer.reference,
                attempt=details,
            )

        with ThreadPoolExecutor(2) as executor:
            list(executor.map(submit_order, self.clients))

    def read_state(self) -> None:
        client = random.choice(self.clients)
        sender, payment_id = random.choice(
            self.payments[-random.choice([10, 100_000]) :] or [(self.choose_account_id(), "")]
        )

        def read_account() -> Json:
            account = client.get_account(sender)
            return {"height": account.height, "balances": account.balances}

        def read_payment() -> Json:
            status = client.get_payment(sender, payment_id)
            return {
                "height": status.height,
                "state": status.state,
                "receipt": describe_receipt(status.receipt),
            }

        height = client.verified_height or 1
        from_height = max(1, height - random.choice([5, 40, height]))

        def read_statement() -> Json:
            entries = client.iter_statement(sender, from_height=from_height, to_height=height)
            return {"entries": [[entry["id"], describe_balance(entry)] for entry in entries]}

        self.record_call(client, "account", read_account, account=sender)
        self.record_call(
            client,
            "statement",
            read_statement,
            account=sender,
            from_height=from_height,
            height=height,
        )
        if payment_id:
            self.record_call(client, "payment", read_payment, sender=sender, payment_id=payment_id)

    def consume_events(self) -> None:
        blocks = self.clients[0].iter_events(from_height=1)

        def read_block() -> Json:
            block = next(blocks)
            return {
                "height": block.height,
                "events": [
                    [event["kind"], event["id"][32:48], describe_balance(event)]
                    for event in block.events
                ],
            }

        while not self.stop_event.is_set():
            self.record_call(self.clients[0], "events", read_block)

    def repeat_action(self, action: Callable[[], None]) -> None:
        while not self.stop_event.wait(random.uniform(0.1, 0.6)):
            action()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument(
        "--repeat-orders",
        type=Path,
        help="an earlier output, whose orders are paid again, newest first",
    )
    arguments = parser.parse_args()
    recorder = SdkRecorder(arguments.network, arguments.output)
    if arguments.repeat_orders:
        records = map(json.loads, arguments.repeat_orders.read_text().splitlines())
        recorder.earlier_orders = [record for record in records if record["type"] == "order"]
    signal.signal(signal.SIGTERM, lambda *_: recorder.stop_event.set())
    actions = [recorder.pay_order] * ORDER_THREAD_COUNT + [recorder.read_state]
    for action in actions:
        threading.Thread(target=recorder.repeat_action, args=(action,), daemon=True).start()
    threading.Thread(target=recorder.consume_events, daemon=True).start()
    recorder.stop_event.wait(arguments.seconds)
    recorder.lock.acquire()  # No thread writes a partial line after this.
    return 0


if __name__ == "__main__":
    sys.exit(main())
