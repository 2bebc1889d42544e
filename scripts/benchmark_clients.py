#!/usr/bin/env python3
"""Compares many small clients of one node with binary batches at the same rate, on Linux.

Requires `cargo build --release --bin basalt --example small_clients`. Each case starts a new local
network with one gateway, which stores no shard, and ends with an audit.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

RELEASE_DIRECTORY = Path(__file__).resolve().parent.parent / "target/release"
CASES = ("batches", "transfers", "streams")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=RELEASE_DIRECTORY / "basalt")
    parser.add_argument("--client-binary", default=RELEASE_DIRECTORY / "examples/small_clients")
    parser.add_argument("--clients", type=int, default=15_000)
    parser.add_argument("--period-ms", type=int, default=2000, help="between a client's transfers")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--validators", type=int, default=16)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--base-port", type=int, default=13_500)
    parser.add_argument("--case", choices=CASES, action="append", help="repeatable; default: all")
    parser.add_argument("--set", action="append", default=[], help="a node setting; repeatable")
    return parser.parse_args()


@contextlib.contextmanager
def start_network(arguments: argparse.Namespace) -> Iterator[Path]:
    """Yields the path of network.json."""
    with tempfile.TemporaryDirectory() as directory:
        options = [f"--{name}={vars(arguments)[name]}" for name in ("validators", "shards")]
        options += [f"--accounts={arguments.accounts}", f"--base-port={arguments.base_port}"]
        options += [f"--set={assignment}" for assignment in arguments.set]
        command = [arguments.binary, "localnet", f"--dir={directory}/net", "--observers=1"]
        process = subprocess.Popen(command + options, stdout=subprocess.DEVNULL)
        try:
            path = Path(directory, "net/network.json")
            while not path.exists():
                if process.poll() is not None:
                    raise SystemExit("the network did not start")
                time.sleep(0.2)
            yield path
        finally:
            process.terminate()
            process.wait()


def read_cpu_seconds(node: Any) -> float:
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_kib(node: Any) -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0])


def run_load(arguments: argparse.Namespace, path: Path, network: Any, nodes: list[Any]) -> Any:
    """Sends binary batches to `nodes`, and returns the report."""
    load_path, report_path = path.with_name("load.json"), path.with_name("report.json")
    load_path.write_text(json.dumps({**network, "nodes": nodes}))
    command = [arguments.binary, "load", f"--network={load_path}", f"--report={report_path}"]
    command += ["--workload=uniform", "--checked-balances=0", f"--seconds={arguments.seconds}"]
    command += [f"--rate={arguments.clients * 1000 // arguments.period_ms}"]
    subprocess.run(command, check=True, capture_output=True)
    return json.loads(report_path.read_text())


def run_case(arguments: argparse.Namespace, case: str, path: Path) -> None:
    network = json.loads(path.read_text())
    *validators, gateway = nodes = network["nodes"]
    command = [arguments.client_binary, f"--network={path}", f"--clients={arguments.clients}"]
    command += [f"--address={gateway['api_url'].removeprefix('http://')}"]
    command += [f"--seconds={arguments.seconds}"]
    cpu_before, kib_before = list(map(read_cpu_seconds, nodes)), read_peak_kib(gateway)
    if case == "batches":
        report = run_load(
            arguments, path, network, [{**gateway, "shards": list(range(arguments.shards))}]
        )
        credited, counts = report["credited"], {"unfinished": report["unfinished"]}
    elif case == "transfers":
        command += [f"--period-ms={arguments.period_ms}"]
        report = json.loads(subprocess.check_output(command))
        credited, counts = report["counts"].get("credited", 0), report["counts"]
    else:
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            report = run_load(arguments, path, network, validators)
            credited, counts = report["credited"], json.loads(process.communicate()[0])["counts"]
    cpu = [read_cpu_seconds(node) - before for node, before in zip(nodes, cpu_before, strict=True)]
    figures = {
        "credit_p50_ms": report["credit_ms"]["p50"],
        "credit_p99_ms": report["credit_ms"]["p99"],
        "network_us_per_transfer": round(1e6 * sum(cpu) / max(credited, 1)),
        "gateway_us_per_transfer": round(1e6 * cpu[-1] / max(credited, 1)),
        "gateway_added_mib": (read_peak_kib(gateway) - kib_before) // 1024,
    }
    audit = [arguments.binary, "audit", f"--network={path}"]
    subprocess.run(audit, check=True, capture_output=True)
    print(f"{case}:", *(f"{name}={value}" for name, value in figures.items()), counts, flush=True)


def main() -> None:
    arguments = parse_arguments()
    for case in arguments.case or CASES:
        with start_network(arguments) as path:
            run_case(arguments, case, path)


if __name__ == "__main__":
    main()
