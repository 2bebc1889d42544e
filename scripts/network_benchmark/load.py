"""The part of a load machine: it sends one partition of the load, and verifies the results."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cases import SETUP_SECONDS, ScheduledCase
from .machine import LOAD_ROLE, Machine, fetch_text, sleep_until

REFERENCE_SHARD_COUNT = 64
MAX_BLOCK_RANGE = 256
CONCURRENT_TOOL_COUNT = 4


def get_partition(machine: Machine) -> tuple[int, int]:
    load_hosts = [host for host in machine.hosts if host.role == LOAD_ROLE]
    return load_hosts.index(machine.host), len(load_hosts)


def get_history_path(machine: Machine, label: str) -> Path:
    return machine.history_directory / f"{label}.{machine.host.name}.jsonl"


def spawn_generator(machine: Machine, scheduled: ScheduledCase) -> subprocess.Popen[bytes]:
    case, label = scheduled.case, scheduled.label
    index, count = get_partition(machine)
    scale = machine.shard_count / REFERENCE_SHARD_COUNT
    return machine.spawn_command(
        label,
        "basalt",
        "load",
        f"--network={machine.network_path}",
        f"--workload={case.workload}",
        *([f"--hot-percent={case.hot_percent}"] if case.hot_percent else []),
        *(["--checked-balances=0"] if case.surge_rate else []),
        f"--rate={round(case.rate * scale)}",
        f"--reads-per-second={round(case.reads_per_second * scale)}",
        f"--seconds={case.seconds}",
        f"--drain-seconds={case.drain_seconds}",
        f"--seed={round(scheduled.load_start)}",
        f"--start-at={round(scheduled.load_start * 1000)}",
        f"--partition={index}/{count}",
        f"--report={machine.get_output_path(label, 'report.json')}",
        f"--history={get_history_path(machine, label)}",
    )


def run_case(machine: Machine, scheduled: ScheduledCase, fault_command: str) -> None:
    case, label = scheduled.case, scheduled.label
    index, _ = get_partition(machine)
    sleep_until(scheduled.load_start - case.surge_seconds - SETUP_SECONDS)
    runs = [scheduled, scheduled.surge] if case.surge_rate else [scheduled]
    generators = {run.label: spawn_generator(machine, run) for run in runs}
    if index == 0 and case.fault:
        offsets = [unix_time - scheduled.load_start for unix_time in scheduled.sampled_interval]
        machine.write_result(label, "fault-seconds", [*map(round, offsets)])
        for phase, unix_time in zip(["begin", "end"], scheduled.fault_interval, strict=True):
            sleep_until(unix_time)
            subprocess.run([fault_command, case.fault, phase], check=True)
    for run_label, generator in generators.items():
        machine.write_result(run_label, "load-status", generator.wait())
    if index == 0:
        record_blocks(machine, scheduled)


def record_blocks(machine: Machine, scheduled: ScheduledCase) -> None:
    """Saves the latest blocks' chunk sizes and certificate times, for diagnosis."""
    limit = min(MAX_BLOCK_RANGE, round(scheduled.end - scheduled.load_start))
    if text := fetch_text(f"{machine.nodes[0]['api_url']}/v1/blocks?min_height=1&limit={limit}"):
        machine.write_result(scheduled.label, "blocks", json.loads(text)["blocks"])


def run_tool(machine: Machine, label: str, tool: str, command: list[str]) -> None:
    network = f"--network={machine.network_path}"
    status = machine.spawn_command(label, *command, network).wait()
    machine.write_result(label, f"{tool}-status", status)


def verify_results(machine: Machine) -> None:
    """Checks this machine's histories against its share of the shards. The first also audits."""
    index, count = get_partition(machine)
    jobs = [("audit", "audit", ["basalt", "audit"])] if index == 0 else []
    # Each check replays up to the head, so one check of all histories downloads the least.
    if paths := sorted(machine.history_directory.glob(get_history_path(machine, "*").name)):
        command = [
            "basalt-check",
            *(f"--history={path}" for path in paths),
            "--skip-earlier-blocks",
            f"--complete-for={index}/{count}",
            "--shards=" + ",".join(map(str, range(index, machine.shard_count, count))),
        ]
        jobs.append(("check", "check", command))
    with ThreadPoolExecutor(CONCURRENT_TOOL_COUNT) as pool:
        list(pool.map(lambda job: run_tool(machine, *job), jobs))
