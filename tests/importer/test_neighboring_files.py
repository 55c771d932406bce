"""Removing one row from an input changes how no other row is read, unless the input is refused."""

import csv
import io
import random
from contextlib import suppress
from datetime import UTC
from functools import cache
from itertools import combinations, product

import pytest

from meshwell.features import DecimalMark, InvalidInputError
from meshwell.importer import ReadOptions, open_file_reader
from meshwell.importer.chunk import format_json_columns
from tests.features.samples import (
    ROW,
    SPEC,
    assert_batch_matches,
    encode_body,
    format_csv,
    format_json_lines,
    generate_rows,
)
from tests.importer.support import read_batch

INPUT_COUNT = 200
AMBIGUOUS_NUMBERS = ["1.234", "1,234", "1\uff0e234"]
SPELLINGS = {
    "amount": [*AMBIGUOUS_NUMBERS, "2,50", "2,50", "2.50", "1.234,5 €", "$1,234.5", "ten"],
    "mcc": ["5411"] * 10 + [*AMBIGUOUS_NUMBERS, "2,5", "2.5", "1.234.567"],
    "merchant_id": ["shop", "shop", "a\nb\nc"],
    "is_fraud": ["0", "1"] * 4 + ["1,0", "1.000"],
}


def generate_mixed_rows(rng):
    """Return rows that draw on a few spellings per column, so that many inputs are accepted."""
    spellings = {name: rng.sample(values, 2) for name, values in SPELLINGS.items()}
    spellings["amount"].append("7")
    return [
        {name: rng.choice(values) for name, values in spellings.items()}
        for _ in range(rng.randint(2, 9))
    ]


def generate_csv(rng):
    """Return the header and the text of each row."""
    delimiter = rng.choice(",;\t")
    trailing_cell_counts = rng.choice([[0], [0], [0], [1], [0, 0, 1]])

    def format_record(cells, trailing_cell):
        output = io.StringIO()
        trailing_cells = [trailing_cell] * rng.choice(trailing_cell_counts)
        csv.writer(output, delimiter=delimiter).writerow([*cells, *trailing_cells])
        return output.getvalue()

    return format_record(SPELLINGS, ""), [
        format_record(row.values(), rng.choice(["", "", "note"]))
        for row in generate_mixed_rows(rng)
    ]


def generate_json_lines(rng):
    rows = [
        {name: value for name, value in (row | {"device": 3}).items() if rng.random() < 0.8}
        for row in generate_mixed_rows(rng)
    ]
    return "", [format_json_lines([row]) for row in rows]


def list_encoded_rows(batch):
    return list(zip(batch.indexes.tolist(), batch.labels.tolist(), strict=True))


def read_rows(text, path):
    """Return each row before any refusal as `meshwell ingest` sends it, or None if rejected."""
    path.write_bytes(text.encode())
    results, options = [], ReadOptions(has_trailing_delimiters=True)
    with suppress(InvalidInputError), open_file_reader(path, SPEC, options) as reader:
        for chunk in reader.read_chunks():
            encoded_rows = list_encoded_rows(encode_body(format_json_columns(chunk.columns)))
            line_numbers = chunk.source.line_numbers[chunk.is_valid]
            rows = dict(zip(line_numbers, encoded_rows, strict=True))
            results += map(rows.get, sorted([*rows, *chunk.rejections]))
    return results


@pytest.mark.parametrize("generate_input", [generate_csv, generate_json_lines])
def test_one_row_does_not_change_how_others_are_read(generate_input, tmp_path):
    path, compared_row_count = tmp_path / "input", 0
    for seed in range(INPUT_COUNT):
        header, records = generate_input(random.Random(seed))
        results = read_rows(header + "".join(records), path)
        for index in range(len(records)):
            actual = read_rows(header + "".join(records[:index] + records[index + 1 :]), path)
            expected = results[:index] + results[index + 1 :]
            row_count = min(len(actual), len(expected))
            assert actual[:row_count] == expected[:row_count], (seed, index, header, records)
            compared_row_count += row_count
    assert compared_row_count > 3 * INPUT_COUNT


@pytest.mark.parametrize(
    ("amounts", "message"),
    [
        (["1.234", "2,50"], "line 2, column 'amount', value '1.234': ambiguous"),
        (["2,50", "1.234"], "line 3, column 'amount', value '1.234': ambiguous"),
        (["1.234", *["7"] * 120_000, "2,50", "2,50"], "line 2, column 'amount'.*ambiguous"),
        (["2,50", "7", "2.50"], "line 4 has a decimal point, but line 2 has a decimal comma"),
    ],
)
def test_refusal_names_the_cause_and_the_option(amounts, message, tmp_path):
    path, text = tmp_path / "input", format_csv([{**ROW, "amount": x} for x in amounts])
    assert_refused(text, f"{message}.*--decimal-mark", path)
    with open_file_reader(path, SPEC, ReadOptions(decimal_mark=DecimalMark.COMMA)) as reader:
        assert sum(len(chunk.source.cells) for chunk in reader.read_chunks()) == len(amounts)


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("marks", [",.", ".,"])
@pytest.mark.parametrize("amounts", [[2.5], [1.234, 1_234, 2.5, 7, 1_234.5, 1.234]])
def test_consistent_input_resolves_its_ambiguous_numbers(delimiter, marks, amounts, tmp_path):
    rows, mark_table = [{**ROW, "amount": x} for x in amounts], str.maketrans(",.", marks)
    formatted_rows = [
        row | {name: f"{row[name]:,}".translate(mark_table) for name in ("amount", "mcc")}
        for row in rows
    ]
    path, text = tmp_path / "input", format_csv(formatted_rows, delimiter=delimiter)
    path.write_text(text)
    assert_batch_matches(read_batch(path), rows)


@pytest.mark.parametrize("line", ['"2,50",1,a,0\n', "2,50,1,0,\n"])
def test_deviating_row_after_two_consistent_rows_is_rejected_alone(line, tmp_path):
    results = read_rows(format_csv([ROW, ROW]) + line + "1.5,1,a,0\n", tmp_path / "input")
    assert [result is None for result in results] == [False, False, True, False]


@pytest.mark.parametrize("trailing_delimiters", ["", ",", ",,"])
def test_rows_that_are_all_shifted_do_not_set_the_width(trailing_delimiters, tmp_path):
    lines = [",".join(ROW), *["2,50,1,0,1"] * 3]
    text = "".join(f"{line}{trailing_delimiters}\n" for line in lines)
    assert read_rows(text, tmp_path / "input") == [None] * 3


@pytest.mark.parametrize("shifted_row_count", [1, 2, 3, 50, 5_000])
@pytest.mark.parametrize("memo", ["", "note"])
def test_shifted_first_rows_do_not_outvote_intact_ones(shifted_row_count, memo, tmp_path):
    text = "is_fraud,amount,mcc,merchant_id,memo\n" + "0,2,50,5411,shop,\n" * shifted_row_count
    text += f"0,2,5411,shop,{memo}\n" * (1 + shifted_row_count // 200)
    assert_refused(text, "6 cells.*; quote the cells", tmp_path / "input")


def test_short_row_among_rows_with_trailing_delimiters_is_rejected_alone(tmp_path):
    lines = ["0,2,5411,shop,note,\n"] * 500
    lines[100] = "0,2,5411,shop,\n"
    results = read_rows("is_fraud,amount,mcc,merchant_id,memo\n" + "".join(lines), tmp_path / "in")
    assert [index for index, result in enumerate(results) if result is None] == [100]


def assert_refused(text, message, path):
    """A refusal, unlike a rejected row, also stops `meshwell ingest --rejects`."""
    path.write_bytes(text.encode())
    with (
        pytest.raises(InvalidInputError, match=message),
        open_file_reader(path, SPEC, ReadOptions()) as reader,
    ):
        list(reader.read_chunks())


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("line_ending", ["\n", "\r", "\r\n\r\n"])
def test_stray_quotation_marks_do_not_join_rows(delimiter, line_ending, tmp_path):
    header, row = ["note", *ROW, "memo"], ["a", *map(str, ROW.values()), "b"]
    positions = [(0, 5), *product(range(1, 5), [0, 3, 5])]
    for (first_line, first_column), (last_line, last_column) in combinations(positions, 2):
        # A header that closes in another column gets wider, so every row is invalid.
        if first_line == last_line or (first_line == 0 and first_column != last_column):
            continue
        lines = [list(cells) for cells in (header, row, row, row, row)]
        lines[first_line][first_column] = '"rush'
        lines[last_line][last_column] = 'pizza 12"'
        text = "".join(delimiter.join(cells) + line_ending for cells in lines)
        assert_refused(text, r"line \d+: .*quotation marks", tmp_path / "input")


@pytest.mark.parametrize("column_index", range(len(ROW) + 1))
def test_quoted_line_breaks_are_accepted_in_any_column(column_index, tmp_path):
    items = list(ROW.items())
    items.insert(column_index, ("address", "1 Main St, 2\r\nA, B, C, D, E\nBend, OR"))
    path, text = tmp_path / "input", format_csv([dict(items)] * 3)
    path.write_bytes(text.encode())
    assert_batch_matches(read_batch(path), [ROW] * 3)


@pytest.mark.parametrize("name", ["Billing\naddress", "\n"])
def test_quoted_line_break_is_accepted_in_the_header(name, write_input):
    assert_batch_matches(read_batch(write_input(format_csv([ROW | {name: ""}]))), [ROW])


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("title", ["", "March 2026\n"])
@pytest.mark.parametrize("header_index", [1, 2, 29])
def test_rows_above_the_header_are_not_skipped_as_titles(delimiter, title, header_index, tmp_path):
    header, *lines = format_csv(generate_rows(29), delimiter=delimiter).splitlines(keepends=True)
    lines.insert(header_index, header)
    message = f"line {1 + bool(title)}: a data row precedes the header"
    assert_refused(title + "".join(lines), message, tmp_path / "input")


DATES = ["01/02/2026", "01/01/2026", "13/01/2026", "01/13/2026"]


@pytest.mark.parametrize("block_length", [100, 2**21])
def test_one_row_does_not_change_the_time_of_another(block_length, write_input, monkeypatch):
    monkeypatch.setattr("meshwell.importer.text_input.BLOCK_LENGTH", block_length)

    @cache
    def read_times(dates):
        """Return the time of each valid row by its date, up to any refusal."""
        path, times = write_input(format_csv([ROW | {"event_time": x} for x in dates])), {}
        options = ReadOptions(time_zone=UTC)
        with suppress(InvalidInputError), open_file_reader(path, SPEC, options) as reader:
            for chunk in reader.read_chunks():
                valid_dates = chunk.source.cells["event_time"].filter(chunk.is_valid).to_pylist()
                times |= zip(valid_dates, chunk.batch.event_times, strict=True)
        return times

    for dates in product(DATES, repeat=4):
        times = read_times(dates)
        has_two_witnesses = max(map(dates.count, DATES[2:])) >= 2
        assert has_two_witnesses or DATES[0] not in times, dates
        for index in range(len(dates)):
            other_times = read_times(dates[:index] + dates[index + 1 :])
            assert all(times.get(date, time) == time for date, time in other_times.items()), dates
