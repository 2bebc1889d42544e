"""Merges the output directories of all machines, and prints each case's figures."""

import gzip
import json
import math
import statistics
import subprocess
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
from typing import Any

from .phases import compute_quantile, print_phases


def read_results(directory: Path, label: str, kind: str) -> list[Any]:
    paths = sorted(directory.rglob(f"{label}.*.{kind}.json.gz"))
    return [json.loads(gzip.decompress(path.read_bytes())) for path in paths]


def sum_counters(machines: list[Any]) -> dict[str, float]:
    counters: dict[str, float] = defaultdict(float)
    for machine in machines:
        for series, value in machine["counters"].items():
            counters[series] += value
    return counters


def print_fault_latency(report: dict[str, Any], start: int, end: int) -> None:
    """Prints the credit latency of the transfers that were scheduled in the seconds of a fault."""
    counts: Counter[float] = Counter()
    for second in report["run"]["measurements"]["seconds"][start:end]:
        _, bound_differences, bucket_counts = second["finished_ms"]
        counts.update(dict(zip(accumulate(bound_differences), bucket_counts, strict=True)))
        counts[math.inf] += second["unfinished"]
    values = (compute_quantile(counts.elements(), share) for share in (0.5, 0.99, 1))
    print(f"  during the fault, seconds {start} to {end}: credit_ms", "/".join(map(str, values)))


def print_report(report: dict[str, Any]) -> None:
    def format_percentiles(values: dict[str, Any]) -> str:
        return "/".join(str(values[name]) for name in ("p50", "p99", "max"))

    print(
        f"  finalized {report['finalized_per_second']:.0f}/s, unfinished {report['unfinished']},"
        f" refusals {report['retryable_refusals']}, chunks {report['chunk_inclusion_rate']},"
        f" block interval {report['mean_block_interval_ms']} ms,"
        f" witness {report['witness_bytes_per_transfer']} B"
    )
    names = ["debit_ms", "credit_ms", "readable_ms", "certified_after_ms", "last_certificate_ms"]
    print("  p50/p99/max:", ", ".join(f"{n} {format_percentiles(report[n])}" for n in names))
    for name in ("same_block_credit_rate", "incomplete_block_rate", "late_chunk_rate"):
        print(f"  {name}:", "unknown" if report.get(name) is None else f"{report[name]:.3%}")
    print(f"  worst 10 s: {report['worst_10s_credit_p99_ms']} ms")
    print("  credit p99 of each second:", *report["timeline"]["credit_p99_ms"][:90])
    if (report.get("hot") or {}).get("scheduled"):
        print("  unrelated credit_ms", format_percentiles(report["unrelated"]["credit_ms"]))
    if len(operations := report.get("operations", {})) > 1:
        for name, group in operations.items():
            counts = ", ".join(
                f"{key} {group[key]}" for key in ("scheduled", "declined", "unfinished")
            )
            print(f"  {name}: credit_ms {format_percentiles(group['credit_ms'])}, {counts}")
        print("  max_open_holds:", report["max_open_holds"])


def print_metrics(machines: list[Any], transfers_per_second: float) -> None:
    counters = sum_counters(machines)
    node_seconds = sum(machine["node_seconds"] for machine in machines)

    def sum_family(name: str) -> float:
        return sum(value for series, value in counters.items() if series.startswith(name))

    busy_shares = [machine["busy_share"] for machine in machines]
    memory_bytes = max(m["gauges"].get("process_resident_memory_bytes", 0) for m in machines)
    print(
        f"  per validator and second: {1e3 * sum_family('process_cpu') / node_seconds:.0f} CPU ms,"
        f" {sum_family('basalt_network_sent_bytes') / node_seconds / 1e6:.2f} MB,"
        f" {sum_family('basalt_network_sent_messages') / node_seconds:.0f} messages;"
        f" largest process {memory_bytes / 1e6:.0f} MB"
    )
    crossing_bytes = sum_family("basalt_network_cross_region_bytes")
    transfer_count = transfers_per_second * statistics.median(m["seconds"] for m in machines)
    print(
        f"  machines busy: median {statistics.median(busy_shares):.0%},"
        f" most {max(busy_shares):.0%};"
        f" {crossing_bytes / max(1, transfer_count):.0f} B per transfer between regions"
    )


def print_summary(directory: Path, binary_directory: Path) -> bool:
    """Returns whether every recorded load run, history check and audit exited with status 0."""
    has_passed = True
    for label in sorted({path.name.split(".")[0] for path in directory.rglob("*.json.gz")}):
        print(label)
        transfers_per_second = 0.0
        parts = sorted(directory.rglob(f"{label}.*.report.json"))
        # A partition that failed to start leaves an empty report and a nonzero exit status.
        if parts and all(part.stat().st_size for part in parts):
            merged_path = directory / f"{label}.json"
            command = [binary_directory / "basalt", "report", "merge", *parts, "--output"]
            merge = subprocess.run([*map(str, command), merged_path], stdout=subprocess.DEVNULL)
            has_passed &= merge.returncode == 0
            report = json.loads(merged_path.read_text())
            print_report(report)
            for start, end in read_results(directory, label, "fault-seconds"):
                print_fault_latency(report, start, end)
            transfers_per_second = report["finalized_per_second"]
        if machines := read_results(directory, label, "metrics"):
            print_metrics(machines, transfers_per_second)
        print_phases(read_results(directory, label, "timeline"))
        if starts := read_results(directory, label, "start"):
            for state in ("ready", "connected"):
                seconds = max(start.get(state, float("inf")) for start in starts)
                print(f"  {len(starts)} started machines {state} after {seconds:.1f} s")
        for tool in ("load", "check", "audit"):
            if statuses := read_results(directory, label, f"{tool}-status"):
                print(f"  {tool} exit statuses: {statuses}")
                has_passed &= not any(statuses)
    return has_passed
