"""The cost of 4-bit releases at long horizons, against 8 bits in every field.

The stream is stationary and the schedule has no horizon, so the noise per round keeps falling.
"""

from unittest import mock

import click

from meshwell.learning import ScheduleSettings, quantization
from meshwell.testbed.cores import count_usable_cores
from meshwell.testbed.studies import NetworkCase, run_network
from meshwell.testbed.studies.measures import compute_true_shares
from meshwell.testbed.workload import StandardWorkload

REPORTED_ROUNDS = (3_000, 10_000, 30_000, 100_000)
SAMPLE_OFFSETS = (-400, -300, -200, -100, 0)


def measure_true_shares(case):
    """Return the worst member's true share, averaged over the samples before each round."""
    rounds = [end + offset for end in REPORTED_ROUNDS for offset in SAMPLE_OFFSETS]
    snapshots = run_network(case, rounds, count_usable_cores())
    shares = compute_true_shares(case.workload, rounds, snapshots).min(axis=1)
    return shares.reshape(len(REPORTED_ROUNDS), -1).mean(axis=1)


@click.command()
@click.option("--members", "member_count", default=16)
@click.option("--seed", default=0)
def compare_widths(member_count, seed):
    workload = StandardWorkload(member_count, seed, has_drift=False)
    case = NetworkCase(workload, ScheduleSettings(drift_horizon=None))
    click.echo(f"| Round | {' | '.join(f'{number:,}' for number in REPORTED_ROUNDS)} |")
    for name, field_size in (("4 bits", quantization.MAX_WIDE_FIELD_SIZE), ("8 bits", 1 << 16)):
        with mock.patch.object(quantization, "MAX_WIDE_FIELD_SIZE", field_size):
            shares = measure_true_shares(case)
        click.echo(f"| {name} | {' | '.join(f'{share:.4f}' for share in shares)} |")


if __name__ == "__main__":
    compare_widths()
