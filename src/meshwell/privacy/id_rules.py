"""What a row may still do, given the flags that earlier rows with its id have set.

`claim` flags protect privacy: an id is scheduled at most once with label code 0, 1 or 2, at most
once with code 3, and never with both code 3 and code 0 or 1. A fenced row claims nothing, so it can
be sent again after `meshwell unfence`. `trained` flags make each id count once in the local model.
"""

import numpy as np

from meshwell.features import LabelCode

TRANSACTION_CLAIMED, REPORT_CLAIMED, TRANSACTION_TRAINED, REPORT_TRAINED, RETRACTED = 1, 2, 4, 8, 16
NOT_TRAINED = 255

# By label code. A row that is not fenced sets these, and is scheduled only if none was set.
CLAIM_FLAGS = np.array(
    [
        TRANSACTION_CLAIMED | REPORT_CLAIMED,
        TRANSACTION_CLAIMED | REPORT_CLAIMED,
        TRANSACTION_CLAIMED,
        REPORT_CLAIMED,
        0,
    ],
    np.uint32,
)
# By label code. Every row sets these. A retraction also cancels a report that arrives after it.
SEEN_FLAGS = np.array(
    [
        TRANSACTION_TRAINED,
        TRANSACTION_TRAINED | REPORT_TRAINED,
        TRANSACTION_TRAINED,
        REPORT_TRAINED,
        REPORT_TRAINED | REPORT_CLAIMED | RETRACTED,
    ],
    np.uint32,
)


def _select_training_label(label: LabelCode, flags: int) -> int:
    """Return the code of what the row adds to the local model, or NOT_TRAINED."""
    if label is LabelCode.RETRACTION:
        return label if flags & (REPORT_TRAINED | RETRACTED) == REPORT_TRAINED else NOT_TRAINED
    new_flags = SEEN_FLAGS.item(label) & ~flags
    if new_flags == SEEN_FLAGS[label]:
        return label
    halves = {TRANSACTION_TRAINED: LabelCode.TRANSACTION, REPORT_TRAINED: LabelCode.FRAUD_REPORT}
    return halves.get(new_flags, NOT_TRAINED)


# By label code and flags.
TRAINING_LABELS = np.array(
    [[_select_training_label(code, flags) for flags in range(2 * RETRACTED)] for code in LabelCode],
    np.uint8,
)
