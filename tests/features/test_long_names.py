"""No title, header or key makes one step of the encoder normalize an unbounded text."""

import json
import unicodedata
from contextlib import suppress
from unittest.mock import Mock

import pytest

from meshwell.features import InputTooLargeError, RowEncoder
from meshwell.features.limits import MAX_NON_ASCII_NAME_LENGTH
from meshwell.features.spelling import MAX_TEXT_LENGTH
from tests.features.samples import ROW, SPEC, assert_batch_matches, format_csv, run_to_completion

SPARSE_ROW = {"amount": 1, "is_fraud": 0}  # Its omitted features make the encoder examine each key.
BODIES = {
    "title": lambda names: (",".join(names) + "\n" + format_csv([ROW]), "text/csv"),
    "header": lambda names: (format_csv([ROW | dict.fromkeys(names, "")]), "text/csv"),
    "keys": lambda names: (
        json.dumps([SPARSE_ROW | dict.fromkeys(names)], ensure_ascii=False),
        "application/json",
    ),
}


def encode_names(location, names):
    text, content_type = BODIES[location](names)
    steps = RowEncoder(SPEC, unused_keys=names).encode_body(text.encode(), content_type)
    return run_to_completion(steps).unpack_columns()


@pytest.mark.parametrize("location", BODIES)
@pytest.mark.parametrize(("name_count", "pair_count"), [(1, 5_000), (1, 10_000), (900, 20)])
def test_normalized_text_is_bounded(monkeypatch, location, name_count, pair_count):
    normalize = Mock(wraps=unicodedata.normalize)
    monkeypatch.setattr(unicodedata, "normalize", normalize)
    names = [f"a{index}" + "\u0301\u0316" * pair_count for index in range(name_count)]
    with suppress(InputTooLargeError):
        encode_names(location, names)
    lengths = [len(call.args[1]) for call in normalize.call_args_list]
    assert max(lengths, default=0) <= MAX_TEXT_LENGTH
    assert sum(lengths) <= MAX_NON_ASCII_NAME_LENGTH


@pytest.mark.parametrize("location", BODIES)
@pytest.mark.parametrize("prefix", ["取引の追加項目", "additional_transaction_attribute_"])
def test_wide_row_with_non_ascii_names_is_read(location, prefix):
    batch = encode_names(location, ["Café", *(f"{prefix}{index}" for index in range(990))])
    assert_batch_matches(batch, [SPARSE_ROW if location == "keys" else ROW])
