"""The inputs of training rows, and the trees that result."""

import numpy as np
import pytest

from meshwell.features import RowKind
from meshwell.features.local_columns import list_local_columns
from meshwell.local_features import sampling, training
from tests.local_features import test_learner
from tests.local_features.histories import DAY_S
from tests.local_features.test_learner import (
    Member,
    assert_equal_terms,
    create_history,
    select_rows,
)

shrink_limits = test_learner.shrink_limits
COLUMNS = list_local_columns({"device_score": "number", "branch": "category"})


class InputsFoundError(Exception):
    """Ends a fit at its first use of the inputs."""


def compute_training_inputs(directory, columns):
    """Return the features from which a fit derives its bins, in the order of the rows' times."""
    member = Member(directory, local_columns=COLUMNS)
    member.send_rows(columns, RowKind.LABELLED)
    inputs, find_edges = [], training.find_edges

    def end_fit(*_):
        raise InputsFoundError

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(training, "find_edges", lambda x, y: inputs.append(x) or find_edges(x, y))
        patch.setattr(training, "fit_offsets", end_fit)
        with pytest.raises(InputsFoundError):
            member.model.update_model()
    return np.column_stack(inputs)


@pytest.mark.parametrize(("row_index", "omitted"), [(5_000, []), (9_000, []), (9_000, ["card_id"])])
def test_no_input_depends_on_its_own_label_or_on_a_later_row(tmp_path, row_index, omitted):
    columns, rng = create_history()[0], np.random.default_rng(row_index)
    has_gap = columns["event_time"] // DAY_S % 9 == 0
    columns = select_rows(columns, np.flatnonzero(~has_gap)[:12_000])
    indexes = np.arange(12_000)
    columns["event_time"] += indexes / 2**14  # No two are equal.
    columns["branch"] = rng.integers(40, size=12_000)
    for name in "card_id", "merchant_id", "branch", "is_fraud":  # over the limit of a cluster
        columns[name][row_index - 900 : row_index + 900 : 30] = 1
    columns = select_rows(columns, slice(None), omitted)
    is_later, end = indexes > row_index, row_index + 1
    shuffled = np.append(indexes[:end], rng.permutation(indexes[end:]))
    variants = {
        "own label": columns | {"is_fraud": columns["is_fraud"] ^ (indexes == row_index)},
        "later labels": columns | {"is_fraud": columns["is_fraud"] ^ is_later},
        "later values": select_rows(columns, shuffled) | {"event_time": columns["event_time"]},
        "no later rows": select_rows(columns, ~is_later),
    }
    expected = compute_training_inputs(tmp_path / "original", columns)[:end]
    for name, variant in variants.items():
        np.testing.assert_array_equal(
            compute_training_inputs(tmp_path / name, variant)[:end], expected, name
        )


@pytest.mark.parametrize("omitted", [[], ["card_id", "event_time"]])
def test_category_with_a_higher_rate_raises_the_term(tmp_path, omitted):
    member, rng = Member(tmp_path, local_columns=COLUMNS), np.random.default_rng(0)
    earlier, later = (
        x | {"branch": rng.integers(50, size=len(x["hour"]))} for x in create_history()
    )
    earlier["is_fraud"] = 1 * (
        rng.random(len(earlier["hour"])) < 0.01 + 0.1 * (earlier["branch"] < 5)
    )
    member.send_rows(select_rows(earlier, slice(None), omitted), RowKind.LABELLED)
    member.model.update_model()
    terms = member.score_rows(later, omitted)
    assert terms[later["branch"] < 5].mean() - terms[later["branch"] >= 5].mean() > 1.5


def test_bursts_of_unknown_cards_train_no_trees_on_a_random_value(tmp_path):
    """The rows of a burst share a value, which is no evidence about other bursts."""
    member, rng, (earlier, later) = Member(tmp_path), np.random.default_rng(0), create_history()
    earlier = select_rows(earlier, np.arange(24_000), ["card_id"])
    earlier["is_fraud"], earlier["device_score"] = np.zeros(24_000, int), rng.normal(size=24_000)
    for start in range(100, 24_000, 1_200):
        for name, values in earlier.items():
            if name not in ("transaction_id", "event_time", "merchant_id"):
                values[start : start + 15] = 1 if name == "is_fraud" else values[start]
    member.send_rows(earlier, RowKind.LABELLED)
    member.model.update_model()
    assert np.nan_to_num(member.score_rows(later, ["card_id"])).std() < 0.15


def test_equal_rows_give_equal_terms_at_any_timing(tmp_path):
    (earlier, later), members = create_history(), [Member(tmp_path / x) for x in "ab"]
    members[0].send_rows(earlier, RowKind.LABELLED)
    members[0].network.run_rounds(30)
    members[1].learner._logged.local_model.create_refit_task = lambda snapshot: None
    for rows in slice(None, 9_000), slice(3_000, None):
        members[1].send_rows(select_rows(earlier, rows), RowKind.LABELLED)
        members[1].network.run_rounds(30)
    members[1].write_checkpoint()
    members[1].restart_learner()
    assert [member.model.get_status().pending_row_count for member in members] == [0, 0]
    assert_equal_terms(*(member.score_rows(later) for member in members))


def test_copies_that_no_merge_has_removed_change_no_sample(tmp_path, monkeypatch):
    monkeypatch.setattr(sampling, "MAX_CONTROL_COUNT", 10_000)
    (earlier, later), members = create_history(), [Member(tmp_path / x) for x in "ab"]
    for copy_count, member in enumerate(members, 1):
        member.send_rows(earlier, RowKind.LABELLED)
        for _ in range(copy_count):
            member.send_rows(earlier, RowKind.LABELLED, test_learner.RESEND_PRODUCER_PREFIX)
        member.model.update_model()
    assert_equal_terms(*(member.score_rows(later) for member in members))


def test_parts_of_a_read_change_no_history_of_rows_with_two_cards(tmp_path, monkeypatch):
    member, (earlier, later), results = Member(tmp_path), create_history(), []
    member.send_rows(earlier, RowKind.LABELLED)
    copies = earlier | {"card_id": earlier["card_id"] + (earlier["transaction_id"] % 3 == 0)}
    member.send_rows(copies, RowKind.LABELLED, test_learner.RESEND_PRODUCER_PREFIX)
    for row_count in 1_000, 10**6:
        monkeypatch.setattr("meshwell.local_features.store.PART_ROW_COUNT", row_count)
        member.model.update_model()
        results.append(member.score_rows(later))
    assert_equal_terms(*results)


def test_ids_that_return_after_three_weeks_change_no_label(tmp_path):
    (earlier, later), results = create_history(), []
    periods = (earlier["event_time"] - earlier["event_time"][0]) // (21 * DAY_S)
    for ids in earlier["transaction_id"], np.arange(len(periods)) - periods.searchsorted(periods):
        member = Member(tmp_path / str(len(results)))
        for period in np.unique(periods):  # The id memory has expired, so each row is new.
            rows = select_rows(earlier | {"transaction_id": ids}, periods == period)
            batch, time_s = member.encode_rows(rows, RowKind.LABELLED), rows["event_time"][-1]
            local_rows = member.model.create_rows(batch, time_s)
            member.model.add_batch(batch, local_rows, 0, batch.labels, time_s)
        member.model.update_model()
        results.append((member.model.get_status().fitted_fraud_count, member.score_rows(later)))
    assert results[1][0] == results[0][0] == earlier["is_fraud"].sum()
    assert np.corrcoef(results[0][1], results[1][1])[0, 1] > 0.97


@pytest.mark.parametrize("kind", [RowKind.TRANSACTIONS, RowKind.LABELLED])
def test_statements_joined_to_copies_without_a_time_reach_the_resent_rows(tmp_path, kind):
    member, earlier = Member(tmp_path), create_history()[0]
    omitted = ["card_id", "event_time", "device_score"]
    member.send_rows(select_rows(earlier, slice(None), omitted), kind)
    member.send_rows(earlier, kind, test_learner.RESEND_PRODUCER_PREFIX)
    if kind == RowKind.TRANSACTIONS:
        member.send_reports(earlier)
    member.send_reports(select_rows(earlier, slice(None, None, 2)), is_retracted=True)
    member.write_checkpoint()
    member.restart_learner()
    member.model.update_model()
    assert member.model.get_status().fitted_fraud_count == earlier["is_fraud"][1::2].sum()
