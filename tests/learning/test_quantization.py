import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from meshwell.learning import Quantizer

FIELD_SIZES = st.lists(st.integers(1, 700), min_size=1, max_size=5)


@given(FIELD_SIZES, st.floats(1e-3, 10), st.integers(0, 2**32 - 1))
def test_rounding_error_is_at_most_one_step(sizes, scale, seed):
    quantizer = Quantizer(sizes)
    values = np.random.default_rng(seed).uniform(-scale, scale, sum(sizes)).astype(np.float32)
    payload = quantizer.encode_parameters(values, seed)
    assert len(payload) == quantizer.payload_bytes
    steps = np.repeat([scale / (127.5 if size <= 128 else 7.5) for size in sizes], sizes)
    assert np.all(np.abs(quantizer.decode_parameters(payload) - values) <= 1.07 * steps)


def test_rounding_is_unbiased():
    quantizer, rng = Quantizer([1, 301]), np.random.default_rng(0)
    values = rng.standard_normal(302).astype(np.float32)
    payloads = (quantizer.encode_parameters(values, int(s)) for s in rng.integers(0, 2**32, 4_000))
    mean = np.mean([quantizer.decode_parameters(payload) for payload in payloads], 0)
    assert np.abs(mean - values).max() < 0.02


@given(FIELD_SIZES, st.integers(0, 2**32))
def test_any_payload_decodes_to_bounded_values(sizes, seed):
    quantizer = Quantizer(sizes)
    payload = np.random.default_rng(seed).bytes(quantizer.payload_bytes)
    assert np.abs(quantizer.decode_parameters(payload)).max() < 2_000
