"""Named fault scenarios, and random combinations of them."""

import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import cycle
from typing import Any

from meshwell.testbed.simulation.faults import (
    BitFlip,
    ClockFault,
    Crash,
    CrashAtOperation,
    DiskFault,
    DiskRollback,
    DiskWipe,
    Fault,
    LinkFault,
    Pause,
    ProducerStall,
    SettingsChange,
    Shutdown,
    create_partition,
)

HOUR_S = 3_600.0
YEAR_S = 365 * 24 * HOUR_S
RESTART_ROUNDS = 5
OPERATIONS = ("write", "sync", "synced", "rename", "send")


@dataclass(frozen=True)
class FaultWindow:
    """When a scenario takes place, and what it draws its choices from."""

    member_count: int
    start_round: int
    duration_rounds: int
    round_interval_s: float
    rng: random.Random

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
    """Return the scenario of one fault on `share` of the members, by default for the window."""
    return lambda window: [
        fault_type(
            members=window.draw_members(share),
            **{
                "start_round": window.start_round,
                "duration_rounds": window.duration_rounds,
                **fields,
            },
        )
    ]


def _crash_at_operations(window: FaultWindow) -> list[Fault]:
    return [
        CrashAtOperation(
            members=[member],
            start_round=window.start_round,
            duration_rounds=window.duration_rounds,
            operation=operation,
            skip_count=0 if operation == "rename" else window.rng.randrange(40),
            is_power_loss=window.rng.random() < 0.7,
        )
        for member, operation in zip(window.draw_members(1), cycle(OPERATIONS))
    ]


def _crash_repeatedly(window: FaultWindow) -> list[Fault]:
    return [
        CrashAtOperation(
            members=[member],
            start_round=window.start_round,
            duration_rounds=window.duration_rounds,
            operation="any",
            skip_count=window.rng.randrange(150),
            is_power_loss=window.rng.random() < 0.5,
            is_repeated=True,
        )
        for member in window.draw_members(0.2)
    ]


def _crash_hourly(window: FaultWindow) -> list[Fault]:
    """Crash 1% of the members per hour, for 1 to 60 s each."""
    hour_count = window.duration_rounds * window.round_interval_s / HOUR_S
    return [
        Crash(
            members=window.draw_members(0),
            start_round=window.draw_round(),
            duration_rounds=window.rng.randint(RESTART_ROUNDS, 300),
        )
        for _ in range(max(1, round(0.01 * window.member_count * hour_count)))
    ]


def _partition_members(
    window: FaultWindow, shares: tuple[float, ...], is_one_way: bool = False
) -> list[Fault]:
    sides = window.draw_sides(*shares)
    return create_partition(sides, window.start_round, window.duration_rounds, is_one_way)


def _flap_partition(window: FaultWindow) -> list[Fault]:
    sides, faults = window.draw_sides(0.5), []
    end_round = window.start_round + window.duration_rounds
    while end_round > window.start_round:
        start_round = max(window.start_round, end_round - window.rng.randint(2, 40))
        faults += create_partition(sides, start_round, end_round - start_round)
        end_round = start_round - window.rng.randint(2, 40)
    return faults


def _join_late(window: FaultWindow) -> list[Fault]:
    join_round = window.start_round + window.duration_rounds
    return [Shutdown(members=window.draw_members(0.1), start_round=0, duration_rounds=join_round)]


def _offset_clocks(
    window: FaultWindow, share: float, is_permanent: bool, **limits: float
) -> list[Fault]:
    """Give each member of `share` the `limits`, with alternating signs."""
    first_sign = window.rng.choice([-1, 1])
    return [
        ClockFault(
            members=[member],
            start_round=0 if is_permanent else window.start_round,
            duration_rounds=None if is_permanent else window.duration_rounds,
            **{name: first_sign * (-1) ** index * limit for name, limit in limits.items()},
        )
        for index, member in enumerate(window.draw_members(share))
    ]


def _crash_members(fault: Fault, start_round: int) -> Fault:
    return Crash(members=fault.members, start_round=start_round, duration_rounds=RESTART_ROUNDS)


def _boot_with_wrong_year(window: FaultWindow) -> list[Fault]:
    clock_faults = _offset_clocks(window, 0.2, False, offset_s=YEAR_S)
    return [*clock_faults, *(_crash_members(fault, window.start_round) for fault in clock_faults)]


def _roll_back_disks(
    window: FaultWindow, is_clock_set_back: bool = False, **rollback_options: bool
) -> list[Fault]:
    members = window.draw_members(0.1)
    age_rounds = min(window.start_round, window.duration_rounds)
    start_round = window.start_round
    rollback = DiskRollback(
        members=members,
        start_round=start_round,
        duration_rounds=RESTART_ROUNDS,
        age_rounds=age_rounds,
        **rollback_options,
    )
    clock_fault = ClockFault(
        members=members,
        start_round=start_round,
        duration_rounds=window.duration_rounds,
        offset_s=-(age_rounds + RESTART_ROUNDS) * window.round_interval_s,
    )
    return [rollback, clock_fault] if is_clock_set_back else [rollback]


def _change_settings(window: FaultWindow, **factors: float) -> list[Fault]:
    """Change the settings, with one crash just around the change and one later."""
    change = SettingsChange(
        members=window.draw_members(0.1),
        start_round=window.start_round,
        duration_rounds=None,
        **factors,
    )
    crash_rounds = [max(0, window.start_round + window.rng.randint(-3, 3)), window.draw_round()]
    return [change, *(_crash_members(change, crash_round) for crash_round in crash_rounds)]


_BASIC_SCENARIOS: dict[str, Scenario] = {
    "crash-points": _crash_at_operations,
    "restart-loop": _crash_repeatedly,
    "crash-tenth": _define_scenario(Crash, 0.1),
    "crash-all": _define_scenario(Crash, 1, duration_rounds=RESTART_ROUNDS),
    "kill-all": _define_scenario(Crash, 1, duration_rounds=RESTART_ROUNDS, is_power_loss=False),
    "crash-hourly": _crash_hourly,
    "shutdown": _define_scenario(Shutdown, 0.3),
    "pause": _define_scenario(Pause, 0.1),
    "suspend": _define_scenario(Pause, 0.1, is_clock_suspended=True),
    "partition-one": partial(_partition_members, shares=(0,)),
    "partition-island": partial(_partition_members, shares=(0.1,)),
    "partition-half": partial(_partition_members, shares=(0.5,)),
    "partition-three": partial(_partition_members, shares=(1 / 3, 1 / 3)),
    "partition-one-way": partial(_partition_members, shares=(0.5,), is_one_way=True),
    "partition-flapping": _flap_partition,
    "late-join": _join_late,
    "departure": _define_scenario(Shutdown, 0.1, duration_rounds=None),
    "ingest-burst": _define_scenario(ProducerStall, 0.5),
    "slow-links": _define_scenario(LinkFault, 0.3, delay_rounds=4),
    "lossy-links": _define_scenario(LinkFault, 1, loss_probability=0.3),
    "duplicating-links": _define_scenario(LinkFault, 1, duplicate_probability=0.3),
    "stalled-links": _define_scenario(LinkFault, 0.1, is_stalled=True),
    "clock-skew": partial(_offset_clocks, share=0.5, is_permanent=True, offset_s=30.0),
    "clock-drift": partial(_offset_clocks, share=1, is_permanent=True, drift_ppm=500.0),
    "clock-step": partial(_offset_clocks, share=0.3, is_permanent=False, offset_s=HOUR_S),
    "clock-year": _boot_with_wrong_year,
    "disk-full": _define_scenario(DiskFault, 0.2, is_full=True),
    "disk-slow": _define_scenario(DiskFault, 0.5, stall_probability=0.8),
    "sync-failure": _define_scenario(DiskFault, 0.2, sync_failure_probability=0.5),
    "bit-flip": _define_scenario(BitFlip, 0.1, duration_rounds=RESTART_ROUNDS),
    "disk-wipe": _define_scenario(DiskWipe, 0.1, duration_rounds=RESTART_ROUNDS),
    "machine-replaced": _define_scenario(
        DiskWipe, 0.1, duration_rounds=RESTART_ROUNDS, is_machine_replaced=True
    ),
    "disk-restore": partial(_roll_back_disks, is_declared=True),
    "data-rollback": partial(_roll_back_disks, is_data_directory_only=True),
    "disk-rollback": _roll_back_disks,
    "disk-and-clock-rollback": partial(_roll_back_disks, is_clock_set_back=True),
    "cap-reached": partial(_change_settings, noise_factor=0.5),
    "cap-lowered": partial(_change_settings, cap_factor=0.25),
    "noise-raised": partial(_change_settings, noise_factor=2.0),
}


def _combine_randomly(window: FaultWindow) -> list[Fault]:
    """Overlap 3 to 10 scenarios at random times within the window."""
    faults = []
    for name in window.rng.choices(list(_BASIC_SCENARIOS), k=window.rng.randint(3, 10)):
        start_round = window.draw_round()
        remaining_rounds = window.start_round + window.duration_rounds - start_round
        duration_rounds = max(1, round(remaining_rounds * window.rng.random() ** 1.5))
        faults += _BASIC_SCENARIOS[name](
            replace(window, start_round=start_round, duration_rounds=duration_rounds)
        )
    return faults


SCENARIOS: dict[str, Scenario] = {
    "none": lambda window: [],
    "random": _combine_randomly,
    **_BASIC_SCENARIOS,
}
