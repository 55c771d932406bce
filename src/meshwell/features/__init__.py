"""Rows to parameter indexes."""

from meshwell.features.batch import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
    EncodedBatch,
    LabelCode,
    RowKind,
    concatenate_batches,
)
from meshwell.features.columns import Columns
from meshwell.features.encoder import RowEncoder, run_to_completion
from meshwell.features.errors import (
    FeatureSpecError,
    InputTooLargeError,
    InvalidInputError,
    InvalidValueError,
    UnsupportedMediaTypeError,
)
from meshwell.features.file_reader import FileChunk, FileReader, encode_file, open_file_reader
from meshwell.features.inference import infer_feature_spec
from meshwell.features.limits import MAX_BODY_BYTES, MAX_ROW_COUNT
from meshwell.features.scores import Contribution, compute_probabilities, find_top_contributions
from meshwell.features.spec import (
    DEFAULT_FEATURE_SPEC,
    FeatureSpec,
    Field,
    format_feature_spec,
    load_feature_spec,
)
from meshwell.features.spelling import DecimalMark
from meshwell.features.tables import ReadOptions

__all__ = [
    "DEFAULT_FEATURE_SPEC",
    "EVENT_TIME_COLUMN",
    "ID_COLUMN",
    "MAX_BODY_BYTES",
    "MAX_ROW_COUNT",
    "REPORT_TIME_COLUMN",
    "RETRACTION_COLUMN",
    "Columns",
    "Contribution",
    "DecimalMark",
    "EncodedBatch",
    "FeatureSpec",
    "FeatureSpecError",
    "Field",
    "FileChunk",
    "FileReader",
    "InputTooLargeError",
    "InvalidInputError",
    "InvalidValueError",
    "LabelCode",
    "ReadOptions",
    "RowEncoder",
    "RowKind",
    "UnsupportedMediaTypeError",
    "compute_probabilities",
    "concatenate_batches",
    "encode_file",
    "find_top_contributions",
    "format_feature_spec",
    "infer_feature_spec",
    "load_feature_spec",
    "open_file_reader",
    "run_to_completion",
]
