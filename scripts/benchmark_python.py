"""Measure the Python SDK's payroll against the wallet's, and the rate and memory of its feed.

Run it after `cargo build --release -p basalt` and `pip install ./clients/python`. The payrolls
provide the events. The feed reads them repeatedly, with one client, until it has --events.
"""

import argparse
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from pathlib import Path

from basalt_ledger import Client, RotateKey, SigningKey, format_account_id

EXAMPLE = Path(__file__).resolve().parents[1] / "clients/python/examples/payout.py"
NETWORK_FILE = Path("net/network.json")
ACCOUNT_COUNT = 200_000
SENDER = format_account_id(0)
STARTUP_TIMEOUT_SECONDS = 180


@contextmanager
def run_network(binary: Path) -> Iterator[None]:
    options = f"--dir=net --validators=4 --shards=4 --accounts={ACCOUNT_COUNT} --base-port=0"
    with subprocess.Popen([binary, "localnet", *options.split()], stdout=sys.stderr) as process:
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
            while not NETWORK_FILE.exists():
                if process.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError("basalt localnet did not start")
                time.sleep(0.1)
            yield
        finally:
            process.terminate()


def measure_payrolls(binary: Path, row_count: int, repeat_count: int) -> None:
    recipients = (format_account_id(1 + index % (ACCOUNT_COUNT - 1)) for index in range(row_count))
    rows = (f"{to},0.01,USD,salary {index}\n" for index, to in enumerate(recipients))
    Path("rows.csv").write_text("to,amount,currency,reference\n" + "".join(rows))
    commands: dict[str, list[str | Path]] = {
        "wallet": [binary, "payout", "--from", SENDER],
        "python": [sys.executable, EXAMPLE, "--sender", SENDER],
    }
    durations: dict[str, list[float]] = {name: [] for name in commands}
    for index in range(repeat_count):
        for name, command in commands.items():
            Path("rows.payout-journal").unlink(missing_ok=True)
            options = f"rows.csv --key=key --network={NETWORK_FILE} --payout-id={name}-{index}"
            started_at = time.perf_counter()
            subprocess.run([*command, *options.split()], stdout=subprocess.DEVNULL, check=True)
            durations[name].append(time.perf_counter() - started_at)
    for name, values in durations.items():
        print(f"Payroll of {row_count} rows, {name}:", *(f"{value:.1f} s" for value in values))
    ratio = statistics.median(durations["python"]) / statistics.median(durations["wallet"])
    print(f"Ratio of the medians: {ratio:.2f}", flush=True)


def measure_feed(client: Client, transfer_count: int, event_count: int) -> None:
    to_height, total_count = client.get_head_height(), 0
    while total_count < event_count:
        started_at, started_cpu_seconds = time.perf_counter(), time.process_time()
        count = credit_count = 0
        for block in client.iter_events(1, to_height=to_height):
            count += len(block.events)
            credit_count += sum(event["kind"] == "credit" for event in block.events)
        if credit_count != transfer_count:
            raise RuntimeError(f"credit_count is {credit_count}, expected {transfer_count}")
        total_count += count
        rate = count / (time.perf_counter() - started_at)
        cpu_microseconds = 1e6 * (time.process_time() - started_cpu_seconds) / count
        peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        figures = f"{rate:.0f} a second, {cpu_microseconds:.1f} us of CPU each, peak {peak_mib} MiB"
        print(f"{total_count} events: {figures}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/basalt"))
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--repeats", type=int, default=3, help="payrolls of each program")
    parser.add_argument("--events", type=int, default=10_000_000)
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), run_network(binary):
        client, key = Client.from_network_file(NETWORK_FILE), SigningKey.generate_file("key")
        test_key, rotation = SigningKey.from_test_seed(1, SENDER), RotateKey(key.public_key)
        client.submit_attempt(client.prepare_attempt(SENDER, test_key, rotation))
        measure_payrolls(binary, arguments.rows, arguments.repeats)
        transfer_count = 2 * arguments.repeats * arguments.rows
        measure_feed(Client.from_network_file(NETWORK_FILE), transfer_count, arguments.events)


if __name__ == "__main__":
    main()
