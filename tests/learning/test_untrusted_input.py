"""Payloads and states with arbitrary contents."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings, SharedModel
from meshwell.learning.averaging import list_columns
from meshwell.learning.information import Information
from meshwell.learning.payload import MAX_INFORMATION, Payload, encode_indexes, encode_payload
from meshwell.learning.plausibility import Plausibility
from meshwell.learning.state import EXTRA_COLUMN_COUNT, SharedState
from meshwell.learning.state_exchange import (
    STATELESS_ADOPTION_TIMEOUT_ROUNDS,
    StateExchange,
    decode_vote,
    encode_vote,
)
from meshwell.privacy import WindowMechanism
from tests.core.network import SeededSource

SIZES = (1, 5, 30)
PARAMETER_COUNT = sum(SIZES)
HIGHEST_INFORMATION = np.full(3, MAX_INFORMATION)


def encode_state(weight):
    state = SharedState(PARAMETER_COUNT)
    state.weights[:] = weight
    return encode_vote(np.zeros(3), state.encode_part())


@pytest.mark.parametrize("has_state", [False, True])
@pytest.mark.parametrize("neighbor_count", range(2, 9))
def test_one_neighbor_cannot_choose_a_state_however_few_others_answer(neighbor_count, has_state):
    for answer_count in range(1, neighbor_count + 1):
        state, slots = SharedState(PARAMETER_COUNT), range(neighbor_count)
        exchange = StateExchange(state, Information(), has_state, lambda _: Plausibility.PLAUSIBLE)
        answers = {slot: encode_state(1 if slot else 15) for slot in range(answer_count)}
        for slot, data in answers.items():
            exchange.receive_state(slot, data, 0, is_sender_joining=False)
        for _ in range(STATELESS_ADOPTION_TIMEOUT_ROUNDS):
            exchange.advance_rounds(1, slots)
        assert not exchange.is_joining
        expected = 1 if 2 * answer_count > neighbor_count else pytest.approx(0.5, abs=0.5)
        assert state.weights.max() == expected
        parts = {slot: decode_vote(state, data) for slot, data in answers.items()}
        exchange.merge_parts(parts, slots, has_vote=False)
        assert state.weights.max() == expected


def create_model():
    model = SharedModel(
        ScheduleSettings(), SIZES, WindowMechanism(SIZES, 1.5, SeededSource(0)), None, b""
    )
    model.set_roster(np.full(4, 100.0), np.full(4, 1.5), 0)
    model.run_round(0, [1], True)
    return model


def draw_state(rng, indexes):
    choices = rng.choice([-32_768, 32_767, 0, *rng.integers(-32_768, 32_768, 2)], (3, 3))
    codes = [rng.choice(row, len(indexes) + EXTRA_COLUMN_COUNT) for row in choices]
    part = encode_indexes(indexes) + np.array(codes, "<i2").tobytes()
    return encode_vote(HIGHEST_INFORMATION, part)


def draw_payload(rng):
    indexes = np.flatnonzero(rng.random(PARAMETER_COUNT) < rng.choice([0, 0.5, 1]))
    code_count = 3 * len(list_columns(indexes, PARAMETER_COUNT))
    codes = rng.choice([0, 128, 255, rng.integers(256)], code_count).astype(np.uint8).tobytes()
    return encode_payload(Payload(codes, encode_indexes(indexes), draw_state(rng, indexes)))


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("seed", range(30))
def test_learner_stays_finite_and_recovers_after_all_neighbors_were_dishonest(seed):
    rng, model = np.random.default_rng(seed), create_model()
    honest_state = encode_vote(HIGHEST_INFORMATION, model.rule.state.encode_part())
    expected = model.parameters.copy()
    for schedule_round in range(1, 60 * CYCLE_ROUND_COUNT):
        data, state = draw_payload(rng), draw_state(rng, np.arange(PARAMETER_COUNT))
        for slot in (1, 2, 3):
            model.receive_payload(slot, data, schedule_round)
            model.receive_state(slot, state, schedule_round, False)
        model.run_round(schedule_round, [1, 2, 3], True)
        assert np.isfinite(model.parameters).all()
    for schedule_round in (1_000, 1_001):
        for slot in (1, 2, 3):
            model.receive_state(slot, honest_state, schedule_round, False)
        model.run_round(schedule_round, [1, 2, 3], True)
    np.testing.assert_allclose(model.parameters, expected, atol=1e-3)


def test_damaged_payload_is_refused_or_mixed():
    rng, model, refused_count = np.random.default_rng(0), create_model(), 0
    for schedule_round in range(1, 2_000):
        data = bytearray(draw_payload(rng))
        index = rng.integers(len(data))
        data[index : index + rng.integers(3)] = rng.bytes(rng.integers(3))
        try:
            model.receive_payload(1, bytes(data), schedule_round)
        except ValueError:
            refused_count += 1
        model.run_round(schedule_round, [1, 2, 3], True)
    assert 1_000 < refused_count < 1_900
    assert np.isfinite(model.parameters).all()
