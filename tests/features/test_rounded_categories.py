"""An identifier that went through a float has its own parameter, or is refused."""

import random
from contextlib import suppress

import numpy as np
import pyarrow
import pytest

from meshwell.features import InvalidInputError
from tests.features.samples import ROW, assert_batch_matches, create_body, encode_body, format_csv
from tests.importer.support import format_parquet, read_batch

SPELLINGS = {
    "shortest": lambda x: repr(float(x)),
    "java": lambda x: np.format_float_scientific(float(x)).replace("e+", "E"),
    "all digits": lambda x: f"{x:.18e}",
    "15 digits": lambda x: f"{x:.14E}".replace("+", ""),
    "fixed point": lambda x: f"{x:.1f}",
    "6 digits": lambda x: f"{x:g}",
}


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_text_of_a_float_is_exact_or_refused(spelling, tmp_path):
    rng, path = random.Random(0), tmp_path / "input"
    for digit_count in [*range(1, 25)] * 3:
        number = rng.randrange(10 ** (digit_count - 1), 10**digit_count)
        rows = [ROW | {"merchant_id": SPELLINGS[spelling](number)}]
        expected_rows = [ROW | {"merchant_id": number}]
        path.write_text(format_csv(rows))
        allowed_errors = [InvalidInputError] * (digit_count > 6)
        with suppress(*allowed_errors):
            assert_batch_matches(read_batch(path), expected_rows)
        for body_format in ("csv", "rows"):
            with suppress(*allowed_errors):
                assert_batch_matches(encode_body(*create_body(rows, body_format)), expected_rows)


def test_float32_column_of_long_identifiers_is_refused(tmp_path):
    rows, path = [ROW | {"merchant_id": 123_456_789}], tmp_path / "input"
    path.write_bytes(format_parquet(rows, {"merchant_id": pyarrow.float32()}))
    with pytest.raises(InvalidInputError, match="rounded"):
        read_batch(path)
