"""Refuses a file in which a feature identifies cardholders."""

from collections.abc import Iterator

import numpy as np
import pyarrow.compute as pc

from meshwell.features import FeatureSpecError, Role, cardholders
from meshwell.features.rules import MISSING_CODE
from meshwell.importer.chunk import FileChunk
from meshwell.importer.reader import FileReader


def describe_many_categories(name: str) -> str:
    return (
        f"over {cardholders.MAX_ANONYMOUS_CATEGORY_COUNT} distinct values, which may be tokens of "
        f"cards; if they are not, pass --anonymous-column {name}"
    )


def read_anonymous_chunks(reader: FileReader) -> Iterator[FileChunk]:
    """Yield the chunks before the first one in which a feature identifies cardholders."""
    limit = cardholders.MAX_ANONYMOUS_CATEGORY_COUNT
    listed_names = {field.name for field in reader.spec.fields if field.codes or field.format}
    distinct_codes: dict[str, set[int]] = {
        name: set()
        for field in reader.spec.fields
        for name in set(field.columns) - listed_names - set(reader.options.anonymous_columns)
        if field.parameter_count > limit
        and reader.rules[name].role is Role.CATEGORY
        and not cardholders.is_public_column(name)
    }
    for chunk in reader.read_chunks():
        reasons = {}
        for name in reader.spec.column_names:
            column = chunk.columns.get(name)
            if column is None or column.is_missing.all():
                continue
            if name in distinct_codes:
                distinct_codes[name].update(np.unique(column.codes).tolist())
                if len(distinct_codes[name] - {MISSING_CODE}) > limit:
                    reasons[name] = describe_many_categories(name)
            file_column = chunk.source.header[reader.column_indexes[name]]
            sample = []
            # Shorter cells match no pattern, and most columns have no others.
            is_long = pc.max(pc.binary_length(column.cells)).as_py() > 7
            # A timestamp can have the digits of a card number, but only its hour is read.
            if is_long and reader.rules[name].format != "hour":
                sample = column.cells.unique()[: cardholders.MAX_SAMPLE_SIZE].to_pylist()
            reasons |= cardholders.find_cardholder_columns({file_column: (), name: sample})
        if reasons:
            raise FeatureSpecError(
                f"{cardholders.describe_cardholder_columns(reasons)}. Remove them from the "
                "specification, or leave a feature empty with --column NAME="
            )
        yield chunk
