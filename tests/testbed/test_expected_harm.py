"""With almost nothing to learn, the snapshot is the prior plus noise.

To first order, the noise raises or lowers the gain with equal probability, so one run shows mostly
its seed. The mean over a snapshot and its mirror image about the prior is the expected loss.
"""

import numpy as np
import pytest

from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.learning import Schedule, ScheduleSettings
from meshwell.testbed.studies import NetworkCase, run_network
from meshwell.testbed.studies.measures import compute_true_shares
from meshwell.testbed.workload import StandardWorkload

MAX_EXPECTED_LOSS_SHARE = 0.002


@pytest.mark.parametrize(
    ("epsilon", "fraud_rate", "rate_factor"), [(0.5, 0.0002, 0.1), (4.0, 0.5, 1e-6)]
)
def test_noise_costs_almost_nothing_in_expectation(epsilon, fraud_rate, rate_factor):
    workload, rounds = StandardWorkload(4, 3, 1_500 * rate_factor, fraud_rate), [100, 400, 1_000]
    schedule = ScheduleSettings(drift_horizon=3_000, base_rate=fraud_rate)
    prior = Schedule(schedule, DEFAULT_FEATURE_SPEC.field_sizes).create_prior()
    changes = (
        run_network(NetworkCase(workload, schedule, (epsilon,), rate_factor), rounds, 1) - prior
    )

    def compute_worst_share(scale):
        shares = [
            compute_true_shares(workload, rounds, prior + x * changes) for x in (scale, -scale)
        ]
        return np.mean(shares, axis=0).min()

    assert compute_worst_share(1) > -MAX_EXPECTED_LOSS_SHARE > compute_worst_share(10)
