"""Faults as data. The simulator and the benchmark apply them; `scenarios` combines them."""

import random
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import permutations
from typing import TypeVar


@dataclass(frozen=True, kw_only=True, eq=False)
class Fault:
    """Affects `members` from `start_round` on, for `duration_rounds` or, with None, permanently.

    Rounds count from the start of the run.
    """

    members: Collection[int]
    start_round: int = 0
    duration_rounds: int | None = None

    @property
    def end_round(self) -> int | None:
        return None if self.duration_rounds is None else self.start_round + self.duration_rounds

    def is_active(self, round_index: int) -> bool:
        return self.start_round <= round_index and (
            self.end_round is None or round_index < self.end_round
        )


@dataclass(frozen=True, kw_only=True, eq=False)
class Outage(Fault):
    """The learner does not run while a fault of a subclass is active."""


@dataclass(frozen=True, kw_only=True, eq=False)
class Shutdown(Outage):
    """A clean stop. From round 0 it makes a late joiner; without an end, a departure."""


@dataclass(frozen=True, kw_only=True, eq=False)
class Crash(Outage):
    """SIGKILL, or a power loss, which also loses or tears unsynced data and closes no socket."""

    is_power_loss: bool = True


@dataclass(frozen=True, kw_only=True, eq=False)
class BitFlip(Outage):
    """One bit of a file flips. If the learner then refuses to start, its disk is wiped."""

    file_pattern: str = "*"


@dataclass(frozen=True, kw_only=True, eq=False)
class SegmentDamage(Fault):
    """Under the running learner, one bit of a segment file flips, or the file is truncated."""

    duration_rounds: int | None = 1
    is_truncation: bool = False


@dataclass(frozen=True, kw_only=True, eq=False)
class DiskWipe(Outage):
    """The data directory is lost and, if the machine is replaced, the start marker too."""

    is_machine_replaced: bool = False


@dataclass(frozen=True, kw_only=True, eq=False)
class DiskRollback(Outage):
    """Every file returns to its state of `age_rounds` earlier, as from a machine image.

    With `is_declared`, `meshwell restore` does it. With that or `is_data_only`, the start marker
    stays. Otherwise nothing tells the learner.
    """

    age_rounds: int
    is_declared: bool = False
    is_data_only: bool = False


@dataclass(frozen=True, kw_only=True, eq=False)
class CrashAtOperation(Fault):
    """Each process crashes at its `operation` number `skip_count`, counted from the fault's start.

    `operation` is "write", "sync", "synced" (just after a sync), "rename", "send" or "any".
    """

    operation: str
    skip_count: int = 0
    is_power_loss: bool = True
    is_repeated: bool = False


@dataclass(frozen=True, kw_only=True, eq=False)
class Pause(Fault):
    """SIGSTOP, or with `is_clock_suspended` a suspended machine, whose monotonic clock stops."""

    is_clock_suspended: bool = False


@dataclass(frozen=True, kw_only=True, eq=False)
class LinkFault(Fault):
    """Affects what `members` send to `targets` (None: anyone), on `link_share` of the pairs.

    A blocked link delivers nothing and signals nothing, like packet loss. `is_reset` aborts the
    connection and each new one. The probabilities apply to whole frames.
    """

    targets: Collection[int] | None = None
    link_share: float = 1.0
    is_blocked: bool = False
    is_reset: bool = False
    delay_s: float = 0.0
    bits_per_s: float | None = None
    loss_probability: float = 0.0
    duplicate_probability: float = 0.0

    def matches_link(self, source: int, target: int) -> bool:
        return (
            source in self.members
            and (self.targets is None or target in self.targets)
            and (self.link_share == 1 or _hash_pair(*sorted((source, target))) < self.link_share)
        )


@dataclass(frozen=True, kw_only=True, eq=False)
class ClockFault(Fault):
    """The wall clock is off by `offset_s`, and both clocks run fast by `drift_ppm`."""

    offset_s: float = 0.0
    drift_ppm: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class DiskFault(Fault):
    is_full: bool = False
    sync_failure_probability: float = 0.0
    sync_delay_s: float = 0.0
    read_failure_probability: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class SettingsChange(Fault):
    """The operator multiplies the cap, the noise multiplier and the share delays."""

    cap_factor: float = 1.0
    noise_factor: float = 1.0
    share_delay_factor: float = 1.0


@dataclass(frozen=True, kw_only=True, eq=False)
class Declaration(Fault):
    """Every member gets a roster in which the declared rates of `members` are multiplied."""

    rate_factor: float


@dataclass(frozen=True, kw_only=True, eq=False)
class Attack(Fault):
    """The frames of `members` are forged by the attack with this name in `attacks`."""

    name: str


@dataclass(frozen=True, kw_only=True, eq=False)
class FeedFault(Fault):
    """A subclass changes what the member's producer sends. `Feed` applies it."""


@dataclass(frozen=True, kw_only=True, eq=False)
class ProducerStall(FeedFault):
    """The producer sends nothing, and afterwards its whole backlog."""


@dataclass(frozen=True, kw_only=True, eq=False)
class ExtraRows(FeedFault):
    """Each round has `row_count` further rows, plus `rate_factor` times its own number."""

    row_count: int = 0
    rate_factor: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class InvertedLabels(FeedFault):
    """Fraud is sent as legitimate, and every other row as fraud."""


@dataclass(frozen=True, kw_only=True, eq=False)
class MissingReports(FeedFault):
    """With a label delay, only `reported_share` of the fraud is reported."""

    reported_share: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class DisputeFiles(FeedFault):
    """Reports are sent every `interval_rounds`, and all of one file have its time."""

    interval_rounds: int


@dataclass(frozen=True, kw_only=True, eq=False)
class History(FeedFault):
    """The producer sends `row_count` rows that are over a year old, with all of their reports."""

    duration_rounds: int | None = 1
    row_count: int


@dataclass(frozen=True, kw_only=True, eq=False)
class Resend(FeedFault):
    """A new producer takes over, and first sends the last `age_rounds` again, shuffled.

    With `is_retimed`, the rows have their ids and the present time, as in a settlement file.
    """

    duration_rounds: int | None = 1
    age_rounds: int
    is_retimed: bool = False


@dataclass(frozen=True, kw_only=True, eq=False)
class RepeatedReports(FeedFault):
    """Recent rows are reported as fraud and retracted many times: late, on time and early."""


FaultType = TypeVar("FaultType", bound=Fault)


def select_faults(faults: Iterable[Fault], fault_type: type[FaultType]) -> list[FaultType]:
    return [fault for fault in faults if isinstance(fault, fault_type)]


def create_partition(
    sides: Sequence[Collection[int]],
    start_round: int = 0,
    duration_rounds: int | None = None,
    is_one_way: bool = False,
    is_reset: bool = False,
) -> list[Fault]:
    """Cut traffic between the sides or, with `is_one_way`, from each side to the later ones."""
    return [
        LinkFault(
            members=frozenset(sides[source_index]),
            targets=frozenset(sides[target_index]),
            start_round=start_round,
            duration_rounds=duration_rounds,
            is_blocked=not is_reset,
            is_reset=is_reset,
        )
        for source_index, target_index in permutations(range(len(sides)), 2)
        if source_index < target_index or not is_one_way
    ]


def get_heal_round(faults: Sequence[Fault]) -> int:
    """Return the round of the last start or end of a fault."""
    return max((fault.end_round or fault.start_round for fault in faults), default=0)


def find_disconnected_members(faults: Sequence[Fault]) -> set[int]:
    """Return the members that are down, or receive nothing, until the end of the run."""
    members: set[int] = set()
    for fault in faults:
        match fault:
            case Outage(duration_rounds=None):
                members.update(fault.members)
            case LinkFault(duration_rounds=None, is_blocked=True):
                members.update(fault.targets or fault.members)
    return members


@lru_cache(maxsize=65_536)
def _hash_pair(first: int, second: int) -> float:
    return random.Random(f"{first} {second}").random()
