"""The catalog of named fault scenarios, and random combinations of them."""

import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import cycle
from typing import Any

from meshwell_testbed.faults import (
    Attack,
    BitFlip,
    ClockFault,
    Crash,
    CrashAtOperation,
    Declaration,
    DiskFault,
    DiskRollback,
    DiskWipe,
    ExtraRows,
    Fault,
    InvertedLabels,
    LinkFault,
    MissingReports,
    Pause,
    ProducerStall,
    RepeatedReports,
    Resend,
    SegmentDamage,
    SettingsChange,
    Shutdown,
    create_partition,
)
from meshwell_testbed.promise_limits import SHORT_CLOCK_STEP_S, remove_unpromised_combinations

HOUR_S = 3_600.0
YEAR_S = 365 * 24 * HOUR_S
RESTART_ROUNDS = 10
FLAP_COUNT = 6
MAJORITY_SHARE = 0.8
INFORMATION_ATTACKS = ("false-lead", "false-lag")
OPERATIONS = ("write", "sync", "synced", "rename", "send")


@dataclass(frozen=True)
class FaultWindow:
    """When a scenario takes place, and what it draws its choices from."""

    member_count: int
    start_round: int
    duration_rounds: int
    round_interval_s: float
    rng: random.Random

    @property
    def end_round(self) -> int:
        return self.start_round + self.duration_rounds

    def create_fault(self, fault_type: type[Fault], members: list[int], **fields: Any) -> Fault:
        """By default, the fault lasts for the window."""
        timing: dict[str, Any] = {
            "start_round": self.start_round,
            "duration_rounds": self.duration_rounds,
        }
        return fault_type(members=frozenset(members), **timing | fields)

    def create_kill(self, members: list[int], downtime_rounds: int = RESTART_ROUNDS) -> Fault:
        return self.create_fault(
            Crash, members, duration_rounds=downtime_rounds, is_power_loss=False
        )

    def split_evenly(self, part_count: int) -> list["FaultWindow"]:
        step = self.duration_rounds / part_count
        starts = [self.start_round + round(index * step) for index in range(part_count)]
        return [replace(self, start_round=r, duration_rounds=max(1, int(step))) for r in starts]

    def draw_members(self, share: float) -> list[int]:
        """Return `share` of the members, at least one, in random order."""
        return self.rng.sample(range(self.member_count), max(1, round(share * self.member_count)))

    def draw_round(self) -> int:
        return self.start_round + self.rng.randrange(self.duration_rounds)

    def draw_sides(self, *shares: float) -> list[list[int]]:
        """Return one side for each share, then a side with all other members."""
        members, sides = self.draw_members(1), []
        for share in shares:
            size = max(1, round(share * self.member_count))
            sides.append(members[:size])
            members = members[size:]
        return [*sides, members]


Scenario = Callable[[FaultWindow], list[Fault]]


def _define_scenario(fault_type: type[Fault], share: float, **fields: Any) -> Scenario:
    """Return the scenario of one fault on `share` of the members."""
    return lambda window: [window.create_fault(fault_type, window.draw_members(share), **fields)]


def _extend_to_whole_run(scenario: Scenario) -> Scenario:
    return lambda window: [
        replace(fault, start_round=0, duration_rounds=None) for fault in scenario(window)
    ]


def _crash_at_operations(window: FaultWindow) -> list[Fault]:
    return [
        window.create_fault(
            CrashAtOperation,
            [member],
            operation=operation,
            skip_count=0 if operation == "rename" else window.rng.randrange(40),
            is_power_loss=window.rng.random() < 0.7,
        )
        for member, operation in zip(window.draw_members(1), cycle(OPERATIONS))
    ]


def _crash_repeatedly(window: FaultWindow) -> list[Fault]:
    return [
        window.create_fault(
            CrashAtOperation,
            [member],
            operation="any",
            skip_count=window.rng.randrange(150),
            is_power_loss=window.rng.random() < 0.5,
            is_repeated=True,
        )
        for member in window.draw_members(0.2)
    ]


def _crash_hourly(window: FaultWindow) -> list[Fault]:
    """Crash 1% of the members per hour, for up to 300 rounds each."""
    hour_count = window.duration_rounds * window.round_interval_s / HOUR_S
    return [
        Crash(
            members=window.draw_members(0),
            start_round=window.draw_round(),
            duration_rounds=window.rng.randint(RESTART_ROUNDS, 300),
        )
        for _ in range(max(1, round(0.01 * window.member_count * hour_count)))
    ]


def _kill_one_by_one(window: FaultWindow) -> list[Fault]:
    members = window.draw_members(0.1)
    return [part.create_kill([window.rng.choice(members)], 1) for part in window.split_evenly(30)]


def _kill_tenth(window: FaultWindow) -> list[Fault]:
    members = window.draw_members(0.1)
    return [part.create_kill(members) for part in window.split_evenly(3)]


def _kill_all(window: FaultWindow) -> list[Fault]:
    last_part = replace(window, start_round=max(1, window.end_round - RESTART_ROUNDS))
    return [last_part.create_kill(window.draw_members(1))]


def _partition_members(window: FaultWindow, *shares: float, **options: bool) -> list[Fault]:
    sides = window.draw_sides(*shares)
    return create_partition(sides, window.start_round, window.duration_rounds, **options)


def _flap_partition(window: FaultWindow) -> list[Fault]:
    sides, faults = window.draw_sides(0.5), []
    for part in window.split_evenly(2 * FLAP_COUNT)[1::2]:
        faults += create_partition(sides, part.start_round, part.duration_rounds, is_reset=True)
    return faults


def _disturb_during_partition(window: FaultWindow) -> list[Fault]:
    members, parts = window.draw_members(0.1), window.split_evenly(4)
    return [
        *_partition_members(window, 1 / 6, 1 / 3),
        parts[1].create_kill(members[::2]),
        parts[2].create_fault(Pause, members[1::2]),
        parts[3].create_kill(members),
    ]


def _join_late(window: FaultWindow, share: float) -> list[Fault]:
    return [Shutdown(members=window.draw_members(share), duration_rounds=window.end_round)]


def _isolate_singly(window: FaultWindow) -> list[Fault]:
    isolated = window.draw_members(0.75)
    return [
        window.create_fault(LinkFault, isolated, is_blocked=True),
        window.create_fault(LinkFault, window.draw_members(1), targets=isolated, is_blocked=True),
    ]


def _separate_busy_minority(window: FaultWindow) -> list[Fault]:
    """The majority gets no rows during the partition, nor just after it."""
    sides = window.draw_sides(1 / 3)
    return [
        *create_partition(sides, window.start_round, window.duration_rounds),
        window.create_fault(ProducerStall, sides[1], duration_rounds=window.duration_rounds + 50),
    ]


def _stall_reader(window: FaultWindow) -> list[Fault]:
    members, reader = window.draw_members(1), window.draw_members(0)
    return [window.create_fault(LinkFault, members, targets=reader, is_blocked=True)]


def _offset_clocks(window: FaultWindow, share: float, **limits: float) -> list[Fault]:
    """Give each member of `share` the `limits`, with alternating signs."""
    first_sign = window.rng.choice([-1, 1])
    return [
        window.create_fault(
            ClockFault,
            [member],
            **{name: first_sign * (-1) ** index * limit for name, limit in limits.items()},
        )
        for index, member in enumerate(window.draw_members(share))
    ]


def _share_clock_error(window: FaultWindow, share: float, offset_s: float) -> list[Fault]:
    offset_s *= window.rng.choice([-1, 1])
    return [window.create_fault(ClockFault, window.draw_members(share), offset_s=offset_s)]


def _step_all_clocks(window: FaultWindow) -> list[Fault]:
    duration_rounds = round(SHORT_CLOCK_STEP_S / window.round_interval_s)
    window = replace(window, duration_rounds=min(window.duration_rounds, duration_rounds))
    return [window.create_fault(ClockFault, window.draw_members(1), offset_s=2_400 * HOUR_S)]


def _lose_disk_with_wrong_clock(window: FaultWindow) -> list[Fault]:
    """The learner restarts with the wrong clock, and loses its disk before or after the repair."""
    rng, members = window.rng, window.draw_members(0.1)
    offset_s = rng.choice([-1, 1]) * rng.choice([4.0, 60.0, HOUR_S])
    clock_fault = window.create_fault(ClockFault, members, offset_s=offset_s)
    loss_round = rng.choice([window.draw_round(), window.end_round + RESTART_ROUNDS])
    loss = DiskRollback(
        members=clock_fault.members,
        start_round=loss_round,
        duration_rounds=rng.randint(1, RESTART_ROUNDS),
        age_rounds=rng.randint(loss_round - window.start_round, loss_round),
    )
    return [clock_fault, _crash_members(clock_fault, window.start_round), loss]


def _crash_members(fault: Fault, start_round: int) -> Fault:
    return Crash(members=fault.members, start_round=start_round, duration_rounds=RESTART_ROUNDS)


def _boot_with_wrong_year(window: FaultWindow) -> list[Fault]:
    clock_faults = _offset_clocks(window, 0.2, offset_s=YEAR_S)
    return [*clock_faults, *(_crash_members(fault, window.start_round) for fault in clock_faults)]


def _lose_disks(
    window: FaultWindow, fault_type: type[Fault], share: float, loss_count: int = 1, **fields: Any
) -> list[Fault]:
    """Each loss takes 1 to RESTART_ROUNDS rounds, so that some end within the share delay."""
    if fault_type is DiskRollback:
        fields["age_rounds"] = min(window.start_round, window.duration_rounds)
    members = window.draw_members(share)
    return [
        part.create_fault(
            fault_type, members, duration_rounds=window.rng.randint(1, RESTART_ROUNDS), **fields
        )
        for part in window.split_evenly(loss_count)
    ]


def _restore_older_then_newer(window: FaultWindow, share: float) -> list[Fault]:
    """The second image is from just before the first rollback. Both hold the same long windows."""
    members, start_round = window.draw_members(share), window.start_round
    age_rounds = window.rng.randint(0, min(start_round, 50))
    rollback = partial(DiskRollback, members=members, duration_rounds=1)
    return [
        # A clean stop writes a checkpoint, which has the open windows.
        Shutdown(
            members=members, start_round=max(0, start_round - age_rounds - 1), duration_rounds=1
        ),
        rollback(start_round=start_round, age_rounds=age_rounds),
        rollback(start_round=window.end_round, age_rounds=window.duration_rounds),
    ]


def _roll_back_late_rows(window: FaultWindow) -> list[Fault]:
    """Rows get later instants. The process after the rollback gets them again, once it shares."""
    members, parts = window.draw_members(0.3), window.split_evenly(4)
    return [
        parts[0].create_fault(ProducerStall, members),
        parts[2].create_fault(
            DiskRollback,
            members,
            duration_rounds=1,
            age_rounds=window.rng.randint(0, parts[2].start_round - window.start_round),
        ),
        ProducerStall(
            members=members,
            start_round=parts[2].start_round,
            duration_rounds=window.end_round - parts[2].start_round,
        ),
    ]


def _roll_back_to_stop(window: FaultWindow) -> list[Fault]:
    """A backlog gets later instants after a clean stop, and again on the image of that stop."""
    members, parts = window.draw_members(0.3), window.split_evenly(4)
    stop_round, rollback_round = parts[1].start_round, parts[2].start_round
    return [
        ProducerStall(
            members=members,
            start_round=window.start_round,
            duration_rounds=stop_round - window.start_round + window.rng.randint(3, 10),
        ),
        parts[1].create_fault(Shutdown, members, duration_rounds=3),
        parts[2].create_fault(
            DiskRollback, members, duration_rounds=1, age_rounds=rollback_round - stop_round - 2
        ),
    ]


def _roll_back_spend(window: FaultWindow) -> list[Fault]:
    """The data directory returns to before a higher spend, and the cap is as it was then."""
    members, parts = window.draw_members(0.1), window.split_evenly(3)
    change = partial(SettingsChange, members=members)
    return [
        change(start_round=window.start_round, cap_factor=4.0, noise_factor=0.5),
        parts[0].create_kill(members, 1),
        change(start_round=parts[2].start_round, cap_factor=0.25, noise_factor=2.0),
        DiskRollback(
            members=members,
            start_round=window.end_round,
            duration_rounds=1,
            age_rounds=window.duration_rounds,
            is_data_only=True,
        ),
    ]


def _damage_segments(window: FaultWindow, is_truncation: bool) -> list[Fault]:
    """Rows are resent, so that the damaged ids are needed. A restart follows."""
    members = window.draw_members(0.3)
    return [
        SegmentDamage(members=members, start_round=window.start_round, is_truncation=is_truncation),
        Resend(members=members, start_round=window.draw_round(), age_rounds=100),
        replace(window, start_round=window.draw_round()).create_kill(members),
    ]


def _fail_reads(window: FaultWindow) -> list[Fault]:
    """Rows are resent and the learner restarts, so that its ids and logs are read."""
    members = window.draw_members(0.3)
    return [
        window.create_fault(DiskFault, members, read_failure_probability=0.5),
        Resend(members=members, start_round=window.draw_round(), age_rounds=100),
        replace(window, start_round=window.draw_round()).create_kill(members),
    ]


def _declare_extreme_rate(window: FaultWindow) -> list[Fault]:
    rate_factor = window.rng.choice([1e-3, 100.0, 1e4])
    members = window.draw_members(0)
    return [
        window.create_fault(Declaration, members, duration_rounds=None, rate_factor=rate_factor)
    ]


def _lie_about_information(window: FaultWindow) -> list[Fault]:
    """The attacker is always member 0, so that overlapping scenarios add no colluder."""
    return [window.create_fault(Attack, [0], name=window.rng.choice(INFORMATION_ATTACKS))]


def _resend_rows(window: FaultWindow, is_retimed: bool = False) -> list[Fault]:
    members = window.draw_members(0.5)
    return [
        Resend(
            members=members,
            start_round=window.draw_round(),
            age_rounds=window.rng.randint(1, 100),
            is_retimed=is_retimed,
        )
        for _ in range(3)
    ]


def _change_settings(window: FaultWindow, **factors: float) -> list[Fault]:
    """Change the settings, with one crash just around the change and one later."""
    change = window.create_fault(
        SettingsChange, window.draw_members(0.1), duration_rounds=None, **factors
    )
    crash_rounds = [max(0, window.start_round + window.rng.randint(-3, 3)), window.draw_round()]
    return [change, *(_crash_members(change, crash_round) for crash_round in crash_rounds)]


_TIMED_SCENARIOS: dict[str, Scenario] = {
    "crashes": _kill_one_by_one,
    "kill-tenth": _kill_tenth,
    "kill-all": _kill_all,
    "crash-tenth": _define_scenario(Crash, 0.1),
    "crash-majority": _define_scenario(Crash, MAJORITY_SHARE),
    "crash-all": _define_scenario(Crash, 1, duration_rounds=RESTART_ROUNDS),
    "crash-hourly": _crash_hourly,
    "crash-points": _crash_at_operations,
    "restart-loop": _crash_repeatedly,
    "shutdown": _define_scenario(Shutdown, 0.3),
    "late-join": partial(_join_late, share=0.1),
    "late-join-majority": partial(_join_late, share=MAJORITY_SHARE),
    "departure": _define_scenario(Shutdown, 0.1, duration_rounds=None),
    "pause": _define_scenario(Pause, 0.1),
    "suspend": _define_scenario(Pause, 0.1, is_clock_suspended=True),
    "partition-one": lambda window: _partition_members(window, 0),
    "partition-tenth": lambda window: _partition_members(window, 0.1),
    "partition-half": lambda window: _partition_members(window, 0.5),
    "partition-three": lambda window: _partition_members(window, 1 / 3, 1 / 3),
    "partition-one-way": lambda window: _partition_members(window, 0.5, is_one_way=True),
    "partition-flapping": _flap_partition,
    "partition-singly": _isolate_singly,
    "partition-idle-majority": _separate_busy_minority,
    "combined": _disturb_during_partition,
    "lossy-links": _define_scenario(LinkFault, 1, loss_probability=0.3),
    "duplicating-links": _define_scenario(LinkFault, 1, duplicate_probability=0.3),
    "stalled-links": _define_scenario(LinkFault, 0.1, is_blocked=True),
    "clock-step": partial(_offset_clocks, share=0.3, offset_s=HOUR_S),
    "clock-step-all": _step_all_clocks,
    "clock-shared-error": partial(_share_clock_error, share=0.3, offset_s=4.0),
    "clock-and-disk": _lose_disk_with_wrong_clock,
    "clock-year": _boot_with_wrong_year,
    "disk-full": _define_scenario(DiskFault, 0.2, is_full=True),
    "disk-slow": _define_scenario(DiskFault, 0.5, sync_delay_s=2.2),
    "sync-failure": _define_scenario(DiskFault, 0.2, sync_failure_probability=0.5),
    "bit-flip": _define_scenario(BitFlip, 0.1, duration_rounds=RESTART_ROUNDS),
    "segment-bit-flip": partial(_damage_segments, is_truncation=False),
    "segment-truncation": partial(_damage_segments, is_truncation=True),
    "disk-wipe-majority": lambda window: _lose_disks(window, DiskWipe, MAJORITY_SHARE),
    "disk-wipe": lambda window: _lose_disks(window, DiskWipe, 0.1),
    "disk-wipe-repeated": lambda window: _lose_disks(window, DiskWipe, 0.1, loss_count=3),
    "machine-replaced": lambda window: _lose_disks(window, DiskWipe, 0.1, is_machine_replaced=True),
    "disk-restore": lambda window: _lose_disks(window, DiskRollback, 0.1, 2, is_declared=True),
    "disk-rollback": lambda window: _lose_disks(window, DiskRollback, 0.1),
    "disk-rollback-data": lambda window: _lose_disks(window, DiskRollback, 0.1, is_data_only=True),
    "disk-rollback-spend": _roll_back_spend,
    "disk-rollback-majority": lambda window: _lose_disks(window, DiskRollback, MAJORITY_SHARE),
    "disk-older-then-newer": partial(_restore_older_then_newer, share=0.5),
    "disk-rollback-all": lambda window: _lose_disks(window, DiskRollback, 1),
    "cap-reached": partial(_change_settings, noise_factor=0.5),
    "cap-lowered": partial(_change_settings, cap_factor=0.25),
    "noise-raised": partial(_change_settings, noise_factor=2.0),
    "share-delay-raised": partial(_change_settings, share_delay_factor=20.0),
    "share-delay-lowered": partial(_change_settings, share_delay_factor=0.5),
    "extreme-declaration": _declare_extreme_rate,
    "false-information": _lie_about_information,
    "ingest-burst": _define_scenario(ProducerStall, 0.5),
    "resend": _resend_rows,
    "resend-retimed": partial(_resend_rows, is_retimed=True),
    "repeated-reports": _define_scenario(RepeatedReports, 0.5),
}
# Alone, each lasts for the whole run. In a random combination, it has a window like the others.
_LASTING_SCENARIOS: dict[str, Scenario] = {
    "slow-links": _define_scenario(LinkFault, 1, bits_per_s=256_000, link_share=0.1),
    "delayed-links": _define_scenario(LinkFault, 1, delay_s=0.5, link_share=0.1),
    "stalled-reader": _stall_reader,
    "clock-skew": partial(_offset_clocks, share=0.5, offset_s=30.0),
    "clock-drift": partial(_offset_clocks, share=1, drift_ppm=500.0),
    "slow-syncs": _define_scenario(DiskFault, 1, sync_delay_s=0.05),
    "overload": _define_scenario(ExtraRows, 0.1, rate_factor=9.0),
}
# These test the update rule on a large workload, and are in no random combination.
_DATA_SCENARIOS: dict[str, Scenario] = {
    "backlog": _define_scenario(ExtraRows, 0.1, duration_rounds=1, row_count=500_000),
    "missing-reports": _define_scenario(MissingReports, 0.3),
    "inverted-labels": _define_scenario(InvertedLabels, 0),
}


def _combine_randomly(window: FaultWindow) -> list[Fault]:
    """Overlap 3 to 10 scenarios at random times within the window."""
    scenarios, faults = [*_TIMED_SCENARIOS.values(), *_LASTING_SCENARIOS.values()], []
    for scenario in window.rng.choices(scenarios, k=window.rng.randint(3, 10)):
        start_round = window.draw_round()
        duration_rounds = round((window.end_round - start_round) * window.rng.random() ** 1.5)
        faults += scenario(
            replace(window, start_round=start_round, duration_rounds=max(1, duration_rounds))
        )
    return remove_unpromised_combinations(faults)


SCENARIOS: dict[str, Scenario] = {
    "none": lambda window: [],
    "random": _combine_randomly,
    **_TIMED_SCENARIOS,
    **{name: _extend_to_whole_run(scenario) for name, scenario in _LASTING_SCENARIOS.items()},
    **_DATA_SCENARIOS,
    "read-failure": _fail_reads,
    "disk-rollback-late": _roll_back_late_rows,
    "disk-rollback-stop": _roll_back_to_stop,
    "producer-stall": _define_scenario(ProducerStall, 1),
}
SCENARIO_ALIASES = {
    "partition": "partition-half",
    "partition-island": "partition-tenth",
    "pauses": "pause",
    "data-rollback": "disk-rollback",
}
