"""The options that `bench` and `simulate` share. Each is a field of `JobSettings`."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import click
import msgspec

from meshwell.cli.options import Command, FiniteRange
from meshwell_testbed.job import SHARE_DELAY_ROUNDS, JobSettings
from meshwell_testbed.workload import STANDARD_SCHEDULE
from meshwell_testbed.workload.family import draw_parameters


def create_job_options(
    workload_names: Sequence[str], default_member_count: int
) -> Callable[[Command], Command]:
    options = [
        click.option(
            "--members",
            "member_count",
            type=click.IntRange(2, 16_384),
            help=f"The number of learners.  [default: {default_member_count}, or the family's]",
        ),
        click.option(
            "--rounds",
            "round_count",
            type=click.IntRange(1),
            default=JobSettings.round_count,
            help="The length of the run, at five rounds per second.",
        ),
        click.option(
            "--seed",
            type=click.IntRange(0),
            default=0,
            help="Determines the rows, the faults and the alliance of the workload 'family'.",
        ),
        click.option(
            "--workload",
            "workload_name",
            type=click.Choice(workload_names),
            default=JobSettings.workload_name,
            help="The members' rates and rows.",
        ),
        click.option(
            "--horizon",
            "drift_horizon",
            type=click.IntRange(0),
            default=STANDARD_SCHEDULE.drift_horizon,
            help="The drift horizon in rounds, or 0 for none.",
        ),
        click.option(
            "--share-delay",
            "share_delay_s",
            type=FiniteRange(0, 3_600),
            help=f"Each member's share_delay_s.  [default: {SHARE_DELAY_ROUNDS} rounds]",
        ),
        click.option(
            "--label-delay",
            "label_delay_s",
            type=FiniteRange(0, 86_400),
            default=0.0,
            metavar="MEDIAN_S",
            help="Send transactions without labels, and fraud reports after a log-normal delay.",
        ),
        click.option(
            "--hold-rows",
            "is_holding_rows",
            is_flag=True,
            help="With --label-delay: send each row with its label, after six times the median.",
        ),
        click.option(
            "--outbound-only",
            "outbound_only_share",
            type=FiniteRange(0, 0.5),
            default=0.0,
            metavar="SHARE",
            help="The share of the members that accept no connection.",
        ),
        click.option(
            "--fault-start",
            "fault_start_round",
            type=click.IntRange(0),
            help="The round in which the faults start.",
        ),
        click.option(
            "--fault-rounds",
            "fault_round_count",
            type=click.IntRange(1),
            help="How long the faults last.",
        ),
    ]
    return lambda command: functools.reduce(lambda item, add: add(item), options[::-1], command)


def resolve_job_options(options: dict[str, Any], default_member_count: int) -> dict[str, Any]:
    """Return the arguments of a subclass of `JobSettings`."""
    fields = dict(options)
    if fields["workload_name"] == "family":
        default_member_count = draw_parameters(fields["seed"]).member_count
    fields["member_count"] = fields["member_count"] or default_member_count
    fields["schedule"] = msgspec.structs.replace(
        STANDARD_SCHEDULE,
        drift_horizon=fields.pop("drift_horizon") or None,
        round_interval_s=fields.pop("round_interval_s", STANDARD_SCHEDULE.round_interval_s),
    )
    return fields
