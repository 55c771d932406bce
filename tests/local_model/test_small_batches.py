"""Frauds that come in small batches, without other rows, do not move the level before a refit."""

import numpy as np
import pytest

from meshwell.features import LabelCode
from tests.local_model.member import NOW_S, Member, create_history, remove_labels
from tests.local_model.support import TERMINAL, change_code, create_reports

ROWS = create_history()


def create_feeds(kind, known_share):
    """Return the batches that are fitted, and the frauds that follow."""
    frauds = ROWS.select_rows(ROWS.labels == 1)
    is_known = np.random.default_rng(0).random(frauds.row_count) < known_share
    known, later = frauds.select_rows(is_known), frauds.select_rows(~is_known)
    if kind == "reports":
        return [remove_labels(ROWS), create_reports(known, 600)], create_reports(later, 600)
    if kind == "labels":
        return [remove_labels(ROWS), known], later
    if kind == "corrections":
        return [change_code(ROWS, LabelCode.LEGITIMATE), known], later
    return [ROWS.select_rows(~np.isin(ROWS.id_hashes, later.id_hashes))], later


@pytest.mark.parametrize("batch_row_count", [1, 10, 31])
@pytest.mark.parametrize("known_share", [0.1, 0.85])
@pytest.mark.parametrize("kind", ["reports", "labels", "corrections", "labelled-frauds"])
@pytest.mark.parametrize("has_refits", [False, True])
def test_frauds_in_small_batches_inflate_no_score(has_refits, kind, known_share, batch_row_count):
    batches, frauds = create_feeds(kind, known_share)
    member = Member().send_rows(*batches)
    levels = [member.measure_quality().level]
    for start in range(0, frauds.row_count, batch_row_count):
        member.send_batch(frauds.select_rows(slice(start, start + batch_row_count)), NOW_S)
        if has_refits and (task := member.model.create_refit_task(member.snapshot)):
            task()()
        if start % 50 < batch_row_count:
            levels.append(member.measure_quality().level)
    assert max(levels) < 1.3
    assert (
        levels[-1] > 0.7
        if has_refits
        else levels == pytest.approx([levels[0]] * len(levels), rel=0.15)
    )


def test_reports_at_one_terminal_raise_only_it_before_a_refit():
    rows, flood = create_history(), create_history(20, NOW_S - 900, seed=5)
    flood.indexes[:, -1], flood.labels[:] = TERMINAL, 1
    member = Member().send_rows(remove_labels(rows), create_reports(rows, 600))
    level = member.measure_quality().level
    for batch in remove_labels(flood), create_reports(flood, 600):
        member.send_batch(batch, NOW_S)
    assert member.measure_terminal_factor() > 3
    assert member.measure_quality().level == pytest.approx(level, rel=0.1)
