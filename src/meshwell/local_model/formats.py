"""The stored state, and the migration of the filters that releases 0.2.0 and 0.3.0 stored."""

import math
from collections.abc import Sequence
from typing import Any, Final, Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.arrays import Float32Array
from meshwell.features import EncodedBatch
from meshwell.local_model.sample import create_row_dtype
from meshwell.native._storage import pack_table, unpack_table
from meshwell.storage.records import get_column_sizes

VERSION: Final = 4
MIN_INHERITED_FRAUD_COUNT, MAX_INHERITED_FRAUD_COUNT = 300.0, 1_000.0
NO_ARRIVALS = math.inf, -math.inf
INHERITED_SQUARED_CHANGE = 8.0
VERSION_2_JUMP_FACTORS = (13.0, 4_000.0)


class InheritedModel(msgspec.Struct, frozen=True):
    """A migrated model. Its rows are unknown, so it fades with new frauds and new snapshots."""

    weights: bytes  # float32
    snapshot: bytes  # at the migration
    fraud_count: float

    def compute_share(
        self, new_fraud_count: int, snapshot: Float32Array, field_sizes: Sequence[int]
    ) -> float:
        squares = (snapshot - np.frombuffer(self.snapshot, "<f4")) ** 2
        squared_change = float((squares / np.repeat(field_sizes, field_sizes)).sum())
        share = max(0.0, 1 - new_fraud_count / (2 * self.fraud_count))
        return share * math.exp(-squared_change / INHERITED_SQUARED_CHANGE)


class State(msgspec.Struct, frozen=True):
    version: Literal[3, 4]  # The rows of version 3 have only the first two flags.
    sample: bytes
    new_rows: bytes
    row_counts: bytes  # uint32
    row_count: int  # in `sample`, before sampling
    inherited: InheritedModel | None
    arrival_period_s: tuple[float, float] = NO_ARRIVALS  # of the first and the last batch
    is_packed: bool = False  # whether `sample` and `new_rows` are results of `pack_table`


class _Version(msgspec.Struct):
    version: int


class _Version2Sample(msgspec.Struct):
    waiting_reports: bytes = b""


class _Version2(msgspec.Struct):
    version: Literal[2]
    arrays: dict[str, bytes]
    fraud_count: float
    sample: _Version2Sample | None


def pack_state(state: State, field_count: int) -> bytes:
    """Encode `state` at about half its size. Any thread may call it."""
    sizes = get_column_sizes(create_row_dtype(field_count))
    sample, new_rows = pack_table(state.sample, sizes), pack_table(state.new_rows, sizes)
    return msgspec.msgpack.encode(replace(state, sample=sample, new_rows=new_rows, is_packed=True))


def decode_state(
    data: bytes, snapshot: Float32Array, field_count: int
) -> tuple[State, EncodedBatch | None]:
    """Also return the reports that an earlier release had stored but not yet trained on."""
    if len(data) == 16 * (len(snapshot) + 1):  # Version 1 had no header.
        values = np.frombuffer(data, "<f4").reshape(-1, 4)[:, :2].copy()
        values[0, 1] += snapshot[0]
        return _inherit_filters(snapshot, values[:-1], values[-1], MAX_INHERITED_FRAUD_COUNT), None
    if msgspec.msgpack.decode(data, type=_Version).version != 2:
        state = msgspec.msgpack.decode(data, type=State)
        if state.is_packed:
            sample, new_rows = unpack_table(state.sample), unpack_table(state.new_rows)
            state = replace(state, sample=sample, new_rows=new_rows, is_packed=False)
        return state, None
    old = msgspec.msgpack.decode(data, type=_Version2)
    arrays = {name: np.frombuffer(value, "<f4") for name, value in old.arrays.items()}
    odds = arrays["jump_odds"].reshape(len(snapshot), 2, 2)
    factors = np.reshape(VERSION_2_JUMP_FACTORS, (2, 1))
    # A jump's factor on the odds of a row with this probability.
    probability = 1 / (1 + math.exp(-max(-30.0, float(snapshot[0]))))
    shares = odds / (1 + probability * (factors - 1))
    jumps = np.log((1 + (shares * factors).sum(1)) / (1 + shares.sum(1)))
    means = arrays["means"].reshape(len(snapshot), 2) + jumps
    state = _inherit_filters(snapshot, means, arrays["blend_means"], old.fraud_count)
    if old.sample is None:
        return state, None
    dtype = np.dtype([("indexes", "<u2", (field_count,)), ("time", "<f8"), ("label", "u1")])
    reports = np.frombuffer(old.sample.waiting_reports, dtype)
    times = np.where(reports["time"] > 0, reports["time"], np.nan)
    return state, EncodedBatch(reports["indexes"].copy(), reports["label"].copy(), None, times)


def _inherit_filters(snapshot: Float32Array, means: Any, blend: Any, fraud_count: float) -> State:
    """`means` has a correction to the snapshot and a model trained alone, by parameter."""
    weights = ((1 - blend[1]) * snapshot + means @ blend).astype("<f4").tobytes()
    fraud_count = min(max(fraud_count, MIN_INHERITED_FRAUD_COUNT), MAX_INHERITED_FRAUD_COUNT)
    inherited = InheritedModel(weights, snapshot.astype("<f4").tobytes(), fraud_count)
    return State(VERSION, b"", b"", bytes(4 * len(means)), 0, inherited)
