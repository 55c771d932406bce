"""The local model's stored state."""

import math
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from meshwell.local_model.carried import CarriedWeights
from meshwell.local_model.inherited import InheritedModel
from meshwell.local_model.sample import create_row_dtype
from meshwell.local_model.upgrade_checks import IncompleteHistory, SnapshotCheck
from meshwell.native._storage import pack_table, unpack_table
from meshwell.storage.records import get_column_sizes

VERSION: Final = 5
NO_ARRIVALS = math.inf, -math.inf


class State(msgspec.Struct, frozen=True):
    version: Literal[5]
    sample: bytes
    new_rows: bytes
    row_counts: bytes  # uint32
    row_count: int  # in `sample`, before sampling
    inherited: InheritedModel | None
    arrival_period_s: tuple[float, float] = NO_ARRIVALS  # of the first and the newest transaction
    is_packed: bool = False  # whether `sample` and `new_rows` are results of `pack_table`
    # The reports of the inherited rows that release 0.3.0 trained on, and did not store.
    missing_report_count: float = 0.0
    newest_time_s: float = -math.inf  # of any transaction
    has_lost_rows: bool = False  # An earlier release acknowledged rows that it did not store.
    replaced_rows: bytes = b""  # the result of `select_replaced_rows`
    upgrade_time_s: float = -math.inf  # from a version before 4
    incomplete_history: IncompleteHistory | None = None
    snapshot_check: SnapshotCheck | None = None
    # uint64, of the sampled frauds and retractions whose transactions an earlier release lacked
    unjoined_keys: bytes = b""
    carried: CarriedWeights | None = None


def pack_state(state: State, field_count: int) -> bytes:
    """Encode `state` at about half its size. Any thread may call it."""
    sizes = get_column_sizes(create_row_dtype(field_count))
    sample, new_rows = pack_table(state.sample, sizes), pack_table(state.new_rows, sizes)
    return msgspec.msgpack.encode(replace(state, sample=sample, new_rows=new_rows, is_packed=True))


def decode_state(data: bytes) -> State:
    state = msgspec.msgpack.decode(data, type=State)
    if not state.is_packed:
        return state
    sample, new_rows = unpack_table(state.sample), unpack_table(state.new_rows)
    return replace(state, sample=sample, new_rows=new_rows, is_packed=False)
