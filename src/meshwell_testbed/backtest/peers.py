"""Adds other members' files to a history. Each file is one simulated member."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from meshwell.errors import MeshwellError
from meshwell.features import RowKind, concatenate_batches
from meshwell.features.rules import MISSING_CODE
from meshwell.importer import read_file
from meshwell.importer.report_statements import read_statements
from meshwell_testbed.backtest.history import (
    BacktestError,
    History,
    HistoryFiles,
    Reports,
    create_reports,
    match_reports,
    order_distinct_rows,
)


def read_peer(files: HistoryFiles, own: History, path: Path, reports_path: Path | None) -> History:
    """Read a file that has the columns of `files`. Rows after the last of `own` are dropped."""
    options = files.read_options
    kind = RowKind.TRANSACTIONS if reports_path else RowKind.LABELLED
    try:
        rows = read_file(path, own.features, options.remove_report_mapping(), kind)
        order, has_times = order_distinct_rows(files, rows, 0)
        if not (has_times and own.has_times):
            raise BacktestError("a replay with peers needs an event_time in every file")
        order = order[rows.batch.event_times[order] <= own.transactions.event_times[-1]]
        if len(order) == 0:
            raise BacktestError(f"every row is later than the last row of {files.path}")
        batch = rows.batch.select_rows(order)
        if reports_path:
            return History(
                own.features, *match_reports(batch, read_statements(reports_path, options))
            )
        return History(own.features, batch, create_reports(batch, own.compute_median_delay_s()))
    except MeshwellError as error:
        raise BacktestError(f"peer file {path}: {error}") from error


def merge_histories(own: History, peers: Sequence[History]) -> History:
    """Member 0 is `own`, and keeps its test period. Peers have no scores or local columns."""
    histories = [own, *peers]
    row_counts = [history.transactions.row_count for history in histories]
    batch = concatenate_batches([history.transactions for history in histories])
    members = np.repeat(np.arange(len(histories)), row_counts)
    # Two members may use one id, which the pooled model would take for one transaction.
    batch.id_hashes = batch.id_hashes * (2 * members + 1).astype(np.uint64)
    order = np.argsort(batch.event_times, kind="stable")
    new_rows = np.argsort(order)
    report_parts = [
        history.reports._replace(rows=new_rows[history.reports.rows + start])
        for history, start in zip(histories, np.cumsum([0, *row_counts]), strict=False)
        if history.reports
    ]
    own_rows = order.clip(max=row_counts[0] - 1)  # The values for peers' rows are never read.
    local_codes = None
    if own.local_codes is not None:
        local_codes = own.local_codes[:, own_rows]
        is_peer = members[order] > 0
        local_codes[0, is_peer] = np.random.default_rng(0).integers(1, 2**63, is_peer.sum())
        local_codes[3, is_peer], local_codes[4:, is_peer] = 0, MISSING_CODE
    return replace(
        own,
        transactions=batch.select_rows(order),
        reports=Reports(*map(np.concatenate, zip(*report_parts, strict=True)))
        if report_parts
        else None,
        cards=None if own.cards is None else own.cards[own_rows],
        present_scores=None if own.present_scores is None else own.present_scores[own_rows],
        file_rows=None if own.file_rows is None else own.file_rows[own_rows],
        local_codes=local_codes,
        members=members[order],
    )
