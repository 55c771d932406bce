"""Input that resembles valid input is read correctly or refused, and no refusal quotes it."""

import codecs

import pytest

from meshwell.features import InvalidInputError
from tests.features.samples import ENCODER, ROW, assert_batch_matches, create_body, encode_body


@pytest.mark.parametrize("column", ["amount", "is_fraud", "event_time"])
@pytest.mark.parametrize("value", ["Test Cardholder", "holder@example.com", "4111    1111    1111"])
def test_no_error_quotes_a_value(column, value):
    rows = [ROW | {column: value}]
    for function, *arguments in [
        *((encode_body, *create_body(rows, name)) for name in ("rows", "columns", "csv")),
        (encode_body, value, "application/json"),
        (encode_body, value, "text/csv"),
        (ENCODER.encode_rows, rows),
        (ENCODER.encode_rows, [value]),
        (ENCODER.encode_columns, {column: value}),
    ]:
        with pytest.raises(InvalidInputError) as caught:
            function(*arguments)
        assert value[:4] not in str(caught.value)


@pytest.mark.parametrize("charset", ["utf-8", "us-ascii", "iso-8859-1", "windows-1252"])
def test_byte_order_mark_overrides_the_declared_charset(charset):
    rows = [{"transaction_id": "t1"} | ROW | {"merchant_id": "Café"}]
    body = codecs.BOM_UTF8 + create_body(rows, "csv")[0]
    assert_batch_matches(encode_body(body, f"text/csv; charset={charset}"), rows)


@pytest.mark.parametrize("fraction", ["", ".5", ".539851", ",539851", ".539851123"])
@pytest.mark.parametrize("suffix", [" PM +0500", "PM UTC", " EST-05:00", " x Z"])
def test_text_before_the_zone_of_a_time_is_refused(fraction, suffix):
    with pytest.raises(InvalidInputError, match="ISO 8601"):
        ENCODER.encode_rows([ROW | {"event_time": f"2027-01-09 03:21:55{fraction}{suffix}"}])
