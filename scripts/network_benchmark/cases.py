"""The measured cases, and their schedule, which every machine derives from one start time."""

from dataclasses import dataclass, replace

PEAK_RATE = 25_000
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
    reads_per_second: int = 5000
    workload: str = "skewed"
    drain_seconds: int = 6
    fault: str | None = None
    #: With `None`, the fault covers the whole case.
    fault_seconds: int | None = None


CASES = {
    case.name: case
    for case in [
        Case("healthy", seconds=600),
        Case("lossy", fault="lossy-regions"),
        Case("power-loss", seconds=120, fault="power-loss", fault_seconds=35),
        Case("stragglers", fault="stragglers", fault_seconds=45),
        Case("hot-stragglers", workload="hot-shard", fault="stragglers", fault_seconds=45),
        Case("region-cut", fault="region-cut", fault_seconds=30),
        Case("region-one-way", fault="region-one-way", fault_seconds=30),
        Case("region-bandwidth", fault="region-bandwidth"),
        Case("hot-receiver", workload="hot-receiver"),
        Case("hot-sender", workload="hot-sender"),
        Case("hot-shard", workload="hot-shard"),
        Case("receipt-flood", rate=42_000, workload="receipt-flood"),
        Case("stalled-shard", fault="stalled-shard", fault_seconds=25, drain_seconds=15),
        Case("machine-bandwidth", rate=4000, reads_per_second=0, fault="machine-bandwidth"),
        Case("capacity", seconds=120, rate=75_000, reads_per_second=0),
        Case("overload", seconds=20, rate=150_000, reads_per_second=0, drain_seconds=40),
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
        schedule.append(ScheduledCase(case, index, previous_end + SETUP_SECONDS))
    return schedule
