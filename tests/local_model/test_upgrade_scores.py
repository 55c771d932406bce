"""After an upgrade, the scores are near those of a member that sent the same rows without one."""

import itertools

import msgspec
import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.local_model.sample import create_row_dtype
from tests.local_model.earlier_states import (
    FITTED_NAMES,
    PARTLY_LABELLED_NAMES,
    get_batches,
    load_states,
)
from tests.local_model.member import (
    NOW_S,
    PRIOR,
    TRUTH,
    Member,
    create_history,
    measure_logits,
    remove_labels,
    remove_times,
)
from tests.local_model.support import START_S, TERMINAL, change_code, create_prior, create_reports


def upgrade_member(release, names):
    """Release 0.2.0 stored no ids."""
    member = Member().send_rows(*get_batches("" if release == "0.2.0" else names))
    member.load_state(load_states()[release][names][0])
    return member.load_state(member.model.encode_state())


def check_quality(quality, expected, gain_share_tolerance=0.1):
    assert quality.level == pytest.approx(expected.level, rel=0.3)
    assert quality.gain_share > expected.gain_share - gain_share_tolerance


@pytest.mark.parametrize(
    ("release", "names"),
    [
        (release, names)
        for release, item in load_states().items()
        for names in item
        if "untimed-reports" not in names and "reviewed" not in names
    ],
)
def test_upgrade_keeps_the_scores(release, names):
    expected = measure_logits(np.frombuffer(load_states()[release][names][1], "<f2").astype(float))
    check_quality(upgrade_member(release, names).measure_quality(), expected, 0.05)


@pytest.mark.parametrize(
    ("release", "names"),
    [
        ("0.2.0", "labelled"),
        ("0.3.0", "labelled"),
        *itertools.product(["0.4.0 fitted", "0.5.0 fitted"], FITTED_NAMES),
    ],
)
def test_upgrade_keeps_each_score(release, names):
    expected = np.frombuffer(load_states()[release][names][1], "<f2")
    errors = abs(upgrade_member(release, names).compute_logits() - expected)
    assert np.quantile(errors, 0.99) < 0.05


@pytest.mark.parametrize("release", ["0.4.0 fitted", "0.5.0 fitted"])
def test_new_rows_replace_the_earlier_fit_gradually(release):
    members = upgrade_member(release, "labelled"), Member().send_rows(*get_batches("labelled"))
    rows, differences = create_history(30_000, NOW_S, seed=3), []
    for start in range(0, rows.row_count, 5_000):
        batch = rows.select_rows(slice(start, start + 5_000))
        logits = [x.send_rows(batch, arrival_s=NOW_S + 30_000).compute_logits() for x in members]
        differences.append(np.std(logits[0] - logits[1]))
    assert differences[0] > differences[2] > 0.001 > differences[-1]
    assert msgspec.msgpack.decode(members[0].model.encode_state())["carried"] is None


@pytest.mark.parametrize("names", PARTLY_LABELLED_NAMES[:2])
def test_labels_for_reviewed_rows_count_as_without_an_upgrade(names):
    expected = Member().send_rows(*get_batches(names)).measure_quality()
    check_quality(upgrade_member("0.4.0", names).measure_quality(), expected)


@pytest.mark.parametrize("names", PARTLY_LABELLED_NAMES)
def test_labels_for_some_rows_count_as_without_an_upgrade_after_a_resend(names):
    expected = Member().send_rows(*get_batches(names)).measure_quality()
    member = upgrade_member("0.4.0", names).send_rows(*get_batches(names))
    check_quality(member.measure_quality(), expected)


@pytest.mark.parametrize(
    ("release", "names", "later_names"),
    [
        ("0.2.0", "", "labelled"),
        ("0.2.0", "first-labelled", "labelled"),
        ("0.2.0", "provisional", "labelled"),
        ("0.3.0", "", "labelled"),
        ("0.3.0", "first-labelled", "labelled"),
        ("0.3.0", "provisional", "corrections labelled"),
        ("0.3.0", "transactions", "reports transactions"),
        ("0.3.0", "transactions", "transactions reports transactions"),
        ("0.3.0", "untimed-transactions", "untimed-reports untimed-transactions"),
        ("0.3.0", "transactions older-reports", "newer-reports transactions older-reports"),
        ("0.3.0", "transactions even-reports", "odd-reports transactions even-reports"),
        ("0.3.0", "transactions older-reports", "newer-reports transactions"),
        ("0.3.0", "transactions even-reports", "odd-reports transactions"),
        ("0.3.0", "transactions reports", "transactions reports"),
        ("0.3.0", "reports false-reports", "retractions transactions reports"),
        ("0.4.0", "transactions", "reports transactions"),
        ("0.4.0", "untimed-transactions", "untimed-reports untimed-transactions"),
        ("0.4.0", "transactions first-reports", "transactions reports"),
        ("0.4.0", "transactions reports", "transactions reports"),
        ("0.4.0", "transactions older-untimed-reports", "newer-untimed-reports"),
        ("0.4.0", "provisional", "labelled"),
    ],
)
def test_later_rows_act_as_without_the_upgrade(release, names, later_names):
    member = upgrade_member(release, names)
    for batch in get_batches(later_names):
        member.send_rows(batch)
    expected = Member().send_rows(*get_batches(f"{names} {later_names}"))
    check_quality(member.measure_quality(), expected.measure_quality())


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_corrected_labels_of_lost_rows_raise_the_level_to_the_fraud_rate(release):
    member = upgrade_member(release, "provisional")
    expected = member.measure_quality()._replace(level=1)
    check_quality(member.send_rows(*get_batches("corrections")).measure_quality(), expected, 0)


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize("name", ["reports", "untimed-reports", "labels"])
@pytest.mark.parametrize("lag_s", [0, 500])
def test_frauds_that_are_resent_without_their_transactions_keep_the_model(release, name, lag_s):
    member, (rows,) = upgrade_member(release, "labelled"), get_batches("labelled")
    member.send_rows(create_history(1_000, NOW_S - lag_s, seed=3), arrival_s=NOW_S + 1_000)
    expected = member.measure_quality()
    frauds = [rows.select_rows(rows.labels == 1)] if name == "labels" else get_batches(name)
    member.send_rows(*frauds, arrival_s=NOW_S + 1_000)
    check_quality(member.measure_quality(), expected, 0.05)


def test_transactions_that_are_resent_after_their_ids_expired_count_once():
    member = upgrade_member("0.3.0", "transactions")
    member.id_flags.clear()
    quality = member.send_rows(*get_batches("transactions reports")).measure_quality()
    check_quality(
        quality, Member().send_rows(*get_batches("transactions reports")).measure_quality()
    )


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.4.0 fitted", "0.5.0 fitted"])
def test_retractions_clear_a_terminal_that_was_reported_before_the_upgrade(release):
    member = upgrade_member(release, "transactions reports false-reports")
    assert member.measure_terminal_factor() > 20
    assert member.send_rows(*get_batches("retractions transactions")).measure_terminal_factor() < 2


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_reports_of_earlier_rows_wait_and_then_count_as_without_the_upgrade(release):
    member, reports = upgrade_member(release, "labelled"), get_batches("false-reports")
    expected = member.measure_quality()
    check_quality(member.send_rows(*reports).measure_quality(), expected, 0.01)
    assert member.join.unmatched_id_count == reports[0].row_count
    assert member.send_rows(*get_batches("labelled")).measure_terminal_factor() > 20
    expected = Member().send_rows(*get_batches("labelled false-reports")).measure_quality()
    check_quality(member.measure_quality(), expected, 0.01)


@pytest.mark.parametrize("is_new", [True, False])
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_frauds_raise_a_terminal_after_the_upgrade(release, is_new):
    member, rows = upgrade_member(release, "labelled"), create_history(5_000, NOW_S, seed=3)
    expected = member.measure_quality()
    if is_new:
        rows.indexes[::40, -1], rows.labels[::40] = TERMINAL, 1
    later_batches = get_batches("" if is_new else "false-reports labelled")
    member.send_rows(rows, *later_batches, arrival_s=NOW_S + 5_000)
    assert member.measure_terminal_factor() > 20
    check_quality(member.measure_quality(), expected)


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
@pytest.mark.parametrize("new_row_count", [0, 5_000])
@pytest.mark.parametrize("snapshot", [PRIOR, TRUTH], ids=["prior", "truth"])
def test_scores_follow_what_only_the_snapshot_has_learned(release, new_row_count, snapshot):
    member = upgrade_member(release, "labelled")
    if new_row_count:
        member.send_rows(create_history(new_row_count, NOW_S, seed=3), arrival_s=NOW_S + 5_000)
    expected = member.measure_quality()
    member.snapshot = snapshot.copy()
    member.snapshot[TERMINAL] += 5
    assert member.send_rows().measure_terminal_factor() > 15
    check_quality(member.measure_quality(), expected, 0.01)


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_scores_do_not_rise_when_the_snapshot_learns_what_they_knew(release):
    member = upgrade_member(release, "transactions reports false-reports")
    expected, member.snapshot = member.measure_terminal_factor(), PRIOR.copy()
    member.snapshot[TERMINAL] += 3
    assert member.measure_terminal_factor() == pytest.approx(expected, rel=0.1)
    assert member.send_rows().measure_terminal_factor() == pytest.approx(expected, rel=0.1)


def upgrade_after_retractions(release):
    member = Member().send_rows(*get_batches("transactions reports false-reports retractions"))
    return member.load_state(load_states()[release]["transactions reports"][0])


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize("change_times", [remove_times, lambda rows: rows])
@pytest.mark.parametrize("code", [LabelCode.FRAUD, LabelCode.FRAUD_REPORT])
def test_lost_retractions_survive_restarts_and_repeated_resends(code, change_times, release):
    member, (false_reports,) = upgrade_after_retractions(release), get_batches("false-reports")
    for _ in range(2):
        member.send_rows(change_times(change_code(false_reports, code)))
        member.send_rows(*get_batches("transactions reports"))
        assert member.load_state(member.model.encode_state()).measure_terminal_factor() < 2


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_reports_from_after_the_upgrade_reverse_lost_retractions(release):
    member, (false_reports,) = upgrade_after_retractions(release), get_batches("false-reports")
    delays = NOW_S + 10 - false_reports.transaction_times
    member.load_state(member.model.encode_state(), NOW_S + 20)
    member.send_rows(change_code(false_reports, LabelCode.FRAUD_REPORT, delays), false_reports)
    assert member.send_rows(*get_batches("transactions reports")).measure_terminal_factor() > 20


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_resent_retractions_let_later_reports_from_before_the_upgrade_stand(order):
    member, batches = upgrade_after_retractions("0.3.0"), get_batches("false-reports retractions")
    batches.append(change_code(batches[0], LabelCode.FRAUD_REPORT, 950))
    member.send_rows(*get_batches("transactions reports"))
    for index in order:
        member.send_rows(batches[index])
    assert member.measure_terminal_factor() > 20


def test_resent_reports_do_not_undo_retractions_from_before_the_upgrade():
    member = Member().send_rows(*get_batches("transactions reports false-reports retractions"))
    member.load_state(load_states()["0.3.0"]["transactions reports"][0])
    member.send_rows(*get_batches("transactions reports false-reports"))
    assert member.measure_terminal_factor() < 2


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_old_rows_that_are_no_resend_keep_the_inherited_weights(release, has_reports):
    member = upgrade_member(release, "labelled")
    rows = create_history(start_s=START_S - 120_000, seed=3)
    member.send_rows(*([remove_labels(rows), create_reports(rows, 600)] if has_reports else [rows]))
    assert member.load_state(member.model.encode_state()).model.is_history_incomplete


def test_resent_frauds_count_once_although_their_ids_are_unknown():
    names = "transactions reports false-reports"
    member = Member().load_state(load_states()["0.3.0"][names][0]).resend_rows(*get_batches(names))
    expected = upgrade_member("0.3.0", names).send_rows(*get_batches(names))
    assert member.measure_terminal_factor() < 1.2 * expected.measure_terminal_factor()


@pytest.mark.parametrize("has_times", [True, False])
def test_reports_of_lost_transactions_do_not_count_against_the_few_that_are_known(has_times):
    rows = create_history(seed=3).select_rows(np.arange(0, NOW_S - START_S - 1_000, 10, int))
    batches = [remove_labels(rows), create_reports(rows, 600), *get_batches("reports")]
    member = upgrade_member("0.4.0", "transactions")
    member.send_rows(*(batches if has_times else map(remove_times, batches)))
    assert member.measure_quality().level == pytest.approx(1, abs=0.4)


def test_new_rows_replace_an_inherited_model_that_is_saturated():
    state = msgspec.msgpack.decode(load_states()["0.4.0"]["labelled"][0])
    state["inherited"]["weights"] = create_prior(0.9).tobytes()
    member = Member().load_state(msgspec.msgpack.encode(state))
    member.send_rows(create_history(20_000, seed=3))
    assert member.measure_quality().level == pytest.approx(1, abs=0.4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 stored no row's last label")
def test_labels_of_0_clear_a_terminal_that_had_frauds_before_the_upgrade():
    (false_reports,) = get_batches("false-reports")
    member = Member().send_rows(change_code(false_reports, 1))
    member.load_state(load_states()["0.3.0"]["transactions reports false-reports"][0])
    assert member.send_rows(change_code(false_reports, 0)).measure_terminal_factor() < 2


@pytest.mark.parametrize("resolution_s", [3_600, 20_000, 86_400])
def test_upgrade_reorders_the_equal_times_of_version_3(resolution_s):
    rows = create_history(300_000, NOW_S - 300_000)
    rows.event_times[:] -= rows.event_times % resolution_s
    rows.transaction_times[:] = rows.event_times
    member = Member().send_rows(rows)
    expected, state = member.measure_quality(), msgspec.msgpack.decode(member.model.encode_state())
    sample = np.frombuffer(state["sample"], create_row_dtype(member.model.field_count))
    state |= {
        "version": 3,
        "sample": sample[np.lexsort((sample["key"], sample["time_s"]))].tobytes(),
    }
    check_quality(member.load_state(msgspec.msgpack.encode(state)).measure_quality(), expected)


def test_resent_rows_keep_the_state_bounded():
    member = upgrade_member("0.4.0", "labelled").send_rows(*get_batches("labelled"))
    expected = Member().send_rows(*get_batches("labelled"))
    assert len(member.model.encode_state()) < 1.2 * len(expected.model.encode_state())


def test_resent_retractions_do_not_count_as_missing_reports():
    rows, reports = get_batches("transactions reports")
    wrong = rows.select_rows(~np.isin(rows.id_hashes, reports.id_hashes)).select_rows(
        slice(0, None, 300)
    )
    batches = [
        rows,
        reports,
        change_code(wrong, LabelCode.FRAUD_REPORT, 600),
        change_code(wrong, LabelCode.RETRACTION, 900),
    ]
    member = Member().send_rows(*batches)
    expected = member.measure_quality()
    member.load_state(load_states()["0.3.0"]["transactions reports"][0])
    state = msgspec.msgpack.decode(member.model.encode_state())
    state["missing_report_count"] += 2 * wrong.row_count  # as release 0.3.0 counted them
    member.load_state(msgspec.msgpack.encode(state))
    check_quality(member.send_rows(*batches).measure_quality(), expected)
