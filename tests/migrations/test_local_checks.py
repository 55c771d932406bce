"""A migrated model says what it lacks, and gives no unsafe score until that is settled."""

import msgspec
import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.local_model import LocalModel
from meshwell.local_model.sample import LABELLED_FRAUD, RESTATED
from meshwell.migrations import migrate_local_model
from tests.local_model.earlier_states import PARTLY_LABELLED_NAMES, get_batches, load_states
from tests.local_model.member import (
    NOW_S,
    PRIOR,
    PROBES,
    TRUTH,
    Member,
    create_history,
    measure_logits,
    remove_labels,
)
from tests.local_model.support import SIZES, create_prior, create_reports
from tests.local_model.test_upgrade_scores import upgrade_member


def reload_as_version(member, version):
    state = msgspec.msgpack.decode(member.model.encode_state())
    if version == 3:
        member.model._sample["flags"] &= RESTATED | LABELLED_FRAUD
        state = msgspec.msgpack.decode(member.model.encode_state())
        del state["upgrade_time_s"]
    return member.load_state(msgspec.msgpack.encode(state | {"version": version}))


@pytest.mark.parametrize(
    ("release", "names"),
    [
        ("0.2.0", "labelled"),
        ("0.3.0", "labelled"),
        ("0.3.0", "transactions reports"),
        *(("0.4.0", names) for names in ["labelled", *PARTLY_LABELLED_NAMES]),
    ],
)
@pytest.mark.parametrize("is_declared", [False, True])
def test_history_is_incomplete_until_it_is_resent(release, names, is_declared):
    """Release 0.2.0 stored no ids, so an undeclared resend of its rows counts as new rows."""
    member = upgrade_member(release, names)
    member.send_rows(*(rows.select_rows(slice(100)) for rows in get_batches(names)))
    assert member.load_state(member.model.encode_state()).model.is_history_incomplete
    (member.resend_rows if is_declared else member.send_rows)(*get_batches(names))
    expected = release == "0.2.0" and not is_declared
    assert member.model.is_history_incomplete == expected
    assert member.load_state(member.model.encode_state()).model.is_history_incomplete == expected


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize("names", ["labelled", "transactions reports", "transactions"])
def test_history_that_was_stored_whole_is_complete(version, names):
    member = reload_as_version(Member().send_rows(*get_batches(names)), version)
    assert not member.model.is_history_incomplete


@pytest.mark.parametrize("names", ["labelled", "transactions reports", *PARTLY_LABELLED_NAMES])
def test_state_of_version_4_keeps_its_rows_exactly(names):
    member = Member().send_rows(*get_batches(names))
    expected = member.load_state(member.model.encode_state()).compute_logits()
    member = reload_as_version(member, 4).remove_carried_weights()
    assert np.array_equal(member.compute_logits(), expected)


@pytest.mark.parametrize("names", PARTLY_LABELLED_NAMES[:2])
@pytest.mark.parametrize("snapshot", [create_prior(0.0003), TRUTH], ids=["low", "truth"])
@pytest.mark.parametrize("resent_names", ["", "reviewed", "reviewed transactions"])
def test_reviewed_labels_never_inflate_the_scores(names, snapshot, resent_names):
    member = upgrade_member("0.4.0", names)
    member.snapshot = snapshot
    for batch in [None, *get_batches(resent_names)]:
        member.send_rows(*filter(None, [batch]))
        assert 0.4 < member.measure_quality().level < 1.5


@pytest.mark.parametrize("interval", [2, 10])
def test_labels_of_a_sample_of_the_rows_keep_their_level(interval):
    (rows,) = get_batches("labelled")
    is_labelled = np.arange(rows.row_count) % interval == 0
    batches = rows.select_rows(is_labelled), remove_labels(rows.select_rows(~is_labelled))
    member = Member(TRUTH).send_rows(*batches)
    expected = member.measure_quality().level
    assert reload_as_version(member, 3).measure_quality().level == pytest.approx(expected, rel=0.2)


def test_reports_of_a_retired_value_need_their_transactions():
    rows = create_history()
    rows.indexes[rows.row_count // 2 :, 1] = rows.indexes[rows.row_count // 2 :, 1].clip(2)
    frauds = slice(rows.row_count // 2, None, 400)
    rows.indexes[frauds, 1] = rows.labels[frauds] = 1
    transactions, reports = remove_labels(rows), create_reports(rows, 600)
    member = reload_as_version(Member().send_rows(transactions, reports), 3)
    assert member.send_rows(reports).model.is_history_incomplete
    assert not member.send_rows(transactions).model.is_history_incomplete


def test_reports_in_the_batch_log_of_version_2_need_their_dates():
    state = migrate_local_model(load_states()["0.3.0"][""][0], PRIOR, SIZES, NOW_S)
    member, (transactions, reports) = Member(), get_batches("transactions reports")
    member.model = LocalModel(PRIOR, SIZES, 0.003, state)
    undated_reports = reports.select_rows(np.arange(reports.row_count))
    undated_reports.event_times[:] = np.nan
    assert (undated_reports.labels == LabelCode.FRAUD_REPORT).all()
    assert member.send_rows(transactions, undated_reports).model.is_history_incomplete
    assert member.send_rows(transactions).model.is_history_incomplete
    assert not member.send_rows(reports).model.is_history_incomplete


def load_version_1_model(snapshot, is_stale=False):
    data = load_states()["0.2.0"]["labelled"][0]
    state = migrate_local_model(data, snapshot, SIZES, NOW_S, is_stale)
    return LocalModel(
        snapshot, SIZES, 0.003, LocalModel(snapshot, SIZES, 0.003, state).encode_state()
    )


@pytest.mark.parametrize("snapshot", [PRIOR, TRUTH], ids=["prior", "truth"])
def test_snapshot_that_fits_the_own_rows_is_accepted(snapshot):
    # The stored weights are relative to the intercept, which must remain that of their training.
    snapshot = snapshot.copy()
    snapshot[1 : 1 + SIZES[1]] += snapshot[0] - PRIOR[0]
    snapshot[0] = PRIOR[0]
    assert not load_version_1_model(snapshot).is_snapshot_rejected


def test_diverged_snapshot_is_rejected_until_shared_rows_repair_it():
    (rows,) = get_batches("labelled")
    shares = np.bincount(rows.indexes[:, 1:].ravel(), minlength=len(PRIOR)) / rows.row_count
    errors = np.float32(4 * shares / (shares @ shares))  # 4 logits, at the frequent values only
    model = load_version_1_model(PRIOR + errors)
    level = measure_logits(model.compute_logits(PRIOR + errors, PROBES)).level
    assert level == pytest.approx(1, abs=0.4)
    for error_share, is_rejected in (1, True), (0.8, True), (0.1, False), (1, False):
        model.follow_snapshot(PRIOR + error_share * errors)
        assert model.is_snapshot_rejected == is_rejected


def test_stale_snapshot_is_rejected_until_it_changes():
    model = load_version_1_model(PRIOR, is_stale=True)
    model.follow_snapshot(PRIOR.copy())
    assert model.is_snapshot_rejected
    model.follow_snapshot(PRIOR + np.float32(0.01))
    assert not model.is_snapshot_rejected
