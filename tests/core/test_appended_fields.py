"""A learner that gains fields continues as if it had always had them, with missing values."""

from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.config.model_changes import plan_change
from meshwell.core import Outcome
from meshwell.core.field_plan import plan_fields
from meshwell.features import BENCHMARK_FEATURES, Field, LabelCode
from meshwell.features.schema import compute_missing_indexes
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.operations.forget import erase_stored_rows
from meshwell.privacy import row_buffer
from meshwell.storage import LocalFileSystem, transaction_store
from meshwell.storage.records import RecordError
from tests.core.network import GENESIS_TIME_S, Network
from tests.core.test_stored_backlog import store_backlog_as_version_5

NEW_FIELDS = Field(("channel",), 5), Field(("terminal",), 7)
FOUNDING_COUNT = len(BENCHMARK_FEATURES.field_sizes)


class GrowingNetwork(Network):
    """Member 0 of two records the rows that it sums, before any value is replaced."""

    def __init__(self, directory):
        self.summed_rows = []
        super().__init__(directory, 2, has_transactions=False)
        self.run_rounds(100)

    def start_learner(self, slot, **settings):
        learner = super().start_learner(slot, delay_s=40.0, **settings)
        if slot == 0:
            sum_rows = learner._gate._sum_rows = Mock(wraps=learner._gate._sum_rows)
            self.summed_rows.append(sum_rows.call_args_list)
        return learner

    def append_field(self, field):
        spec = self.alliance.features
        features = replace(spec, fields=(*spec.fields, field))
        self.alliance = replace(
            self.alliance, **plan_change(self.alliance, GENESIS_TIME_S, features, None)
        )

    def create_wide_rows(self, ids, label):
        """Each id has fixed values, and the first parameter of each appended field."""
        rows, sizes = (
            self.create_rows(ids, label=label),
            np.array(self.alliance.features.field_sizes),
        )
        offsets = np.outer(ids, np.arange(len(sizes)) < FOUNDING_COUNT) % sizes
        rows.indexes = (sizes.cumsum() - sizes + offsets).astype(np.uint16)
        rows.indexes *= label != LabelCode.FRAUD_REPORT
        return rows

    def stop_learner(self, slot):
        self.learners[slot].stop_sharing()
        self.execute_writes(slot)


def list_expected_indexes(network, ids, field_count):
    indexes = network.create_wide_rows(ids, 0).indexes
    indexes[:, field_count:] = compute_missing_indexes(network.alliance.features)[field_count - 1 :]
    return indexes.tolist()


@pytest.mark.parametrize("flush_row_count", [50, 10**6], ids=["segments", "memory"])
@pytest.mark.parametrize("stop", ["clean", "crash", "crash without a checkpoint"])
def test_every_stored_row_is_shared_once_with_its_report(tmp_path, flush_row_count, stop):
    with (
        patch.multiple(transaction_store, FLUSH_ROW_COUNT=flush_row_count, FAN_IN=3),
        patch.multiple(row_buffer, FLUSH_ROW_COUNT=flush_row_count),
    ):
        network, id_lists = GrowingNetwork(tmp_path), np.arange(1, 1_801).reshape(3, -1)
        for ids, field in zip(id_lists, (*NEW_FIELDS, None), strict=True):
            for part in ids.reshape(2, -1):
                network.send_rows(network.create_wide_rows(part, LabelCode.TRANSACTION))
                network.run_rounds(2)
            network.send_rows(network.create_wide_rows(ids[:9], LabelCode.TRANSACTION))
            if field is None:
                break
            if stop == "clean":
                network.stop_learner(0)
            network.append_field(field)
            learner = network.restart_learner(0)
            if stop == "crash without a checkpoint":
                learner._writes._is_checkpoint_due = False
            network.run_rounds(10)
        network.stop_learner(0)
        network.kill_learner(0)
        erased_ids, features = np.array([2, 602], np.uint64), network.alliance.features
        arguments = tmp_path / "0/data", features, erased_ids, erased_ids[:0], None
        assert erase_stored_rows(LocalFileSystem(), *arguments).found_transaction_count == 2
        network.start_learner(0)
        network.run_rounds(20)
        reported_ids = id_lists[:, ::40]
        network.send_rows(network.create_wide_rows(reported_ids.ravel(), LabelCode.FRAUD_REPORT))
        network.run_rounds(400)
    status = network.learners[0].get_status()
    assert (status.transaction_count, status.fraud_report_count) == (1_800, reported_ids.size)
    assert len(network.shared_rows) == len(set(network.shared_rows)) == 1_798 + reported_ids.size
    expected = [
        row
        for lists in (id_lists, reported_ids)
        for index, ids in enumerate(lists)
        for row in list_expected_indexes(
            network, np.setdiff1d(ids, erased_ids.astype(int)), FOUNDING_COUNT + index
        )
    ]
    summed = [
        row for x in network.summed_rows for call in x for row in call.args[1]["indexes"].tolist()
    ]
    assert sorted(summed) == sorted(expected)


@pytest.mark.parametrize("are_labels_random", [True, False])
def test_scores_spend_and_retries_continue(tmp_path, are_labels_random):
    network = GrowingNetwork(tmp_path)
    rows = network.create_wide_rows(range(1, 3_001), 0)
    random_labels = np.random.default_rng(0).random(3_000) < 0.04
    rows.labels[:] = random_labels if are_labels_random else np.arange(3_000) % 25 == 0
    network.send_rows(rows)
    network.run_rounds(215)
    network.stop_learner(0)
    old = network.restart_learner(0)
    old_scores, old_status = (
        [old.score_rows(rows.indexes, x) for x in (True, False)],
        old.get_status(),
    )
    old_windows = old._gate._mechanism._sums.copy()
    network.append_field(NEW_FIELDS[0])
    learner, wide_rows = network.restart_learner(0), rows.select_rows(slice(None))
    wide_rows.indexes = network.create_wide_rows(range(1, 3_001), 0).indexes
    assert np.array_equal(learner.score_rows(wide_rows.indexes, True), old_scores[0])
    padded_indexes = np.array(list_expected_indexes(network, range(1, 3_001), FOUNDING_COUNT))
    scores, padded_scores = (
        learner.score_rows(indexes, False) for indexes in (wide_rows.indexes, padded_indexes)
    )
    assert scores == pytest.approx(padded_scores, rel=0.02)
    for local_scores in scores, padded_scores:
        assert local_scores == pytest.approx(old_scores[1], rel=0.02)
    assert learner.get_status().epsilon_spent == old_status.epsilon_spent > 0
    assert old_windows[:-1].any()
    assert np.array_equal(np.delete(learner._gate._mechanism._sums, np.s_[-6:-1], 0), old_windows)
    assert network.submit_batch(0, 0, wide_rows).outcome is Outcome.DUPLICATE
    result = network.submit_batch(0, 1, wide_rows)
    assert (result.duplicate_row_count, result.changed_row_count) == (3_000, 0)
    wide_rows.indexes[0, 1] += 1
    assert network.submit_batch(0, 0, wide_rows).outcome is not Outcome.DUPLICATE


def plan_appended_field(alliance, append_delay_count, delay_count, is_trained, is_late=True):
    """Return whether reports lack the field, and whether it keeps its weights.

    The counts are in founding label delays after the field's start.
    """
    state = Mock(intercept_index=is_late, weights=np.full(alliance.features.parameter_count, 0.0))
    state.weights[-2] = is_trained
    append_times_s = {"channel": GENESIS_TIME_S + append_delay_count * compute_delay_s(alliance)}
    time_s = GENESIS_TIME_S + delay_count * compute_delay_s(alliance)
    plan = plan_fields(alliance, alliance.features, (), append_times_s, time_s, state)
    [field], [(_, source)] = plan.withheld_fields, plan.untrained
    return field.is_whole or field.is_immature, source is not None


def compute_delay_s(alliance):
    schedule = alliance.schedule
    return schedule.label_delay_cycles * CYCLE_ROUND_COUNT * schedule.round_interval_s


@pytest.mark.parametrize(
    ("append_delay_count", "delay_count", "is_withheld", "has_weights"),
    [
        (-1, -0.5, True, False),
        (-1, 1, True, False),
        (-1, 2.5, False, True),
        (1, 2, True, False),
        (9, 10, True, True),
    ],
)
def test_learner_that_gains_a_field_late_keeps_its_shared_weights(
    tmp_path, append_delay_count, delay_count, is_withheld, has_weights
):
    network = GrowingNetwork(tmp_path)
    network.append_field(NEW_FIELDS[0])
    arguments = network.alliance, append_delay_count, delay_count
    assert plan_appended_field(*arguments, is_trained=False) == (is_withheld, has_weights)
    assert plan_appended_field(*arguments, is_trained=True) == (is_withheld, True)
    assert plan_appended_field(*arguments, is_trained=False, is_late=False) == (
        is_withheld,
        delay_count > 0,
    )


@pytest.mark.parametrize(
    ("start_count", "factor", "mature_count"),
    [(4, 10, 3), (2, 10, 30), (2, 0.1, 2), (2, 0.8, 2.4), (-1, 10, 30)],
)
def test_no_label_delay_erases_a_trained_field(tmp_path, start_count, factor, mature_count):
    network = GrowingNetwork(tmp_path)
    network.append_field(NEW_FIELDS[0])
    alliance, delay_s = network.alliance, compute_delay_s(network.alliance)
    settings = plan_change(alliance, GENESIS_TIME_S + start_count * delay_s, None, factor * delay_s)
    for count in np.arange(0.05, 35, 0.5):
        result = plan_appended_field(replace(alliance, **settings), 0, count, is_trained=True)
        assert result == (count < mature_count, True)


def test_transactions_and_reports_lack_a_field_for_three_delays_after_the_start(tmp_path):
    network = GrowingNetwork(tmp_path)
    network.stop_learner(0)
    network.kill_learner(0)
    network.append_field(NEW_FIELDS[0])
    alliance = network.alliance
    network.alliance = replace(alliance, **plan_change(alliance, GENESIS_TIME_S, None, 40.0))
    network.run_rounds(700)  # The downtime does not count.
    mechanism = network.start_learner(0)._gate._mechanism
    add_rows = mechanism.add_rows = Mock(wraps=mechanism.add_rows)
    missing_index = compute_missing_indexes(network.alliance.features)[-1]
    first_index = BENCHMARK_FEATURES.parameter_count
    for first_id, late_index in (1, missing_index), (101, first_index):
        network.run_rounds(100)
        add_rows.reset_mock()
        ids = np.arange(first_id, first_id + 100)
        network.send_rows(network.create_wide_rows(ids[:50], LabelCode.LEGITIMATE))
        network.send_rows(network.create_wide_rows(ids[50:], LabelCode.TRANSACTION))
        network.send_rows(network.create_wide_rows(ids[90:], LabelCode.FRAUD_REPORT))
        network.run_rounds(400)
        pairs = {
            (min(label, LabelCode.FRAUD_REPORT), index)
            for _, indexes, labels in (call.args for call in add_rows.call_args_list)
            for label, index in zip(labels.tolist(), indexes[:, -1].tolist(), strict=True)
        }
        assert pairs == {(0, first_index), (2, late_index), (3, late_index)}


def test_version_without_a_stored_field_is_refused(tmp_path):
    network = GrowingNetwork(tmp_path)
    founding_version = network.alliance
    network.append_field(NEW_FIELDS[0])
    network.restart_learner(0)
    network.run_rounds(5)
    network.alliance = founding_version
    with pytest.raises(RecordError, match="feature_spec_hash"):
        network.restart_learner(0)


@pytest.mark.parametrize("is_version_5", [False, True])
def test_stored_backlog_is_shared_once(tmp_path, is_version_5):
    network = GrowingNetwork(tmp_path)
    network.kill_learner(1)
    rows = network.create_wide_rows(ids := range(1, 101), 0)
    rows.event_times += np.arange(100) * 0.3
    network.send_rows(rows)
    network.run_rounds(360)
    if is_version_5:
        store_backlog_as_version_5(network)
    network.stop_learner(0)
    assert (network.shared_rows, network.learners[0].get_status().waiting_row_count) == ([], 100)
    network.append_field(NEW_FIELDS[0])
    network.restart_learner(0)
    network.start_learner(1)
    network.run_rounds(500)
    summed = [row for call in network.summed_rows[-1] for row in call.args[1]["indexes"].tolist()]
    assert summed == list_expected_indexes(network, ids, FOUNDING_COUNT)
