"""Version 4, which release 0.5.0 stored. The earlier local models are converted to it first."""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from meshwell.features import LabelCode
from meshwell.local_model.formats import NO_ARRIVALS, VERSION, State
from meshwell.local_model.inherited import InheritedModel
from meshwell.local_model.sample import Rows, create_row_dtype, merge_rows
from meshwell.local_model.upgrade_checks import IncompleteHistory
from meshwell.migrations.matching.absences import find_reports_of_absent_values
from meshwell.native._storage import unpack_table


class LocalState(msgspec.Struct, frozen=True):
    """The fields are those of `State`. Version 3 has the same layout."""

    version: Literal[3, 4]
    sample: bytes
    new_rows: bytes
    row_counts: bytes
    row_count: int
    inherited: InheritedModel | None
    arrival_period_s: tuple[float, float] = NO_ARRIVALS
    is_packed: bool = False
    missing_report_count: float = 0.0
    newest_time_s: float = -math.inf
    has_lost_rows: bool = False
    replaced_rows: bytes = b""
    upgrade_time_s: float = math.inf  # from an earlier version; -inf if there was none


def decode_local_state(data: bytes) -> LocalState:
    state = msgspec.msgpack.decode(data, type=LocalState)
    if not state.is_packed:
        return state
    sample, new_rows = unpack_table(state.sample), unpack_table(state.new_rows)
    return replace(state, sample=sample, new_rows=new_rows, is_packed=False)


def convert_local_state(old: LocalState, field_sizes: Sequence[int], wall_s: float) -> State:
    # Release 0.4.0 stored no time of an upgrade, but its first transaction came after that.
    upgrade_time_s = min(old.upgrade_time_s, old.arrival_period_s[0], wall_s)
    fields = asdict(replace(old, upgrade_time_s=upgrade_time_s))
    fields["version"] = VERSION
    state = State(**fields)
    if upgrade_time_s == -math.inf or not (old.sample or old.new_rows):
        return state
    sample = np.frombuffer(old.sample, create_row_dtype(len(field_sizes)))
    sample = merge_rows(sample, [old.new_rows], old.row_count, field_sizes)
    return replace(state, incomplete_history=_find_unjoined_history(sample, field_sizes))


def _find_unjoined_history(sample: Rows, field_sizes: Sequence[int]) -> IncompleteHistory | None:
    """Release 0.4.0 did not store whether a label or report had met its transaction."""
    codes = sample["code"]
    if not len(unlabelled := np.flatnonzero(codes == LabelCode.TRANSACTION.value)):
        return None
    has_labels = (codes[unlabelled[0] : unlabelled[-1]] == LabelCode.FRAUD.value).any()
    if has_labels and not (codes == LabelCode.FRAUD_REPORT.value).any():
        return IncompleteHistory(LabelCode.TRANSACTION, has_ambiguous_labels=True)
    if len(find_reports_of_absent_values(sample, field_sizes, has_joins=True)):
        return IncompleteHistory(LabelCode.TRANSACTION)
    return None
