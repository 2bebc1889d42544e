#!/usr/bin/env python3
"""Record the files that a release writes, for the upgrade tests. Requires Linux.

    scripts/record_upgrade_fixture.py BINARY_0_1_0 version-1.tar.xz --stop lock
    scripts/record_upgrade_fixture.py BINARY_0_2_0 version-2.tar.xz --stop load
    scripts/record_upgrade_fixture.py BINARY_0_3_0 version-3.tar.xz --stop load
    scripts/record_upgrade_fixture.py BINARY_0_4_0 version-4.tar.xz --stop load
    scripts/record_upgrade_fixture.py BINARY_0_5_0 version-5.tar.xz --stop load --with-version-5

Four validators and an archive run until they have written snapshots and index segments, which takes
five minutes. The keys are generated and protect nothing. The network stops in one of two ways:

lock: A file size limit kills each node at its next block write, so the block of that height
      survives only as the lock in the vote records.
load: All nodes get SIGKILL while payments with ids arrive and credits are in flight.
"""

import argparse
import json
import os
import resource
import shutil
import socket
import subprocess
import tarfile
import tempfile
import time
import urllib.request
import uuid
from pathlib import Path
from typing import Any

VALIDATORS = ["v0", "v1", "v2", "v3"]
HOMES = [*VALIDATORS, "archive"]
ACCOUNTS = ["BP98-0", "BP95-1", "BP92-2", "BP89-3"]
BASE_PORT = 10370
# Above the snapshot interval and the number of chunks in an index segment.
MIN_HEIGHT = 270
TIMEOUT_SECONDS = 600
PAYMENT_INTERVAL_SECONDS = 0.1
PAYMENT_COUNT = 60


class Recorder:
    """Runs commands of `binary` in `directory`. Arguments are split at whitespace."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.processes: list[subprocess.Popen[str]] = []

    def spawn_command(self, arguments: str) -> subprocess.Popen[str]:
        environment = {"BASALT_NETWORK": "bundle/network.json"}
        command = [str(self.binary), *arguments.split()]
        process = subprocess.Popen(
            command, cwd=self.directory, env=environment, stdout=subprocess.PIPE, text=True
        )
        self.processes.append(process)
        return process

    def run_command(self, arguments: str) -> str:
        process = self.spawn_command(arguments)
        output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
        if process.returncode != 0:
            raise RuntimeError(f"basalt {arguments} exited with {process.returncode}: {output}")
        return output.strip()

    def spawn_nodes(self, options: str = "") -> list[subprocess.Popen[str]]:
        arguments = f"--set log.filter=error {options}"
        return [self.spawn_command(f"node --home {home} {arguments}") for home in HOMES]

    def spawn_transfer(
        self, sender: int, recipient: int, amount: int, options: str = ""
    ) -> subprocess.Popen[str]:
        return self.spawn_command(
            f"transfer --json --timeout 5 --key user.key --from {ACCOUNTS[sender]}"
            f" --to {ACCOUNTS[recipient]} --amount {amount} --currency JPY --reference año-{amount}"
            f" {options}"
        )

    def write_lines(self, name: str, lines: list[str]) -> None:
        (self.directory / name).write_text("\n".join(lines) + "\n")

    def stop_processes(self) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.wait()


def format_address(port_offset: int) -> str:
    return f"127.0.0.1:{BASE_PORT + port_offset}"


def check_ports() -> None:
    """Fail if another process listens on a port of the recorded network."""
    for port in range(BASE_PORT, BASE_PORT + 2 * len(HOMES)):
        socket.create_server(("127.0.0.1", port)).close()


def get_json(path: str) -> Any:
    with urllib.request.urlopen(f"http://{format_address(0)}{path}", timeout=60) as response:
        return json.load(response)


def wait_for_height(height: int) -> int:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            head_height: int = get_json(f"/v1/head?min_height={height}")["height"]
        except OSError:
            time.sleep(0.05)
            continue
        if head_height >= height:
            return head_height
    raise TimeoutError(f"height {height} was not finalized within {TIMEOUT_SECONDS} s")


def read_transaction_id(transfer: subprocess.Popen[str]) -> str:
    result = json.loads(transfer.communicate(timeout=TIMEOUT_SECONDS)[0])
    return str(result.get("error", result)["id"])


def read_lock(home: Path, height: int) -> str | None:
    """Return the hash of the block that `home` precommitted in round 0 of a two-byte `height`."""
    content = (home / "data/votes").read_bytes()
    prefix = bytes([height & 0x7F | 0x80, height >> 7, 0, 3, 1, 0])
    _, is_found, remainder = content.partition(prefix)
    return remainder[:32].hex() if is_found else None


def create_homes(recorder: Recorder, block_interval_ms: int) -> None:
    key = recorder.run_command("key generate user.key")
    for index, home in enumerate(VALIDATORS):
        recorder.run_command(
            f"validator init --home {home} --peer-address {format_address(2 * index + 1)}"
            f" --api-url http://{format_address(2 * index)}"
        )
    validators = [f"{home}/descriptor.json,100,region-{home}" for home in VALIDATORS]
    recorder.write_lines("validators.csv", ["descriptor,stake,region", *validators])
    currencies = ["code,decimals,supply,treasury_key", f"JPY,0,9000000,{key}"]
    recorder.write_lines("currencies.csv", currencies)
    balances = [f"{account},{key},JPY,100000" for account in ACCOUNTS]
    recorder.write_lines("balances.csv", ["account,public_key,currency,amount", *balances])
    recorder.run_command(
        "genesis create --name upgrade --shards 2 --validators validators.csv --output bundle"
        f" --currencies currencies.csv --balances balances.csv --registrar-key {key}"
        f" --block-interval-ms {block_interval_ms}"
    )
    archive_key = recorder.run_command(
        f"observer init --home archive --bundle bundle --archive --api-listen {format_address(8)}"
    ).split()[-1]
    for index, home in enumerate(VALIDATORS):
        recorder.run_command(
            f"validator join --home {home} --bundle bundle --api-listen {format_address(2 * index)}"
            f" --peer-listen {format_address(2 * index + 1)}"
        )
        path = recorder.directory / home / "config.toml"
        setting = f'allowed_observers = ["{archive_key}"]'
        path.write_text(path.read_text().replace("allowed_observers = []", setting))


def record_responses(recorder: Recorder, has_version_5: bool) -> dict[str, Any]:
    """Make history before and after the backup and the snapshots. Return API responses by path."""
    wait_for_height(2)
    ids = [read_transaction_id(recorder.spawn_transfer(*row)) for row in [(0, 1, 1), (0, 2, 2)]]
    export = "snapshot export --network bundle/network.json --dir backup"
    recorder.run_command(export)
    ids.append(read_transaction_id(recorder.spawn_transfer(3, 0, 500000)))
    public_key = recorder.run_command("key generate opened.key")
    opened_account = recorder.run_command(f"account open --key user.key --public-key {public_key}")
    if has_version_5:
        record_version_5_operations(recorder)
    wait_for_height(MIN_HEIGHT)
    ids.append(read_transaction_id(recorder.spawn_transfer(1, 2, 4)))
    recorder.run_command(export)
    paths = [f"/v1/transactions/{transaction_id}" for transaction_id in ids]
    for account in [*ACCOUNTS, opened_account]:
        paths += [f"/v1/accounts/{account}", f"/v1/accounts/{account}/statement"]
    return {path: get_json(path) for path in paths}


def record_version_5_operations(recorder: Recorder) -> None:
    """Execute transactions that cancel each other out, and keep the clients' files."""
    first, second, third, _ = ACCOUNTS
    recorder.write_lines("payout.csv", ["id,to,amount", f"a,{second},3", f"b,{third},4"])
    recorder.run_command(
        f"payout payout.csv --key user.key --from {first} --currency JPY --payout-id recorded"
    )
    recorder.run_command(
        f"pay --key user.key --leg {third},{first},JPY,1 --leg {third},{first},JPY,3"
        " --propose proposal.json"
    )
    recorder.run_command(f"proposal approve proposal.json --key user.key --account {third}")
    recorder.run_command("proposal submit proposal.json")
    hold_id = create_hold(recorder, second, 5)
    recorder.run_command(f"hold settle {hold_id} --key user.key --amount 3")
    recorder.write_lines("webhook.secret", ["whsec_" + "A" * 32])
    recorder.run_command(
        f"webhook --url http://{format_address(0)} --secret-file webhook.secret"
        " --cursor webhook.cursor --from-height 1 --to-height 1"
    )


def create_hold(recorder: Recorder, sender: str, amount: int) -> str:
    return recorder.run_command(
        f"hold create --key user.key --leg {sender},{ACCOUNTS[0]},JPY,{amount} --settler {sender}"
        " --expires-in 120"
    )


def record_restart_file(recorder: Recorder) -> None:
    """Approve a restart that no node joins."""
    recorder.run_command("recovery propose --dir backup --output restart.json")
    recorder.run_command(f"recovery approve restart.json --home {' '.join(VALIDATORS)}")


def stop_with_lock(
    recorder: Recorder, nodes: list[subprocess.Popen[str]], block_interval_ms: int
) -> dict[str, Any]:
    locked_height = wait_for_height(wait_for_height(1) + 1) + 2
    # The first transfer is debited below the locked block, and the others in it.
    rows = [(0, 1, 10), (1, 2, 200), (2, 3, 3000)]
    transfers = [recorder.spawn_transfer(*rows[0])]
    wait_for_height(locked_height - 1)
    transfers += [recorder.spawn_transfer(*row) for row in rows[1:]]
    time.sleep(block_interval_ms / 3000)
    for home, node in zip(HOMES, nodes, strict=True):
        size = max((recorder.directory / home / "data/blocks").glob("*.log")).stat().st_size
        resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (size, size))
    for node in nodes:
        if node is nodes[-1]:
            node.kill()
        node.wait(timeout=10)
    locks = [read_lock(recorder.directory / home, locked_height) for home in VALIDATORS]
    if locks.count(None) > 1:
        raise RuntimeError(f"expected a quorum of locks at height {locked_height}, got {locks}")
    return {
        "locked_height": locked_height,
        "locked_block_hash": next(filter(None, locks)),
        "unfinished_transfers": [read_transaction_id(transfer) for transfer in transfers],
    }


def generate_payment_id() -> str:
    random_bits = int.from_bytes(os.urandom(10)) & ~(0xF << 76 | 0x3 << 62)
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | random_bits))


def stop_under_load(recorder: Recorder) -> dict[str, Any]:
    """Return each payment, with the result that its client got before the kill or else None."""
    recorder.stop_processes()
    # Before 0.5.0, each credit now follows its debit, so every block leaves some in flight.
    nodes = recorder.spawn_nodes("--set protocol.same_block_credits=false")
    wait_for_height(wait_for_height(1) + 3)
    payments: list[dict[str, Any]] = []
    transfers = []
    for index in range(PAYMENT_COUNT):
        row, payment_id = (index % 4, (index + 1) % 4, 10 + index), generate_payment_id()
        payments.append({"payment_id": payment_id, "from": row[0], "to": row[1], "amount": row[2]})
        transfers.append(recorder.spawn_transfer(*row, f"--payment-id {payment_id}"))
        time.sleep(PAYMENT_INTERVAL_SECONDS)
    for node in nodes:
        node.kill()
    for payment, transfer in zip(payments, transfers, strict=True):
        output = transfer.communicate(timeout=TIMEOUT_SECONDS)[0]
        payment["result"] = json.loads(output) if transfer.returncode == 0 else None
    if len({payment["result"] is None for payment in payments}) < 2:
        raise RuntimeError(f"expected finished and unfinished payments, got {payments}")
    return {"payments": payments}


def record_network(recorder: Recorder, arguments: argparse.Namespace) -> None:
    nodes = recorder.spawn_nodes()
    expected: dict[str, Any] = {"responses": record_responses(recorder, arguments.with_version_5)}
    if arguments.with_version_5:
        expected["open_hold"] = create_hold(recorder, ACCOUNTS[3], 50)
    if arguments.stop == "lock":
        expected |= stop_with_lock(recorder, nodes, arguments.block_interval_ms)
    else:
        expected |= stop_under_load(recorder)
    if arguments.with_version_5:
        record_restart_file(recorder)
    (recorder.directory / "expected.json").write_text(json.dumps(expected, indent=2))


def record_load_reports(recorder: Recorder) -> None:
    recorder.write_lines("hosts.csv", ["host,region", "127.0.0.1,local"])
    recorder.run_command(
        "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --listen-ip 127.0.0.1 --seed 1"
        f" --validators 4 --shards 2 --accounts 100 --base-port {BASE_PORT}"
    )
    recorder.spawn_command("testnet start --dir net")
    wait_for_height(2)
    for index in range(2):
        recorder.run_command(
            "load --network net/network.json --rate 20 --seconds 2 --checked-balances 0"
            f" --partition {index}/2 --report report-{index}.json"
        )
    recorder.stop_processes()


def remove_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid, entry.gid, entry.uname, entry.gname, entry.mtime = 0, 0, "", "", 1
    return entry


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--stop", choices=["lock", "load"], required=True)
    parser.add_argument("--block-interval-ms", type=int, default=1000)
    parser.add_argument(
        "--with-version-5",
        action="store_true",
        help="also record holds, a payout journal, a proposal, a webhook cursor and a restart file",
    )
    arguments = parser.parse_args()
    check_ports()
    recorder = Recorder(arguments.binary.resolve(), Path(tempfile.mkdtemp(prefix="basalt-")))
    print(f"recording in {recorder.directory}, which is kept after a failure")
    try:
        create_homes(recorder, arguments.block_interval_ms)
        record_load_reports(recorder)
        record_network(recorder, arguments)
    finally:
        recorder.stop_processes()
    for name in ["node.log", "node.pid"]:
        for path in recorder.directory.rglob(name):
            path.unlink()
    with tarfile.open(arguments.output_path, "w:xz") as archive:
        archive.add(recorder.directory, arcname=".", filter=remove_owner)
    shutil.rmtree(recorder.directory)


if __name__ == "__main__":
    main()
