#!/usr/bin/env python3
"""Upgrade a local network under load, one validator at a time, and activate the new version.

The network starts on the previous release, and follows the changelog's steps. One validator stays
on it until after the activation, and must halt. The script fails unless every transfer is credited,
both wallets work through nodes of both releases, statements read the same after the upgrade, an
earlier payout and backup continue, and the history check and the audit pass.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any

Node = dict[str, Any]
Statement = list[dict[str, str]]

ROOT = Path(__file__).resolve().parents[1]
NEXT_VERSION = 6
TIMEOUT_SECONDS = 120
NETWORK = "--network net/network.json"
HALT_METRIC = b'basalt_halted{cause="outdated_release"} 1'
# The load sends for half of the accounts. These are in the other half, one on each shard.
LOAD_PARTITION = "0/2"
WALLET_ACCOUNTS = range(4, 8)
PAYOUT_SENDER = 9996
PAYOUT_ROW_COUNT = 600
PAYOUT_COMMAND = f"payout payout.csv {NETWORK} --from {PAYOUT_SENDER} --payout-id upgrade"


def build_binary(name: str, output_name: str) -> None:
    command = ["cargo", "build", "--quiet", "--locked", "--workspace", "--bin", name]
    subprocess.run(command, cwd=ROOT, check=True)
    shutil.copy(ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug" / name, output_name)


def fetch_body(url: str, media_type: str = "*/*") -> bytes:
    """Return the body at `url`, which is empty after an error."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(url, headers={"Accept": media_type})
    with suppress(OSError), opener.open(request, timeout=5) as reply:
        return bytes(reply.read())
    return b""


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"timed out before {description}")
        time.sleep(0.1)


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


def read_output(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


def start_process(stack: ExitStack, log_path: str, command: str) -> subprocess.Popen[bytes]:
    with Path(log_path).open("ab") as log:
        process = subprocess.Popen(command.split(), stdout=log, stderr=log)
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def get_home(node: Node) -> str:
    return f"net/nodes/{Path(node['home']).name}"


def has_all_data(node: Node) -> bool:
    status = json.loads(fetch_body(f"{node['api_url']}/v1/status") or b"{}")
    return bool(status.get("is_ready")) and not any(kind["missing"] for kind in status["history"])


def stop_node(node: Node) -> None:
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(f"{get_home(node)} exits", lambda: not Path(f"/proc/{node['pid']}/exe").exists())


def start_node(stack: ExitStack, node: Node, binary: str) -> None:
    home = get_home(node)
    command = f"./{binary} node --home {home}"
    node["pid"] = start_process(stack, f"{home}/node.log", command).pid
    wait_until(f"{home} is ready", lambda: fetch_body(f"{node['api_url']}/readyz"))


def restart_node(stack: ExitStack, node: Node, binary: str) -> None:
    stop_node(node)
    start_node(stack, node, binary)


def replace_disk(stack: ExitStack, node: Node, binary: str, restores_backup: bool = False) -> None:
    home = get_home(node)
    stop_node(node)
    shutil.rmtree(f"{home}/data")
    if binary == "new":
        run_command(f"./new recovery confirm --genesis {home}/genesis.json")
    if restores_backup:
        run_command(f"./{binary} snapshot restore --dir backup --home {home}")
    start_node(stack, node, binary)
    wait_until(f"{home} has its history", lambda: has_all_data(node))


def upgrade_network(stack: ExitStack, nodes: list[Node]) -> None:
    """Each build also syncs an empty disk from peers that all run the other one."""
    (observer,) = (node for node in nodes if not node.get("stake"))
    validators = sorted((node for node in nodes if node.get("stake")), key=itemgetter("stake"))
    outdated, first, *others = validators
    for node in validators:
        restart_node(stack, node, "old")
    check_wallets(first)
    replace_disk(stack, first, "new")
    check_wallets(first)
    for node in others:
        restart_node(stack, node, "new")
    check_wallets(observer)
    restart_node(stack, observer, "new")
    replace_disk(stack, outdated, "old")
    check_wallets(outdated)
    check_wallets(first)
    old_height = get_head_height(first["api_url"])
    old_statements = read_statements("old", f"--to-height {old_height}")
    run_command(f"./new change propose {NETWORK} --output v.json --activate-version {NEXT_VERSION}")
    run_command(f"./new change approve v.json --home {' '.join(map(get_home, [first, *others]))}")
    run_command(f"./new change submit v.json {NETWORK}")
    metrics_url = f"{outdated['api_url']}/metrics"
    wait_until("the old build halts", lambda: HALT_METRIC in fetch_body(metrics_url))
    restart_node(stack, outdated, "new")
    replace_disk(stack, first, "new")
    run_command(f"./new snapshot export {NETWORK} --dir backup")
    run_command("./new snapshot verify --dir backup")
    replace_disk(stack, observer, "new", restores_backup=True)
    send_transfers("new", f"--node {observer['api_url']}")
    check_statements(old_statements, old_height)


def check_wallets(node: Node) -> None:
    """Check that both wallets pay on every shard and read the same, through `node` alone."""
    selection = f"--node {node['api_url']}"
    period = f"--to-height {get_head_height(node['api_url'])}"
    if read_statements("old", period) != read_statements("new", f"{selection} {period}"):
        raise SystemExit(f"the new wallet reads other statements from {get_home(node)}")
    if read_statements("new", period) != read_statements("old", f"{selection} {period}"):
        raise SystemExit(f"the old wallet reads other statements from {get_home(node)}")
    for binary in ("old", "new"):
        send_transfers(binary, selection)


def send_transfers(binary: str, options: str) -> None:
    """Send a transfer from each shard, and read a balance of each."""
    transfers = [f"transfer --from {id_} --to {id_ + 1} --amount 1" for id_ in WALLET_ACCOUNTS]
    commands = transfers + [f"balance {id_}" for id_ in WALLET_ACCOUNTS]
    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(read_output, (f"./{binary} {one} {NETWORK} {options}" for one in commands)))


def write_payout(row_count: int) -> None:
    rows = (f"{100 + index},0.01,USD,row {index}\n" for index in range(row_count))
    Path("payout.csv").write_text("to,amount,currency,reference\n" + "".join(rows))


def begin_payout(stack: ExitStack) -> None:
    """Pay a third of the rows, and kill the run that sends the others."""
    write_payout(PAYOUT_ROW_COUNT // 3)
    read_output(f"./old {PAYOUT_COMMAND}")
    journal = Path("payout.payout-journal")
    finished_bytes = journal.stat().st_size
    write_payout(PAYOUT_ROW_COUNT)
    payout = start_process(stack, "payout.log", f"./old {PAYOUT_COMMAND}")
    wait_until("the payout's journal grows", lambda: journal.stat().st_size > finished_bytes)
    payout.kill()


def finish_payout() -> None:
    """Finish the payout, repeat it without its journal, and check that each row is paid once."""
    run_command(f"./new {PAYOUT_COMMAND}")
    run_command(f"./new {PAYOUT_COMMAND} --journal other.payout-journal")
    references = (row["reference"] for row in read_statement("new", PAYOUT_SENDER))
    paid_rows = sorted(int(text.split()[1]) for text in references if text.startswith("row "))
    if paid_rows != list(range(PAYOUT_ROW_COUNT)):
        raise SystemExit(f"the payout of {PAYOUT_ROW_COUNT} rows has paid {paid_rows}")


def get_head_height(api_url: str) -> int:
    return int(json.loads(fetch_body(f"{api_url}/v1/head"))["height"])


def read_statement(binary: str, account: int, options: str = "") -> Statement:
    output = read_output(f"./{binary} statement {NETWORK} --csv {options} {account}")
    return list(csv.DictReader(output.splitlines()))


def read_statements(binary: str, options: str = "") -> list[Statement]:
    """Return the statements of the first accounts, and of the payout's sender."""
    accounts = [*range(16), PAYOUT_SENDER]
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(lambda account: read_statement(binary, account, options), accounts))


def check_statements(old_statements: list[Statement], old_height: int) -> None:
    """Check that the old rows are unchanged, and also begin the statements of the whole history."""
    if read_statements("new", f"--to-height {old_height}") != old_statements:
        raise SystemExit(f"the statements through height {old_height} have changed")
    statements = read_statements("new")
    if any(new[: len(old)] != old for old, new in zip(old_statements, statements, strict=True)):
        raise SystemExit("a statement across the activation differs from the earlier one")
    print(f"{sum(map(len, old_statements))} old rows of {sum(map(len, statements))} are unchanged")


def count_earlier_credits(api_url: str, height: int) -> int:
    """Return the number of credits that the chunks at `height` apply from earlier blocks."""
    chunks = json.loads(fetch_body(f"{api_url}/v1/blocks/{height}"))["chunks"]
    urls = (f"{api_url}/v1/shards/{chunk['shard']}/chunks/{height}" for chunk in chunks)
    batches = (batch for url in urls for batch in json.loads(fetch_body(url))["applied_batches"])
    return sum(len(batch["credits"]) for batch in batches)


def check_blocks(api_url: str, version: int) -> None:
    """Check that the version rises exactly at the epoch, and print the intervals of the blocks."""
    first_height = json.loads(fetch_body(f"{api_url}/v1/epochs"))["epochs"][0]["first_height"]
    heights = range(2, get_head_height(api_url) + 1)
    blocks = [json.loads(fetch_body(f"{api_url}/v1/blocks/{height}")) for height in heights]
    versions = [
        fetch_body(f"{api_url}/v1/blocks/{height}", "application/octet-stream")[0]
        for height in (first_height - 1, first_height)
    ]
    if versions != [version - 1, version]:
        raise SystemExit(f"the blocks before and at height {first_height} have versions {versions}")
    # The first block of an epoch has no chunks.
    in_flight_count = count_earlier_credits(api_url, first_height + 1)
    if not in_flight_count:
        raise SystemExit(f"no credit was in flight at height {first_height}")
    gaps_ms = [after["timestamp_ms"] - before["timestamp_ms"] for before, after in pairwise(blocks)]
    print(
        f"{len(blocks)} blocks, version {version} from height {first_height}, mean interval "
        f"{sum(gaps_ms) / len(gaps_ms):.0f} ms, longest {max(gaps_ms)} ms, "
        f"{sum(block['round'] > 0 for block in blocks)} in a later round, "
        f"{in_flight_count} credits in flight at the activation"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for all files")
    parser.add_argument("--base-port", default=0, help="first port of the network")
    parser.add_argument("--rate", default=500, type=int, help="transfers per second")
    parser.add_argument("--seconds", default=360, help="duration of the load")
    parser.add_argument("previous_binary", type=Path, help="basalt of the previous release")
    options = parser.parse_args()
    directory = options.dir.resolve()
    directory.mkdir()
    shutil.copy(options.previous_binary, directory / "old")
    os.chdir(directory)
    build_binary("basalt", "new")
    build_binary("basalt-check", "basalt-check")
    with ExitStack() as stack:
        observer = "--observers 1 --observer-shards all"
        localnet = f"./old localnet --dir net --base-port {options.base_port} {observer}"
        start_process(stack, "localnet.log", localnet)
        wait_until("the network runs", Path("net/network.json").exists)
        nodes = json.loads(Path("net/network.json").read_bytes())["nodes"]
        schedule = (
            f"--partition {LOAD_PARTITION} --rate {2 * options.rate} --seconds {options.seconds}"
        )
        outputs = "--checked-balances 0 --history history.jsonl --report r.json"
        load = start_process(stack, "load.log", f"./new load {NETWORK} {schedule} {outputs}")
        api_url = nodes[0]["api_url"]
        wait_until("the load has history", lambda: get_head_height(api_url) >= 15)
        begin_payout(stack)
        run_command(f"./old snapshot export {NETWORK} --dir backup")
        upgrade_network(stack, nodes)
        if load.poll() is not None:
            raise SystemExit("the load ended before the upgrade; raise --seconds")
        finish_payout()
        load.wait()
        report = json.loads(Path("r.json").read_bytes())
        print({name: report[name] for name in ("credited", "credit_ms", "chunk_inclusion_rate")})
        if load.returncode or report["credited"] != report["scheduled"]:
            raise SystemExit(f"the load has failed; see {directory / 'load.log'}")
        check_blocks(api_url, NEXT_VERSION)
        history = f"--history history.jsonl --complete-for {LOAD_PARTITION}"
        run_command(f"./basalt-check {NETWORK} {history}")
        run_command(f"./new audit {NETWORK}")


if __name__ == "__main__":
    main()
