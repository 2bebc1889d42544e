#!/usr/bin/env python3
"""Upgrade a local network under load, one validator at a time, and activate the new version.

The new build is a copy of this source that also has protocol version 5 and the next wire version.
Version 5 hashes its headers in another domain, so this build cannot follow it. One validator stays
on this build until after the activation, and must halt. The script fails unless every transfer is
credited and the history check and the audit pass. With --previous-binary, it instead upgrades a
network of that release to this source.
"""

import argparse
import json
import os
import re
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
# Each entry has a file under crates/, a pattern with exactly one match, and its replacement.
SUCCESSOR_EDITS = [
    ("core/types/src/rules.rs", r"V4 = 4,", r"\g<0> /** The successor. */ V5 = 5,"),
    ("core/types/src/rules.rs", r"(LATEST: Self = Self::)V4", r"\1V5"),
    ("core/types/src/rules.rs", r"4 => Ok\(Self::V4\),", r"\g<0> 5 => Ok(Self::V5),"),
    ("core/types/src/rules.rs", r"; 3\]( =\s+\[.*V4)\];", r"; 4]\1, ProtocolVersion::V5];"),
    (
        "core/types/src/block.rs",
        r"ProtocolVersion::V4 => HashDomain::BlockHeaderV4,",
        r"\g<0> ProtocolVersion::V5 => HashDomain::BlockHeaderV2,",
    ),
    ("node/network/src/tls.rs", r"(WIRE_VERSIONS: .* = \d+\.\.=\d+);", r"\1 + 1;"),
]


def build_binary(source: Path, name: str, output_name: str) -> None:
    environment = {"CARGO_TARGET_DIR": str(ROOT / "target"), **os.environ}
    command = ["cargo", "build", "--quiet", "--locked", "--workspace", "--bin", name]
    subprocess.run(command, cwd=source, env=environment, check=True)
    shutil.copy(source / environment["CARGO_TARGET_DIR"] / "debug" / name, output_name)


def create_successor_source(source: Path) -> Path:
    for name in ("crates", "docs", "fuzz"):
        shutil.copytree(ROOT / name, source / name)
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(ROOT / name, source)
    for name, pattern, replacement in SUCCESSOR_EDITS:
        path = source / "crates" / name
        text, match_count = re.subn(pattern, replacement, path.read_text())
        if match_count != 1:
            raise SystemExit(f"{name} has {match_count} matches of {pattern}, expected 1")
        path.write_text(text)
    return source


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
    node["pid"] = start_process(stack, f"{home}/node.log", f"./{binary} node --home {home}").pid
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


def check_blocks(api_url: str, version: int) -> None:
    """Check that the version rises exactly at the epoch, and print the intervals of the blocks."""
    head_height = json.loads(fetch_body(f"{api_url}/v1/head"))["height"]
    first_height = json.loads(fetch_body(f"{api_url}/v1/epochs"))["epochs"][0]["first_height"]
    heights = range(2, head_height + 1)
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
    parser.add_argument("--previous-binary", type=Path, help="basalt of the previous release")
    options = parser.parse_args()
    directory = options.dir.resolve()
    directory.mkdir()
    if options.previous_binary:
        shutil.copy(options.previous_binary, directory / "old")
    os.chdir(directory)
    version = NEXT_VERSION - 1 if options.previous_binary else NEXT_VERSION
    if not options.previous_binary:
        build_binary(create_successor_source(directory / "source"), "basalt", "new")
    build_binary(ROOT, "basalt", "new" if options.previous_binary else "old")
    build_binary(ROOT, "basalt-check", "basalt-check")
    with ExitStack() as stack:
        localnet = f"./old localnet --dir net --base-port {options.base_port}"
        start_process(stack, "localnet.log", localnet)
        wait_until("the network runs", Path("net/network.json").exists)
        nodes = json.loads(Path("net/network.json").read_bytes())["nodes"]
        arguments = f"--rate {options.rate} --seconds {options.seconds} --history history.jsonl"
        load = start_process(stack, "load.log", f"./new load {NETWORK} {arguments} --report r.json")
        upgrade_network(stack, nodes, version)
        if load.poll() is not None:
            raise SystemExit("the load ended before the upgrade; raise --seconds")
        load.wait()
        report = json.loads(Path("r.json").read_bytes())
        print({name: report[name] for name in ("credited", "credit_ms", "chunk_inclusion_rate")})
        if load.returncode or report["credited"] != report["scheduled"]:
            raise SystemExit(f"the load has failed; see {directory / 'load.log'}")
        check_blocks(nodes[0]["api_url"], version)
        run_command(f"./basalt-check {NETWORK} --history history.jsonl --complete-for 0/1")
        run_command(f"./new audit {NETWORK}")


if __name__ == "__main__":
    main()
