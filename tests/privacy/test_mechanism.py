import itertools
import math
import os

import numpy as np
import pytest
from scipy import stats

from meshwell.privacy import CURVATURE_GAIN, ResidualMechanism, SystemRandomSource, draw_integer
from tests.core.network import SeededSource

SIZES = (1, 30, 500)
OFFSETS = np.cumsum([0, *SIZES])
SHARES = np.array([0.1, 0.3, 0.6])
MAX_COUPLINGS = np.array([0.3, 0.2, 0.1])
EXTREME_VALUES = [np.nan, np.inf, -np.inf, 3e38, -2]
# The grid scales with the noise, so with this multiplier two draws differ by their residuals.
FINE_MULTIPLIER = 1e-3


def create_mechanism(source, noise_multiplier=1.5):
    return ResidualMechanism(SIZES, SHARES, noise_multiplier, source)


def create_rows(rng, row_count):
    indexes = rng.integers(OFFSETS[:-1], OFFSETS[1:], (row_count, 3)).astype(np.uint16)
    return indexes, rng.integers(0, 2, row_count, np.uint8)


def draw_once(mechanism, couplings):
    return mechanism.draw_noised_residuals(couplings, MAX_COUPLINGS, math.inf).astype(np.float64)


def compute_deviations(couplings, noise_multiplier=1.5):
    return noise_multiplier / np.sqrt(np.repeat(SHARES, SIZES) * couplings * (2 - couplings))


def test_noise_of_each_parameter_is_independent_normal_with_the_stated_deviation():
    mechanism, rng = create_mechanism(SeededSource(0)), np.random.default_rng(0)
    couplings = np.float32(10 ** rng.uniform(-4, -1, (4_000, OFFSETS[-1])))
    draws = np.array([draw_once(mechanism, row) for row in couplings])
    normalized = draws / compute_deviations(couplings)[:, None]
    for start, end in itertools.pairwise(OFFSETS):
        samples = normalized[:, :, start:end]
        tolerance = 4 / math.sqrt(samples[:, 0].size)
        assert samples.std(axis=(0, 2)) == pytest.approx([1, 1, 1], abs=tolerance)
        assert abs(np.mean(samples[1:] * samples[:-1])) < tolerance
        unrounded = samples.ravel()[:200_000] + rng.uniform(-1, 1, min(samples.size, 200_000)) / 32
        assert stats.kstest(unrounded, "norm").pvalue > 1e-3
    correlations = np.corrcoef(normalized.reshape(len(draws), -1).T)
    assert np.abs(np.triu(correlations, 1)).max() < 6 / math.sqrt(len(draws))


class FixedSource:
    def __init__(self, words):
        self._words = words

    def fill_bytes(self, buffer):
        buffer[:] = self._words.view(np.uint8)


@pytest.mark.parametrize("shift", [0, 20, 40, 52, 63])
def test_noise_agrees_with_the_box_muller_transform_into_the_tails(shift):
    value_count = 3 * OFFSETS[-1]
    words = np.random.default_rng(0).integers(0, 2**64, (2, -(-value_count // 2)), np.uint64)
    words[0] >>= shift
    words[0, :2] = 0, 2**64 - 1
    radii = np.sqrt(-2 * np.log(((words[0] >> 11) + 1) / 2**53))
    angles = 2 * np.pi * (words[1] >> 11) / 2**53
    expected = np.concatenate([radii * np.cos(angles), radii * np.sin(angles)])[:value_count]
    couplings = np.full(OFFSETS[-1], 0.05, np.float32)
    draw = draw_once(create_mechanism(FixedSource(words.ravel())), couplings)
    normals = (draw / compute_deviations(couplings)).ravel()
    np.testing.assert_allclose(normals, np.rint(16 * expected) / 16, atol=1e-4)


@pytest.mark.parametrize("noise_multiplier", [0.3, 1.5, 1e4])
@pytest.mark.parametrize("coupling", [1e-9, 1e-5, 0.1])
def test_outputs_are_multiples_of_a_sixteenth_of_the_deviation(noise_multiplier, coupling):
    rng, mechanism = np.random.default_rng(0), create_mechanism(SeededSource(0), noise_multiplier)
    mechanism.add_rows(rng.standard_normal(OFFSETS[-1], "f"), *create_rows(rng, 100))
    couplings = np.full(OFFSETS[-1], coupling, np.float32)
    steps = 16 * draw_once(mechanism, couplings) / compute_deviations(couplings, noise_multiplier)
    np.testing.assert_allclose(steps, np.rint(steps), atol=1e-3)


@pytest.mark.parametrize("label", [0, 1])
@pytest.mark.parametrize("values", list(itertools.product(EXTREME_VALUES, repeat=2)))
def test_row_has_norm_one_at_any_consensus_state(values, label):
    """A residual that a row turned into NaN or infinity would reveal that row without noise."""
    consensus, couplings = np.zeros(OFFSETS[-1], np.float32), np.ones(OFFSETS[-1], np.float32)
    consensus[:2] = values
    first, second = (create_mechanism(SeededSource(2), FINE_MULTIPLIER) for _ in range(2))
    second.add_rows(consensus, np.uint16([[0, 1, 31]]), np.uint8([label]))
    difference = draw_once(second, couplings) - draw_once(first, couplings)
    assert np.linalg.norm(difference[:, [0, 1, 31]], axis=0) == pytest.approx([1] * 3, abs=1e-3)


@pytest.mark.parametrize("draw_count", [2, 300])
@pytest.mark.parametrize("is_adaptive", [False, True])
@pytest.mark.parametrize(
    ("label", "logit"), [(1, -20.0), (0, 20.0), (1, -0.5), (0, -6.0), (1, 0.0)]
)
def test_one_row_changes_the_draws_by_at_most_the_charge(label, logit, is_adaptive, draw_count):
    rng = np.random.default_rng(1)
    consensus = np.zeros(OFFSETS[-1], np.float32)
    consensus[0] = logit
    first, second = (create_mechanism(SeededSource(2), FINE_MULTIPLIER) for _ in range(2))
    # Equal rows add up, which makes the rounding to the grid negligible.
    indexes = np.repeat(create_rows(rng, 1)[0], 1_000, axis=0)
    second.add_rows(consensus, indexes, np.full(1_000, label, np.uint8))
    couplings, total = np.ones(OFFSETS[-1], np.float32), 0.0
    for _ in range(draw_count):
        rows = create_rows(rng, 5)
        first.add_rows(consensus, *rows)
        second.add_rows(consensus, *rows)
        draw = draw_once(first, couplings)
        difference = (draw_once(second, couplings) - draw) / 1_000
        deviations = compute_deviations(couplings, FINE_MULTIPLIER)
        total += np.sum((difference / deviations) ** 2)
        if is_adaptive:
            couplings = np.float32(np.where(draw[0] / deviations % 1 < 0.5, 1, 1e-3))
    charge = first.accountant.project_spend(MAX_COUPLINGS, 0)
    assert total <= charge * (1 + 1e-4)
    if draw_count == 300 or not is_adaptive:
        assert total == pytest.approx(charge, rel=1e-4)


@pytest.mark.parametrize("coupling", [0.0, -0.0, -1.0, 1e-40, 0.5, 2.0, np.inf, -np.inf, np.nan])
def test_any_requested_coupling_is_clamped_to_what_is_charged(coupling):
    couplings = np.full(OFFSETS[-1], coupling, np.float32)
    draw = draw_once(create_mechanism(SeededSource(0)), couplings)
    assert np.all((couplings > 0) & (couplings <= np.repeat(MAX_COUPLINGS, SIZES)))
    assert (draw / compute_deviations(couplings)).std() == pytest.approx(1, abs=0.1)


def test_gradient_and_curvature_leave_room_for_the_count():
    probabilities = np.linspace(0, 1, 100_001)
    curvatures = CURVATURE_GAIN * probabilities * (1 - probabilities)
    assert np.max(probabilities**2 + curvatures**2) <= 1


@pytest.mark.parametrize("field_count", [3, 17, 128])
def test_a_row_adds_the_same_vector_at_any_position_in_its_batch(field_count):
    """An added row shifts the later ones. Differences in their float32 logits would add up."""
    rng, row_count = np.random.default_rng(4), 100
    consensus = rng.standard_normal(field_count * row_count, "f") / np.float32(field_count**0.5)
    indexes = np.uint16(np.add.outer(np.arange(row_count), row_count * np.arange(field_count)))
    labels = rng.integers(0, 2, row_count, np.uint8)

    def compute_residuals(boundaries):
        sizes, shares = [row_count] * field_count, np.full(field_count, 1 / field_count)
        mechanism = ResidualMechanism(sizes, shares, 1.5, SeededSource(2))
        for start, end in itertools.pairwise(boundaries):
            mechanism.add_rows(consensus, indexes[start:end], labels[start:end])
        return mechanism._residuals

    expected = compute_residuals(range(row_count + 1))
    assert np.linalg.norm(expected, axis=1) == pytest.approx(1, abs=1e-15)
    for boundary in range(row_count):
        assert np.abs(compute_residuals([0, boundary, row_count]) - expected).max() < 1e-13


def test_residuals_are_the_drained_sums_of_the_rows():
    rng = np.random.default_rng(3)
    consensus, (indexes, labels) = rng.standard_normal(OFFSETS[-1], "f"), create_rows(rng, 2_000)
    first, second = (create_mechanism(SeededSource(2), FINE_MULTIPLIER) for _ in range(2))
    second.add_rows(consensus, indexes, labels)
    probabilities = 1 / (1 + np.exp(-consensus[indexes].sum(1, np.float64)))
    derivatives = [probabilities - labels, CURVATURE_GAIN * probabilities * (1 - probabilities)]
    channels = [*derivatives, np.sqrt(1 - np.square(derivatives).sum(0))]
    expected = [np.bincount(indexes.ravel(), row.repeat(3), OFFSETS[-1]) for row in channels]
    couplings = np.float32(rng.uniform(0.01, 0.1, OFFSETS[-1]))
    for _ in range(3):
        difference = draw_once(second, couplings) - draw_once(first, couplings)
        np.testing.assert_allclose(difference, expected, atol=1 / 60)
        expected = expected * (1 - couplings)


@pytest.mark.parametrize(("row", "label"), [([0, 1, 1], 0), ([0, 1, 531], 0), ([0, 1, 31], 2)])
def test_row_outside_the_sensitivity_bound_is_refused(row, label):
    with pytest.raises(ValueError, match="are_rows_valid"):
        create_mechanism(SeededSource(0)).add_rows(
            np.zeros(OFFSETS[-1], np.float32), np.uint16([row]), np.uint8([label])
        )


@pytest.mark.parametrize("byte_count", [100_003, 2**17, 2**17 + 16, 2**17 + 33, 2**19 + 1])
def test_system_source_fills_the_whole_buffer(byte_count):
    buffer = np.zeros(byte_count, np.uint8)
    SystemRandomSource().fill_bytes(buffer)
    assert stats.chisquare(np.bincount(buffer, minlength=256)).pvalue > 1e-9
    assert buffer[-16:].any()
    blocks = buffer[: byte_count // 16 * 16].view("V16")
    assert len(np.unique(blocks)) == len(blocks)


@pytest.mark.parametrize("byte_count", [16, 100])
def test_copied_source_does_not_repeat_the_stream(byte_count, monkeypatch):
    """A resumed memory image is a fork that keeps the process id."""
    monkeypatch.setattr(os, "getpid", lambda: 1)
    source = SystemRandomSource()
    draw_integer(source, byte_count)
    read_descriptor, write_descriptor = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        os.write(write_descriptor, draw_integer(source, byte_count).to_bytes(byte_count))
        os._exit(0)
    os.waitpid(process_id, 0)
    assert int.from_bytes(os.read(read_descriptor, byte_count)) != draw_integer(source, byte_count)


@pytest.mark.parametrize("chunk_size", [1, 7, 31, 177, 530])
def test_chunks_drain_each_parameter_once_and_share_no_noise(chunk_size, monkeypatch):
    rng, whole = np.random.default_rng(4), create_mechanism(SeededSource(2), FINE_MULTIPLIER)
    monkeypatch.setattr("meshwell.privacy.mechanism.MAX_CHUNK_PARAMETER_COUNT", chunk_size)
    chunked = create_mechanism(SeededSource(3), FINE_MULTIPLIER)
    consensus, rows = rng.standard_normal(OFFSETS[-1], "f"), create_rows(rng, 2_000)
    whole.add_rows(consensus, *rows)
    chunked.add_rows(consensus, *rows)
    couplings = np.float32(rng.uniform(0.01, 0.1, OFFSETS[-1]))
    differences = [draw_once(chunked, couplings) - draw_once(whole, couplings) for _ in range(400)]
    normals = differences / compute_deviations(couplings, FINE_MULTIPLIER) / math.sqrt(2)
    assert normals.std(axis=0) == pytest.approx(1, abs=0.2)
    assert np.abs(np.triu(np.corrcoef(normals.reshape(400, -1).T), 1)).max() < 0.3
