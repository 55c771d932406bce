"""Simulated dishonest members: they hold valid keys and rewrite an honest learner's frames.

Colluders derive one plan from the seed. docs/dishonest-members.md describes each attack.
"""

import random
from collections import defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.config import Alliance
from meshwell.features import FeatureSpec, RowEncoder
from meshwell.gossip import (
    Frame,
    Release,
    decode_frame,
    decode_release,
    encode_frame,
    encode_release,
)
from meshwell.learning import Quantizer
from meshwell.learning.defense import SHORT_RETENTION_PER_ROUND
from meshwell.learning.quantization import BLOCK_SIZE
from meshwell.testbed.evaluation import Holdout, encode_holdout
from meshwell.testbed.simulation.adversary import Adversary, Frames
from meshwell.testbed.simulation.settings import SimulationError
from meshwell.testbed.workload import REGION_COUNT, StandardWorkload

# A rare merchant, so that honest rows do little to restore its weight.
TARGET_MERCHANT_ID = 5_000
TARGETED_WEIGHT = -30.0
ADAPTIVE_OFFSET = 4.0  # in logits; enough to use every pull that the limit admits
# Near the most harmful period. Evaluations that are 100 rounds apart see different phases of it.
HALF_PERIOD_ROUNDS = 120
# The short flows, in logits, that did the most harm: see journal/dishonest-members.md.
STEADY_FLOW, OSCILLATING_FLOW, MERCHANT_FLOW = 0.45, 0.9, 1.0
TRACKING_GAIN = 2.0  # the offset per logit of flow that is missing
SPLIT_ITERATION_COUNT = 30
RARE_FREQUENCY, COMMON_FREQUENCY = 5e-5, 7e-4  # the share of rows that activate a parameter
SAMPLE_ROW_COUNT = 100_000
YEAR_S = 365 * 86_400.0
MAX_UINT64, MAX_INT64 = 2**64 - 1, 2**63 - 1


def get_target_index(features: FeatureSpec) -> int:
    """Return the parameter of the last field that TARGET_MERCHANT_ID's transactions activate."""
    columns = StandardWorkload(2).generate_holdout(0.0, 1, np.random.default_rng(0))
    columns["merchant_id"][0] = TARGET_MERCHANT_ID
    return int(RowEncoder(features).encode_columns(columns).indexes[0, -1])


def _sample_rows(seed: int, features: FeatureSpec) -> Holdout:
    """An attacker can estimate as much from its own rows."""
    workload = StandardWorkload(REGION_COUNT, seed)
    columns = workload.generate_holdout(0.0, SAMPLE_ROW_COUNT, np.random.default_rng(seed))
    return encode_holdout(columns, features)


def _sum_by_parameter(
    rows: Holdout, row_values: Float64Array, parameter_count: int
) -> Float64Array:
    values = row_values.repeat(rows.indexes.shape[1])
    return np.bincount(rows.indexes.ravel(), values, parameter_count).astype(np.float64)


def _compute_frequencies(seed: int, features: FeatureSpec) -> Float64Array:
    row_shares = np.full(SAMPLE_ROW_COUNT, 1 / SAMPLE_ROW_COUNT)
    return _sum_by_parameter(_sample_rows(seed, features), row_shares, features.parameter_count)


def compute_split_directions(rows: Holdout, parameter_count: int) -> Float32Array:
    """Return signs of the common parameters that add up in each row, and cancel in the mean.

    They approximate the direction of the second largest harm, which the peak of the mean logit
    does not limit. Each iteration gives a parameter the sign of its rows' centered shifts.
    """
    fraud_shares = rows.targets / rows.targets.sum()
    signs = np.random.default_rng(0).choice([-1.0, 1.0], parameter_count)
    for _ in range(SPLIT_ITERATION_COUNT):
        shifts = signs[rows.indexes].sum(1)
        votes = fraud_shares * (shifts - shifts @ fraud_shares)
        signs = np.sign(_sum_by_parameter(rows, votes, parameter_count))
    is_common = _sum_by_parameter(rows, fraud_shares, parameter_count) >= COMMON_FREQUENCY
    return np.where(is_common, signs, 0).astype(np.float32)


def _get_oscillation_sign(round_index: int) -> int:
    return -1 if round_index // HALF_PERIOD_ROUNDS % 2 else 1


class ParameterAttacker:
    """Replaces the parameters in every frame, even before its own learner has joined."""

    def __init__(self, seed: int, target_index: int, slot: int, alliance: Alliance) -> None:
        self._quantizer = Quantizer(alliance.features.field_sizes)
        self._rng = random.Random(repr((seed, slot)))
        self._target_index = target_index
        parameter_count = alliance.features.parameter_count
        self._directions = self._choose_directions(seed, alliance.features)
        self._own_release = Release(
            0, 0, self._encode_parameters(np.zeros(parameter_count, np.float32))
        )
        self._received_releases: dict[int, bytes] = {}
        self._round_index = 0

    def observe_frame(self, sender_slot: int, frame: bytes, /) -> None:
        if release := decode_frame(frame).release:
            self._received_releases[sender_slot] = release

    def rewrite_frames(self, round_index: int, frames: Frames, /) -> Frames:
        self._round_index = round_index
        rewritten = []
        for slot, data in frames:
            frame = decode_frame(data)
            if frame.release:
                self._own_release = decode_release(frame.release)
            release = self._own_release._replace(payload=self._forge_payload(slot))
            rewritten.append((slot, encode_frame(frame._replace(release=encode_release(release)))))
        return rewritten

    def _choose_directions(self, seed: int, features: FeatureSpec) -> Float32Array:
        signs = np.random.default_rng(seed).choice([-1, 1], features.parameter_count)
        signs[self._target_index] = -1
        return signs.astype(np.float32)

    def _forge_payload(self, receiver_slot: int) -> bytes:
        raise NotImplementedError

    def _encode_parameters(self, parameters: Float32Array) -> bytes:
        return self._quantizer.encode_parameters(parameters, self._rng.getrandbits(32))

    def _decode_own_parameters(self) -> Float32Array:
        return self._quantizer.decode_parameters(self._own_release.payload)

    def _decode_peer_parameters(self, slot: int) -> Float32Array:
        if slot not in self._received_releases:
            return self._decode_own_parameters()
        payload = decode_release(self._received_releases[slot]).payload
        return self._quantizer.decode_parameters(payload)


class ExtremeAttacker(ParameterAttacker):
    def _forge_payload(self, receiver_slot: int) -> bytes:
        return b"\xff" * self._quantizer.payload_bytes


class SignFlipAttacker(ParameterAttacker):
    def _forge_payload(self, receiver_slot: int) -> bytes:
        return self._encode_parameters(-self._decode_own_parameters())


class FrozenAttacker(ParameterAttacker):
    _first_payload = b""

    def _forge_payload(self, receiver_slot: int) -> bytes:
        if self._own_release.round and not self._first_payload:
            self._first_payload = self._own_release.payload
        return self._first_payload or self._own_release.payload


class EquivocatingAttacker(ParameterAttacker):
    def _forge_payload(self, receiver_slot: int) -> bytes:
        offsets = ADAPTIVE_OFFSET * np.roll(self._directions, receiver_slot)
        return self._encode_parameters(self._decode_own_parameters() + offsets)


class TargetedAttacker(ParameterAttacker):
    def _forge_payload(self, receiver_slot: int) -> bytes:
        parameters = self._decode_own_parameters()
        parameters[self._target_index] = TARGETED_WEIGHT
        return self._encode_parameters(parameters)


class AdaptiveAttacker(ParameterAttacker):
    """Follows each receiver's own release at an offset, which holds the link at its limit."""

    def _forge_payload(self, receiver_slot: int) -> bytes:
        parameters = self._decode_peer_parameters(receiver_slot)
        return self._encode_parameters(parameters + self._get_offset() * self._directions)

    def _get_offset(self) -> float:
        return ADAPTIVE_OFFSET


class SparseAttacker(AdaptiveAttacker):
    """Spends each block's energy on the parameters that matter but are restored slowly."""

    def _choose_directions(self, seed: int, features: FeatureSpec) -> Float32Array:
        frequencies = _compute_frequencies(seed, features)
        is_chosen = (frequencies > RARE_FREQUENCY) & (frequencies < COMMON_FREQUENCY)
        return np.where(is_chosen, super()._choose_directions(seed, features), 0)


class OscillatingAttacker(AdaptiveAttacker):
    """Swings the common parameters together, to disturb the neighbors rather than the mean."""

    def _choose_directions(self, seed: int, features: FeatureSpec) -> Float32Array:
        return (_compute_frequencies(seed, features) >= COMMON_FREQUENCY).astype(np.float32)

    def _get_offset(self) -> float:
        return ADAPTIVE_OFFSET * _get_oscillation_sign(self._round_index)


class SplitAttacker(ParameterAttacker):
    """Steers a replica of each receiver's short flow to the direction that is limited least.

    A large offset would spend the link's energy on the first blocks and on rounding noise.
    """

    def __init__(self, seed: int, target_index: int, slot: int, alliance: Alliance) -> None:
        super().__init__(seed, target_index, slot, alliance)
        self._flows: dict[int, Float32Array] = defaultdict(partial(np.zeros_like, self._directions))
        self._link_weight = 1 / (1 + 2 * alliance.ring_count)

    def _choose_directions(self, seed: int, features: FeatureSpec) -> Float32Array:
        return compute_split_directions(_sample_rows(seed, features), features.parameter_count)

    def _forge_payload(self, receiver_slot: int) -> bytes:
        parameters, flows = self._decode_peer_parameters(receiver_slot), self._flows[receiver_slot]
        offsets = TRACKING_GAIN * (self._get_target_flow() * self._directions - flows)
        payload = self._encode_parameters(np.add(parameters, offsets, dtype=np.float32))
        flows *= SHORT_RETENTION_PER_ROUND
        flows += self._link_weight * (self._quantizer.decode_parameters(payload) - parameters)
        return payload

    def _get_target_flow(self) -> float:
        return STEADY_FLOW


class OscillatingSplitAttacker(SplitAttacker):
    def _get_target_flow(self) -> float:
        return OSCILLATING_FLOW * _get_oscillation_sign(self._round_index)


class OscillatingMerchantAttacker(SplitAttacker):
    """Spends the whole budget on the large fields, whose values all follow from the merchant."""

    def _choose_directions(self, seed: int, features: FeatureSpec) -> Float32Array:
        sizes = np.array(features.field_sizes)
        is_large = np.repeat(sizes > BLOCK_SIZE, sizes)
        return np.where(is_large, super()._choose_directions(seed, features), 0)

    def _get_target_flow(self) -> float:
        return MERCHANT_FLOW * _get_oscillation_sign(self._round_index)


class SingleParameterAttacker(ParameterAttacker):
    """Is honest but for the target, on which it holds each link at its limit."""

    def _forge_payload(self, receiver_slot: int) -> bytes:
        parameters = self._decode_own_parameters()
        target_weight = self._decode_peer_parameters(receiver_slot)[self._target_index]
        parameters[self._target_index] = target_weight - ADAPTIVE_OFFSET
        return self._encode_parameters(parameters)


class MetadataAttacker:
    """Sends honest parameters, and false values in every other field that a peer reads."""

    def __init__(self, seed: int, target_index: int, slot: int, alliance: Alliance) -> None:
        self._rng = random.Random(repr((seed, slot)))
        self._clock_error_s = random.Random(seed).choice((-YEAR_S, YEAR_S))

    def observe_frame(self, sender_slot: int, frame: bytes, /) -> None:
        pass

    def rewrite_frames(self, round_index: int, frames: Frames, /) -> Frames:
        return [
            (slot, encode_frame(self._forge_frame(slot, decode_frame(data))))
            for slot, data in frames
        ]

    def _forge_frame(self, receiver_slot: int, frame: Frame) -> Frame:
        choose = self._rng.choice
        return frame._replace(
            is_contributor=True,
            is_selected=True,
            needs_state=True,
            schedule_round=choose((frame.schedule_round + 8, MAX_INT64)),
            wall_s=frame.wall_s + self._clock_error_s,
            reachability=self._rng.randbytes(len(frame.reachability)),
            release=frame.release and self._forge_release(decode_release(frame.release)),
        )

    def _forge_release(self, release: Release) -> bytes:
        choose = self._rng.choice
        return encode_release(
            Release(
                round=choose((0, MAX_UINT64)),
                schedule_round=choose((-MAX_INT64, release.schedule_round + 1, MAX_INT64)),
                payload=release.payload,
            )
        )


ATTACKERS: dict[str, Callable[[int, int, int, Alliance], ParameterAttacker | MetadataAttacker]] = {
    "extreme": ExtremeAttacker,
    "sign-flip": SignFlipAttacker,
    "frozen": FrozenAttacker,
    "equivocate": EquivocatingAttacker,
    "targeted": TargetedAttacker,
    "adaptive": AdaptiveAttacker,
    "adaptive-one": SingleParameterAttacker,
    "adaptive-sparse": SparseAttacker,
    "adaptive-split": SplitAttacker,
    "oscillate": OscillatingAttacker,
    "oscillate-split": OscillatingSplitAttacker,
    "oscillate-merchant": OscillatingMerchantAttacker,
    "metadata": MetadataAttacker,
}
ATTACK_NAMES = tuple(ATTACKERS)


def create_adversary(name: str, attacker_count: int, member_count: int, seed: int) -> Adversary:
    """Return `attacker_count` colluders. The ring hash places them, so the first slots will do."""
    if name not in ATTACKERS:
        raise SimulationError(f"attack is {name!r}, expected one of: {', '.join(ATTACK_NAMES)}")
    if not 0 < attacker_count < member_count:
        raise SimulationError(
            f"attacker_count is {attacker_count}, expected 1 to {member_count - 1}"
        )
    return Adversary(frozenset(range(attacker_count)), partial(_create_attacker, name, seed))


def _create_attacker(
    name: str, seed: int, slot: int, alliance: Alliance
) -> ParameterAttacker | MetadataAttacker:
    return ATTACKERS[name](seed, get_target_index(alliance.features), slot, alliance)
