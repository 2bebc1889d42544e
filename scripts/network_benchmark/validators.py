"""The part of a validator machine: it runs nodes, applies process faults and records metrics."""

import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from .cases import ScheduledCase
from .machine import Machine, fetch_text, sleep_until
from .metrics import compare_samples, take_sample
from .timeline import LOG_SETTINGS, build_timeline, sample_threads

START_TIMEOUT_SECONDS = 90
BUSY_PROCESS_COUNT = 16
PAUSED_SECONDS, RUNNING_SECONDS = 0.33, 0.04
STALLED_SHARD = 0


def start_nodes(machine: Machine) -> None:
    """Starts the machine's stopped nodes. They outlive this program."""
    settings = [f"--set={setting}" for setting in [*LOG_SETTINGS, *machine.settings]]
    directory = f"--dir={machine.network_directory}"
    machine.spawn_command("nodes", "basalt", "testnet", "start", directory, *settings)


def measure_start(machine: Machine, start_time: float, label: str) -> None:
    """Records when all local nodes are ready, and when they are connected to all validators."""
    sleep_until(start_time)
    start_nodes(machine)
    peer_count = sum(node["stake"] > 0 for node in machine.nodes) - 1
    seconds: dict[str, float] = {}
    while len(seconds) < 2 and time.time() < start_time + START_TIMEOUT_SECONDS:
        time.sleep(0.5)
        replies = [fetch_text(f"{node['api_url']}/v1/status") for node in machine.local_nodes]
        statuses = [json.loads(reply or "{}") for reply in replies]
        if all(status.get("is_ready") for status in statuses):
            seconds.setdefault("ready", time.time() - start_time)
        if all(status.get("connected_peer_count", 0) >= peer_count for status in statuses):
            seconds.setdefault("connected", time.time() - start_time)
    machine.write_result(label, "start", seconds)


def signal_nodes(nodes: list[dict[str, Any]], signal_number: int) -> None:
    for node in nodes:
        with suppress(ProcessLookupError):
            os.kill(int(Path(node["home"], "node.pid").read_text()), signal_number)


def list_paused_regions(machine: Machine, fault: str) -> list[str]:
    """A halt takes every second region, which together hold too much stake for a commit."""
    regions = sorted({host.region for host in machine.hosts})
    return regions[::2] if fault == "halt" else regions[:1]


def apply_process_fault(machine: Machine, scheduled: ScheduledCase) -> None:
    """Applies this machine's part of the fault, if any, and returns at the end of that part."""
    _, end = scheduled.fault_interval
    match scheduled.case.fault, machine.host.role:
        case "stragglers", "cpu":
            command = [sys.executable, "-c", f"import time\nwhile time.time() < {end}: pass"]
            for process in [subprocess.Popen(command) for _ in range(BUSY_PROCESS_COUNT)]:
                process.wait()
        case "stragglers", "pause":
            while time.time() < end:
                signal_nodes(machine.local_nodes, signal.SIGSTOP)
                time.sleep(PAUSED_SECONDS)
                signal_nodes(machine.local_nodes, signal.SIGCONT)
                time.sleep(RUNNING_SECONDS)
        case "halt" | "region-loss" as fault, _:
            if machine.host.region in list_paused_regions(machine, fault):
                signal_nodes(machine.local_nodes, signal.SIGSTOP)
                sleep_until(end)
                signal_nodes(machine.local_nodes, signal.SIGCONT)
        case "stalled-shard", _:
            if replicas := [n for n in machine.local_nodes if STALLED_SHARD in n["shards"]]:
                signal_nodes(replicas, signal.SIGKILL)
                sleep_until(end)
                start_nodes(machine)


def run_case(machine: Machine, scheduled: ScheduledCase, sample_interval: float) -> None:
    """Takes part in a case. A machine that boots within the case only starts its nodes."""
    if time.time() < scheduled.load_start:
        start, end = scheduled.sampled_interval
        sleep_until(start)
        before = take_sample(machine)
        with ThreadPoolExecutor(1) as pool:
            arguments = machine, scheduled.load_start, end, sample_interval
            threads = pool.submit(sample_threads, *arguments)
            apply_process_fault(machine, scheduled)
        sleep_until(end)
        after = take_sample(machine)
        # Parsing takes a core, which the last transfers of the case still need.
        sleep_until(scheduled.end)
        machine.write_result(scheduled.label, "metrics", compare_samples(before, after))
        offsets = [series["basalt_clock_offset_seconds"] for series in before.nodes.values()]
        timeline = build_timeline(
            machine,
            scheduled.load_start,
            scheduled.load_end,
            threads.result(),
            statistics.median(offsets or [0]),
        )
        machine.write_result(scheduled.label, "timeline", timeline)
    elif time.time() < scheduled.end and scheduled.case.fault == "power-loss":
        for node in machine.local_nodes if machine.host.role == "wipe" else []:
            shutil.rmtree(Path(node["home"], "data"))
        measure_start(machine, time.time(), scheduled.label)
