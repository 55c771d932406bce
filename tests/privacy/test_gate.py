"""The gate refuses by itself, whatever its caller does."""

from unittest.mock import Mock

import numpy as np
import pytest

from meshwell.privacy import (
    LedgerRecord,
    ReleaseGate,
    ReservationError,
    SchedulerState,
    StoredWindows,
)
from tests.core.network import SeededSource

NOISE_MULTIPLIER = 1.5
RESERVATION = {"reserved_round": 100, "mu_squared": NOISE_MULTIPLIER**-2, "last_release_round": 50}
INDEXES = np.arange(3)


def create_gate(record):
    gate = ReleaseGate(
        record,
        SchedulerState(),
        StoredWindows(),
        Mock(),
        SeededSource(0),
        field_sizes=(1, 3),
        noise_multiplier=NOISE_MULTIPLIER,
        genesis_time_s=0.0,
        round_interval_s=0.2,
        admission_interval_s=1.4,
        tolerance_s=2.0,
        compute_time_scale_s=Mock(),
    )
    gate.apply_settings(4.0, 1e-9, (3.0, 3.0, 3.0))
    return gate, gate._ledger


@pytest.mark.parametrize(
    ("fields", "round_number"),
    [
        ({}, 10**9),
        (RESERVATION, 101),
        (RESERVATION, 50),
        (RESERVATION | {"mu_squared": 0.4}, 60),
        (RESERVATION | {"is_exhausted": True}, 60),
        (RESERVATION | {"overlap_start_s": 1.0}, 60),
        (RESERVATION | {"stop_round": 55}, 60),
    ],
)
def test_nothing_leaves_without_a_durable_reservation(fields, round_number):
    gate, ledger = create_gate(LedgerRecord(**fields))
    ledger.update_draft(reserved_round=10**10, mu_squared=NOISE_MULTIPLIER**-2)
    for call in (
        lambda: gate.start_release(round_number),
        lambda: gate.close_windows(INDEXES),
        lambda: gate.close_groups(INDEXES),
        lambda: gate.commit_release(b"release"),
        lambda: ledger.commit_release(round_number, b"release"),
    ):
        with pytest.raises(ReservationError):
            call()
    assert ledger.release_count == 0


def test_each_reserved_round_has_one_release():
    gate, _ = create_gate(LedgerRecord(**RESERVATION))
    gate.start_release(60)
    assert gate.close_windows(INDEXES).gradients.any()
    gate.commit_release(b"release")
    for call in (lambda: gate.close_windows(INDEXES), lambda: gate.start_release(60)):
        with pytest.raises(ReservationError):
            call()


@pytest.mark.parametrize(
    "end_sharing",
    [lambda ledger: ledger.set_cap(1, 1e-9), lambda ledger: ledger.record_stop(60, None)],
)
def test_started_release_is_refused_once_sharing_has_ended(end_sharing):
    gate, ledger = create_gate(LedgerRecord(**RESERVATION))
    gate.start_release(60)
    end_sharing(ledger)
    with pytest.raises(ReservationError):
        gate.close_windows(INDEXES)
