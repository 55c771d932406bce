"""Version 5, which release 0.6.0 stored."""

import msgspec
import numpy as np

from meshwell.migrations.version_2 import SCHEDULER_FIELD_INDEX
from meshwell.privacy.id_table import IdTable
from meshwell.privacy.retractions import STATEMENT_DTYPE, WITHDRAWAL_DTYPE

RETRACTION_DTYPES = {2: WITHDRAWAL_DTYPE, 6: STATEMENT_DTYPE}  # by index in `SchedulerState`


def convert_checkpoint(payload: bytes) -> bytes:
    """Convert the maps of retracted ids to the runs of an `IdTable`."""
    fields = msgspec.msgpack.decode(payload, type=list[msgspec.Raw])
    scheduler = msgspec.msgpack.decode(fields[SCHEDULER_FIELD_INDEX], type=list)
    for index, dtype in RETRACTION_DTYPES.items():
        if index < len(scheduler):
            items, table = dict(scheduler[index]), IdTable([], dtype)
            rows = [tuple(x) if isinstance(x, list) else (x,) for x in items.values()]
            table.add_entries(np.array(list(items), np.uint64), np.array(rows, dtype))
            scheduler[index] = table.runs
    fields[SCHEDULER_FIELD_INDEX] = msgspec.Raw(msgspec.msgpack.encode(scheduler))
    return msgspec.msgpack.encode(fields)
