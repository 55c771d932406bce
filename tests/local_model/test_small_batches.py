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


def send_legitimate_rows_first():
    """Return the levels after the legitimate rows, and after their frauds."""
    member, rows, levels = Member().send_rows(ROWS), create_history(60_000, NOW_S, seed=7), []
    for label, row_count in (0, 500), (1, 10):
        part = rows.select_rows(rows.labels == label)
        for start in range(0, part.row_count, row_count):
            member.send_batch(part.select_rows(slice(start, start + row_count)), NOW_S + 60_000)
        member.model.advance_rounds(7, member.snapshot)
        if task := member.model.create_refit_task(member.snapshot):
            task()()
        levels.append(member.measure_quality().level)
    return levels


def test_frauds_that_follow_their_legitimate_rows_restore_the_level():
    assert 0.7 < send_legitimate_rows_first()[1] < 1.5


def test_legitimate_rows_that_precede_their_frauds_keep_the_level():
    assert send_legitimate_rows_first()[0] > 0.7


@pytest.mark.parametrize("row_count", [20_000, 60_000, 100_000])
def test_refit_before_the_frauds_keeps_the_level(row_count):
    rows = create_history(row_count, NOW_S, seed=7)
    member = (
        Member()
        .send_rows(ROWS)
        .send_rows(rows.select_rows(rows.labels == 0), arrival_s=NOW_S + row_count)
    )
    assert member.measure_quality().level > 0.7
