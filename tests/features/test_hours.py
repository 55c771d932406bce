"""A value that is no hour of the day is refused."""

import pytest

from meshwell.features import DEFAULT_FEATURES, FeatureSpec, Field, InvalidInputError, RowEncoder

VERSION_1_SPEC = FeatureSpec("is_fraud", (Field(("hour",), 25),), version=1)
VERSION_1_MARK = pytest.mark.xfail(strict=True, reason="Version 1 declares no format or range.")


@pytest.mark.parametrize("hour", [25, -1, "noon"])
@pytest.mark.parametrize(
    "spec", [DEFAULT_FEATURES, pytest.param(VERSION_1_SPEC, marks=VERSION_1_MARK)]
)
def test_invalid_hour_is_refused(spec, hour):
    with pytest.raises(InvalidInputError, match="from 0 to 23"):
        RowEncoder(spec).encode_rows([{"hour": hour}], None)
