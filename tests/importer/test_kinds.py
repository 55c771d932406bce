"""A file that is read as another kind of row than it has."""

import time

import pytest

from meshwell.features import InvalidInputError, RowKind
from meshwell.features.schema import get_row_schema
from meshwell.importer import ReadOptions, open_file_reader, read_file
from tests.features.samples import SPEC, format_csv, format_json_lines, generate_rows
from tests.importer.support import format_parquet, run_command


def create_rows(column, report_times):
    rows = generate_rows(len(report_times), 0)
    for row, report_time in zip(rows, report_times, strict=True):
        del row["is_fraud"]
        row |= {"transaction_id": row.pop("id"), column: report_time}
    return rows


def count_rows(path, kind, **column_mapping):
    return read_file(path, SPEC, ReadOptions(column_mapping=column_mapping), kind).batch.row_count


@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines, format_parquet])
@pytest.mark.parametrize("column", ["reported_at", "Dispute Date"])
@pytest.mark.parametrize("time_format", ["%Y-%m-%dT%H:%MZ", "01/02/%Y", "31.01.%y 9:15", "%s"])
def test_fraud_reports_are_refused_as_transactions(write_input, format_rows, column, time_format):
    path = write_input(format_rows(create_rows(column, [time.strftime(time_format)] * 3)))
    with pytest.raises(InvalidInputError, match=f"{column}.*--kind fraud_reports"):
        count_rows(path, RowKind.TRANSACTIONS)
    assert count_rows(path, RowKind.TRANSACTIONS, reported_at="") == 3


@pytest.mark.parametrize("missing", ["", "N/A", "0", "0000-00-00", "1970-01-01", "9999-12-31"])
def test_transactions_of_which_some_are_disputed_are_read(write_input, missing):
    rows = create_rows("Dispute Date", [time.strftime("%Y-%m-%d"), missing])
    assert count_rows(write_input(format_csv(rows)), RowKind.TRANSACTIONS) == 2


def test_one_column_mapping_serves_transactions_and_their_reports(write_input):
    rows = create_rows("Opened", [time.strftime("%s")] * 3)
    path = write_input(format_csv(rows))
    assert count_rows(path, RowKind.FRAUD_REPORTS, reported_at="Opened") == 3
    with pytest.raises(InvalidInputError, match="--kind fraud_reports"):
        count_rows(path, RowKind.TRANSACTIONS, reported_at="Opened")
    path = write_input(format_csv(rows).replace("Opened", "Posted"))
    assert count_rows(path, RowKind.TRANSACTIONS, reported_at="Opened") == 3


def test_backtest_maps_the_columns_that_only_reports_have(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_command("data", "sample", ".", "--rows", 5_000)
    path = tmp_path / "fraud_reports.csv"
    path.write_text(path.read_text().replace("reported_at,is_retracted", "Opened,Closed"))
    options = "--column reported_at=Opened --column is_retracted=Closed --members 2"
    options += " --drift-horizon 0"
    result = run_command("backtest", "transactions.csv", "--fraud-reports", path, *options.split())
    assert "local model" in result.output and "defect" not in result.output


@pytest.mark.parametrize(("header", "cells"), [("", ""), (",amount,Txn Date", ",n/a,1/2/03")])
def test_reports_need_only_an_id_and_a_date(write_input, header, cells):
    path = write_input(f"transaction_id,Dispute Date{header}\nt1,2026-03-01{cells}\n")
    with open_file_reader(path, SPEC, ReadOptions(), RowKind.FRAUD_REPORTS) as reader:
        (chunk,) = reader.read_chunks()
    assert (list(chunk.columns), chunk.rejections) == (["transaction_id", "reported_at"], {})
    assert chunk.batch.event_times // 86_400 == [20_513]


def test_error_for_a_body_without_a_label_names_the_other_kinds():
    with pytest.raises(InvalidInputError, match=r"'is_fraud'.*kind 'transactions'"):
        get_row_schema(SPEC, RowKind.LABELLED).require_columns(SPEC.column_names)


@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines])
@pytest.mark.parametrize("missing", ["", "N/A"])
def test_report_without_a_time_is_an_invalid_row(write_input, format_rows, missing):
    path = write_input(format_rows(create_rows("reported_at", [time.strftime("%s"), missing])))
    with pytest.raises(InvalidInputError, match=r"reported_at.*required"):
        count_rows(path, RowKind.FRAUD_REPORTS)
