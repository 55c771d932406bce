"""A fraud report needs only `transaction_id` and `reported_at`."""

import pytest

from meshwell.features import InvalidInputError, LabelCode, RowKind
from tests.features.test_row_kinds import ENCODER, REPORT, create_body, encode_body

FIELDS = {name: REPORT[name] for name in ("transaction_id", "reported_at")}


def encode_reports(rows, body_format):
    kind = RowKind.FRAUD_REPORTS
    if body_format == "mappings":
        return ENCODER.encode_rows(rows, kind)
    if body_format == "arrays":
        return ENCODER.encode_columns({key: [row[key] for row in rows] for key in rows[0]}, kind)
    return encode_body(*create_body(rows, body_format), kind=kind)


@pytest.mark.parametrize("body_format", ["rows", "columns", "csv", "mappings", "arrays"])
class TestEachFormat:
    @pytest.mark.parametrize("extra", [{}, {"reason_code": "10.4"}, {"is_retracted": True}])
    def test_report_has_no_indexes(self, body_format, extra):
        batch, expected = (
            encode_reports([FIELDS | extra] * 2, body_format),
            encode_reports([REPORT] * 2, body_format),
        )
        assert batch.indexes.shape == expected.indexes.shape and not batch.indexes.any()
        assert batch.id_hashes.tolist() == expected.id_hashes.tolist()
        assert batch.event_times.tolist() == expected.event_times.tolist()
        assert batch.labels.tolist() == [LabelCode.FRAUD_REPORT + ("is_retracted" in extra)] * 2

    def test_empty_features_are_no_features(self, body_format):
        batch = encode_reports([REPORT, dict.fromkeys(REPORT) | FIELDS], body_format)
        assert batch.indexes.any(axis=1).tolist() == [True, False]

    @pytest.mark.parametrize("name", FIELDS)
    def test_error_names_only_the_absent_field(self, body_format, name):
        row = {key: value for key, value in FIELDS.items() if key != name}
        with pytest.raises(InvalidInputError, match=f"absent: '{name}'$|column '{name}'"):
            encode_reports([row], body_format)


@pytest.mark.parametrize("body_format", ["rows", "mappings"])
@pytest.mark.parametrize("complete_row", [REPORT, FIELDS])
@pytest.mark.parametrize("name", FIELDS)
def test_incomplete_report_is_refused_after_a_complete_one(body_format, complete_row, name):
    row = {key: value for key, value in complete_row.items() if key != name}
    with pytest.raises(InvalidInputError, match=name):
        encode_reports([complete_row, row], body_format)


@pytest.mark.parametrize("body_format", ["rows", "mappings"])
def test_report_without_features_changes_no_other_row(body_format):
    batch = encode_reports([REPORT, FIELDS | {"reason_code": "10.4"}], body_format)
    assert batch.indexes.any(axis=1).tolist() == [True, False]


@pytest.mark.parametrize("body_format", ["columns", "csv", "arrays"])
def test_some_feature_columns_are_ignored(body_format):
    assert not encode_reports([FIELDS | {"amount": 5}], body_format).indexes.any()
