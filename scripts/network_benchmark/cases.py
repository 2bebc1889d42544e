"""The measured cases, and their schedule, which every machine derives from one start time."""

from dataclasses import dataclass, replace

PEAK_RATE = 100_000
FAULT_RATE = 50_000
FAULT_SECONDS = 40
SURGE_SECONDS = 60
#: The load generator connects to every node and reads opening balances in this time.
SETUP_SECONDS = 16
#: Time from the start of a case's load to the start of its fault.
FAULT_OFFSET_SECONDS = 10


@dataclass(frozen=True)
class Case:
    """One load run. Rates are for 64 shards and scale with the shard count."""

    name: str
    seconds: int = 60
    rate: int = PEAK_RATE
    reads_per_second: int = 20_000
    workload: str = "skewed"
    hot_percent: int | None = None
    drain_seconds: int = 10
    fault: str | None = None
    #: With `None`, the fault covers the whole case.
    fault_seconds: int | None = None
    #: The rate of a second load generator, which runs until the case's load starts.
    surge_rate: int = 0

    @property
    def surge_seconds(self) -> int:
        return SURGE_SECONDS if self.surge_rate else 0


def create_fault_case(name: str, fault: str, workload: str = "skewed") -> Case:
    return Case(name, rate=FAULT_RATE, workload=workload, fault=fault, fault_seconds=FAULT_SECONDS)


CASES = {
    case.name: case
    for case in [
        Case("healthy", seconds=300),
        Case("cold", seconds=300, workload="uniform"),
        Case("uneven", workload="uneven", drain_seconds=25),
        Case("bursts", seconds=300, workload="bursts"),
        Case("hot-receiver", workload="hot-receiver", hot_percent=20),
        Case("hot-sender", workload="hot-sender", hot_percent=15),
        Case("hot-shard", rate=FAULT_RATE, workload="hot-shard"),
        Case("receipt-flood", rate=42_000, workload="receipt-flood"),
        Case("lossy", rate=FAULT_RATE, fault="lossy-regions"),
        create_fault_case("stragglers", "stragglers"),
        create_fault_case("hot-stragglers", "stragglers", "hot-shard"),
        create_fault_case("region-cut", "region-cut"),
        create_fault_case("region-one-way", "region-one-way"),
        Case("region-loss", seconds=190, rate=25_000, fault="region-loss", fault_seconds=180),
        replace(create_fault_case("power-loss", "power-loss"), seconds=120),
        replace(create_fault_case("stalled-shard", "stalled-shard"), drain_seconds=15),
        Case("halt", seconds=160, rate=80_000, fault="halt", fault_seconds=30),
        Case("region-bandwidth", rate=25_000, fault="region-bandwidth"),
        Case("machine-bandwidth", rate=4000, reads_per_second=0, fault="machine-bandwidth"),
        Case("wallet-mix", seconds=120, rate=PEAK_RATE * 3 // 5, workload="wallet-mix"),
        Case("overload", seconds=30, rate=250_000, reads_per_second=0, drain_seconds=40),
        Case("after-overload", seconds=40, rate=25_000, reads_per_second=0, surge_rate=200_000),
    ]
}


@dataclass(frozen=True)
class ScheduledCase:
    """A case with its Unix times."""

    case: Case
    index: int
    load_start: float

    @property
    def label(self) -> str:
        return f"{self.index:02}-{self.case.name}"

    @property
    def load_end(self) -> float:
        return self.load_start + self.case.seconds

    @property
    def end(self) -> float:
        return self.load_end + self.case.drain_seconds

    @property
    def fault_interval(self) -> tuple[float, float]:
        if self.case.fault_seconds is None:
            return self.load_start - SETUP_SECONDS / 2, self.end
        start = self.load_start + FAULT_OFFSET_SECONDS
        return start, min(start + self.case.fault_seconds, self.load_end)

    @property
    def surge(self) -> "ScheduledCase":
        """The run of the second load generator."""
        name, rate = f"{self.case.name}-surge", self.case.surge_rate
        case = replace(self.case, name=name, seconds=SURGE_SECONDS, rate=rate, drain_seconds=1)
        return ScheduledCase(case, self.index, self.load_start - SURGE_SECONDS)

    @property
    def sampled_interval(self) -> tuple[float, float]:
        """The time that the machines' metrics cover: the fault, or else the whole load."""
        if self.case.fault_seconds is None:
            return self.load_start, self.load_end
        return self.fault_interval


def parse_case(text: str) -> Case:
    """Parses `NAME[:SECONDS[:RATE]]`."""
    name, *values = text.split(":")
    if name not in CASES or len(values) > 2:
        raise ValueError(f"case {text!r} is not NAME[:SECONDS[:RATE]] with a name of {list(CASES)}")
    case = CASES[name]
    seconds, rate = [*map(int, values), *[case.seconds, case.rate][len(values) :]]
    return replace(case, seconds=seconds, rate=rate)


def build_schedule(cases: list[Case], start_time: float) -> list[ScheduledCase]:
    schedule: list[ScheduledCase] = []
    for index, case in enumerate(cases):
        previous_end = schedule[-1].end if schedule else start_time
        load_start = previous_end + SETUP_SECONDS + case.surge_seconds
        schedule.append(ScheduledCase(case, index, load_start))
    return schedule
