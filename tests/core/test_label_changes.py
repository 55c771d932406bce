"""A learner's local model follows the latest statement about each transaction."""

import itertools

import numpy as np
import pytest

from meshwell.features import EncodedBatch, LabelCode
from tests.core.network import create_batch

LEGITIMATE, FRAUD, TRANSACTION, REPORT, RETRACTION = LabelCode
# Each statement is a code, and for a report or retraction its delay in seconds.
CASES = {
    "0-to-1": ([LEGITIMATE, FRAUD], [FRAUD]),
    "1-to-0": ([FRAUD, LEGITIMATE], [LEGITIMATE]),
    "1-to-0-to-1": ([FRAUD, LEGITIMATE, FRAUD], [FRAUD]),
    "label-after-transaction": ([TRANSACTION, FRAUD], [FRAUD]),
    "resent-label": ([FRAUD, FRAUD], [FRAUD]),
    "report-first": ([(REPORT, 5), LEGITIMATE], [LEGITIMATE, (REPORT, 5)]),
    "resent-0": ([LEGITIMATE, (REPORT, 5), LEGITIMATE], [LEGITIMATE, (REPORT, 5)]),
    "resent-0-report-first": ([(REPORT, 5), LEGITIMATE, LEGITIMATE], [LEGITIMATE, (REPORT, 5)]),
    "resent-1": ([FRAUD, (RETRACTION, 6), FRAUD], [LEGITIMATE]),
    "report-corrected": ([FRAUD, (REPORT, 5), LEGITIMATE], [LEGITIMATE]),
    "confirmed-report-corrected": ([LEGITIMATE, (REPORT, 5), FRAUD, LEGITIMATE], [LEGITIMATE]),
    "corrected-report-resent": ([FRAUD, (REPORT, 5), LEGITIMATE, (REPORT, 5)], [LEGITIMATE]),
    "retraction-corrected": ([LEGITIMATE, (REPORT, 5), (RETRACTION, 6), FRAUD], [FRAUD]),
    "retraction": ([LEGITIMATE, (REPORT, 5), (RETRACTION, 6)], [LEGITIMATE]),
    "retraction-of-a-label": ([FRAUD, (RETRACTION, 6)], [LEGITIMATE]),
    "retraction-first": ([LEGITIMATE, (RETRACTION, 6), (REPORT, 5)], [LEGITIMATE]),
    "resent-report": ([LEGITIMATE, (REPORT, 5), (RETRACTION, 5), (REPORT, 5)], [LEGITIMATE]),
    "new-report": (
        [LEGITIMATE, (REPORT, 5), (RETRACTION, 6), (REPORT, 7)],
        [LEGITIMATE, (REPORT, 7)],
    ),
}


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("statements", "equivalent"), CASES.values(), ids=CASES)
def test_latest_statement_stands(network, statements, equivalent, is_restarted):
    rows, numbers = create_batch(0, 2_000), np.arange(2_000)
    rows = EncodedBatch(rows.indexes, rows.labels, np.uint64(numbers + 1), 1e9 + numbers)
    changed, scores = rows.select_rows(numbers % 10 == 0), []
    for slot, items in enumerate((statements, equivalent)):
        sequences = itertools.count()
        network.submit_batch(slot, next(sequences), rows.select_rows(numbers % 10 > 0))
        for item in items:
            code, delay_s = item if isinstance(item, tuple) else (item, 0)
            codes, times = np.full(changed.row_count, code, np.uint8), changed.event_times
            batch = EncodedBatch(changed.indexes, codes, changed.id_hashes, times + delay_s, times)
            network.submit_batch(slot, next(sequences), batch, is_local_only=True)
        if is_restarted:
            network.restart_learner(slot)
        else:
            network.run_rounds(24)
        scores.append(network.learners[slot].score_rows(rows.indexes, use_snapshot=False))
    np.testing.assert_allclose(*scores, rtol=0.1)
