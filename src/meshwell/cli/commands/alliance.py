"""`meshwell alliance`: build, compare and install alliance files."""

import contextlib
import datetime
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.cli.options import FILE_PATH, config_option, parse_duration
from meshwell.config import (
    Alliance,
    ConfigError,
    ConfigWatcher,
    MemberConfig,
    load_member_config,
    save_alliance,
)
from meshwell.config.alliance import DEFAULT_RING_COUNT, Approvers
from meshwell.config.application import (
    check_proposal,
    install_alliance,
    is_member_removed,
    load_installed_alliance,
    load_verified_alliance,
    save_uninstalled_alliance,
)
from meshwell.config.approval import publish_update, sign_update
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.card_signing import load_card
from meshwell.config.description import describe_changes
from meshwell.config.files import PUBLIC_MODE, write_file
from meshwell.config.keys import save_private_key
from meshwell.config.model_changes import plan_change
from meshwell.config.succession import check_key_continuity, check_succession
from meshwell.config.validation import convert_document, prefix_errors
from meshwell.core import LearnerSettings
from meshwell.core.ownership import check_stored_identity
from meshwell.core.recovery import get_identity
from meshwell.features import check_cardholder_columns, load_feature_spec
from meshwell.learning import ScheduleSettings
from meshwell.learning.schedule import DEFAULT_LABEL_DELAY_S
from meshwell.paths import is_present, reserve_path
from meshwell.storage import LocalFileSystem
from meshwell.storage.records import RecordError

DEFAULTS = ScheduleSettings()
TIME = click.DateTime(["%Y-%m-%dT%H:%M:%S%z", "%Y-%m-%dT%H:%M%z"])
accept_new_key_option = click.option(
    "--accept-new-key",
    "new_key_member_ids",
    metavar="MEMBER_ID",
    multiple=True,
    help="Accept this member's card although its previous key did not sign it, as after a lost "
    "key. Confirm the key id with that member first.",
)
fingerprint_option = click.option(
    "--fingerprint",
    help="The fingerprint that the members agreed on. Without it, you are asked to confirm.",
)


def refuse_existing_file(context: click.Context, option: click.Parameter, path: Path) -> Path:
    if is_present(path):  # It may be the file that a learner runs, a card or a key.
        raise ConfigError(f"{path} already exists; choose another --output")
    return path


@contextlib.contextmanager
def reserve_output(path: Path) -> Iterator[None]:
    """Another command may have created `path` since `refuse_existing_file`."""
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(reserve_path(path))
        except OSError as error:
            raise ConfigError(f"{path}: cannot write: {error.strerror}") from None
        yield


output_option = click.option(
    "--output", required=True, type=FILE_PATH, callback=refuse_existing_file, help="A new file."
)


@click.group()
def command() -> None:
    """Form an alliance and change its roster, without a trusted party.

    Anyone builds the file from the members' cards. Each member compares its fingerprint with the
    others over a channel that it trusts, and applies it. If the alliance names approvers, a later
    version that they have signed reaches all members by gossip.
    """


@command.command("build")
@click.argument("card_paths", metavar="[CARD]...", nargs=-1, type=FILE_PATH)
@output_option
@click.option("--base", type=FILE_PATH, help="Build the version that follows this file.")
@click.option("--remove", metavar="MEMBER_ID", multiple=True, help="A member that leaves.")
@click.option("--revoke", metavar="MEMBER_ID", multiple=True, help="A member excluded permanently.")
@accept_new_key_option
@click.option(
    "--approver",
    "approver_keys",
    metavar="NAME=KEY",
    multiple=True,
    help="An approver, with the key that `create-key` printed. Replaces the whole list.",
)
@click.option(
    "--threshold", type=int, help="How many approvers must sign.  [default: over half of them]"
)
@click.option(
    "--start",
    metavar="TIME",
    type=TIME,
    help="With --base, when new --features or a new --label-delay take effect.",
)
@click.option(
    "--genesis",
    metavar="TIME",
    type=TIME,
    help="When training starts, such as 2030-01-31T09:00Z.  [default: the newest card's time]",
)
@click.option("--features", type=FILE_PATH, help="A feature specification in TOML.")
@click.option(
    "--ring-count", type=int, help=f"Overlay rings, 2 to 4.  [default: {DEFAULT_RING_COUNT}]"
)
@click.option(
    "--round-interval",
    "round_interval_s",
    type=float,
    help=f"Seconds per round.  [default: {DEFAULTS.round_interval_s}]",
)
@click.option(
    "--drift-horizon",
    type=int,
    help="The round from which step sizes stop decaying, or 0 for never.  "
    f"[default: {DEFAULTS.drift_horizon or 0}]",
)
@click.option(
    "--base-rate",
    type=float,
    help="The fraud rate at which the model starts. The true one is learned.  "
    f"[default: {DEFAULTS.base_rate}]",
)
@click.option(
    "--label-delay",
    "label_delay_s",
    metavar="DURATION",
    callback=parse_duration,
    help="The median time from a fraud to its report, plus share_delay_s.fraud_reports: 9d, 12h, "
    f"or seconds.  [default: {DEFAULT_LABEL_DELAY_S / 86_400:g}d]",
)
def build_file(
    card_paths: tuple[Path, ...],
    output: Path,
    base: Path | None,
    remove: tuple[str, ...],
    revoke: tuple[str, ...],
    new_key_member_ids: tuple[str, ...],
    approver_keys: tuple[str, ...],
    threshold: int | None,
    start: datetime.datetime | None,
    **founding_options: Any,
) -> None:
    """Build an alliance file. The same cards and options give the same bytes.

    With --base, list only new and changed cards; all other members are kept. Of the options from
    --genesis on, only --features and --label-delay can change, from the time of --start.

    \b
    Examples:
      meshwell alliance build *.card.json --output v1.json
      meshwell alliance build dogwood.card.json --base v1.json --output v2.json
      meshwell alliance build --base v2.json --revoke cedar --output v3.json
    """
    cards = [load_card(path) for path in card_paths]
    current = load_verified_alliance(base) if base else None
    settings = resolve_founding_options(current, **founding_options)
    if current is not None:
        features, delay_s = settings.pop("features", None), founding_options["label_delay_s"]
        features = None if features == current.features else features
        delay_s = None if delay_s == current.get_schedule().label_delay_s else delay_s
        old_delay = {"label_delay_s": current.schedule.label_delay_s}
        settings["schedule"] = msgspec.structs.replace(settings["schedule"], **old_delay)
        if bool(start) != bool(features or delay_s):
            raise ConfigError("pass --start together with new --features or a new --label-delay")
        settings |= plan_change(current, start.timestamp(), features, delay_s) if start else {}
    if approver_keys or threshold is not None:
        settings["approvers"] = resolve_approvers(current, approver_keys, threshold)
    if current is None:
        if remove or revoke or start or new_key_member_ids:
            raise ConfigError("--remove, --revoke, --start and --accept-new-key require --base")
        if not cards:
            raise ConfigError("expected at least one CARD, or --base")
        alliance = build_alliance(cards, **settings)
        check_cardholder_columns(alliance.features)
    else:
        alliance = build_next_version(
            current,
            cards,
            settings=settings,
            removed_ids=remove,
            revoked_ids=revoke,
            new_key_member_ids=new_key_member_ids,
        )
    with reserve_output(output):
        save_alliance(alliance, output)
    print_changes(current, alliance)


@command.command("fingerprint")
@click.argument("path", type=FILE_PATH)
def print_fingerprint(path: Path) -> None:
    """Verify all signatures in the alliance file PATH and print its fingerprint."""
    click.echo(load_verified_alliance(path).compute_fingerprint())


@command.command("diff")
@click.argument("current_path", metavar="CURRENT", type=FILE_PATH)
@click.argument("proposed_path", metavar="PROPOSED", type=FILE_PATH)
@accept_new_key_option
def print_diff(
    current_path: Path, proposed_path: Path, new_key_member_ids: tuple[str, ...]
) -> None:
    """Show what changes between two alliance files.

    Exits with status 1 and the reason if PROPOSED cannot replace CURRENT.
    """
    current = load_verified_alliance(current_path)
    proposed = load_verified_alliance(proposed_path)
    print_changes(current, proposed)
    check_succession(current, proposed)
    check_key_continuity(current, proposed, new_key_member_ids)


@command.command("apply")
@click.argument("path", type=FILE_PATH)
@config_option
@fingerprint_option
@accept_new_key_option
@click.option(
    "--accept-new-slots",
    "may_change_slots",
    is_flag=True,
    help="Accept that members or appended fields change their positions, to leave a version that "
    "the others never applied. Restart the learner afterwards.",
)
def apply_file(
    path: Path,
    config_path: Path,
    fingerprint: str | None,
    new_key_member_ids: tuple[str, ...],
    may_change_slots: bool,
) -> None:
    """Check the alliance file PATH and install it.

    A running learner switches to it within 2 s. Only appended fields and codes need a restart.
    """
    config = load_member_config(config_path)
    proposed = load_expected_alliance(path, fingerprint)
    with prefix_errors(path):
        check_proposal(config_path, proposed, new_key_member_ids, may_change_slots)
        current = load_installed_alliance(config_path, proposed.alliance_id)
        if current and current.features.compute_hash() not in proposed.features.list_hashes():
            check_stored_fields(config, proposed)
    print_changes(current, proposed)
    if fingerprint is None:
        click.confirm("Do the other members have the same fingerprint?", abort=True)
    if is_member_removed(config, proposed):
        save_uninstalled_alliance(config, proposed)
        click.echo(f"Checked version {proposed.version}. It is not installed, because you left.")
        return
    install_alliance(config_path, proposed)
    click.echo(f"Installed version {proposed.version} as {config.alliance_path}")
    if unknown_columns := config.column_policy.describe_unknown_columns(proposed.features):
        click.echo(f"Warning: the learner will not start: {unknown_columns}.", err=True)
    if open_decisions := config.column_policy.describe_open_decisions(proposed.features):
        click.echo(f"Warning: {open_decisions}.", err=True)


@command.command("create-key")
@output_option
def create_approver_key(output: Path) -> None:
    """Write an approver's private key, and print its public key."""
    with reserve_output(output):
        save_private_key(private_key := Ed25519PrivateKey.generate(), output)
    click.echo(private_key.public_key().public_bytes_raw().hex())


@command.command("sign")
@click.argument("current_paths", metavar="CURRENT...", nargs=-1, required=True, type=FILE_PATH)
@click.argument("proposed_path", metavar="PROPOSED", type=FILE_PATH)
@click.option("--key", "key_path", required=True, type=FILE_PATH, help="From `create-key`.")
@output_option
@fingerprint_option
@accept_new_key_option
def sign_file(
    current_paths: tuple[Path, ...],
    proposed_path: Path,
    key_path: Path,
    output: Path,
    fingerprint: str | None,
    new_key_member_ids: tuple[str, ...],
) -> None:
    """As an approver, sign the update from the alliance file CURRENT to PROPOSED.

    If members run different files, list each of them as CURRENT.
    """
    bases = [load_verified_alliance(path) for path in current_paths]
    proposed = load_expected_alliance(proposed_path, fingerprint)
    for base in bases:
        print_changes(base, proposed)
        check_succession(base, proposed, may_change_slots=len(bases) > 1)
        check_key_continuity(base, proposed, new_key_member_ids)
    if fingerprint is None:
        click.confirm("Approve these changes for all members?", abort=True)
    with reserve_output(output):
        write_file(output, sign_update(bases, proposed, key_path).encode_line(), PUBLIC_MODE)


@command.command("publish")
@click.argument("update_paths", metavar="UPDATE...", nargs=-1, required=True, type=FILE_PATH)
@config_option
def publish_files(update_paths: tuple[Path, ...], config_path: Path) -> None:
    """Give your learner the files that the approvers wrote with `sign`. It tells the others."""
    click.echo(f"Published version {publish_update(config_path, update_paths).version}")


@command.command("export")
@config_option
@output_option
def export_file(config_path: Path, output: Path) -> None:
    """Write the newest version that your learner has verified, also one that it has not applied."""
    with reserve_output(output):
        save_alliance(alliance := ConfigWatcher(config_path).newest_alliance, output)
    click.echo(f"version {alliance.version}, fingerprint {alliance.compute_fingerprint()}")


def load_expected_alliance(path: Path, fingerprint: str | None) -> Alliance:
    alliance = load_verified_alliance(path)
    actual_fingerprint = alliance.compute_fingerprint()
    actual_digits = actual_fingerprint.replace("-", "")
    if fingerprint is not None and re.sub(r"[\s-]", "", fingerprint.lower()) != actual_digits:
        raise ConfigError(f"{path}: the fingerprint is {actual_fingerprint}, not {fingerprint!r}")
    return alliance


def check_stored_fields(config: MemberConfig, proposed: Alliance) -> None:
    identity = get_identity(LearnerSettings.from_config(config), proposed)
    try:
        check_stored_identity(LocalFileSystem(), config.data_directory, identity, proposed.features)
    except RecordError as error:
        raise ConfigError(
            f"{error}; the learner has run with appended fields that this version lacks, so first "
            "stop it, and restore a backup from before that start"
        ) from None


def resolve_approvers(
    base: Alliance | None, approver_keys: tuple[str, ...], threshold: int | None
) -> Approvers:
    keys = dict(sorted(text.partition("=")[::2] for text in approver_keys))
    if len(keys) < len(approver_keys):
        raise ConfigError("--approver: a name is listed twice")
    if base and base.approvers and not keys:
        keys = base.approvers.keys
    return Approvers(keys, len(keys) // 2 + 1 if threshold is None else threshold)


def resolve_founding_options(
    base: Alliance | None,
    genesis: datetime.datetime | None,
    features: Path | None,
    ring_count: int | None,
    **schedule_options: float | None,
) -> dict[str, Any]:
    """Return the Alliance fields for which an option was given."""
    schedule = msgspec.to_builtins(base.schedule if base else DEFAULTS)
    schedule |= {key: value for key, value in schedule_options.items() if value is not None}
    schedule["drift_horizon"] = schedule["drift_horizon"] or None
    settings = {
        "genesis_time_s": genesis.timestamp() if genesis else None,
        "features": load_feature_spec(features) if features else None,
        "ring_count": ring_count,
        "schedule": convert_document(schedule, ScheduleSettings, Path("schedule")),
    }
    return {key: value for key, value in settings.items() if value is not None}


def print_changes(current: Alliance | None, proposed: Alliance) -> None:
    click.echo("\n".join(describe_changes(current, proposed)) or "No changes.")
    click.echo(f"fingerprint: {proposed.compute_fingerprint()}")
