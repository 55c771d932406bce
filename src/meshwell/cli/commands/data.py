"""`meshwell data`."""

from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import click
import msgspec
import tomlkit
from click.core import ParameterSource
from rich.console import Console
from rich.table import Column, Table

from meshwell.cli.extensions import ExtensibleGroup
from meshwell.cli.options import FILE_PATH, config_option, json_option
from meshwell.cli.read_options import (
    add_read_options,
    exclude_option,
    input_argument,
    kind_option,
    label_column_option,
    reports_option,
)
from meshwell.config import load_alliance, load_member_config
from meshwell.features import (
    DEFAULT_FEATURES,
    FeatureSpec,
    InvalidInputError,
    RowKind,
    format_feature_spec,
    format_value,
    load_feature_spec,
)
from meshwell.features.batch import CARD_COLUMN
from meshwell.features.column_policy import ColumnPolicy
from meshwell.importer import ReadOptions, open_file_reader
from meshwell.importer.inference import infer_feature_spec
from meshwell.importer.profile import FileProfile, profile_file
from meshwell.importer.report_statements import find_fraud_ids, read_statements
from meshwell.paths import is_present


@click.group(cls=ExtensibleGroup, entry_point_group="meshwell.commands.data")
def command() -> None:
    """Inspect a file of transactions, or write sample files. Nothing is sent."""


@command.command("check")
@input_argument
@config_option
@click.option(
    "--features",
    "features_path",
    type=FILE_PATH,
    help="Check against this feature specification instead of the alliance's.",
)
@kind_option
@json_option
@add_read_options
def check_file(
    input_path: Path | None,
    config_path: Path,
    features_path: Path | None,
    kind: RowKind,
    is_json: bool,
    read_options: ReadOptions,
) -> None:
    """Show how FILE (or - for standard input) maps onto the features.

    Without an alliance file or --features, the default specification is used. The exit status is 1
    if `meshwell ingest` would reject any row, or if a feature identifies a cardholder.
    """
    spec, spec_source = _load_spec(config_path, features_path)
    if is_present(config_path) and not features_path:
        config = load_member_config(config_path)
        ignored_columns = (*read_options.ignored_columns, *config.unused_keys)
        read_options = replace(
            read_options, local_columns=config.local_columns, ignored_columns=ignored_columns
        )
    with open_file_reader(input_path, spec, read_options, kind) as reader:
        profile = profile_file(reader)
    if profile.valid_row_count + profile.rejected_row_count == 0:
        raise InvalidInputError(reader.describe_empty_file())
    if is_json:
        click.echo(msgspec.json.encode(profile))
    else:
        _print_profile(profile, spec_source)
    if profile.rejected_row_count:
        raise InvalidInputError(
            f"{profile.rejected_row_count} rows are invalid, first {profile.rejections[0]}"
        )


@command.command("infer")
@input_argument
@reports_option
@label_column_option
@exclude_option
@add_read_options
def infer_features(
    input_path: Path | None,
    reports_path: Path | None,
    label_column: str | None,
    excluded_columns: tuple[str, ...],
    read_options: ReadOptions,
) -> None:
    """Print a feature specification (TOML) that fits the columns of FILE.

    Its bucket edges and sizes are statistics of FILE without noise, outside the privacy guarantee.
    Review them, or use a file that may be public, before giving it to other members.
    """

    def report_omission(name: str, reason: str) -> None:
        click.echo(f"Left out {format_value(name)}: {reason}.", err=True)

    fraud_ids = (
        find_fraud_ids(read_statements(reports_path, read_options)) if reports_path else None
    )
    local_types: dict[str, str] = {}
    spec = infer_feature_spec(
        input_path,
        label_column,
        read_options,
        excluded_columns,
        report_omission,
        fraud_ids=fraud_ids,
        report_local_column=local_types.__setitem__,
    )
    click.echo(format_feature_spec(spec), nl=False)
    card_names = [name for name, column_type in local_types.items() if column_type == "card"]
    for name in sorted(card_names, key=lambda name: "card" not in name.lower())[:1]:
        click.echo(
            f"For card history in your local model, send {format_value(name)} as {CARD_COLUMN}.",
            err=True,
        )
    if columns := {name: x for name, x in local_types.items() if x != "card"}:
        table = tomlkit.dumps({"local_features": {"columns": columns}})
        click.echo(
            f"For these columns in your local model, add to the member file:\n{table}",
            err=True,
            nl=False,
        )
    if open_decisions := ColumnPolicy().describe_open_decisions(spec):
        click.echo(f"For each member, {open_decisions}.", err=True)


def _load_spec(config_path: Path, features_path: Path | None) -> tuple[FeatureSpec, str]:
    if features_path is not None:
        return load_feature_spec(features_path), str(features_path)
    config_source = click.get_current_context().get_parameter_source("config_path")
    if config_source is ParameterSource.DEFAULT and not is_present(config_path):
        return DEFAULT_FEATURES, "the default"
    alliance_path = load_member_config(config_path).alliance_path
    if not is_present(alliance_path):
        return DEFAULT_FEATURES, "the default, because no alliance file is installed"
    return load_alliance(alliance_path).features, str(alliance_path)


def _print_profile(profile: FileProfile, spec_source: str) -> None:
    console = Console(markup=False, emoji=False, highlight=False)
    console.print(f"Feature specification: {spec_source}\n", soft_wrap=True)
    names = Column("column", no_wrap=True), "kind", Column("file column", no_wrap=True)
    example = Column("first value", overflow="fold")
    columns = Table(*names, "missing", "distinct", example, box=None, padding=(0, 1, 0, 0))
    for column in profile.columns:
        columns.add_row(
            column.name,
            column.kind,
            "absent" if column.file_column is None else format_value(column.file_column),
            f"{column.missing_count / max(1, profile.valid_row_count):.1%}",
            "" if column.distinct_count is None else str(column.distinct_count),
            "" if column.example is None else format_value(column.example),
        )
    fields = Table("field", "parameters", "used by this file", box=None, pad_edge=False)
    for field in profile.fields:
        fields.add_row(field.name, str(field.size), str(field.active_parameter_count))
    console.print(columns, "", fields, "")
    if profile.ignored_columns:
        console.print(f"Ignored columns: {', '.join(map(format_value, profile.ignored_columns))}")
    for column in profile.columns:
        if column.missing_count and column.missing_collision is not None:
            console.print(
                f"Warning: in {column.name!r}, a missing value has the same parameter as "
                f"{format_value(column.missing_collision)}.",
                soft_wrap=True,
            )
    for reading in profile.first_times:
        read_time = datetime.fromtimestamp(reading.time_s, UTC)
        text = f"Read {reading.name} {reading.cell!r} as {read_time:%d %B %Y %H:%M:%S} UTC"
        hour_text = "" if reading.hour is None else f", hour {reading.hour}"
        console.print(f"{text}{hour_text}.", soft_wrap=True)
    if profile.time_range:
        first, last = (datetime.fromtimestamp(time_s, UTC) for time_s in profile.time_range)
        console.print(f"Times: {first:%Y-%m-%d %H:%M:%S} to {last:%Y-%m-%d %H:%M:%S} UTC.")
    if profile.duplicate_row_count:
        console.print(f"{profile.duplicate_row_count} rows repeat an id, and will be skipped.")
    if profile.retraction_count:
        console.print(f"{profile.retraction_count} rows retract a report.")
    for note in profile.notes:
        console.print(note, soft_wrap=True)
    for rejection in profile.rejections:
        console.print(f"Invalid: {rejection}", soft_wrap=True)
    fraud_rate = profile.fraud_row_count / max(1, profile.valid_row_count)
    console.print(
        f"{profile.valid_row_count} valid rows, of which {profile.fraud_row_count} are fraud "
        f"({fraud_rate:.2%}); {profile.rejected_row_count} invalid rows."
    )
