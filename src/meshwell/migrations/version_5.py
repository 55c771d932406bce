"""Version 5, which release 0.6.0 stored."""

import msgspec
import numpy as np

from meshwell.migrations.version_2 import SCHEDULER_FIELD_INDEX
from meshwell.privacy.id_table import IdTable
from meshwell.privacy.retractions import STATEMENT_DTYPE, WITHDRAWAL_DTYPE

RETRACTION_DTYPES = {2: WITHDRAWAL_DTYPE, 6: STATEMENT_DTYPE}  # by index in `SchedulerState`
LOCAL_FEATURES_FIELD_INDEX = 13


def _remove_trees(data: msgspec.Raw) -> msgspec.Raw:
    """They read their rows' own labels. Those rows count as changed, so a fit follows the start."""
    state = msgspec.msgpack.decode(data, type=list)
    fit, change_counts = state[4:6]
    if fit:
        state[4], change_counts[0] = None, change_counts[0] + fit[2]
    return msgspec.Raw(msgspec.msgpack.encode(state))


def convert_checkpoint(payload: bytes) -> bytes:
    """Convert the maps of retracted ids to the runs of an `IdTable`, and remove the trees."""
    fields = msgspec.msgpack.decode(payload, type=list[msgspec.Raw])
    scheduler = msgspec.msgpack.decode(fields[SCHEDULER_FIELD_INDEX], type=list)
    for index, dtype in RETRACTION_DTYPES.items():
        if index < len(scheduler):
            items, table = dict(scheduler[index]), IdTable([], dtype)
            rows = [tuple(x) if isinstance(x, list) else (x,) for x in items.values()]
            table.add_entries(np.array(list(items), np.uint64), np.array(rows, dtype))
            scheduler[index] = table.runs
    fields[SCHEDULER_FIELD_INDEX] = msgspec.Raw(msgspec.msgpack.encode(scheduler))
    if len(fields) > LOCAL_FEATURES_FIELD_INDEX:
        fields[LOCAL_FEATURES_FIELD_INDEX] = _remove_trees(fields[LOCAL_FEATURES_FIELD_INDEX])
    return msgspec.msgpack.encode(fields)
