from typing import Any

from numpy.typing import NDArray

def encode_array(values: NDArray[Any], /) -> bytes | None:
    """Return `msgspec.json.encode(values.tolist())`, without creating an object per value.

    Return None unless `values` is a vector of int8, int64, or float64 with at most three decimals.
    """
