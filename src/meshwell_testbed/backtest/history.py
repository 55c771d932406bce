"""A member's past transactions, with the time at which each fraud became known."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshwell.arrays import BoolArray, ByteArray, Float64Array, IntArray
from meshwell.config.member import DAY_S
from meshwell.errors import MeshwellError
from meshwell.features import (
    ID_COLUMN,
    DecimalMark,
    EncodedBatch,
    FeatureSpec,
    LabelCode,
    RowKind,
    format_value,
    load_feature_spec,
)
from meshwell.features.batch import CARD_COLUMN
from meshwell.features.cardholders import is_cardholder_key
from meshwell.features.column_policy import ColumnPolicy
from meshwell.features.local_columns import LocalColumns, list_local_columns
from meshwell.features.rules import Codes
from meshwell.features.spelling import normalize_number
from meshwell.importer import FileRows, ReadOptions, read_file
from meshwell.importer.inference import LABEL_NAMES, infer_feature_spec
from meshwell.importer.report_statements import find_fraud_ids, read_statements, sort_statements
from meshwell.importer.sample import read_sample

DEFAULT_LABEL_DELAY_S, MAX_DEFAULT_DELAY_SHARE = 7 * DAY_S, 0.1  # the latter of the file's period
SCORE_NAMES = ("present_score", "fraud_score", "risk_score", "score")
SAMPLE_ROW_COUNT = 1_000
TEST_SHARE = 0.2


class BacktestError(MeshwellError):
    """The file cannot support a backtest."""


@dataclass(frozen=True)
class HistoryFiles:
    path: Path
    read_options: ReadOptions
    reports_path: Path | None = None
    features_path: Path | None = None
    label_column: str | None = None
    card_column: str | None = None
    score_column: str | None = None
    excluded_columns: Sequence[str] = ()
    label_delay_s: float | None = None
    is_shuffled: bool = False


class Reports(NamedTuple):
    rows: IntArray  # of the transactions
    times: Float64Array
    codes: ByteArray


@dataclass(frozen=True)
class History:
    """`transactions` are in the order of their times, and have their final labels.

    Without `reports`, each label is known at once. Without `has_times`, a time is a row's number.
    `file_rows` has each transaction's index in the file, by which `id_cells` is indexed.
    """

    features: FeatureSpec
    transactions: EncodedBatch
    reports: Reports | None = None
    cards: IntArray | None = None
    present_scores: Float64Array | None = None
    has_times: bool = True
    notes: Sequence[str] = ()
    file_rows: IntArray | None = None
    id_cells: Sequence[str] = ()
    report_end_s: float | None = None  # the last time in the file of reports
    local_columns: LocalColumns = ()
    local_codes: Codes | None = None  # as in `FileRows`, if there are cards or other local columns
    members: IntArray | None = None  # by transaction, if there are peers' files; the user is 0

    @cached_property
    def own_rows(self) -> IntArray:
        """The transactions of the user's file. Only these are scored."""
        if self.members is None:
            return np.arange(self.transactions.row_count)
        return np.flatnonzero(self.members == 0)

    @property
    def test_start(self) -> int:
        return int(self.own_rows[compute_test_start(len(self.own_rows))])

    def compute_median_delay_s(self) -> float:
        if self.reports is None:
            return 0.0
        return float(
            np.median(self.reports.times - self.transactions.event_times[self.reports.rows])
        )


def compute_test_start(row_count: int) -> int:
    return int((1 - TEST_SHARE) * row_count)


def read_history(files: HistoryFiles, seed: int) -> History:
    options, features = replace(files.read_options, local_columns=list_local_columns({})), None
    header_names = [ID_COLUMN, *([files.label_column] if files.label_column else LABEL_NAMES)]
    if files.features_path:
        features = load_feature_spec(files.features_path)
        header_names = list(features.column_names)
    sample, decimal_mark = read_sample(files.path, options, header_names, SAMPLE_ROW_COUNT)
    excluded_indexes = ReadOptions().find_column_indexes(list(sample), files.excluded_columns)
    names = [name for index, name in enumerate(sample) if index not in excluded_indexes.values()]
    card_names = sorted(filter(is_cardholder_key, names), key=lambda x: "card" not in x.lower())
    card_column = _find_column(
        list(sample) if files.card_column else names, files.card_column, card_names
    )
    score_column = _find_column(
        list(sample) if files.score_column else names, files.score_column, SCORE_NAMES
    )
    extra_columns = [name for name in (card_column, score_column) if name]
    excluded = [*files.excluded_columns, *extra_columns]
    extra_columns.append(ID_COLUMN)
    statements = read_statements(files.reports_path, options) if files.reports_path else None
    infer_features = partial(
        infer_feature_spec,
        files.path,
        files.label_column,
        options,
        excluded,
        fraud_ids=find_fraud_ids(statements) if statements else None,
    )
    local_types: dict[str, str] = {}
    features = features or infer_features(report_local_column=local_types.__setitem__)
    local_types = {name: x for name, x in local_types.items() if x != "card"}
    kind = RowKind.TRANSACTIONS if files.reports_path else RowKind.LABELLED
    local_columns = list_local_columns(local_types)
    if not (card_column or local_types) or {card_column, CARD_COLUMN} & {*features.column_names}:
        local_columns = ()
    feed_options = replace(options.remove_report_mapping(), local_columns=local_columns)
    if local_columns:
        mapping = {CARD_COLUMN: card_column or "", **feed_options.column_mapping}
        feed_options = replace(feed_options, column_mapping=mapping)
    rows = read_file(files.path, features, feed_options, kind, extra_columns)
    order, has_times = order_distinct_rows(files, rows, seed)
    if not files.features_path:
        # The test period is known only now. Its labels must not choose a field's edges.
        test_rows = set(order[compute_test_start(len(order)) :].tolist())
        first_features, features = features, infer_features(test_rows=test_rows)
        if features != first_features:
            rows = read_file(files.path, features, feed_options, kind, extra_columns)
    transactions, notes = rows.batch.select_rows(order), list(rows.notes)
    custom_names = set(ColumnPolicy().list_local_columns(features)) - {features.label_column}
    if custom_names:
        notes.append(
            f"The replay shares {', '.join(sorted(custom_names))}. A member can share only columns "
            "that no other row affects, so --exclude the others."
        )
    if repeat_count := rows.batch.row_count - len(order):
        notes.append(f"{repeat_count:,} rows repeat a transaction, which counts once.")
    reports = cards = scores = None
    if not has_times:
        transactions.event_times = transactions.transaction_times = np.arange(float(len(order)))
    elif statements:
        transactions, reports = match_reports(transactions, statements)
        if unmatched_count := statements.row_count - len(reports.rows):
            notes.append(f"{unmatched_count:,} reports are repeats or match no {ID_COLUMN}.")
    else:
        reports = create_reports(transactions, files.label_delay_s)
    if card_column:
        cards = _number_cards(rows.extra_columns[card_column])[order]
        notes.append(f"The cards are in {card_column!r}.")
    local_codes = rows.local_codes[:, order] if local_columns else None
    if local_codes is not None:
        # The file may have no ids, which join the reports and select the sample.
        local_codes[0] = np.random.default_rng(seed).integers(1, 2**64, len(order), np.uint64)
        local_codes[3] *= has_times
        names = [f"the history of {card_column!r}"] * bool(card_column and has_times)
        if names := names + list(map(repr, local_types)):
            notes.append(f"All models but the snapshot also use {', '.join(names)}.")
    if score_column:
        scores = _parse_scores(score_column, rows.extra_columns[score_column], decimal_mark)[order]
        notes.append(f"The present score is {score_column!r}.")
    return History(
        *(features, transactions, reports, cards, scores, has_times, notes),
        file_rows=order,
        id_cells=rows.extra_columns.get(ID_COLUMN, ()),
        report_end_s=float(statements.event_times.max()) if statements else None,
        local_columns=local_columns,
        local_codes=local_codes,
    )


def _find_distinct_rows(rows: FileRows) -> BoolArray:
    """Return a mask of each id's last row, whose label stands. Refuse an id of two transactions."""
    batch = rows.batch
    order = np.argsort(batch.id_hashes, kind="stable")
    ids = batch.id_hashes[order]
    positions = np.flatnonzero((ids[:-1] == ids[1:]) & (ids[1:] != 0))
    earlier, later = order[positions], order[positions + 1]
    times = np.nan_to_num(batch.event_times)
    is_changed = (batch.indexes[earlier] != batch.indexes[later]).any(axis=1)
    is_changed |= times[earlier] != times[later]
    if is_changed.any():
        index = np.flatnonzero(is_changed)[later[is_changed].argmin()]
        raise BacktestError(
            f"{is_changed.sum():,} rows repeat the {ID_COLUMN} of an earlier row with another time "
            f"or other features, first row {later[index] + 1:,} that of row {earlier[index] + 1:,}."
            " A learner would skip them. Name a unique column with "
            f"--column {ID_COLUMN}=NAME, or none with --column {ID_COLUMN}="
        )
    is_distinct = np.ones(batch.row_count, bool)
    is_distinct[earlier] = False
    return is_distinct


def create_reports(transactions: EncodedBatch, delay_s: float | None) -> Reports | None:
    """Report every fraud after `delay_s`."""
    if delay_s is None:
        period_s = np.ptp(transactions.event_times)
        delay_s = min(DEFAULT_LABEL_DELAY_S, MAX_DEFAULT_DELAY_SHARE * period_s)
    rows = np.flatnonzero(transactions.labels)
    if delay_s == 0 or len(rows) == 0:
        return None
    codes = np.full(len(rows), LabelCode.FRAUD_REPORT, np.uint8)
    return Reports(rows, transactions.event_times[rows] + delay_s, codes)


def match_reports(
    transactions: EncodedBatch, reports: EncodedBatch
) -> tuple[EncodedBatch, Reports]:
    """Return the transactions with their final labels, and the reports that change a label."""
    reports = sort_statements(reports)
    ids, times = transactions.id_hashes, transactions.event_times
    candidates = np.flatnonzero(np.isin(ids, reports.id_hashes))
    rows_by_id = dict(zip(ids[candidates].tolist(), candidates.tolist(), strict=True))
    labels, matches = np.zeros(transactions.row_count, np.uint8), []
    for index, id_hash in enumerate(reports.id_hashes.tolist()):
        row, is_fraud = rows_by_id.get(id_hash), reports.labels[index] == LabelCode.FRAUD_REPORT
        if row is not None and labels[row] != is_fraud:
            labels[row] = is_fraud
            matches.append((index, row))
    if not matches:
        raise BacktestError(f"no fraud report has the {ID_COLUMN} of a transaction")
    indexes, rows = np.transpose(matches)
    # A report whose time is only a date could otherwise precede its transaction.
    report_times = np.fmax(reports.event_times[indexes], times[rows])
    return (
        EncodedBatch(transactions.indexes, labels, ids, times),
        Reports(rows, report_times, reports.labels[indexes]),
    )


def order_distinct_rows(files: HistoryFiles, rows: FileRows, seed: int) -> tuple[IntArray, bool]:
    """Return the order of the replay, and whether it follows the rows' times."""
    order, has_times = _order_rows(files, rows, seed)
    return order[_find_distinct_rows(rows)[order]], has_times


def _order_rows(files: HistoryFiles, rows: FileRows, seed: int) -> tuple[IntArray, bool]:
    times = rows.batch.event_times
    missing_count = np.count_nonzero(np.isnan(times))
    if missing_count == 0 and not files.is_shuffled:
        return np.argsort(times, kind="stable"), True
    if (
        files.reports_path
        or files.label_delay_s
        or (missing_count < len(times) and not files.is_shuffled)
    ):
        raise BacktestError(
            f"{missing_count:,} of {len(times):,} rows have no time, which a replay by time needs; "
            f"name the column with --column event_time=NAME. {' '.join(rows.notes)}"
        )
    order = np.arange(len(times))
    return np.random.default_rng(seed).permutation(order) if files.is_shuffled else order, False


def _find_column(
    header: Sequence[str], name: str | None, default_names: Sequence[str]
) -> str | None:
    for index in (
        ReadOptions().find_column_indexes(header, [name] if name else default_names).values()
    ):
        return header[index]
    if name:
        raise BacktestError(f"the file has no column named {name!r}")
    return None


def _number_cards(cells: Sequence[str]) -> IntArray:
    """Give equal cells one number, and each empty cell its own."""
    numbers: dict[str | int, int] = {}
    keys = (cell.strip() or row for row, cell in enumerate(cells))
    return np.array([numbers.setdefault(key, len(numbers)) for key in keys], np.int64)


def _parse_scores(name: str, cells: Sequence[str], decimal_mark: DecimalMark) -> Float64Array:
    """A missing score ranks last."""
    scores = {}
    for cell in dict.fromkeys(cells):
        try:
            scores[cell] = normalize_number(cell, decimal_mark)
        except ValueError as error:
            raise BacktestError(
                f"score column {name!r}, value {format_value(cell)}: {error}"
            ) from error
    values = np.array([scores[cell] for cell in cells], np.float64)
    return np.nan_to_num(values, nan=np.nanmin(values, initial=0) - 1)
