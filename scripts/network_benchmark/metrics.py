"""Samples the counters of a machine and of its nodes."""

import os
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from .machine import Machine, fetch_text

COUNTER_SUFFIXES = ("_total", "_bucket", "_sum", "_count")


@dataclass(frozen=True)
class Sample:
    unix_time: float
    busy_cpu_seconds: float
    #: The reply of each node that answered, by its URL.
    replies: dict[str, str]

    @cached_property
    def nodes(self) -> dict[str, dict[str, float]]:
        """Each node's series. They are parsed on demand, to keep that work out of the case."""
        return {url: parse_series(text) for url, text in self.replies.items()}


def parse_series(text: str) -> dict[str, float]:
    lines = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in lines}


def take_sample(machine: Machine) -> Sample:
    urls = [node["api_url"] for node in machine.local_nodes]
    replies = {url: text for url in urls if (text := fetch_text(f"{url}/metrics"))}
    user, nice, system, _, _, interrupt, soft_interrupt = map(
        int, Path("/proc/stat").read_text().split()[1:8]
    )
    busy_ticks = user + nice + system + interrupt + soft_interrupt
    return Sample(time.time(), busy_ticks / os.sysconf("SC_CLK_TCK"), replies)


def compare_samples(before: Sample, after: Sample) -> dict[str, object]:
    """Returns each counter's increase, summed over the nodes, and each gauge's final maximum."""
    counters: dict[str, float] = defaultdict(float)
    gauges: dict[str, float] = {}
    urls = before.nodes.keys() & after.nodes.keys()
    for url in urls:
        for series, value in after.nodes[url].items():
            if series.split("{")[0].endswith(COUNTER_SUFFIXES):
                increase = value - before.nodes[url].get(series, 0)
                counters[series] += increase if increase >= 0 else value
            else:
                gauges[series] = max(value, gauges.get(series, value))
    seconds = after.unix_time - before.unix_time
    busy_core_count = (after.busy_cpu_seconds - before.busy_cpu_seconds) / seconds
    return {
        "seconds": seconds,
        "node_seconds": len(urls) * seconds,
        "busy_share": busy_core_count / (os.cpu_count() or 1),
        "counters": counters,
        "gauges": gauges,
    }
