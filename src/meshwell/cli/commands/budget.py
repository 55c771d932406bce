"""`meshwell budget`."""

import datetime
import textwrap
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from meshwell.cli.finite_range import FiniteRange
from meshwell.cli.options import FILE_PATH, json_option
from meshwell.config import DEFAULT_EPSILON_CAP, load_alliance, load_member_config
from meshwell.core.budget import BudgetForecast, forecast_budget
from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.learning import ScheduleSettings
from meshwell.paths import is_present
from meshwell.privacy import DEFAULT_DELTA, calibrate_noise_multiplier


@click.command()
@click.option("--epsilon", type=FiniteRange(0.01, 100), help="The cap.  [default: 4]")
@click.option("--delta", type=FiniteRange(1e-30, 0.01), help="[default: 1e-9]")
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
    help="Take the defaults from this member file, and from its alliance file if there is one.",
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
    """Explain a privacy cap: its noise, spend over time, and epsilon for a whole card.

    This is a forecast. `meshwell audit` reports what a learner has spent.
    """
    features, schedule = DEFAULT_FEATURE_SPEC, ScheduleSettings()
    if config_path is not None:
        config = load_member_config(config_path)
        epsilon, delta = epsilon or config.epsilon_cap, delta or config.delta
        noise_multiplier = noise_multiplier or config.noise_multiplier
        if is_present(config.alliance_path):
            alliance = load_alliance(config.alliance_path)
            features, schedule = alliance.features, alliance.schedule
    epsilon, delta = epsilon or DEFAULT_EPSILON_CAP, delta or DEFAULT_DELTA
    noise_multiplier = noise_multiplier or calibrate_noise_multiplier(epsilon, delta)
    forecast = forecast_budget(
        epsilon, delta, noise_multiplier, features, schedule, transaction_counts
    )
    click.echo(msgspec.json.encode(forecast) if is_json else "\n".join(_format_lines(forecast)))


def _format_time(time_s: float) -> str:
    return str(datetime.timedelta(seconds=round(time_s)))


def _format_section(title: str, text: str) -> str:
    return f"\n{title}\n{textwrap.fill(text, 80, initial_indent='  ', subsequent_indent='  ')}"


def _describe_limit(forecast: BudgetForecast) -> str:
    if forecast.epsilon_limit <= forecast.epsilon_cap:
        return (
            f"Spend converges to {forecast.epsilon_limit:.3f} and never passes the cap, however "
            "long the learner runs and however many transactions it ingests."
        )
    time_text = f"later than {_format_time(forecast.spend[-1].time_s)}"
    if forecast.exhaustion_time_s is not None:
        time_text = f"after {_format_time(forecast.exhaustion_time_s)}"
    return (
        f"This noise would lead to {forecast.epsilon_limit:.3f}, so the learner reaches the cap "
        f"{time_text}. From then on it sends no parameters, but still ingests, listens and scores."
    )


def _format_lines(forecast: BudgetForecast) -> Iterator[str]:
    deviations = forecast.field_noise.values()
    yield f"Cap: epsilon {forecast.epsilon_cap:g} at delta {forecast.delta:g}, per transaction"
    yield _format_section(
        "Noise",
        f"The noise multiplier is {forecast.noise_multiplier:.3f}. All that the learner ever sends "
        "says no more about one transaction than a single count would, after adding Gaussian noise "
        f"with that standard deviation. Each draw adds noise of {min(deviations):,.0f} to "
        f"{max(deviations):,.0f}, by field, to sums that one transaction changes by at most 1.",
    )
    yield _format_section("Spend over time", _describe_limit(forecast))
    yield f"\n  {'running for':>12}  {'epsilon':>9}"
    for point in forecast.spend:
        yield f"  {_format_time(point.time_s):>12}  {point.epsilon:9.3f}"
    yield _format_section(
        "A card with several transactions",
        "The cap is per transaction. The guarantee for all of a card's transactions together is "
        "weaker. These are its worst-case bounds, at the same delta.",
    )
    yield f"\n  {'transactions':>12}  {'epsilon':>9}"
    for transaction_count, epsilon in forecast.epsilon_by_transaction_count.items():
        yield f"  {transaction_count:12,}  {epsilon:9,.2f}"
