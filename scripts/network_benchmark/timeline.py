"""Records when a machine's nodes reach each step of a height, and what its cores do meanwhile."""

import hashlib
import json
import os
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path

from .machine import Machine

#: With these settings, a node logs each step.
LOG_SETTINGS = ["log.format=json", "log.filter=info,basalt_node::reporter=debug"]
MAX_SAMPLE_COUNT = 800
MAX_STEP_SECONDS = 70


def read_steps(machine: Machine, start: float, end: float) -> dict[str, dict[int, list[int]]]:
    """Returns, by step and height, when the local nodes reached it, in ms after `start`."""
    steps: dict[str, dict[int, list[int]]] = defaultdict(lambda: defaultdict(list))
    for node in machine.local_nodes:
        with Path(node["home"], "node.log").open(errors="replace") as log:
            for line in log:
                if '"step reached"' not in line and '"round entered"' not in line:
                    continue
                # A power loss can leave a partial line.
                with suppress(ValueError):
                    record = json.loads(line)
                    seconds = datetime.fromisoformat(record["timestamp"]).timestamp() - start
                    if 0 <= seconds < min(end - start, MAX_STEP_SECONDS):
                        step = record.get("step", "round_entered")
                        steps[step][record["height"]].append(round(seconds * 1000))
    return steps


def list_threads(machine: Machine) -> list[tuple[str, Path]]:
    """Returns the name and the `schedstat` file of each thread of the local nodes."""
    threads = []
    for node in machine.local_nodes:
        with suppress(OSError):
            process_id = Path(node["home"], "node.pid").read_text().strip()
            for task in Path("/proc", process_id, "task").iterdir():
                threads.append(((task / "comm").read_text().strip(), task / "schedstat"))
    return threads


def sample_threads(
    machine: Machine, start: float, end: float, interval: float
) -> dict[str, list[int]]:
    """Returns columns of ms: `time` after `start`, and the increase of each total in each row.

    `run:NAME` and `wait:NAME` are the times on a core and waiting for one, of the threads with that
    name. `busy`, `iowait` and `steal` cover the whole machine.
    """
    # Only root may raise its priority. The samples of other users can be late.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    columns: dict[str, list[int]] = defaultdict(list)
    tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
    end = min(end, time.time() + MAX_SAMPLE_COUNT * interval)
    with ExitStack() as stack:
        machine_file = stack.enter_context(Path("/proc/stat").open("rb"))
        threads = []
        for name, path in list_threads(machine):
            with suppress(OSError):
                threads.append((name, stack.enter_context(path.open("rb")).fileno()))
        nanoseconds = {descriptor: [0, 0] for _, descriptor in threads}
        previous: dict[str, int] = {}
        while (now := time.time()) < end:
            totals: dict[str, int] = defaultdict(int)
            for name, descriptor in threads:
                # A thread that has ended keeps its last values.
                with suppress(OSError):
                    nanoseconds[descriptor] = [*map(int, os.pread(descriptor, 64, 0).split())]
                totals[f"run:{name}"] += nanoseconds[descriptor][0]
                totals[f"wait:{name}"] += nanoseconds[descriptor][1]
            totals = {name: value // 1_000_000 for name, value in totals.items()}
            ticks = os.pread(machine_file.fileno(), 256, 0).split()[1:9]
            user, nice, system, _, iowait, interrupt, soft, steal = (
                int(t) * tick_ms for t in ticks
            )
            totals.update(busy=user + nice + system + interrupt + soft, iowait=iowait, steal=steal)
            columns["time"].append(round((now - start) * 1000))
            for name, value in totals.items():
                columns[name].append(value - previous.get(name, value))
            previous = totals
            time.sleep(min(interval, max(0, end - time.time())))
    return columns


def measure_hash_speed() -> float:
    """Returns the MB that one core hashes in a second of CPU time, to compare machines."""
    data, start = b"1" * 20_000_000, time.thread_time()
    hashlib.sha256(data).digest()
    return len(data) / 1e6 / (time.thread_time() - start)


def build_timeline(
    machine: Machine, start: float, end: float, threads: dict[str, list[int]], clock_offset: float
) -> dict[str, object]:
    """`clock_offset` is the seconds by which this machine's clock is ahead of the network time."""
    return {
        "host": machine.host.name,
        "region": machine.host.region,
        "core_count": os.cpu_count(),
        "hash_mb_per_second": measure_hash_speed(),
        "clock_offset_ms": clock_offset * 1000,
        "steps": read_steps(machine, start, end),
        "threads": threads,
    }
