"""A dispute file or body is read as its author meant it, or refused with the cause."""

import json
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest

from meshwell.features import BENCHMARK_FEATURES, InvalidInputError, LabelCode, RowEncoder, RowKind
from meshwell.importer import ReadOptions, read_file
from tests.features.samples import SPEC, format_csv, format_json_lines
from tests.node.support import generate_rows

REPORT = {"transaction_id": "t-1", "reported_at": "2026-12-20T10:11:12Z"}
CHICAGO = ZoneInfo("America/Chicago")


@pytest.fixture
def read_reports(write_input):
    def read_text(text, **options):
        path = write_input(text)
        return read_file(path, SPEC, ReadOptions(**options), RowKind.FRAUD_REPORTS).batch

    return read_text


def encode_reports(body, content_type, unused_keys=()):
    encoder = RowEncoder(SPEC, unused_keys=unused_keys)
    return list(encoder.encode_body(body.encode(), content_type, RowKind.FRAUD_REPORTS))


@pytest.mark.parametrize("name", ["reported_at", "Dispute Timestamp", "Dispute Date"])
def test_only_a_date_needs_no_zone(read_reports, name):
    [time_s] = read_reports(f"Txn ID,{name}\nt-1,2026-12-20\n").event_times
    assert datetime.fromtimestamp(time_s, UTC).day == 20
    with pytest.raises(InvalidInputError, match="--time-zone"):
        read_reports(f"Txn ID,{name}\nt-1,2026-12-20\nt-2,2026-12-20 15:00:07\n")


@pytest.mark.parametrize(
    ("names", "mapping"),
    [
        ("Dispute Date,Dispute Time", {}),
        ("reported_date,reported_time", {}),
        ("Day,Clock", {"reported_at": "Day+Clock"}),
    ],
)
def test_date_and_time_of_day_are_joined(read_reports, names, mapping):
    text = f"Txn ID,Txn Date,Txn Time,{names}\nt-1,2026-12-01,08:00:00,2026-12-20,15:15:07\n"
    [time_s] = read_reports(text, time_zone=CHICAGO, column_mapping=mapping).event_times
    assert time_s == datetime(2026, 12, 20, 15, 15, 7, tzinfo=CHICAGO).timestamp()


def test_unjoined_time_of_day_is_refused_unless_it_is_the_transactions(read_reports):
    text = "Txn ID,Dispute Date,Clock\nt-1,2026-12-20,15:15:07\n"
    with pytest.raises(InvalidInputError, match=r"reported_at=Dispute Date\+Clock"):
        read_reports(text)
    assert read_reports(text, column_mapping={"reported_at": "Dispute Date+"}).row_count == 1
    assert read_reports(text.replace("Clock", "Txn Time")).row_count == 1


@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines])
@pytest.mark.parametrize(
    ("name", "value"),
    [("Status", "Won"), ("Case Outcome", "Denied"), ("Stage", "WON"), ("Withdrawn?", "Y")],
)
def test_unread_outcome_is_refused(read_reports, format_rows, name, value):
    text = format_rows([REPORT | {name: ""}, REPORT | {name: value}])
    with pytest.raises(InvalidInputError, match=f"{name[:5]}.*{value}.*is_retracted"):
        read_reports(text)
    assert read_reports(text, ignored_columns=[name]).row_count == 2


def test_outcome_beside_a_retraction_flag_is_refused_only_in_a_report(read_reports):
    rows = [REPORT | {"Status": "Open", "Withdrawn": "N"}]
    rows.append(REPORT | {"Status": "Won", "Withdrawn": "Y"})
    labels = read_reports(format_csv(rows)).labels
    assert labels.tolist() == [LabelCode.FRAUD_REPORT, LabelCode.RETRACTION]
    with pytest.raises(InvalidInputError, match="Won"):
        read_reports(format_csv([row | {"Withdrawn": "N"} for row in rows]))


@pytest.mark.parametrize("key", ["withdrawn", "Withdrawn?", "is-withdrawn", "retracted"])
@pytest.mark.parametrize("features", [{}, dict.fromkeys(SPEC.column_names, 1)])
def test_body_with_an_unread_retraction_flag_is_refused(key, features):
    row = REPORT | features | {key: True}
    bodies = [
        (format_csv([row]), "text/csv"),
        (json.dumps([row]), "application/json"),
        (json.dumps({name: [value] for name, value in row.items()}), "application/json"),
    ]
    for body in bodies:
        with pytest.raises(InvalidInputError, match="rename it to is_retracted"):
            encode_reports(*body)
        encode_reports(*body, unused_keys=[key])


def test_other_spelling_of_the_flag_is_read_in_csv_and_refused_in_json():
    rows = [REPORT | {"isRetracted": True}]
    encode_reports(format_csv(rows), "text/csv")
    with pytest.raises(InvalidInputError, match="rename it to is_retracted"):
        encode_reports(json.dumps(rows), "application/json")


@pytest.mark.parametrize("row_count", [1, 25, 40])
@pytest.mark.parametrize("header", ["transaction_id,reported_at", "Txn ID,Dispute Date"])
def test_rows_above_a_wider_header_are_no_titles(read_reports, header, row_count):
    lines = [header, *(f"t-{index},2026-12-20" for index in range(row_count))]
    lines += ["transaction_id,reported_at,is_retracted,reason", "t-99,2026-12-21,false,lost\n"]
    with pytest.raises(InvalidInputError, match=r"second header|4 cells, expected 2"):
        read_reports("\n".join(lines))


@pytest.mark.parametrize("id_text", ["txn:2", "#2", "TXN 2", "urn:txn:abc"])
def test_id_without_a_report_time_is_no_footer(read_reports, id_text):
    text = f"transaction_id,reported_at,reason\nt-1,2026-12-20T10:11:12Z,\n{id_text},,\n"
    with pytest.raises(InvalidInputError, match=r"line 3.*reported_at"):
        read_reports(text)
    with pytest.raises(InvalidInputError, match="reported_at"):
        encode_reports(text, "text/csv")
    assert read_reports(text.replace(id_text, "Exported by the dispute system")).row_count == 1


def test_body_that_lost_its_line_breaks_is_refused():
    text = format_csv([{"reason": "lost"} | REPORT | {"note": "x"}] * 2)
    with pytest.raises(InvalidInputError, match="--data-binary"):
        encode_reports("".join(text.splitlines()), "text/csv")


@pytest.mark.parametrize(
    "footer", ["Page 1", "#END", "#rowcount=50", "Generated 20270110", "Exported:2027-01-10"]
)
def test_short_line_is_an_id_only_if_it_is_written_like_one(read_reports, footer):
    text = f"transaction_id,reported_at,reason\ntxn:1,2026-12-20T10:11:12Z,\n{footer}\n"
    assert read_reports(text).row_count == 1
    encode_reports(text, "text/csv")
    with pytest.raises(InvalidInputError, match="line 3"):
        read_reports(text.replace(footer, "txn:2"))
    with pytest.raises(InvalidInputError):
        encode_reports(text.replace(footer, "txn:2"), "text/csv")


def test_summary_above_the_header_is_no_first_header(write_input):
    row = generate_rows(1, 0)[0] | {"event_time": "2026-12-20T10:11:12Z"}
    path = write_input("Date,Transactions,Amount\n2026-12-20,1,12.50\n\n" + format_csv([row]))
    assert read_file(path, BENCHMARK_FEATURES, ReadOptions()).batch.row_count == 1


@pytest.mark.parametrize(
    ("name", "value", "refused_name"),
    [
        ("Chargeback Fee", "15.00", "Filing Time"),
        ("Case No", "1001", "Filing Time"),
        ("Last Name", "Won", "Stage Name"),
        ("Resolution Due Date", "2027-02-20", "Withdrawn Date"),
    ],
)
def test_unrelated_column_is_no_time_or_outcome(read_reports, name, value, refused_name):
    text = f"Txn ID,Dispute Date,{name}\nt-1,2026-12-20,{value}\n"
    assert read_reports(text).row_count == 1
    with pytest.raises(InvalidInputError, match=refused_name):
        read_reports(text.replace(name, refused_name))
