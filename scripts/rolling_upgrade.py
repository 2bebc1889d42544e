#!/usr/bin/env python3
"""Upgrade a local network under load, one validator at a time, and activate the new version.

The network starts on the previous release. One validator stays on it until after the activation,
and must halt. The script fails unless every transfer is credited, statements read the same before
and after the upgrade, and the history check and the audit pass.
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
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

Node = dict[str, Any]

ROOT = Path(__file__).resolve().parents[1]
NEXT_VERSION = 5
TIMEOUT_SECONDS = 120
NETWORK = "--network net/network.json"
HALT_METRIC = b'basalt_halted{cause="outdated_release"} 1'
# This release neither produces nor endorses the credited chunks of its predecessor.
START_OPTIONS = {"old": "--set protocol.same_block_credits=false", "new": ""}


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


def restart_node(stack: ExitStack, node: Node, binary: str, erases_data: bool = False) -> None:
    home = get_home(node)
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(f"the exit of {home}", lambda: not Path(f"/proc/{node['pid']}/exe").exists())
    if erases_data:
        shutil.rmtree(f"{home}/data")
    command = f"./{binary} node --home {home} {START_OPTIONS[binary]}"
    node["pid"] = start_process(stack, f"{home}/node.log", command).pid
    wait_until(f"{home} is ready", lambda: fetch_body(f"{node['api_url']}/readyz"))
    if erases_data:
        wait_until(f"{home} has its history", lambda: has_all_data(node))


def upgrade_network(stack: ExitStack, nodes: list[Node], version: int) -> None:
    """Each build also syncs an empty disk from peers that all run the other one."""
    outdated, first, *others = sorted(nodes, key=lambda node: node["stake"])
    restart_node(stack, first, "new", erases_data=True)
    for node in others:
        restart_node(stack, node, "new")
    restart_node(stack, outdated, "old", erases_data=True)
    run_command(f"./new change propose {NETWORK} --output v.json --activate-version {version}")
    run_command(f"./new change approve v.json --home {' '.join(map(get_home, [first, *others]))}")
    run_command(f"./new change submit v.json {NETWORK}")
    metrics_url = f"{outdated['api_url']}/metrics"
    wait_until("the old build halts", lambda: HALT_METRIC in fetch_body(metrics_url))
    restart_node(stack, outdated, "new")
    restart_node(stack, first, "new", erases_data=True)


def get_head_height(api_url: str) -> int:
    return int(json.loads(fetch_body(f"{api_url}/v1/head"))["height"])


def read_statements(binary: str, options: str = "") -> list[list[dict[str, str]]]:
    """Return the rows of the first accounts' statements."""
    commands = (f"./{binary} statement {NETWORK} --csv {options} {id_}" for id_ in range(16))
    outputs = (subprocess.check_output(command.split(), text=True) for command in commands)
    return [list(csv.DictReader(output.splitlines())) for output in outputs]


def check_statements(old_statements: list[list[dict[str, str]]], old_height: int) -> None:
    """Check that the old rows are unchanged, and also begin the statements of the whole history."""
    if read_statements("new", f"--to-height {old_height}") != old_statements:
        raise SystemExit(f"the statements through height {old_height} have changed")
    statements = read_statements("new")
    if any(new[: len(old)] != old for old, new in zip(old_statements, statements, strict=True)):
        raise SystemExit("a statement across the activation differs from the earlier one")
    print(f"{sum(map(len, old_statements))} old rows of {sum(map(len, statements))} are unchanged")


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
    gaps_ms = [after["timestamp_ms"] - before["timestamp_ms"] for before, after in pairwise(blocks)]
    print(
        f"{len(blocks)} blocks, version {version} from height {first_height}, mean interval "
        f"{sum(gaps_ms) / len(gaps_ms):.0f} ms, longest {max(gaps_ms)} ms, "
        f"{sum(block['round'] > 0 for block in blocks)} in a later round"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for all files")
    parser.add_argument("--base-port", default=0, help="first port of the network")
    parser.add_argument("--rate", default=500, help="transfers per second")
    parser.add_argument("--seconds", default=240, help="duration of the load")
    parser.add_argument("previous_binary", type=Path, help="basalt of the previous release")
    options = parser.parse_args()
    directory = options.dir.resolve()
    directory.mkdir()
    shutil.copy(options.previous_binary, directory / "old")
    os.chdir(directory)
    build_binary("basalt", "new")
    build_binary("basalt-check", "basalt-check")
    with ExitStack() as stack:
        localnet = (
            f"./old localnet --dir net --base-port {options.base_port} {START_OPTIONS['old']}"
        )
        start_process(stack, "localnet.log", localnet)
        wait_until("the network runs", Path("net/network.json").exists)
        nodes = json.loads(Path("net/network.json").read_bytes())["nodes"]
        arguments = f"--rate {options.rate} --seconds {options.seconds} --history history.jsonl"
        load = start_process(stack, "load.log", f"./new load {NETWORK} {arguments} --report r.json")
        api_url = nodes[0]["api_url"]
        wait_until("the load has history", lambda: get_head_height(api_url) >= 30)
        old_height = get_head_height(api_url)
        old_statements = read_statements("old", f"--to-height {old_height}")
        upgrade_network(stack, nodes, NEXT_VERSION)
        if load.poll() is not None:
            raise SystemExit("the load ended before the upgrade; raise --seconds")
        load.wait()
        report = json.loads(Path("r.json").read_bytes())
        print({name: report[name] for name in ("credited", "credit_ms", "chunk_inclusion_rate")})
        if load.returncode or report["credited"] != report["scheduled"]:
            raise SystemExit(f"the load has failed; see {directory / 'load.log'}")
        check_blocks(api_url, NEXT_VERSION)
        check_statements(old_statements, old_height)
        run_command(f"./basalt-check {NETWORK} --history history.jsonl --complete-for 0/1")
        run_command(f"./new audit {NETWORK}")


if __name__ == "__main__":
    main()
