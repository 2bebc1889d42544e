"""Run each step but `summarize` on every machine, with equal arguments except for --host."""

import argparse
import sys
from pathlib import Path

from . import load, validators
from .cases import CASES, build_schedule, parse_case
from .machine import LOAD_ROLE, Machine, read_hosts
from .summary import print_summary

GENESIS_SEED = 7


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--binaries", type=Path, default="target/release")
    common.add_argument("--output", type=Path, required=True, help="directory of the results")
    local = argparse.ArgumentParser(add_help=False, parents=[common])
    local.add_argument("--hosts", type=Path, required=True, help="CSV with host,region,role")
    local.add_argument("--host", required=True, help="this machine's name in that file")
    local.add_argument("--dir", type=Path, required=True, help="directory of the network")
    local.add_argument("--histories", type=Path, help="default: DIR/histories")
    local.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    timed = argparse.ArgumentParser(add_help=False, parents=[local])
    timed.add_argument("--start-at", type=float, required=True, metavar="UNIX_SECONDS")

    parser = argparse.ArgumentParser(prog="network_benchmark", description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)
    init = steps.add_parser("init", parents=[local], help="write the genesis and the homes")
    init.add_argument("--validators", type=int, default=800)
    init.add_argument("--shards", type=int, default=64)
    init.add_argument("--accounts", type=int, default=200_000_000)
    init.add_argument("--block-interval-ms", type=int, help="default: that of --genesis, or 1000")
    init.add_argument("--genesis", type=Path, help="genesis.json of an equal network; saves time")
    steps.add_parser("start", parents=[timed], help="start the nodes and time their start")
    run = steps.add_parser("run", parents=[timed], help="run the cases; repeat it after a boot")
    run.add_argument(
        "--cases",
        nargs="+",
        type=parse_case,
        default=list(CASES.values()),
        metavar="NAME[:SECONDS[:RATE]]",
        help=f"default: {' '.join(CASES)}",
    )
    run.add_argument(
        "--fault-command", required=True, help="program that is called with FAULT begin|end"
    )
    run.add_argument(
        "--sample-interval", type=float, default=1, help="seconds between samples of the threads"
    )
    steps.add_parser("verify", parents=[local], help="check the histories and audit the chain")
    steps.add_parser("summarize", parents=[common], help="print the collected results")
    arguments = parser.parse_args()
    arguments.binaries = arguments.binaries.resolve()
    return arguments


def build_machine(arguments: argparse.Namespace) -> Machine:
    hosts = read_hosts(arguments.hosts)
    host = next((host for host in hosts if host.name == arguments.host), None)
    if host is None:
        sys.exit(f"--host {arguments.host} is not in {arguments.hosts}")
    histories = arguments.histories or arguments.dir / "histories"
    for directory in (arguments.dir, arguments.output, histories):
        directory.mkdir(parents=True, exist_ok=True)
    return Machine(
        hosts, host, arguments.binaries, arguments.dir, arguments.output, histories, arguments.set
    )


def initialize_network(machine: Machine, arguments: argparse.Namespace) -> int:
    rows = [f"{host.name},{host.region}\n" for host in machine.hosts if host.role != LOAD_ROLE]
    hosts_path = machine.network_directory / "validator-hosts.csv"
    hosts_path.write_text("".join(["host,region\n", *rows]))
    interval_ms = arguments.block_interval_ms
    return machine.spawn_command(
        "init",
        "basalt",
        "testnet",
        "init",
        f"--dir={machine.network_directory}",
        f"--hosts={hosts_path}",
        f"--host={machine.host.name}",
        "--listen-ip=0.0.0.0",
        f"--seed={GENESIS_SEED}",
        f"--validators={arguments.validators}",
        f"--shards={arguments.shards}",
        f"--accounts={arguments.accounts}",
        *([] if interval_ms is None else [f"--block-interval-ms={interval_ms}"]),
        *([f"--genesis={arguments.genesis}"] if arguments.genesis else []),
    ).wait()


def main() -> int:
    arguments = parse_arguments()
    if arguments.step == "summarize":
        return 0 if print_summary(arguments.output, arguments.binaries) else 1
    machine = build_machine(arguments)
    is_load_machine = machine.host.role == LOAD_ROLE
    match arguments.step:
        case "init":
            return initialize_network(machine, arguments)
        case "start" if not is_load_machine:
            validators.measure_start(machine, arguments.start_at, "start")
        case "run":
            for scheduled in build_schedule(arguments.cases, arguments.start_at):
                if is_load_machine:
                    load.run_case(machine, scheduled, arguments.fault_command)
                else:
                    validators.run_case(machine, scheduled, arguments.sample_interval)
        case "verify" if is_load_machine:
            load.verify_results(machine)
    return 0


if __name__ == "__main__":
    sys.exit(main())
