"""Counts the rows that a crash skips because their logged instant had passed during their write.

The crashed process gave them later instants, which are in no record, so a replay finds them late.
"""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from meshwell.core.records import BatchRecord
from meshwell.features import RowKind
from meshwell.privacy.id_rules import RowGroup
from meshwell.privacy.later_instants import select_instants
from meshwell.privacy.scheduler import LABEL_CODES


def count_moved_rows(
    batches: Sequence[tuple[BatchRecord, bytes]],
    applied_watermarks_s: Sequence[float],
    used_watermarks_s: Sequence[float],
) -> Counter[RowKind]:
    """Return the rows whose instant at `applied_watermarks_s` is after `used_watermarks_s`.

    Each record of `batches` has the `RowGroup` of its rows in the replay.
    """
    counts = Counter[RowKind]()
    for kind, applied_s, used_s in zip(
        RowKind, applied_watermarks_s, used_watermarks_s, strict=True
    ):
        for record, groups in batches:
            arrival_watermark_s = record.passed_times_s[1]  # 0 in a log of release 0.5.0
            if (
                arrival_watermark_s
                and RowGroup.LATE in groups
                and record.labels[0] in LABEL_CODES[kind]
            ):
                is_late = np.frombuffer(groups, np.uint8) == RowGroup.LATE
                id_hashes = np.frombuffer(record.id_hashes, np.uint64)[is_late]
                passed_times_s = arrival_watermark_s, applied_s, *record.passed_times_s
                times_s = np.frombuffer(record.share_times)[is_late]
                is_report = kind is RowKind.FRAUD_REPORTS
                instants_s = select_instants(times_s, id_hashes, passed_times_s, is_report)
                counts[kind] += int(np.count_nonzero(instants_s > used_s))
    return counts
