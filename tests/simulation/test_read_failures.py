"""Reads fail while rows are resent and learners restart."""

import pytest

from meshwell_testbed.faults import Crash, DiskFault, Resend
from tests.simulation.random_seeds import run_seed


@pytest.mark.parametrize(("seed", "probability"), [(0, 1.0), (1, 0.3), (2, 0.3), (3, 1.0)])
def test_failed_reads_break_no_promise(seed, probability):
    faults = [
        DiskFault(
            members=[0, 1],
            start_round=150,
            duration_rounds=60,
            read_failure_probability=probability,
        ),
        Resend(members=[0, 1], start_round=160, age_rounds=150),
        Crash(members=[1], start_round=180, duration_rounds=1),
        Resend(members=[0, 1], start_round=240, age_rounds=230),
    ]
    assert run_seed(seed, faults, round_count=400).violations == []
