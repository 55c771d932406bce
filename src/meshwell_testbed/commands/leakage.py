"""`meshwell leakage`: black-box privacy audits of a learner process on loopback."""

import signal
from typing import Any

import click
import msgspec

from meshwell.cli.options import FiniteRange
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.features import MAX_ROW_COUNT
from meshwell_testbed import audit


@click.group()
def command() -> None:
    """Measure what a neighbor can infer from a learner's frames.

    Each audit starts its own learners in a temporary directory, prints JSON, and exits with status
    1 if it finds a violation.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@command.command("epsilon")
@click.option(
    "--epsilon", type=FiniteRange(0.1, 100), default=DEFAULT_EPSILON_CAP, help="The learners' cap."
)
@click.option(
    "--label", type=click.IntRange(0, 1), default=1, help="Of the canaries: 1 is fraud, 0 is not."
)
@click.option(
    "--runs", "run_count", type=click.IntRange(1, 64), default=1, help="Learners, run in parallel."
)
@click.option(
    "--releases",
    "release_count",
    type=click.IntRange(200, 5_000),
    default=audit.MembershipSettings().release_count,
    help="Releases observed after the canaries, at 20 per second.",
)
@click.option(
    "--fraud-reports",
    "has_fraud_reports",
    is_flag=True,
    help="Submit transactions without labels, and a report of each fraud.",
)
def measure_epsilon(**options: Any) -> None:
    """Guess which canary transactions a learner ingested, and bound its epsilon from below."""
    settings = audit.MembershipSettings(**options)
    _print_result(audit.audit_membership(settings), "epsilon_lower_bound exceeds epsilon_recorded")


@command.command("traffic")
@click.option("--saturated", "is_saturated", is_flag=True, help="Keep the learner's ingest busy.")
@click.option(
    "--trials",
    "trial_count",
    type=click.IntRange(50, 100_000),
    default=100,
    help="Trials per learner. Each takes seven rounds.",
)
@click.option(
    "--runs", "run_count", type=click.IntRange(1, 64), default=1, help="Learners, run in parallel."
)
@click.option(
    "--round-interval", "round_interval_s", type=FiniteRange(0.02, 1), default=0.2, help="Seconds."
)
@click.option(
    "--batch-rows",
    "batch_row_count",
    type=click.IntRange(1, MAX_ROW_COUNT),
    default=3_000,
    help="Rows per request of the saturating load.",
)
def measure_traffic(**settings: Any) -> None:
    """Try to detect one transaction by the sizes, times and headers of six neighbors' frames."""
    result = audit.audit_traffic(audit.TrafficSettings(**settings))
    _print_result(result, "the frames reveal a transaction")


def _print_result(result: audit.MembershipResult | audit.TrafficResult, violation: str) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(result)))
    if result.is_violation:
        raise click.ClickException(violation)
