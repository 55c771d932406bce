"""An id in a binary Parquet column equals its text in CSV."""

import uuid

import pyarrow
import pytest

from meshwell.features import InvalidInputError
from tests.features.samples import ROW, format_csv
from tests.importer.support import format_parquet, read_batch

PRINTABLE_UUID = uuid.UUID(bytes="abcdefGéhijklmn".encode())  # Version 4, and valid UTF-8.


@pytest.mark.parametrize(
    "value",
    [
        "TX00000000000017",
        "1234567890123456",
        "TX17".ljust(16),
        "TX17".ljust(16, "\0"),
        "É" + "7" * 14,
        PRINTABLE_UUID,
        uuid.UUID(int=17),
    ],
)
def test_id_of_16_bytes_equals_its_text(value, write_input):
    expected = read_batch(write_input(format_csv([ROW | {"txn_id": value}]))).id_hashes
    data = value.encode() if isinstance(value, str) else value.bytes
    content = format_parquet([ROW | {"txn_id": data}], {"txn_id": pyarrow.binary(16)})
    assert read_batch(write_input(content)).id_hashes == expected


@pytest.mark.parametrize("padding", [b"0", b"\0"])
def test_id_that_an_earlier_release_sent_as_a_uuid_is_not_sent_again(driver, padding):
    rows = [
        row | {"txn_id": f"T{row['id']:x}".encode().ljust(16, padding)} for row in driver.rows[:300]
    ]
    types = {"txn_id": pyarrow.binary(16)}
    driver.ingest_text(format_csv([rows[-1] | {"txn_id": uuid.UUID(bytes=rows[-1]["txn_id"])}]))
    with pytest.raises(InvalidInputError, match="as UUIDs"):
        driver.ingest_text(format_parquet(rows, types))
    assert driver.ingest_text(format_parquet(rows[:-1], types)) == (299, 0, 0)
