"""What a dispute file states about each id, whichever other columns it has."""

from dataclasses import replace
from pathlib import Path

import numpy as np

from meshwell.features import (
    DEFAULT_FEATURES,
    EVENT_TIME_COLUMN,
    EncodedBatch,
    FeatureSpec,
    Field,
    LabelCode,
    RowKind,
)
from meshwell.features.batch import ROW_COLUMNS
from meshwell.features.transactions import remove_date_spread
from meshwell.importer.options import ReadOptions
from meshwell.importer.reader import read_file

_UNREAD_COLUMN = "unread"  # A specification needs one field.
_SPEC = FeatureSpec(DEFAULT_FEATURES.label_column, (Field((_UNREAD_COLUMN,), 2),))


def read_statements(path: Path, options: ReadOptions) -> EncodedBatch:
    """Return the reports and retractions, without features. `options` may be the feed's."""
    mapping = {name: x for name, x in options.column_mapping.items() if name in ROW_COLUMNS}
    mapping |= {_UNREAD_COLUMN: "", EVENT_TIME_COLUMN: ""}
    options = replace(options, column_mapping=mapping, implied_decimals={})
    return read_file(path, _SPEC, options, RowKind.FRAUD_REPORTS).batch


def sort_statements(statements: EncodedBatch) -> EncodedBatch:
    """Sort by time. A retraction follows a report that has the same time or date."""
    times = remove_date_spread(statements.event_times, statements.id_hashes)
    return statements.select_rows(np.lexsort((statements.labels, times)))


def find_fraud_ids(statements: EncodedBatch) -> set[int]:
    """Return the hashes of the ids whose latest statement is a report."""
    statements = sort_statements(statements)
    codes = dict(zip(statements.id_hashes.tolist(), statements.labels.tolist(), strict=True))
    return {id_hash for id_hash, code in codes.items() if code == LabelCode.FRAUD_REPORT}
