"""Faults as data. A `Machine` applies them; `scenarios` combines them."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import permutations


@dataclass(frozen=True, kw_only=True, eq=False)
class Fault:
    """Affects `members` from `start_round` on, for `duration_rounds` or, with None, permanently.

    Rounds count from the start of the run.
    """

    members: Collection[int]
    start_round: int
    duration_rounds: int | None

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
    """One bit of a log flips. If the learner then refuses to start, its disk is wiped."""


@dataclass(frozen=True, kw_only=True, eq=False)
class DiskWipe(Outage):
    """The data directory is lost and, if the machine is replaced, the start marker too."""

    is_machine_replaced: bool = False


@dataclass(frozen=True, kw_only=True, eq=False)
class DiskRollback(Outage):
    """The disk returns to its state of `age_rounds` earlier.

    With `is_declared` it is marked as `meshwell restore` marks it. Otherwise nobody says so. With
    `is_data_directory_only` the files beside the member file keep their newest content.
    """

    age_rounds: int
    is_declared: bool = False
    is_data_directory_only: bool = False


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
    """Affects what `members` send to `targets` (None: to anyone).

    A blocked link drops everything. A stalled link holds messages until the fault ends.
    """

    targets: Collection[int] | None = None
    is_blocked: bool = False
    is_stalled: bool = False
    delay_rounds: int = 0
    loss_probability: float = 0.0
    duplicate_probability: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class ClockFault(Fault):
    """The wall clock is off by `offset_s`, and both clocks run fast by `drift_ppm`."""

    offset_s: float = 0.0
    drift_ppm: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class DiskFault(Fault):
    """`stall_probability` is the chance that a write, or its completion, waits another tick."""

    is_full: bool = False
    sync_failure_probability: float = 0.0
    stall_probability: float = 0.0


@dataclass(frozen=True, kw_only=True, eq=False)
class ProducerStall(Fault):
    """The producer sends nothing, and at the end sends its whole backlog in one tick."""


@dataclass(frozen=True, kw_only=True, eq=False)
class SettingsChange(Fault):
    """The operator multiplies the cap and the noise multiplier by these factors."""

    cap_factor: float = 1.0
    noise_factor: float = 1.0


def create_partition(
    sides: Sequence[Collection[int]],
    start_round: int,
    duration_rounds: int,
    is_one_way: bool = False,
) -> list[Fault]:
    """Block traffic between the sides or, with `is_one_way`, from each side to the later ones."""
    return [
        LinkFault(
            members=frozenset(sides[source_index]),
            targets=frozenset(sides[target_index]),
            start_round=start_round,
            duration_rounds=duration_rounds,
            is_blocked=True,
        )
        for source_index, target_index in permutations(range(len(sides)), 2)
        if source_index < target_index or not is_one_way
    ]


def get_heal_round(faults: Sequence[Fault]) -> int:
    """Return the round of the last start or end of a fault."""
    return max((fault.end_round or fault.start_round for fault in faults), default=0)
