"""What one row may still do, given the flags that earlier rows with its id have set.

`CLAIMED` flags protect privacy: an id is scheduled at most once with label code 0, 1 or 2, at most
once with code 3, and never with both code 3 and code 0 or 1. A fenced row claims nothing, so it can
be sent again after `meshwell unfence`. `TRAINED` flags make each id count once in the local model.
"""

from enum import IntEnum
from itertools import product

from meshwell.features import LabelCode

TRANSACTION_CLAIMED, REPORT_CLAIMED, TRANSACTION_TRAINED, REPORT_TRAINED, RETRACTED = 1, 2, 4, 8, 16
CLAIMS_LOST = 32  # A damaged block may have had an entry for the id, so it counts as claimed.
LOST_FLAGS = CLAIMS_LOST | TRANSACTION_CLAIMED | REPORT_CLAIMED
FLAG_SET_COUNT = 2 * CLAIMS_LOST
CONTENT_CHANGED = 128  # never stored, and ignored by these rules; see `IdMemory.add_flags`
NOT_TRAINED, RETRACTED_FRAUD = 255, 254  # The latter is not trained either; its id was retracted.

# A row that is not fenced sets these, and is scheduled only if none was set.
CLAIM_FLAGS = {
    LabelCode.LEGITIMATE: TRANSACTION_CLAIMED | REPORT_CLAIMED,
    LabelCode.FRAUD: TRANSACTION_CLAIMED | REPORT_CLAIMED,
    LabelCode.TRANSACTION: TRANSACTION_CLAIMED,
    LabelCode.FRAUD_REPORT: REPORT_CLAIMED,
    LabelCode.RETRACTION: 0,
}
# Every row sets these. A retraction also cancels a report that arrives after it.
SEEN_FLAGS = {
    LabelCode.LEGITIMATE: TRANSACTION_TRAINED,
    LabelCode.FRAUD: TRANSACTION_TRAINED | REPORT_TRAINED,
    LabelCode.TRANSACTION: TRANSACTION_TRAINED,
    LabelCode.FRAUD_REPORT: REPORT_TRAINED,
    LabelCode.RETRACTION: REPORT_TRAINED | REPORT_CLAIMED | RETRACTED,
}


class RowGroup(IntEnum):
    """As in `SharingCounts`. A row's `time_group` is the one that its time alone gives."""

    SCHEDULED = 0
    LATE = 1
    FENCED = 2
    DUPLICATE = 3


def get_added_flags(label: LabelCode, time_group: RowGroup) -> int:
    return SEEN_FLAGS[label] | (0 if time_group is RowGroup.FENCED else CLAIM_FLAGS[label])


def select_group(label: LabelCode, time_group: RowGroup, flags: int) -> int:
    if time_group is RowGroup.FENCED or flags & CLAIMS_LOST:
        return RowGroup.FENCED if SEEN_FLAGS[label] & ~flags else RowGroup.DUPLICATE
    return RowGroup.DUPLICATE if CLAIM_FLAGS[label] & flags else time_group


def select_training_label(label: LabelCode, _: RowGroup, flags: int) -> int:
    """Return the code of what the row adds to the local model, or why it adds nothing."""
    if label is LabelCode.RETRACTION:
        return label if flags & (REPORT_TRAINED | RETRACTED) == REPORT_TRAINED else NOT_TRAINED
    new_flags = SEEN_FLAGS[label] & ~flags
    if new_flags == SEEN_FLAGS[label]:
        return label
    if flags & RETRACTED and not new_flags and label in (LabelCode.FRAUD, LabelCode.FRAUD_REPORT):
        return RETRACTED_FRAUD
    halves = {TRANSACTION_TRAINED: LabelCode.TRANSACTION, REPORT_TRAINED: LabelCode.FRAUD_REPORT}
    return halves.get(new_flags, NOT_TRAINED)


def create_rule_tables() -> tuple[bytes, bytes]:
    """Return the functions above as tables, which the result of `classify_rows` indexes.

    The first has the added flags, for `bytes.translate`. The second is for `apply_rules`.
    """
    row_classes = list(product(LabelCode, (RowGroup.SCHEDULED, RowGroup.LATE, RowGroup.FENCED)))
    added_flags = bytes(get_added_flags(*row_class) for row_class in row_classes)
    rules = bytes(
        select_value(*row_class, flags)
        for row_class in row_classes
        for flags in range(FLAG_SET_COUNT)
        for select_value in (select_group, select_training_label)
    )
    return added_flags.ljust(256, b"\0"), rules
