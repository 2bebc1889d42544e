#!/usr/bin/env python3
"""Record runs of `basalt payout` from the last currency's treasury, until SIGTERM.

Two processes with their own journals run each payout concurrently, and some are killed. The files
are beside the network file, so a second run repeats them after a restart of the chain.
"""

import argparse
import itertools
import json
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from ledger_format import Json, format_account_id

ROW_COUNT = 20
REPEATED_PAYOUT_COUNT = 4


class PayoutRecorder:
    def __init__(self, binary: str, network_file: Path) -> None:
        network = json.loads(network_file.read_text())
        self.account_count: int = network["test_accounts"]["account_count"]
        genesis = json.loads(network_file.with_name("genesis.json").read_text())
        currency = genesis["currencies"][-1]
        self.command = [binary, "payout", f"--network={network_file}"]
        self.command += [f"--from={currency['treasury']}", f"--currency={currency['code']}"]
        self.directory = network_file.with_name("payouts")
        self.directory.mkdir(exist_ok=True)
        self.stop_event = threading.Event()

    def create_file(self, name: str) -> None:
        recipients = (random.randrange(self.account_count) for _ in range(ROW_COUNT))
        rows = (
            f"{format_account_id(number)},{random.randint(1, 99)}.00,{name} row {index}\n"
            for index, number in enumerate(recipients)
        )
        (self.directory / f"{name}.csv").write_text("to,amount,reference\n" + "".join(rows))

    def run_payout(self, name: str, journal_index: int) -> Json:
        prefix = self.directory / name
        command = [*self.command, f"{prefix}.csv", f"--payout-id={name}"]
        command += [
            f"--{option}={prefix}.{option}-{journal_index}" for option in ("journal", "results")
        ]
        deadline = time.monotonic() + random.choice([random.uniform(0, 6), 60])
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as process:
            while process.poll() is None and time.monotonic() < deadline:
                if self.stop_event.wait(0.1):
                    break
            process.kill()
            error = process.communicate()[1][-400:]
        record = {"type": "payout", "name": name, "row_count": ROW_COUNT, "error": error}
        return record | {"exit_status": process.returncode}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the basalt executable")
    parser.add_argument("--network", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    recorder = PayoutRecorder(arguments.binary, arguments.network)
    signal.signal(signal.SIGTERM, lambda *_: recorder.stop_event.set())
    earlier_count = len(list(recorder.directory.glob("*.csv")))
    with arguments.output.open("w", buffering=1) as output, ThreadPoolExecutor(2) as executor:
        for index in itertools.count(max(0, earlier_count - REPEATED_PAYOUT_COUNT)):
            name, is_paid = f"payout-{index}", False
            if index >= earlier_count:
                recorder.create_file(name)
            while not is_paid:
                if recorder.stop_event.wait(2):
                    return 0
                for record in executor.map(partial(recorder.run_payout, name), range(2)):
                    output.write(json.dumps(record) + "\n")
                    is_paid |= record["exit_status"] == 0
    return 0


if __name__ == "__main__":
    sys.exit(main())
