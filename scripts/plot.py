#!/usr/bin/env python3
# /// script
# requires-python = ">=3.11"
# dependencies = ["matplotlib>=3.8"]
# ///
"""Plots the report files of `basalt load`."""

import argparse
import json
import math
from itertools import accumulate
from pathlib import Path
from typing import TypedDict

from matplotlib.axes import Axes
from matplotlib.figure import Figure


class Distribution(TypedDict):
    """A histogram as pairs of a bucket's upper bound and its count."""

    histogram: list[tuple[int, int]]


class Timeline(TypedDict):
    """Columns indexed by the second since the start of the run."""

    scheduled: list[int]
    unfinished: list[int]
    credit_p50_ms: list[int | None]
    credit_p99_ms: list[int | None]
    finalized: list[int]
    retryable_refusals: list[int]


class Report(TypedDict):
    """The fields of a report file that the plots use."""

    certified_after_ms: Distribution
    last_certificate_ms: Distribution
    chunk_inclusion_rate: float | None
    timeline: Timeline


def read_report(path: Path) -> Report:
    """Reads a report file. Raises ValueError if `path` holds anything else."""
    try:
        report: Report = json.loads(path.read_bytes())
        missing_fields = Report.__required_keys__.difference(report)
    except (TypeError, ValueError) as error:
        raise ValueError(f"{path} is not a report: {error}") from error
    if missing_fields:
        raise ValueError(f"{path} lacks the fields {', '.join(sorted(missing_fields))}")
    return report


def compute_cumulative_percent(
    distribution: Distribution, final_percent: float
) -> tuple[list[int], list[float]]:
    """Returns the bucket bounds and their cumulative counts, scaled to end at `final_percent`."""
    buckets = [(0, 0), *distribution["histogram"]]
    counts = list(accumulate(count for _, count in buckets))
    percents = [final_percent * count / max(counts[-1], 1) for count in counts]
    return [bound for bound, _ in buckets], percents


def format_axes(axes: Axes, y_label: str) -> None:
    """Applies the style that all plots share."""
    axes.set_ylabel(y_label)
    axes.set_xlim(left=0)
    axes.set_ylim(0, 1.05 * axes.get_ylim()[1])
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)


def plot_certificates(reports: dict[str, Report], timeout_ms: int) -> Figure:
    """Plots certificate arrival against `timeout_ms`. The keys of `reports` are label prefixes."""
    figure = Figure(figsize=(10, 4), layout="constrained")
    axes = figure.add_subplot()
    for index, (prefix, report) in enumerate(reports.items()):
        # An omitted chunk has no certificate, so that curve ends at the inclusion rate.
        included_percent = 100 * (report["chunk_inclusion_rate"] or 0)
        for distribution, final_percent, style, name in [
            (report["certified_after_ms"], included_percent, "-", "each chunk"),
            (report["last_certificate_ms"], 100, "--", "last of each block"),
        ]:
            bounds, percents = compute_cumulative_percent(distribution, final_percent)
            axes.step(bounds, percents, f"C{index}{style}", where="post", label=prefix + name)
    axes.axvline(timeout_ms, color="black", linestyle=":", label=f"{timeout_ms} ms timeout")
    axes.set_xlabel("Time since the start of the height (ms)")
    format_axes(axes, "Certified (%)")
    return figure


def plot_latency(axes: Axes, timeline: Timeline, color: str, prefix: str) -> None:
    """Plots credit latency, with a marker at the top for each second whose p99 is unfinished."""
    for column, style, name in [
        (timeline["credit_p99_ms"], "-", "p99"),
        (timeline["credit_p50_ms"], "--", "p50"),
    ]:
        latencies = [math.nan if value is None else value / 1000 for value in column]
        axes.plot(latencies, color + style, label=prefix + name)
    rows = enumerate(zip(timeline["credit_p99_ms"], timeline["unfinished"], strict=True))
    if seconds := [second for second, (p99, count) in rows if p99 is None and count > 0]:
        transform, label = axes.get_xaxis_transform(), prefix + "p99 unfinished"
        axes.plot(seconds, [0.98] * len(seconds), color + "x", transform=transform, label=label)


def plot_timeline(reports: dict[str, Report]) -> Figure:
    """Plots latency and throughput over time. The keys of `reports` are label prefixes."""
    figure = Figure(figsize=(10, 6), layout="constrained")
    latency_axes, rate_axes = figure.subplots(2, sharex=True)
    for index, (prefix, report) in enumerate(reports.items()):
        timeline, color = report["timeline"], f"C{index}"
        plot_latency(latency_axes, timeline, color, prefix)
        rate_axes.plot(timeline["finalized"], color + "-", label=prefix + "finalized")
        rate_axes.plot(timeline["scheduled"], color + ":", label=prefix + "scheduled")
        if any(refusals := timeline["retryable_refusals"]):
            rate_axes.plot(refusals, color + "--", alpha=0.5, label=prefix + "refusals")
    rate_axes.set_xlabel("Time since the start of the run (s)")
    format_axes(latency_axes, "Credit latency by scheduled time (s)")
    format_axes(rate_axes, "Transfers per second")
    return figure


def main() -> None:
    """Runs the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=["certificates", "timeline"])
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT")
    parser.add_argument("--output", required=True, type=Path, help="a .png or .svg file")
    parser.add_argument("--title", default="")
    parser.add_argument("--timeout-ms", type=int, default=600, help="the endorsement timeout")
    arguments = parser.parse_args()
    paths: list[Path] = arguments.reports
    has_unique_stems = len({path.stem for path in paths}) == len(paths)
    try:
        reports = {}
        for path in paths:
            name = path.stem if has_unique_stems else path
            reports[f"{name}: " if len(paths) > 1 else ""] = read_report(path)
        if arguments.plot == "certificates":
            figure = plot_certificates(reports, arguments.timeout_ms)
        else:
            figure = plot_timeline(reports)
        figure.suptitle(arguments.title)
        figure.savefig(arguments.output, dpi=120)
    except (OSError, ValueError) as error:
        parser.exit(1, f"error: {error}\n")


if __name__ == "__main__":
    main()
