"""Time a transfer, a balance, a statement and a feed in the Python and TypeScript SDKs, in turn.

Run it after `cargo build --release -p basalt`, `pip install ./clients/python`, and `npm pack` in
clients/typescript. The tasks are those of clients/typescript/benchmark.mjs.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import chdir
from pathlib import Path

from benchmark_python import NETWORK_FILE, run_network

from basalt_ledger import Client, SigningKey, Transfer, format_account_id

NODE_SCRIPT = Path(__file__).resolve().parents[1] / "clients/typescript/benchmark.mjs"
PAYER, SENDER, RECIPIENT = map(format_account_id, range(3))
OPENING_BALANCE = 1_000_000_000

Seconds = dict[str, tuple[float, float]]
"""The wall-clock and CPU time of each task."""


def measure_task(run_task: Callable[[], bool], repeat_count: int) -> tuple[float, float]:
    started_at, started_cpu_seconds = time.perf_counter(), time.process_time()
    if not all(run_task() for _ in range(repeat_count)):
        raise RuntimeError(f"{run_task.__name__} got a wrong answer")
    cpu_seconds = time.process_time() - started_cpu_seconds
    return (time.perf_counter() - started_at) / repeat_count, cpu_seconds / repeat_count


def measure_python(row_count: int) -> Seconds:
    client, key = Client.from_network_file(NETWORK_FILE), SigningKey.from_test_seed(1, SENDER)

    def send_transfer() -> bool:
        transfer, payment_id = Transfer(RECIPIENT, "USD", 1), client.generate_payment_id()
        return (
            client.execute_order(SENDER, key, transfer, payment_id=payment_id).state == "credited"
        )

    def read_balance() -> bool:
        account = client.get_account(RECIPIENT)
        return account is not None and account.balances["USD"] > OPENING_BALANCE

    def read_statement() -> bool:
        return sum(int(entry["amount"]) for entry in client.iter_statement(PAYER)) == row_count

    def read_events() -> bool:
        blocks = client.iter_events(1, PAYER, to_height=client.get_head_height())
        kinds = (event["kind"] for block in blocks for event in block.events)
        return sum(kind == "debit" for kind in kinds) == row_count

    send_transfer()
    return {
        "transfer": measure_task(send_transfer, 5),
        "balance": measure_task(read_balance, 200),
        "statement": measure_task(read_statement, 1),
        "events": measure_task(read_events, 1),
    }


def measure_typescript(row_count: int) -> Seconds:
    command = ["node", NODE_SCRIPT, NETWORK_FILE, SENDER, RECIPIENT, PAYER, row_count]
    seconds: Seconds = json.loads(subprocess.check_output(list(map(str, command))))
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/basalt"))
    parser.add_argument("--rows", type=int, default=50_000, help="entries of the statement")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), run_network(binary):
        rows = (f"{format_account_id(3 + index)},0.01,USD\n" for index in range(arguments.rows))
        Path("rows.csv").write_text("to,amount,currency\n" + "".join(rows))
        options = f"rows.csv --from={PAYER} --network={NETWORK_FILE} --payout-id=rows"
        subprocess.run([binary, "payout", *options.split()], stdout=subprocess.DEVNULL, check=True)
        for _ in range(arguments.repeats):
            for name, measure in ("Python", measure_python), ("TypeScript", measure_typescript):
                for task, (wall, cpu) in measure(arguments.rows).items():
                    print(
                        f"{name} {task}: {1e3 * wall:.2f} ms, {1e3 * cpu:.2f} ms of CPU", flush=True
                    )


if __name__ == "__main__":
    main()
