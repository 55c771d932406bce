"""`meshwell cluster`: a local alliance of real learner processes."""

import contextlib
import signal
import sys
import time
from pathlib import Path

import click
import msgspec

from meshwell.cli.options import DIRECTORY_PATH, FiniteRange
from meshwell_testbed.cluster import Cluster, ClusterSettings, Placement, load_manifest
from meshwell_testbed.cluster.ports import LOOPBACK_HOST
from meshwell_testbed.job import JobSettings
from meshwell_testbed.load import LoadGenerator, LoadSettings
from meshwell_testbed.workload import StandardWorkload

DEFAULT_MEMBER_COUNT = 8
DEFAULTS = ClusterSettings(())
POLL_INTERVAL_S = 1.0


@click.group()
def command() -> None:
    """Run an alliance on this machine."""


@command.command("up")
@click.option(
    "--members",
    "member_count",
    type=click.IntRange(1, 5_000),
    help=f"The number of learners.  [default: {DEFAULT_MEMBER_COUNT}]",
)
@click.option(
    "--directory",
    type=DIRECTORY_PATH,
    required=True,
    help="Holds the keys, the alliance file, the learners' data and logs, and cluster.json.",
)
@click.option("--epsilon", type=float, help="Each member's privacy cap.  [default: 4]")
@click.option("--noise-multiplier", type=float, help="Replaces the value calibrated to the cap.")
@click.option(
    "--first-port",
    type=click.IntRange(1_024, 55_000),
    help="Use two ports per member from this one.  [default: free ports]",
)
@click.option(
    "--share-delay",
    "share_delay_s",
    type=FiniteRange(0, 3_600),
    help=f"Each member's share_delay_s.  [default: {DEFAULTS.share_delay_s:g}]",
)
@click.option("--load", "has_load", is_flag=True, help="Send the standard workload.")
def start_cluster(
    member_count: int | None,
    directory: Path,
    first_port: int | None,
    has_load: bool,
    **fields: object,
) -> None:
    """Start learners on free loopback ports, and stop them on SIGINT or SIGTERM.

    Once all are ready, DIRECTORY/cluster.json lists their process ids, URLs and tokens. A learner
    that dies is not restarted. On an existing cluster's directory, the command resumes that
    cluster, and omitted options keep their values.
    """
    if first_port is not None:
        fields["placement"] = Placement((LOOPBACK_HOST,), first_port, LOOPBACK_HOST)
    settings = _resolve_settings(directory, member_count, fields)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as resources:
        cluster = resources.enter_context(Cluster(directory, settings))
        cluster.listing_path.unlink(missing_ok=True)
        # A script that waits for the file must not find the process ids of an earlier run.
        resources.callback(cluster.listing_path.unlink, missing_ok=True)
        cluster.start()
        cluster.wait_until_ready()
        cluster.write_listing()
        click.echo(f"{len(cluster.members)} learners are ready; see {cluster.listing_path}")
        if has_load:
            resources.enter_context(_start_load(cluster, settings))
        _report_exits(cluster)


def _resolve_settings(
    directory: Path, member_count: int | None, fields: dict[str, object]
) -> ClusterSettings:
    manifest = load_manifest(directory)
    if manifest is not None and member_count in (None, len(manifest.members)):
        settings = manifest.settings
    else:
        rates = StandardWorkload(member_count or DEFAULT_MEMBER_COUNT).rates
        settings = ClusterSettings(  # as `init` does
            tuple(rates.tolist()), has_late_reports=True, has_local_features=True
        )
    given_fields = {name: value for name, value in fields.items() if value is not None}
    return msgspec.structs.replace(settings, **given_fields)


def _start_load(cluster: Cluster, settings: ClusterSettings) -> LoadGenerator:
    elapsed_s = max(0.0, time.time() - cluster.genesis_time_s)
    load_settings = LoadSettings(
        JobSettings(len(cluster.members), round_count=sys.maxsize),
        cluster.genesis_time_s,
        first_round=int(elapsed_s / settings.schedule.round_interval_s),
    )
    return LoadGenerator(cluster.members, load_settings)


def _report_exits(cluster: Cluster) -> None:
    running = {member.index: member for member in cluster.members}
    while True:
        time.sleep(POLL_INTERVAL_S)
        for index in [index for index in running if cluster.get_pid(index) is None]:
            member = running.pop(index)
            click.echo(f"{member.id} exited; see {member.log_path}", err=True)
