"""`meshwell study`."""

from pathlib import Path

import click

from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.report import format_figure
from meshwell_testbed.studies import STUDIES, StudySettings


@click.command()
@click.argument("name", type=click.Choice(list(STUDIES)), metavar="NAME")
@click.option(
    "--members",
    "member_count",
    type=click.IntRange(5, 4_096),
    help="The number of members. [default: the study's own]",
)
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(300, 10**6),
    help="The number of rounds. [default: the study's own]",
)
@click.option("--seed", type=click.IntRange(0, 2**31), default=0, help="The workload's seed.")
@click.option(
    "--workers",
    "worker_count",
    type=click.IntRange(1, 256),
    help="Processes. The result does not depend on it. [default: the usable cores]",
)
@click.option(
    "--plots",
    "plot_directory",
    type=click.Path(exists=True, file_okay=False, writable=True, path_type=Path),
    help="The directory for the SVG plots of 'curves'.",
)
def command(
    name: str,
    member_count: int | None,
    round_count: int | None,
    seed: int,
    worker_count: int | None,
    plot_directory: Path | None,
) -> None:
    """Measure the update rule on synthetic streams.

    \b
    NAME is one of:
      curves         gain share over time, by epsilon and by member count
      local-model    the local model, connected and isolated
      robustness     extreme member counts, caps, fraud rates and rates
      credit-unions  a day of small, uneven members
      production     90 days on the defaults, with dispute files and outages
      history        a warm start from the members' old rows
      budgets        caps mixed from 0.5 to 8
      regret         a stationary stream and a drifting one
      campaigns      the time to learn a new fraud campaign

    Prints a Markdown table. The learners run in the simulator of `meshwell simulate`.
    """
    study = STUDIES[name]
    settings = StudySettings(
        member_count or study.default_member_count,
        round_count or study.default_round_count,
        seed,
        worker_count or count_usable_cores(),
        plot_directory,
    )
    table = study.run(settings)
    for row in (table.headings, ["---"] * len(table.headings), *table.rows):
        click.echo(f"| {' | '.join(map(format_figure, row))} |")
