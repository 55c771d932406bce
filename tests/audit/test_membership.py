"""The noise is the system's, so each verdict is random. A false alarm has probability 1e-5."""

import functools
import json
import signal
from statistics import NormalDist

import numpy as np
import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell_testbed.audit import MembershipSettings, audit_membership, membership
from meshwell_testbed.audit.membership import compute_mu_bound
from tests.audit import defects


@pytest.mark.parametrize(
    ("settings", "min_mu"),
    [
        (MembershipSettings(label=0, run_count=4), 0.1),
        (MembershipSettings(run_count=2), 0.5),
        (MembershipSettings(has_fraud_reports=True, run_count=2), 0.45),
    ],
)
def test_measured_epsilon_is_below_the_recorded_one(settings, min_mu):
    result = audit_membership(settings)
    assert result.epsilon_lower_bound < result.epsilon_recorded <= 4
    assert not result.is_violation
    assert result.mu_estimate > min_mu  # The attack is strong enough to reveal a defect.


def test_80_percent_of_the_noise_is_detected():
    settings = MembershipSettings(run_count=8)
    result = audit_membership(settings, functools.partial(defects.scale_noise, 0.8))
    assert result.epsilon_recorded <= 4
    assert result.is_violation


def test_groups_without_noise_are_detected():
    settings = MembershipSettings(run_count=4)
    assert audit_membership(settings, defects.remove_group_noise).is_violation


@pytest.mark.parametrize("mu", [0, 0.3, 0.67, 3])
def test_bound_holds_against_the_best_attack_on_a_gaussian_mechanism(mu):
    correct_counts = np.random.default_rng(3).binomial(10_000, NormalDist().cdf(mu / 2), 2_000)
    bounds = np.array([compute_mu_bound(count, 10_000, 0.01) for count in correct_counts])
    assert np.mean(bounds > mu) <= 0.01
    assert np.median(bounds) > 0.9 * mu - 0.1
    assert np.isfinite(compute_mu_bound(10_000, 10_000, 1.0))


@pytest.mark.parametrize(("correct_count", "exit_code"), [(600, 0), (900, 1)])
def test_command_fails_on_a_violation(monkeypatch, correct_count, exit_code):
    run = membership._RunResult(np.arange(1_000) < correct_count, 4.0, 1e-9)
    monkeypatch.setattr(membership, "_audit_learner", lambda *_: run)
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    result = CliRunner().invoke(root_command, ["leakage", "epsilon", "--runs", "2"])
    assert result.exit_code == exit_code
    assert json.loads(result.stdout)["correct_count"] == 2 * correct_count
