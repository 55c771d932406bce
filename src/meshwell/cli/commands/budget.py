"""`meshwell budget`."""

import textwrap
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from meshwell.cli.options import FILE_PATH, FiniteRange, json_option
from meshwell.config import DEFAULT_EPSILON_CAP, load_member_config
from meshwell.config.creation import select_noise_multiplier
from meshwell.operations.budget import Budget, compute_budget
from meshwell.privacy import DEFAULT_DELTA


@click.command()
@click.option("--epsilon", type=FiniteRange(0.01, 100), help="The cap.  [default: 4]")
@click.option("--delta", type=FiniteRange(1e-30, 0.001), help="[default: 1e-9]")
@click.option(
    "--noise-multiplier",
    type=FiniteRange(0.01, 1e6),
    help="[default: calibrated, so that spend stays under the cap forever]",
)
@click.option(
    "--transactions",
    "transaction_counts",
    type=click.IntRange(1, 10**6),
    multiple=True,
    default=[1, 2, 5, 10, 100],
    help="Show epsilon for a card with this many transactions. Repeatable.",
)
@click.option(
    "--config",
    "config_path",
    type=FILE_PATH,
    help="Take the defaults from this member file.",
)
@json_option
def command(
    epsilon: float | None,
    delta: float | None,
    noise_multiplier: float | None,
    transaction_counts: tuple[int, ...],
    config_path: Path | None,
    is_json: bool,
) -> None:
    """Explain a privacy cap: its noise, its spend, and epsilon for a whole card.

    `meshwell audit` reports what a learner has spent.
    """
    if config_path is not None:
        config = load_member_config(config_path)
        epsilon, delta = epsilon or config.epsilon_cap, delta or config.delta
        noise_multiplier = noise_multiplier or config.noise_multiplier
    epsilon, delta = epsilon or DEFAULT_EPSILON_CAP, delta or DEFAULT_DELTA
    noise_multiplier = select_noise_multiplier(epsilon, delta, noise_multiplier)
    budget = compute_budget(epsilon, delta, noise_multiplier, transaction_counts)
    click.echo(msgspec.json.encode(budget) if is_json else "\n".join(_format_lines(budget)))


def _format_section(title: str, text: str) -> str:
    return f"\n{title}\n{textwrap.fill(text, 80, initial_indent='  ', subsequent_indent='  ')}"


def _describe_spend(budget: Budget) -> str:
    if budget.is_exhausted:
        return (
            f"Sharing with this noise would cost {budget.epsilon_limit:.3f}, which is above the "
            "cap. The learner shares nothing, but still ingests, listens and scores."
        )
    return (
        f"Each transaction is shared once, at a cost of {budget.epsilon_limit:.3f}. The ledger "
        "records that before the first release, and it never grows, however long the learner runs "
        "and however many transactions it ingests."
    )


def _format_lines(budget: Budget) -> Iterator[str]:
    yield f"Cap: epsilon {budget.epsilon_cap:g} at delta {budget.delta:g}, per transaction"
    yield _format_section(
        "Noise",
        f"The noise multiplier is {budget.noise_multiplier:.3f}. All that the learner ever sends "
        "says no more about one transaction than a single count would, after adding Gaussian noise "
        "with that standard deviation.",
    )
    yield _format_section("Spend", _describe_spend(budget))
    yield _format_section(
        "A card with several transactions",
        "The cap is per transaction. The guarantee for all of a card's transactions together is "
        "weaker. These are its worst-case bounds, at the same delta.",
    )
    yield f"\n  {'transactions':>12}  {'epsilon':>9}"
    for transaction_count, epsilon in budget.epsilon_by_transaction_count.items():
        yield f"  {transaction_count:12,}  {epsilon:9,.2f}"
