"""The first rows of a file whose numeric columns are not yet known, for `data infer`."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import pyarrow.compute as pc

from meshwell.features import REPORT_TIME_COLUMN, RETRACTION_COLUMN, DecimalMark, InvalidInputError
from meshwell.features.spelling import MAX_TEXT_LENGTH
from meshwell.importer.options import ReadOptions
from meshwell.importer.tables import open_table
from meshwell.importer.time_columns import join_time_columns

# A number with a fraction. Three digits after a mark could also be a group of thousands.
_FRACTION_PATTERNS = {
    DecimalMark.POINT: r"^\PN{0,5}\d[\d,'\pZ]*\.(\d\d?|\d{4,})\PN{0,5}$",
    DecimalMark.COMMA: r"^\PN{0,5}\d[\d.'\pZ]*,(\d\d?|\d{4,})\PN{0,5}$",
}


def read_sample(
    path: Path | None, options: ReadOptions, names: Sequence[str], row_count: int
) -> tuple[dict[str, list[str]], DecimalMark]:
    """Return up to `row_count` cells of each named column, and the decimal mark that most show.

    A CSV header is found by `names`. A mapped column has the name that it is mapped to.
    """
    columns: dict[int, list[str]] = {}
    mark_counts: Counter[DecimalMark] = Counter({DecimalMark.POINT: 0})
    with open_table(path, names, options) as table:
        for chunk in (join_time_columns(chunk, options) for chunk in table.chunks):
            earlier_row_count, header = len(columns.get(0, ())), chunk.header
            for index, cells in enumerate(chunk.cells[: row_count - earlier_row_count].columns):
                short_cells = pc.utf8_slice_codeunits(cells, 0, MAX_TEXT_LENGTH + 1)
                columns.setdefault(index, [""] * earlier_row_count).extend(short_cells.to_pylist())
                for mark, pattern in _FRACTION_PATTERNS.items():
                    mark_counts[mark] += pc.match_substring_regex(cells, pattern).true_count
            if len(columns[0]) == row_count:
                break
    if not columns.get(0):
        raise InvalidInputError("the file has no rows")
    report_names = (REPORT_TIME_COLUMN, RETRACTION_COLUMN)  # A backtest has them in another file.
    mapped_names = [name for name in options.column_mapping if name not in report_names]
    indexes = options.find_column_indexes(header, mapped_names)
    own_names = [name for name in header if name and name not in options.column_mapping]
    names_by_index = {
        index: name
        for name, index in (options.find_column_indexes(header, own_names) | indexes).items()
        if index not in chunk.joined_indexes.values() or index in indexes.values()
    }
    sample = {name: columns[index] for index, name in sorted(names_by_index.items())}
    return sample, table.decimal_mark or mark_counts.most_common(1)[0][0]
