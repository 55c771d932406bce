"""Rows to parameter indexes."""

from meshwell.features.batch import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
    EncodedBatch,
    LabelCode,
    PackedBatch,
    RowKind,
    concatenate_batches,
)
from meshwell.features.cardholders import check_cardholder_columns, find_cardholder_columns
from meshwell.features.columns import convert_column
from meshwell.features.encoder import RowEncoder
from meshwell.features.errors import (
    FeatureSpecError,
    InputTooLargeError,
    InvalidInputError,
    InvalidValueError,
    UnsupportedMediaTypeError,
    format_value,
    redact_text,
)
from meshwell.features.limits import MAX_BODY_BYTES, MAX_ROW_COUNT
from meshwell.features.rules import ColumnRule, Role
from meshwell.features.schema import create_column_rules
from meshwell.features.scores import (
    Contribution,
    compute_probabilities,
    find_top_contributions,
    sum_terms,
)
from meshwell.features.spec import (
    BENCHMARK_FEATURES,
    DEFAULT_FEATURES,
    FeatureSpec,
    Field,
    format_feature_spec,
    load_feature_spec,
)
from meshwell.features.spelling import DecimalMark
from meshwell.features.transactions import spread_times

__all__ = [
    "BENCHMARK_FEATURES",
    "DEFAULT_FEATURES",
    "EVENT_TIME_COLUMN",
    "ID_COLUMN",
    "MAX_BODY_BYTES",
    "MAX_ROW_COUNT",
    "REPORT_TIME_COLUMN",
    "RETRACTION_COLUMN",
    "ColumnRule",
    "Contribution",
    "DecimalMark",
    "EncodedBatch",
    "FeatureSpec",
    "FeatureSpecError",
    "Field",
    "InputTooLargeError",
    "InvalidInputError",
    "InvalidValueError",
    "LabelCode",
    "PackedBatch",
    "Role",
    "RowEncoder",
    "RowKind",
    "UnsupportedMediaTypeError",
    "check_cardholder_columns",
    "compute_probabilities",
    "concatenate_batches",
    "convert_column",
    "create_column_rules",
    "find_cardholder_columns",
    "find_top_contributions",
    "format_feature_spec",
    "format_value",
    "load_feature_spec",
    "redact_text",
    "spread_times",
    "sum_terms",
]
