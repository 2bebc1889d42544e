"""Prints where the time of a height goes, from the timelines of all machines.

Times count from the median closing of a height's chunks. A machine has finished a step once the
last of its validators has. Clocks are corrected by the offsets that the validators measured.
"""

import bisect
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

STEPS = [
    "chunk_closed",
    "chunk_built",
    "witness_received",
    "witness_validated",
    "endorsement_sent",
    "chunk_certified",
    "block_proposed",
    "proposal_received",
    "block_verified",
    "prevotes_certified",
    "finalized",
    "chunk_applied",
]
ACTIVITIES = ["computing", "sending", "disk", "stolen", "idle", "queued"]
LAST_MACHINE_COUNT = 5
#: Longer samples span several steps, so they say nothing about one.
MAX_SAMPLE_MS = 500

#: By height and step, the time in ms at which each machine, by its index, finished.
FinishTimes = dict[int, dict[str, dict[int, float]]]


def compute_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


def collect_finish_times(timelines: list[Any]) -> FinishTimes:
    """Returns the heights that have every step, without the first and the last."""
    heights: FinishTimes = defaultdict(lambda: defaultdict(dict))
    for index, timeline in enumerate(timelines):
        for step, times_by_height in timeline["steps"].items():
            for height, times in times_by_height.items():
                heights[int(height)][step][index] = max(times) - timeline["clock_offset_ms"]
    complete = sorted(height for height, steps in heights.items() if steps.keys() >= set(STEPS))
    return {height: heights[height] for height in complete[1:-1]}


def add_activities(totals: Counter[str], timeline: Any, start: float, end: float) -> None:
    """Adds the core-milliseconds of one machine between `start` and `end`."""
    columns = timeline["threads"]
    times = columns.get("time", [])
    start, end = start + timeline["clock_offset_ms"], end + timeline["clock_offset_ms"]
    for row in range(max(1, bisect.bisect(times, start)), len(times)):
        overlap = min(end, times[row]) - max(start, times[row - 1])
        if overlap <= 0:
            break
        if times[row] - times[row - 1] > MAX_SAMPLE_MS:
            continue
        share = overlap / (times[row] - times[row - 1])
        values = {name: column[row] * share for name, column in columns.items()}
        running = {name: value for name, value in values.items() if name.startswith("run:")}
        disk = sum(value for name, value in running.items() if "disk" in name)
        computing = sum(running.values()) - running.get("run:network", 0) - disk
        totals["all"] += round(overlap * timeline["core_count"] * 1000)
        for activity, value in [
            ("computing", computing),
            # What the nodes' other threads leave is the kernel's and the tunnels' work on packets.
            ("sending", values["busy"] - computing - disk),
            ("disk", disk + values["iowait"]),
            ("stolen", values["steal"]),
            ("queued", sum(value for name, value in values.items() if name.startswith("wait:"))),
        ]:
            totals[activity] += round(value * 1000)


def format_activities(timelines: list[Any], intervals: list[tuple[float, float]]) -> str:
    """Formats shares of all cores. `queued` counts threads that wait for one, and can pass 100%."""
    totals: Counter[str] = Counter()
    for timeline in timelines:
        for start, end in intervals:
            add_activities(totals, timeline, start, end)
    totals["idle"] = totals["all"] - sum(totals[name] for name in ACTIVITIES[:4])
    return " | ".join(
        f"{totals[a] / totals['all']:.0%}" if totals["all"] else "" for a in ACTIVITIES
    )


def print_last_machines(timelines: list[Any], heights: FinishTimes, step: str) -> None:
    """Compares the machines that most often finish `step` last with the median machine."""

    def describe_machine(timeline: Any) -> list[float]:
        columns = timeline["threads"]
        times = columns.get("time", [0])
        core_ms = max(1, times[-1] - times[0]) * timeline["core_count"]
        witness_count = sum(map(len, timeline["steps"].get("witness_validated", {}).values()))
        shares = [100 * sum(columns.get(name, [])) / core_ms for name in ("busy", "steal")]
        return [*shares, witness_count / len(heights), timeline["hash_mb_per_second"]]

    counts = Counter(max(steps[step], key=steps[step].__getitem__) for steps in heights.values())
    medians = [*map(statistics.median, zip(*map(describe_machine, timelines), strict=True))]
    print(f"  last at {step} (heights; % busy, % stolen, witnesses a height, SHA-256 MB/s):")
    print("    median machine:", *(f"{value:.0f}" for value in medians))
    for index, count in counts.most_common(LAST_MACHINE_COUNT):
        timeline = timelines[index]
        values = (f"{value:.0f}" for value in describe_machine(timeline))
        print(f"    {timeline['host']} in {timeline['region']}: {count};", *values)


def print_threads(timelines: list[Any]) -> None:
    totals: Counter[str] = Counter()
    for timeline in timelines:
        columns = timeline["threads"]
        totals.update({name: sum(column) for name, column in columns.items() if name != "time"})
        totals["elapsed"] += columns["time"][-1] - columns["time"][0] if columns else 0
    seconds = max(1, totals.pop("elapsed")) / 1000
    rows = [(name, total / seconds) for name, total in totals.most_common() if total > 5 * seconds]
    print("  ms per machine and second:", ", ".join(f"{name} {ms:.0f}" for name, ms in rows))


def print_phases(timelines: list[Any]) -> None:
    """Prints one row for each step: medians over the heights, and the worst height's last machine.

    The activities cover the time from the previous step's 90% to this step's.
    """
    heights = collect_finish_times(timelines)
    if not heights:
        return
    print(f"  {len(heights)} heights; ms after the chunks close:")
    print("  | Step | 50% | 90% | Last | Worst |", " | ".join(ACTIVITIES), "|")
    origins = [statistics.median(steps[STEPS[0]].values()) for steps in heights.values()]
    previous_ends = origins
    for step in STEPS:
        halves, ends, lasts = (
            [compute_quantile(steps[step].values(), share) for steps in heights.values()]
            for share in (0.5, 0.9, 1)
        )
        offsets = [
            [t - o for t, o in zip(ts, origins, strict=True)] for ts in (halves, ends, lasts)
        ]
        figures = [*map(statistics.median, offsets), max(offsets[-1])]
        activities = format_activities(timelines, [*zip(previous_ends, ends, strict=True)])
        print(f"  | {step} |", " | ".join(f"{ms:.0f}" for ms in figures), "|", activities, "|")
        previous_ends = [*map(max, previous_ends, ends)]
    gaps = [*zip(previous_ends, origins[1:], strict=False)]
    print("  | until the next chunks | | | | |", format_activities(timelines, gaps), "|")
    print_threads(timelines)
    for step in ("witness_validated", "finalized"):
        print_last_machines(timelines, heights, step)
