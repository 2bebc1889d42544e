#!/usr/bin/env python3
"""Lists the simulations behind the table of docs/coalitions.md, and builds it from their output."""

import argparse
import re
import sys
from collections import defaultdict

SIMULATOR = "target/simulation/basalt-sim --load healthy --hosts 42 --seconds 30"
STAKE_PERCENTS = [5, 20, 33]
MIN_RATE_SHARE = 0.9
SINGLE_ATTACKS = [
    "useless-endorsements",
    "invalid-endorsements",
    "late-endorsements",
    "long-prefix-endorsements",
    "intermittent-endorsements",
    "excess-requests",
    "withheld-parts",
    "selective-parts",
    "late-parts",
    "false-roles",
    "overstated-sizes",
    "withheld-chunks",
    "withheld-certificates",
    "late-chunks",
    "displacing-chunks",
    "skipped-regions",
    "withheld-bodies",
    "withheld-batches",
    "empty-chunks",
    "relay-flood",
    "small-relay-flood",
    "refused-parts",
    "empty-proposals",
    "selective-proposals",
    "false-reports",
    "withheld-proposals",
    "stalled-rounds",
    "withheld-votes",
]
MEMBER_ATTACKS = "intermittent-endorsements,excess-requests,withheld-parts,withheld-votes"
COMBINATIONS = {
    "all-withholding": "withheld-certificates,withheld-bodies,empty-proposals,false-reports",
    "all-delaying": "late-chunks,withheld-batches,withheld-bodies,stalled-rounds",
    "all-flooding": "relay-flood,empty-proposals,false-reports",
}
CASES = {
    "crash": "",
    **{attack: f"--attacks {attack}" for attack in SINGLE_ATTACKS},
    "withheld-parts-two-layers": """--attacks withheld-parts --config '{"max_upload_bytes":0}'""",
    **{name: f"--attacks {MEMBER_ATTACKS},{attacks}" for name, attacks in COMBINATIONS.items()},
}
RESULT_PATTERN = re.compile(r"(\S+) (\d+) (\d+) during: (\d+)/s.*credit p50 \S+ p99 ([\d.]+)s")


def print_commands(seed_count: int, core_count: int | None) -> None:
    simulator = f"{SIMULATOR} --cores {core_count}" if core_count else SIMULATOR
    for seed in range(1, seed_count + 1):
        for percent in STAKE_PERCENTS:
            for name, options in CASES.items():
                command = f"{simulator} --seed {seed} --coalition {percent} {options}"
                # A panic starts with an empty line, and a killed process prints nothing.
                lines = f"({command} || echo exit status $?) 2>&1 | grep -v -e ^before -e ^$"
                output = f"$( {lines} | head -1)"
                print(f'echo {name} {percent} {seed} "{output}"')


def print_table(lines: list[str]) -> None:
    """Prints the mean rate, its share of that after a crash, and the highest credit p99."""
    results: dict[tuple[str, int], list[tuple[int, float]]] = defaultdict(list)
    for line in filter(str.strip, lines):
        if not (match := RESULT_PATTERN.match(line)):
            sys.exit(f"a simulation failed: {line}")
        results[match[1], int(match[2])].append((int(match[4]), float(match[5])))
    rates = {key: sum(rate for rate, _ in runs) / len(runs) for key, runs in results.items()}

    def format_cell(name: str, percent: int) -> str:
        if (name, percent) not in rates:
            return "-"
        share = rates[name, percent] / rates["crash", percent]
        latency = max(latency for _, latency in results[name, percent])
        share_text = f"{share:.0%}" if share >= MIN_RATE_SHARE else f"**{share:.0%}**"
        return f"{round(rates[name, percent], -2):,.0f} ({share_text}), {latency:.1f} s"

    print("| Behavior |", " | ".join(f"{percent}% of stake" for percent in STAKE_PERCENTS), "|")
    print("|---" * (1 + len(STAKE_PERCENTS)) + "|")
    for name in CASES:
        cells = [format_cell(name, percent) for percent in STAKE_PERCENTS]
        print(f"| `{name}` |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["list", "table"])
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--cores", type=int, help="the cores of each host, instead of 1.6")
    arguments = parser.parse_args()
    if arguments.action == "list":
        print_commands(arguments.seeds, arguments.cores)
    else:
        print_table(sys.stdin.readlines())


if __name__ == "__main__":
    main()
