"""Time each feature through each interface, on 8 validator processes with 2 shards.

Prints a Markdown table of medians. Run it after `pip install ./clients/python`,
`cargo build --release -p basalt` and `cargo build --release -p basalt-client --examples`.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import chdir, suppress
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Any, TypeVar

import httpx

from basalt_ledger import (
    Attempt,
    Client,
    OpenAccount,
    Receipt,
    SigningKey,
    Transfer,
    format_account_id,
)

T = TypeVar("T")

VALIDATOR_COUNT = 8
NETWORK_FILE = "net/network.json"
NETWORK = f"--network {NETWORK_FILE}"
READINESS_TIMEOUT_SECONDS = 120
# The account count, and the rate and duration of the load. A snapshot interval ends with the load.
SIZES = {"small": (10_000, 20, 8), "large": (1_250_000, 8000, 100)}


def measure_calls(name: str, call: Callable[[T], object], inputs: Iterable[T]) -> None:
    durations = []
    for value in inputs:
        started_at = time.perf_counter()
        call(value)
        durations.append(1000 * (time.perf_counter() - started_at))
    print(f"| {name} | {statistics.median(durations):.2f} | {max(durations):.2f} |", flush=True)


def repeat_at_random_phases(value: T) -> Iterator[T]:
    """Without the delays, a call that waits for a block would always start just after one."""
    for _ in range(41):
        time.sleep(random.random())
        yield value


class Network:
    def __init__(self, binary: Path, snapshot_interval_blocks: int) -> None:
        self.binary = binary
        self.setting = f"protocol.snapshot_interval_blocks={snapshot_interval_blocks}"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.http_client = httpx.Client(trust_env=False, timeout=30)
        self.nodes: list[dict[str, Any]] = []

    def run_command(self, arguments: str) -> str:
        result = subprocess.run(
            [self.binary, *arguments.split()], capture_output=True, text=True, check=False
        )
        if result.returncode:
            raise RuntimeError(f"basalt {arguments}: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def measure_command(self, name: str, arguments: str) -> None:
        """Run a command three times, with the sample index in place of each `{0}`."""
        measure_calls(f"CLI: {name}", self.run_command, map(arguments.format, range(3)))

    def get_home(self, index: int) -> Path:
        return Path("net/nodes") / Path(self.nodes[index]["home"]).name

    def fetch_path(self, path: str, index: int = 0) -> httpx.Response:
        return self.http_client.get(self.nodes[index]["api_url"] + path).raise_for_status()

    def start_nodes(self, indexes: list[int]) -> None:
        for index in indexes:
            command = [
                str(self.binary),
                "node",
                f"--home={self.get_home(index)}",
                f"--set={self.setting}",
            ]
            self.processes[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        deadline = time.monotonic() + READINESS_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(httpx.HTTPError):
                for index in indexes:
                    self.fetch_path("/readyz", index)
                return
            time.sleep(0.01)
        raise TimeoutError(f"nodes {indexes} are not ready")

    def stop_node(self, index: int, deletes_data: bool = False) -> list[int]:
        with self.processes.pop(index) as process:
            process.terminate()
        if deletes_data:
            shutil.rmtree(self.get_home(index) / "data")
        return [index]


def sign_transfers(client: Client, transfer_count: int) -> list[Attempt]:
    sender, transfer = format_account_id(20), Transfer(format_account_id(21), "USD", 1)
    key = SigningKey.from_test_seed(1, sender)
    return [client.prepare_attempt(sender, key, transfer) for _ in range(transfer_count)]


def encode_batch(client: Client, transfer_count: int, media_type: str) -> bytes:
    chain_id, attempts = client.genesis.chain_id, sign_transfers(client, transfer_count)
    time.sleep(2)  # The previous batch leaves the mempool.
    if media_type == "octet-stream":
        digits = "".join(item.transaction_hex + item.signature_hex for item in attempts)
        return chain_id + len(attempts).to_bytes(4, "little") + bytes.fromhex(digits)
    operation = {"type": "transfer", "to": format_account_id(21), "currency": "USD", "amount": "1"}
    transactions = [
        {"from": item.sender, "expiry_height": item.expiry_height, "operation": operation}
        | {"payment_id": str(item.payment_id), "signature": item.signature_hex}
        for item in attempts
    ]
    return json.dumps({"chain_id": chain_id.hex(), "transactions": transactions}).encode()


def time_http(network: Network, client: Client, last_height: int) -> None:
    def post_batch(media_type: str, body: bytes) -> None:
        headers = dict.fromkeys(["Content-Type", "Accept"], f"application/{media_type}")
        url = network.nodes[0]["api_url"] + "/v1/transactions/batch"
        network.http_client.post(url, content=body, headers=headers).raise_for_status()

    for count in (1, 4096):
        for media_type in ("octet-stream", "json"):
            bodies = (encode_batch(client, count, media_type) for _ in range(5))
            measure_calls(
                f"HTTP: batch of {count}, {media_type}", partial(post_batch, media_type), bodies
            )
    account = f"/v1/accounts/{format_account_id(20)}"
    past_heights = [last_height * fifths // 5 for fifths in (5, 4, 3)]
    for name, paths in {
        "proved account": [f"{account}?proof=true&min_height=1"] * 101,
        "past account, uncached": [
            f"{account}?proof=true&height={height}" for height in past_heights
        ],
        "past account, cached": [f"{account}?proof=true&height={past_heights[-1]}"] * 101,
        "statement, 10 entries": [f"{account}/statement?min_height=1&order=descending&limit=10"]
        * 21,
        "statement, 1,000 entries": [
            f"{account}/statement?min_height=1&order=descending&limit=1000"
        ]
        * 21,
        "chunk as JSON": [f"/v1/shards/0/chunks/{height}" for height in past_heights],
    }.items():
        measure_calls(f"HTTP: {name}", network.fetch_path, paths)
        if name == "proved account":
            measure_calls(f"HTTP: {name}, routed", partial(network.fetch_path, index=1), paths)


def time_python(client: Client) -> None:
    registrars = list(map(client.genesis.get_registrar_account, range(client.genesis.shard_count)))
    senders = [(account, SigningKey.from_test_registrar_seed(1)) for account in registrars]
    receipts: list[Receipt] = []

    def submit_attempts(attempts: list[Attempt]) -> None:
        receipts.clear()
        for result in client.submit_attempts(attempts):
            if not isinstance(result, Receipt):
                raise result
            receipts.append(result)

    def execute_transfers(transfer_count: int) -> None:
        submit_attempts(sign_transfers(client, transfer_count))

    def open_accounts(openings: list[OpenAccount]) -> None:
        pairs = zip(cycle(senders), openings)
        submit_attempts([client.prepare_attempt(*sender, opening) for sender, opening in pairs])

    def read_events(heights: list[int]) -> None:
        last_height = max(heights)
        next(block for block in client.iter_events(min(heights)) if block.height >= last_height)

    def look_up_payment(receipt: Receipt) -> None:
        client.get_payment(receipt.sender, str(receipt.payment_id))

    def send_first_transfer(network_file: str) -> None:
        with Client.from_network_file(network_file) as new_client:
            new_client.submit_attempt(sign_transfers(new_client, 1)[0])

    network_files = repeat_at_random_phases(NETWORK_FILE)
    measure_calls("Python: a new client's first transfer", send_first_transfer, network_files)
    measure_calls("Python: proved account", client.get_account, map(format_account_id, range(101)))
    for count in (1, 4096):
        measure_calls(f"Python: batch of {count}", execute_transfers, [count] * 3)
    measure_calls("Python: proved payment", look_up_payment, receipts[:101])
    for count in (1, 50_000):
        openings = [OpenAccount(SigningKey(os.urandom(32)).public_key) for _ in range(count)]
        measure_calls(f"Python: opening of {count} accounts", open_accounts, [openings] * 3)
        heights = [receipt.debit_height for receipt in receipts]
        measure_calls(f"Python: replay of {count} events", read_events, [heights] * 3)


def time_wallet(network: Network, row_count: int) -> None:
    rows = "".join(f"{100 + index},0.01,USD\n" for index in range(row_count))
    Path("rows.csv").write_text("to,amount,currency\n" + rows)
    transfers = repeat_at_random_phases(f"transfer --from 2 --to 1 --amount 1 {NETWORK}")
    measure_calls("CLI: transfer", network.run_command, transfers)
    for name, arguments in {
        "balance": "balance 1",
        f"payout of {row_count} rows": "payout rows.csv --from 4{0} --journal {0} --payout-id a",
        "statement of that payout": "statement 4{0} --csv",
    }.items():
        network.measure_command(name, f"{arguments} {NETWORK}")


def time_storage(network: Network) -> None:
    network.measure_command("audit", f"audit {NETWORK}")
    network.measure_command("snapshot export", f"snapshot export {NETWORK} --dir backup-{{0}}")
    network.measure_command("snapshot verify", "snapshot verify --dir backup-{0}")
    index = VALIDATOR_COUNT - 1
    for name, deletes_data in [("restart", False), ("sync from an empty disk", True)]:
        indexes = (network.stop_node(index, deletes_data) for _ in range(3))
        measure_calls(f"Node: {name}, until ready", network.start_nodes, indexes)
    network.stop_node(index, deletes_data=True)
    network.measure_command(
        "snapshot restore", f"snapshot restore --dir backup-{{0}} --home {network.get_home(index)}"
    )


def time_genesis(network: Network, row_count: int) -> None:
    key = network.run_command("key generate owner.key")
    for index in range(4):
        addresses = f"--peer-address 127.0.0.1:{1 + index} --api-url http://127.0.0.1:{5 + index}"
        network.run_command(f"validator init --home v{index} {addresses}")
    files = {
        "validators": [
            "descriptor,stake,region",
            *(f"v{index}/descriptor.json,1,r{index}" for index in range(4)),
        ],
        "currencies": ["code,decimals,supply,treasury_key", f"USD,2,1000000000.00,{key}"],
        "balances": [
            "account,public_key,currency,amount",
            *(f"{index},{key},USD,1.00" for index in range(row_count)),
        ],
    }
    arguments = (
        f"genesis create --name timing --shards 2 --registrar-key {key} --output bundle-{{0}}"
    )
    for name, lines in files.items():
        Path(f"{name}.csv").write_text("\n".join(lines) + "\n")
        arguments += f" --{name} {name}.csv"
    network.measure_command(f"genesis create, {row_count} rows", arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("--binary", type=Path, default=Path("target/release/basalt"))
    parser.add_argument("--base-port", type=int, default=7100)
    arguments = parser.parse_args()
    account_count, rate, seconds = SIZES[arguments.size]
    network = Network(arguments.binary.resolve(), seconds)
    with tempfile.TemporaryDirectory(prefix="basalt-timing-") as directory, chdir(directory):
        print("| Feature | Median, ms | Maximum, ms |\n|---|---|---|")
        time_genesis(network, account_count)
        Path("hosts.csv").write_text("host,region\n127.0.0.1,local\n")
        command = "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --listen-ip 127.0.0.1"
        command += f" --seed 1 --validators {VALIDATOR_COUNT} --shards 2 --accounts {account_count}"
        measure_calls(
            "CLI: testnet init",
            network.run_command,
            [f"{command} --base-port {arguments.base_port}"],
        )
        network.nodes = json.loads(Path(NETWORK_FILE).read_text())["nodes"]
        try:
            measure_calls(
                "Node: first start of all, until ready",
                network.start_nodes,
                [list(range(VALIDATOR_COUNT))],
            )
            network.run_command(
                f"load {NETWORK} --workload uniform --rate {rate} --seconds {seconds}"
            )
            with Client.from_network_file(NETWORK_FILE) as client:
                time_http(network, client, seconds - 1)
                time_python(client)
            subprocess.run(
                [network.binary.parent / "examples/time_calls", NETWORK_FILE], check=True
            )
            time_wallet(network, 4 if arguments.size == "small" else 100_000)
            time_storage(network)
        finally:
            for index in list(network.processes):
                network.stop_node(index)


if __name__ == "__main__":
    main()
