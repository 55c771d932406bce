"""`meshwell leakage`: black-box privacy audits of a learner process on loopback."""

import signal

import click
import msgspec

from meshwell.cli.finite_range import FiniteRange
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.features import MAX_ROW_COUNT
from meshwell.testbed import audit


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
    default=2_000,
    help="Releases observed after the canaries, at 20 per second.",
)
def measure_epsilon(epsilon: float, label: int, run_count: int, release_count: int) -> None:
    """Guess which canary transactions a learner ingested, and bound its epsilon from below."""
    settings = audit.MembershipSettings(epsilon, label, run_count, release_count)
    _print_result(audit.audit_membership(settings), "epsilon_lower_bound exceeds epsilon_recorded")


@command.command("traffic")
@click.option(
    "--cycles",
    "cycle_count",
    type=click.IntRange(1, 1_000),
    default=1,
    help="Each cycle takes 40 s: 100 frames of an idle learner and 100 of a saturated one. "
    "From 4 cycles on, their lateness is also replayed in windows of one minute.",
)
@click.option(
    "--batch-rows",
    "batch_row_count",
    type=click.IntRange(1, MAX_ROW_COUNT),
    default=300,
    help="Rows per request of the saturating load.",
)
def measure_traffic(cycle_count: int, batch_row_count: int) -> None:
    """Try to tell an idle learner from a saturated one by frame sizes, times and headers.

    Six neighbors observe it. The exit status covers one alone, two that subtract their arrival
    times, and all six together.
    """
    settings = audit.TrafficSettings(cycle_count, batch_row_count=batch_row_count)
    _print_result(audit.audit_traffic(settings), "the frames reveal the learner's load")


def _print_result(result: audit.MembershipResult | audit.TrafficResult, violation: str) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(result)))
    if result.is_violation:
        raise click.ClickException(violation)
