import json
import math

import pytest
from click.testing import CliRunner
from scipy import optimize, stats

from meshwell.cli import root_command


def run_budget(*arguments):
    return CliRunner().invoke(root_command, ["budget", *map(str, arguments)])


def get_budget(*arguments):
    return json.loads(run_budget("--json", *arguments).stdout)


def solve_epsilon(mu, delta):
    def compute_delta_error(epsilon):
        upper, lower = mu / 2 - epsilon / mu, -mu / 2 - epsilon / mu
        return stats.norm.cdf(upper) - stats.norm.cdf(lower) * math.exp(epsilon) - delta

    return optimize.brentq(compute_delta_error, 0, 300)


@pytest.mark.parametrize("epsilon", [0.5, 4])
def test_default_noise_spends_the_cap_and_groups_scale_mu(epsilon):
    budget = get_budget("--epsilon", epsilon, "--transactions", 1, "--transactions", 7)
    assert 0.9999 * epsilon < budget["epsilon_limit"] <= epsilon
    assert not budget["is_exhausted"]
    expected = {str(k): solve_epsilon(k / budget["noise_multiplier"], 1e-9) for k in (1, 7)}
    assert budget["epsilon_by_transaction_count"] == pytest.approx(expected)


def test_too_little_noise_for_the_cap_shares_nothing():
    budget = get_budget("--noise-multiplier", 1.0)
    assert budget["is_exhausted"]
    assert budget["epsilon_limit"] == pytest.approx(solve_epsilon(1.0, 1e-9))
    assert set(budget["epsilon_by_transaction_count"].values()) == {0}
    assert "shares nothing" in " ".join(run_budget("--noise-multiplier", 1.0).stdout.split())


@pytest.mark.parametrize("option", ["--epsilon", "--delta", "--noise-multiplier", "--transactions"])
@pytest.mark.parametrize("value", ["0", "-1", "nan", "inf"])
def test_invalid_number_is_a_usage_error(option, value):
    result = run_budget(option, value)
    assert result.exit_code == 2
    assert option in result.stderr
