"""Slow reports leave the busy parameters' sums, without a bias and within the norm bound."""

import numpy as np
import pytest

from meshwell.features import EncodedBatch, LabelCode
from meshwell.privacy import RowWeighting, report_ages
from meshwell.privacy.mechanism import AGE_GAIN, StoredWindows
from meshwell.privacy.report_ages import QUICK_REPORT, SLOW_REPORT, classify_reports, compute_cuts
from tests.core.network import Network
from tests.core.test_sharing import list_shared_ids, skip_time
from tests.privacy import test_mechanism
from tests.privacy.test_mechanism import ALL_GROUPS, ALL_INDEXES, close_windows

DAY_S, RARE_INDEX, BUSY_INDEX = 86_400, 1, 2
TRANSACTION, REPORT = LabelCode.TRANSACTION, LabelCode.FRAUD_REPORT


def create_mechanism(counts, **options):
    mechanism = test_mechanism.create_mechanism(**options)
    mechanism.load_windows(StoredWindows(report_counts=counts))
    mechanism.delay_fraud_count = 10
    return mechanism


def get_counts(mechanism):
    return mechanism._report_counts.copy()


def sum_gradients(counts, row_counts, log_report_share=0):
    """Return the gradients of the rare parameter, the busy one and the intercept, per fraud."""
    mechanism = create_mechanism(counts, sizes=(1, 2))
    weights, log_exposures = np.float32([[0, 0, 0, np.log(0.01 / 0.99)], [0, -15, 0, 5]])
    weights[-1] += log_report_share
    log_exposures[-1] += log_report_share
    weighting = RowWeighting(
        weights, *np.ones((2, 4), np.float32), np.zeros(4, bool), log_exposures
    )
    labels = np.uint8(list(row_counts)).repeat(list(row_counts.values()))
    for index in RARE_INDEX, BUSY_INDEX:
        mechanism.add_rows(weighting, np.tile(np.uint16([0, index]), (len(labels), 1)), labels)
    return close_windows(mechanism, np.arange(1, 4))[0] / [1, 1, 2] / np.sqrt(0.92**2 * 31 / 64)


@pytest.mark.parametrize("report_count", [0, 150, 10_000])
@pytest.mark.parametrize("quick_count", [0, 3, 8, 20])
def test_right_model_has_no_gradient_at_any_share_of_quick_reports(quick_count, report_count):
    counts = report_count * quick_count / 20, report_count * (1 - quick_count / 20)
    live_rows = {TRANSACTION: 2_000, QUICK_REPORT: quick_count, SLOW_REPORT: 20 - quick_count}
    for rows in live_rows, {TRANSACTION: 2_000, REPORT: 20}:
        assert sum_gradients(counts, rows) == pytest.approx([0, 0, 0], abs=1e-4)


@pytest.mark.parametrize(
    ("counts", "label", "expected"),
    [
        ((400, 600), SLOW_REPORT, [-1, 0, 0]),
        ((400, 600), QUICK_REPORT, [-1, -1, -1]),
        ((40, 60), SLOW_REPORT, [-1, -1, -1]),  # The share is too uncertain.
        ((500, 9_500), SLOW_REPORT, [-1, -1, -1]),  # The declared delay is far too short.
    ],
)
@pytest.mark.parametrize("log_report_share", [0, -5], ids=["weekday", "weekend"])
def test_slow_report_enters_only_the_sums_that_lack_frauds(
    counts, label, expected, log_report_share
):
    assert sum_gradients(counts, {label: 1}, log_report_share) == pytest.approx(expected, abs=1e-6)


@pytest.mark.parametrize(("deviation", "log_snr"), [(60, 15), (1, 6)])
def test_no_report_is_cut_with_much_noise_or_in_a_small_alliance(deviation, log_snr):
    assert not compute_cuts(np.array([400.0, 600]), deviation, log_snr)[0].any()


@pytest.mark.parametrize("label", [REPORT, QUICK_REPORT, SLOW_REPORT])
def test_transaction_and_report_have_a_norm_of_at_most_one_with_the_counts(label):
    rng, norms = np.random.default_rng(0), []
    for _ in range(300):
        counts = rng.choice([0, 1], p=[0.2, 0.8]) * rng.normal(500, 1_000, 2)
        mechanism, outputs = create_mechanism(tuple(counts)), []
        for code in TRANSACTION, label:
            weighting = test_mechanism.create_weighting(rng, extreme_share=rng.choice([0, 0.1, 1]))
            values = [*test_mechanism.EXTREME_VALUES, *rng.normal(0, 10, 20)]
            weighting.log_exposures[:] = rng.choice(values, len(ALL_INDEXES))
            weighting.curvature_gains.fill(np.inf)
            mechanism.add_rows(weighting, test_mechanism.create_rows(rng, 1)[0], np.uint8([code]))
            outputs += close_windows(mechanism), mechanism.close_groups(ALL_GROUPS)
        for _ in range(2):
            expected_counts = report_ages.COUNT_RETENTION * get_counts(mechanism)
            mechanism.close_report_counts()
            outputs.append(AGE_GAIN * (get_counts(mechanism) - expected_counts))
        norms.append(np.linalg.norm(np.concatenate(outputs, axis=None)))
    assert 0.98 < np.max(norms) <= 1


def test_counts_have_the_mechanisms_noise_and_do_not_survive_a_resume():
    mechanism, outputs = create_mechanism((0, 0), noise_multiplier=1.5), []
    weighting = test_mechanism.create_weighting(rng := np.random.default_rng(0))
    rows = test_mechanism.create_rows(rng, 50)[0], np.full(50, QUICK_REPORT, np.uint8)
    for _ in range(1_000):
        mechanism.load_windows(StoredWindows())
        mechanism.add_rows(weighting, *rows)
        mechanism.retain_windows(0.0)
        mechanism.close_report_counts()
        outputs.append(AGE_GAIN * get_counts(mechanism))
    assert (np.mean(outputs), np.std(outputs)) == pytest.approx((0, 1.5), abs=0.1)


def test_only_a_live_report_of_a_dated_transaction_has_an_age():
    # The label, the days until `reported_at` and the transaction's time, and the expected code.
    cases = np.array(
        [
            (REPORT, -1, -5, QUICK_REPORT),
            (REPORT, -1, -7, SLOW_REPORT),
            (REPORT, -30, -31, REPORT),  # history
            (REPORT, np.nan, -1, REPORT),
            (REPORT, -1, np.nan, REPORT),
            (REPORT, -1, -200, REPORT),  # The store has the negated arrival of an undated one.
            (LabelCode.RETRACTION, -1, -5, LabelCode.RETRACTION),
        ]
    ).T
    times = (((100 + days) * DAY_S).tobytes() for days in (0 * cases[0], *cases[1:3]))
    codes = classify_reports(np.uint8(cases[0]).tobytes(), *times, 9 * DAY_S)
    assert list(codes) == cases[3].tolist()


def test_learner_counts_its_reports_by_age_and_keeps_the_counts_at_a_restart(tmp_path):
    network, ids = Network(tmp_path, 2), np.arange(1, 1_001)
    network.run_rounds(30)
    skip_time(network, 10 * DAY_S)
    rows = network.create_rows(ids, 0, REPORT)
    transaction_times = rows.event_times - DAY_S * np.where(ids <= 300, 1, 9)
    columns = rows.indexes, rows.labels, rows.id_hashes, rows.event_times, transaction_times
    network.send_rows(EncodedBatch(*columns))
    network.send_rows(network.create_rows(ids[-100:], 0, LabelCode.RETRACTION))
    network.run_rounds(60)
    assert list_shared_ids(network) == ids[:-100].tolist()
    assert {label for _, label in network.shared_rows} == {REPORT}
    counts = get_counts(mechanism := network.learners[0]._gate._mechanism)
    network.learners[0]._gate._count_period -= 1
    network.run_rounds(620)  # until a checkpoint
    expected = report_ages.COUNT_RETENTION * counts + [300, 600]
    assert get_counts(mechanism) == pytest.approx(expected, abs=40)
    restarted = network.restart_learner(0)._gate._mechanism
    assert get_counts(restarted).tolist() == get_counts(mechanism).tolist()
