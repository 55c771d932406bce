"""Card history and local columns in a learner with a real store."""

import errno
import json
import shutil
import tracemalloc
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.core import WriteQueue, copy_rows
from meshwell.features import BENCHMARK_FEATURES, RowEncoder, RowKind
from meshwell.features.batch import RESEND_PRODUCER_PREFIX
from meshwell.features.local_columns import list_local_columns
from meshwell.local_features import card_index, history, model, training
from meshwell.native._encoder import compute_id_hash
from meshwell.node.status_warnings import list_warnings
from meshwell.storage import LocalFileSystem, transaction_store
from meshwell.storage.segments import SegmentDirectory
from meshwell_testbed.backtest.figures import compute_ranking_quality
from meshwell_testbed.backtest.member_model import finish_steps
from tests.core.network import GENESIS_TIME_S, Network
from tests.local_features.histories import DAY_S, START_S, generate_stolen_cards

DAY_COUNT, KEY = 60, bytes(range(32))
COLUMNS = list_local_columns({"device_score": "number"})
SPEC = replace(BENCHMARK_FEATURES, optional_columns=BENCHMARK_FEATURES.column_names)


@pytest.fixture(autouse=True)
def shrink_limits(monkeypatch):
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 4_000)
    monkeypatch.setattr("meshwell.local_features.store.PART_ROW_COUNT", 3_000)
    monkeypatch.setattr("meshwell.local_features.trees.MAX_TREE_COUNT", 20)


@cache
def create_history(card_count=500):
    """Return the rows of the first 55 days, and those of the last 5, which end before genesis."""
    columns = generate_stolen_cards(DAY_COUNT, card_count, seed=1, fraud_rate=0.02)
    is_later = columns["event_time"] >= START_S + 55 * DAY_S
    columns["event_time"] += GENESIS_TIME_S - START_S - DAY_COUNT * DAY_S
    columns["card_id"] += 4_000_123_400_000_000
    return select_rows(columns, ~is_later), select_rows(columns, is_later)


def select_rows(columns, rows, omitted=()):
    return {name: values[rows] for name, values in columns.items() if name not in omitted}


def assert_equal_terms(terms, expected):
    assert not np.isnan(expected).any()
    assert np.std(expected) > 0.1
    np.testing.assert_array_equal(terms, expected)


class Member:
    """Learner 0 of a network."""

    def __init__(self, directory, member_count=1, **settings):
        self.network = Network(directory, member_count, has_transactions=False)
        self.restart_learner(**settings)

    def restart_learner(self, local_columns=COLUMNS, card_key=KEY, **settings):
        self._encoder = RowEncoder(SPEC, local_columns=local_columns)
        self.learner = self.network.restart_learner(
            0, local_columns=local_columns, card_key=card_key, **settings
        )
        self.model = self.learner.local_features

    def encode_rows(self, columns, kind):
        body = json.dumps({name: values.tolist() for name, values in columns.items()}).encode()
        return finish_steps(self._encoder.encode_body(body, "application/json", kind))

    def send_rows(self, columns, kind=RowKind.TRANSACTIONS, producer_id="producer"):
        for start in range(0, len(columns["transaction_id"]), 5_000):
            omitted = ["is_fraud"] * (kind != RowKind.LABELLED)
            part = select_rows(columns, slice(start, start + 5_000), omitted)
            self.network.send_rows(self.encode_rows(part, kind), producer_id)

    def send_reports(self, columns, is_retracted=False):
        is_fraud = columns["is_fraud"] > 0
        reports = {
            "transaction_id": columns["transaction_id"][is_fraud],
            "reported_at": columns["event_time"][is_fraud] + DAY_S * (1 + is_retracted),
            "is_retracted": np.full(is_fraud.sum(), is_retracted),
        }
        self.send_rows(reports, RowKind.FRAUD_REPORTS)

    def load_history(self, columns):
        self.send_rows(columns)
        self.send_reports(columns)
        self.network.run_rounds(30)
        assert self.model.has_trees

    def score_rows(self, columns, omitted=()):
        batch = self.encode_rows(select_rows(columns, slice(None), omitted), None)
        return finish_steps(self.model.score_rows(batch, self.network.now.wall_s))

    def write_checkpoint(self):
        self.learner.request_checkpoint()
        self.network.execute_writes(0)

    def list_warnings(self):
        warnings = list_warnings(self.learner.get_status())
        return [item.message for item in warnings if item.subject == "local features"]


@pytest.fixture
def member(tmp_path):
    member = Member(tmp_path)
    member.load_history(create_history()[0])
    return member


def test_term_raises_average_precision(member):
    later = create_history()[1]
    scores = member.learner.score_rows(member.encode_rows(later, None).view_indexes(), False)
    base, full = (
        compute_ranking_quality(values, later["is_fraud"].astype(float), 0.01)[0]
        for values in (scores, scores * np.exp(member.score_rows(later)))
    )
    assert full > base + 0.15
    assert (scores * np.exp(member.score_rows(later))).clip(0, 1).mean() > 0.7 * scores.mean()
    assert member.list_warnings() == []


def test_releases_are_identical_with_and_without_local_features(tmp_path):
    earlier, later = create_history()
    outputs = []
    for settings in ({}, {"local_columns": (), "card_key": b""}):
        member = Member(tmp_path / str(len(outputs)), 3, **settings)
        member.network.run_rounds(30)
        member.send_rows(earlier, RowKind.LABELLED)
        member.network.run_rounds(30)
        assert member.model.has_trees == (not settings)
        live = later | {"event_time": np.full(len(later["hour"]), member.network.now.wall_s)}
        member.score_rows(live)
        member.send_rows(live, RowKind.LABELLED)
        member.network.run_rounds(100)
        assert len(member.network.shared_rows) == len(live["hour"])
        outputs.append((member.network.releases, member.learner.get_snapshot().parameters.tolist()))
    assert outputs[0] == outputs[1]


def test_order_and_resends_change_no_term(tmp_path, member):
    earlier, later = create_history()
    other, rng = Member(tmp_path / "other"), np.random.default_rng(0)
    order = rng.permutation(len(earlier["hour"]))
    other.send_reports(select_rows(earlier, order[:9_000]))  # They wait for their transactions.
    other.send_rows(select_rows(earlier, slice(None, -5_000, -1)))  # "live" rows before history
    other.network.run_rounds(30)
    other.send_rows(select_rows(earlier, order))
    other.restart_learner()
    other.send_reports(earlier)
    other.send_rows(select_rows(earlier, order[:3_000]))
    for item in member, other:
        item.model.update_model()
    assert_equal_terms(member.score_rows(later), other.score_rows(later))


def test_term_is_equal_before_and_after_ingest_and_in_any_batches(member, monkeypatch):
    later = create_history()[1]
    monkeypatch.setattr(model, "BULK_INTERVAL_S", np.inf)
    parts = [
        select_rows(later, slice(start, start + 90)) for start in range(0, len(later["hour"]), 90)
    ]
    before = np.concatenate([member.score_rows(part) for part in parts])
    assert not np.isnan(before).any()
    assert_equal_terms(member.score_rows(later), before)
    member.send_rows(select_rows(later, slice(None, 1_000)))
    assert_equal_terms(member.score_rows(later), before)
    member.send_rows(later)
    assert_equal_terms(member.score_rows(later, ["transaction_id"]), before)


@pytest.mark.parametrize("max_count", [300, 10**6])
def test_arriving_batch_gets_the_terms_of_a_request_and_leaves_no_row(
    member, monkeypatch, max_count
):
    later = create_history()[1]
    monkeypatch.setattr(model, "MAX_ARRIVAL_COUNT", max_count)
    batch = member.encode_rows(later, RowKind.LABELLED)
    steps = member.model.score_arrivals(batch, GENESIS_TIME_S, np.arange(batch.row_count))
    indexes, terms = finish_steps(steps)
    assert len(set(indexes.tolist())) == min(max_count, batch.row_count) > 100
    assert member.model.create_checkpoint()[0].scored_rows == b""
    assert_equal_terms(terms, member.score_rows(later)[indexes])


def test_scored_burst_counts_until_its_cards_feed_has_passed_it(member, monkeypatch):
    later = create_history()[1]
    monkeypatch.setattr(model, "BULK_INTERVAL_S", np.inf)
    burst = select_rows(later, np.zeros(8, int), ["transaction_id"])
    burst["event_time"] = burst["event_time"] + 60 * np.arange(8)
    last = select_rows(burst, slice(7, None))
    (alone,), (*_, after_burst) = member.score_rows(last), member.score_rows(burst)
    assert after_burst > alone + 0.5
    member.write_checkpoint()
    member.restart_learner()
    assert member.score_rows(last) == [after_burst]
    member.send_rows(select_rows(later, later["card_id"] != later["card_id"][0]))
    assert member.score_rows(last)[0] == pytest.approx(after_burst, abs=0.2)
    member.send_rows(
        select_rows(later, slice(-1, None))
        | {"card_id": last["card_id"], "transaction_id": np.array([10**9])}
    )
    assert member.score_rows(last)[0] == pytest.approx(alone, abs=0.2)


def test_scored_row_without_an_id_and_its_earlier_copy_count_once(tmp_path, member):
    other, (earlier, later) = Member(tmp_path / "other"), create_history()
    other.load_history(earlier)
    rows = select_rows(later, np.unique(later["card_id"], return_index=True)[1])
    other.score_rows(rows | {"event_time": rows["event_time"] + 2}, ["transaction_id"])
    for item in member, other:
        item.send_rows(rows)
    rows["event_time"] = rows["event_time"] + 7_200
    assert_equal_terms(*(x.score_rows(rows, ["transaction_id"]) for x in (member, other)))


@pytest.mark.parametrize("fault", ["crash", "restore", "damage"])
def test_history_survives(tmp_path, member, monkeypatch, fault):
    later, directory = create_history()[1], tmp_path / "0/data"
    monkeypatch.setattr(model, "BULK_INTERVAL_S", np.inf)
    member.write_checkpoint()
    member.send_rows(later)  # These are only in the log.
    member.send_reports(later)
    member.network.run_rounds(10)
    expected = member.score_rows(later)
    segments = member.model.create_checkpoint()[0].list_segments()
    if fault == "restore":
        (tmp_path / "copy/data").mkdir(parents=True)
        assert copy_rows(LocalFileSystem(), directory, tmp_path / "copy/data") == []
        for path in directory.glob("*ledger*"):
            shutil.copy(path, tmp_path / "copy/data")
        member.network.replace_disk(0, tmp_path / "copy")
    elif fault == "damage":
        member.network.stores[0]._segments.get_path(segments[0].segment_id).unlink()
    member.restart_learner()
    member.network.run_rounds(10)
    assert_equal_terms(member.score_rows(later), expected)


def test_unreadable_history_at_a_start_gives_no_term_until_it_is_read(member, monkeypatch):
    later = create_history()[1]
    member.write_checkpoint()
    with monkeypatch.context() as patch:
        patch.setattr(SegmentDirectory, "_open_segment", lambda *_: OSError(errno.EIO, "failed"))
        member.restart_learner()
    assert np.isnan(member.score_rows(later)).all()
    assert "readable" in member.list_warnings()[-1]
    member.network.run_rounds(30)
    assert not np.isnan(member.score_rows(later)).any()


def test_no_segment_is_removed_while_a_fit_reads_it(member, monkeypatch):
    earlier, later = create_history()
    monkeypatch.setattr(model, "STEPS_PER_TASK", 1)
    member.network.stalled_queues.add((0, WriteQueue.REFITS))
    member.send_rows(later)
    member.network.run_rounds(30)
    fit_task = member.model.create_refit_task(2e9)
    old_segments = member.model.create_checkpoint()[0].list_segments()
    monkeypatch.setattr(transaction_store, "FAN_IN", 2)
    member.send_rows(select_rows(earlier, slice(5_000)), producer_id=f"{RESEND_PRODUCER_PREFIX}1")
    member.write_checkpoint()
    assert not set(old_segments) <= set(member.model.create_checkpoint()[0].list_segments())
    fit_task()()
    member.network.stalled_queues.clear()
    member.network.run_rounds(30)
    member.write_checkpoint()
    assert member.learner.get_status().damaged_file_count == 0
    directory = member.network.stores[0]._segments
    assert not all(directory.get_path(item.segment_id).exists() for item in old_segments)


def test_rows_of_a_card_whose_ids_give_one_key_both_count(member):
    ids_by_bits = {}
    first_id, second_id = next(
        (other, number)
        for number in range(10**6, 2 * 10**6)
        if (other := ids_by_bits.setdefault(compute_id_hash(str(number)) >> 40, number)) != number
    )
    rows = select_rows(create_history()[1], np.zeros(2, int))
    rows |= {"transaction_id": np.array([first_id, second_id]), "card_id": np.array([1, 1])}
    rows["event_time"] += [0, 60]
    row_count = member.model.get_status().history_row_count
    for _ in range(2):
        member.send_rows(rows)
    member.write_checkpoint()
    member.restart_learner()
    assert member.model.get_status().history_row_count == row_count + 2
    member.score_rows(rows)
    assert member.model.get_status().new_card_score_count == 1


def test_rows_and_reports_expire(member):
    member.model.advance_time(GENESIS_TIME_S + 250 * DAY_S)
    member.send_reports(select_rows(create_history()[0], slice(2_000)))
    member.network.run_rounds(30)
    state = member.model.create_checkpoint()[0]
    assert (state.list_segments(), state.statements, state.fit) == ([], b"", None)
    assert member.model.get_status().history_row_count == 0


@pytest.mark.parametrize("request_row_count", [30, 300])
def test_repeated_scores_take_no_further_entries(member, monkeypatch, request_row_count):
    monkeypatch.setattr(history, "MAX_SCORED_ROW_COUNT", 301)
    for start in 3 * list(range(0, 300, request_row_count)):
        rows = select_rows(create_history()[1], slice(start, start + request_row_count))
        assert not np.isnan(member.score_rows(rows)).any()


def test_rows_beyond_the_limit_of_scored_rows_get_no_term(member, monkeypatch):
    later = create_history()[1]
    monkeypatch.setattr(history, "MAX_SCORED_ROW_COUNT", 100)
    first, second = select_rows(later, slice(100)), select_rows(later, slice(100, 200))
    member.score_rows(select_rows(create_history()[0], slice(-500, None)))  # These need no entry.
    assert not np.isnan(member.score_rows(first)).any()
    assert np.isnan(member.score_rows(second)).all()
    member.send_rows(first)
    member.write_checkpoint()
    assert not np.isnan(member.score_rows(second)).any()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(16))
def test_degenerate_columns_stop_no_fit_and_give_finite_terms(tmp_path, seed):
    rng, member = np.random.default_rng(seed), Member(tmp_path)
    columns = select_rows(create_history()[0], slice(3_000))
    degenerate_values = {
        "card_id": [[7], [7, 8, 9], [None, 7], range(1, 10**6)],
        "event_time": [[None], [GENESIS_TIME_S - 9], [1e8, 1.7e9, 9e9, None]],
        "amount": [[None], [0, -1], [1e-44, 1e38, 1e300]],
        "device_score": [[None], [1], [-1e300, 1e300, None]],
        "merchant_id": [[None], range(10**6)],
        "transaction_id": [[None], range(200)],
        "is_fraud": [[0, 1], [1] * 30 + [0]],
    }
    for name, choices in degenerate_values.items():
        if rng.random() < 0.4:
            columns[name] = rng.choice(np.array(choices[rng.integers(len(choices))]), 3_000)
    member.send_rows(columns, RowKind.LABELLED)
    member.model.update_model()
    terms = member.score_rows(columns)
    assert (abs(terms[~np.isnan(terms)]) < 50).all()


def test_failed_fit_is_repeated(member):
    member.network.failing_queues.add((0, WriteQueue.REFITS))
    member.learner._logged.local_model.create_refit_task = lambda snapshot: None
    member.send_rows(create_history()[1])
    member.network.run_rounds(30)
    assert member.model.get_status().pending_row_count > 0
    member.network.failing_queues.clear()
    member.network.run_rounds(30)
    assert member.model.get_status().pending_row_count == 0


@pytest.mark.parametrize("name", ["card_id", "event_time", "device_score"])
def test_row_without_an_input_gets_no_term_and_a_warning(member, name):
    assert np.isnan(member.score_rows(create_history()[1], [name])).all()
    assert "scored without card history" in member.list_warnings()[0]


def test_other_spelling_of_the_cards_gives_a_warning(member):
    later = create_history()[1]
    member.score_rows(select_rows(later | {"card_id": later["card_id"] % 10_000}, slice(300)))
    assert "the same card_id" in member.list_warnings()[0]


def test_row_long_after_the_feed_gets_no_term(tmp_path):
    member, (earlier, later) = Member(tmp_path), create_history()
    member.load_history(earlier | {"event_time": earlier["event_time"] - 25 * DAY_S})
    assert np.isnan(member.score_rows(later)).all()


def test_cards_and_times_outside_the_memory_get_no_term(tmp_path, monkeypatch):
    monkeypatch.setattr(model, "MAX_FULLY_INDEXED_ROW_COUNT", 1_000)
    for module in card_index, history:
        monkeypatch.setattr(module, "MAX_INDEXED_ROW_COUNT", 10_000)
    member, (earlier, later) = Member(tmp_path), create_history()
    member.load_history(earlier)
    share = member.model.get_status().indexed_card_share
    assert 0.2 < share < 0.8
    assert np.isnan(member.score_rows(later)).mean() == pytest.approx(1 - share, abs=0.1)
    is_old = earlier["event_time"] < earlier["event_time"][-1] - 15.01 * DAY_S
    assert np.isnan(member.score_rows(select_rows(earlier, is_old))).all()
    assert "memory limit" in member.list_warnings()[-1]


def test_disk_has_no_card_id(tmp_path, member):
    member.write_checkpoint()
    member.send_rows(later := create_history()[1])
    data = b"".join(path.read_bytes() for path in (tmp_path / "0/data").iterdir())
    assert member.encode_rows(later, RowKind.LABELLED).id_hashes[-8:] in data
    for card in set(later["card_id"][:100].tolist()):
        for number in card, compute_id_hash(str(card)):
            assert number.to_bytes(8, "little")[2:7] not in data
            assert str(number).encode() not in data
    assert KEY not in data


def test_retractions_remove_the_trees(member):
    member.send_reports(create_history()[0], is_retracted=True)
    member.network.run_rounds(30)
    assert not member.model.has_trees


@pytest.mark.parametrize("kind", [RowKind.LABELLED, RowKind.TRANSACTIONS])
@pytest.mark.parametrize("has_only_frauds", [False, True])
def test_copies_with_other_values_change_no_term(tmp_path, member, kind, has_only_frauds):
    other, (earlier, later) = Member(tmp_path / "other"), create_history()
    copies = select_rows(earlier, earlier["is_fraud"] >= has_only_frauds, ["device_score", "mcc"])
    copies |= {"event_time": copies["event_time"] // DAY_S * DAY_S, "amount": 2 * copies["amount"]}
    for item, rows in (member, earlier), (other, copies):
        if item is other:
            item.send_rows(earlier)
        item.send_rows(rows, kind)
        item.send_reports(earlier)
        item.model.update_model()
    assert_equal_terms(member.score_rows(later), other.score_rows(later))


def create_other_export(columns, difference):
    """Return the same rows as another system would export them."""
    if difference in columns:
        return select_rows(columns, slice(None), [difference])
    return (
        columns
        | {
            "values": {
                "amount": 2 * columns["amount"],
                "device_score": columns["device_score"] + 9,
            },
            "dates": {"event_time": columns["event_time"] // DAY_S * DAY_S},
            "cards": {"card_id": columns["card_id"] + 10**6},
        }[difference]
    )


def compute_logits(directory, feeds):
    """Return the later rows' logits after a restart. Each feed has the arguments of `send_rows`."""
    member, later = Member(directory), create_history()[1]
    for feed in feeds:
        member.send_rows(*feed)
    member.network.run_rounds(30)
    member.write_checkpoint()
    member.restart_learner()
    scores = member.learner.score_rows(member.encode_rows(later, None).view_indexes(), False)
    return np.log(scores) + member.score_rows(later)


def assert_equal_scores(logits, expected):
    for label in 0, 1:
        errors = (logits - expected)[create_history()[1]["is_fraud"] == label]
        assert np.median(errors) == pytest.approx(0, abs=0.1)


@pytest.mark.parametrize("difference", ["entry_mode", "device_score", "values", "dates", "cards"])
def test_frauds_from_another_export_may_precede_their_transactions(tmp_path, difference):
    earlier = create_history()[0]
    frauds = create_other_export(select_rows(earlier, earlier["is_fraud"] > 0), difference)
    feeds = [(earlier, RowKind.TRANSACTIONS), (frauds, RowKind.LABELLED)]
    assert_equal_scores(*(compute_logits(tmp_path / str(x), feeds[::x]) for x in (1, -1)))


@pytest.mark.parametrize("kind", [RowKind.LABELLED, RowKind.TRANSACTIONS])
def test_frauds_from_another_export_may_precede_a_labelled_feed(tmp_path, kind):
    feeds = [(earlier := create_history()[0], RowKind.LABELLED)]
    frauds = create_other_export(select_rows(earlier, earlier["is_fraud"] > 0), "entry_mode")
    logits = compute_logits(tmp_path / "both", [(frauds, kind), *feeds])
    assert_equal_scores(logits, compute_logits(tmp_path / "feed", feeds))


def test_frauds_from_another_export_may_follow_a_labelled_feed_as_transactions(tmp_path):
    feeds = [(earlier := create_history()[0], RowKind.LABELLED)]
    frauds = create_other_export(select_rows(earlier, earlier["is_fraud"] > 0), "entry_mode")
    logits = compute_logits(tmp_path / "both", [*feeds, (frauds, RowKind.TRANSACTIONS)])
    assert_equal_scores(logits, compute_logits(tmp_path / "feed", feeds))


@pytest.mark.parametrize("difference", ["device_score", "values", "cards"])
@pytest.mark.parametrize("label", [0, 1])
def test_resend_of_the_rows_with_one_label_does_not_reveal_it(tmp_path, difference, label):
    feeds = [(earlier := create_history()[0], RowKind.LABELLED)]
    copies = select_rows(earlier, earlier["is_fraud"] == label)
    resend = create_other_export(copies, difference), RowKind.LABELLED, RESEND_PRODUCER_PREFIX
    logits = compute_logits(tmp_path / "resent", [*feeds, resend])
    if label:
        assert_equal_scores(logits, compute_logits(tmp_path / "original", feeds))
    else:  # The resent rows stand, and have no fraud to train on.
        assert np.isnan(logits).all()


def test_resend_that_adds_cards_only_to_old_frauds_does_not_reveal_them(tmp_path):
    earlier = create_history()[0]
    is_old = earlier["event_time"] < np.median(earlier["event_time"])
    old_rows = select_rows(earlier, is_old, ["card_id", "device_score"])
    feeds = [(old_rows, RowKind.LABELLED), (select_rows(earlier, ~is_old), RowKind.LABELLED)]
    frauds = select_rows(earlier, is_old & (earlier["is_fraud"] > 0))
    resend = create_other_export(frauds, "cards"), RowKind.LABELLED, RESEND_PRODUCER_PREFIX
    logits = compute_logits(tmp_path / "resent", [*feeds, resend])
    assert_equal_scores(logits, compute_logits(tmp_path / "original", feeds))


def test_declared_resend_replaces_the_local_values_but_not_the_times(tmp_path):
    (earlier, later), members = create_history(), [Member(tmp_path / x) for x in "ab"]
    members[0].send_rows(earlier, RowKind.LABELLED)
    members[1].send_rows(earlier | {"device_score": 0 * earlier["device_score"]})
    copies = earlier | {"event_time": earlier["event_time"] - 600}
    members[1].send_rows(copies, RowKind.LABELLED, f"{RESEND_PRODUCER_PREFIX}1")
    for member in members:
        member.model.update_model()
    assert_equal_terms(*(member.score_rows(later) for member in members))


def test_labels_that_follow_their_transactions_count(tmp_path):
    member, earlier = Member(tmp_path), create_history()[0]
    member.send_rows(earlier)
    frauds = select_rows(earlier, earlier["is_fraud"] > 0, ["device_score"])
    member.send_rows(frauds, RowKind.LABELLED)
    member.network.run_rounds(30)
    assert member.model.get_status().fitted_fraud_count == earlier["is_fraud"].sum()


def test_corrected_labels_count(tmp_path):
    member, earlier = Member(tmp_path), create_history()[0]
    member.send_rows(earlier, RowKind.LABELLED)
    frauds = select_rows(earlier, np.flatnonzero(earlier["is_fraud"])[:100])
    member.send_rows(frauds | {"is_fraud": 0 * frauds["is_fraud"]}, RowKind.LABELLED)
    member.network.run_rounds(30)
    assert member.model.get_status().fitted_fraud_count == earlier["is_fraud"].sum() - 100


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_history_outlives_a_change_of_the_columns_but_not_of_the_key(member, has_checkpoint):
    later = create_history()[1]
    if has_checkpoint:
        member.write_checkpoint()
    for settings, has_terms in [
        ({"local_columns": list_local_columns({"branch": "category"})}, True),
        ({"card_key": bytes(32)}, False),
        ({"local_columns": (), "card_key": b""}, False),
        ({}, True),
    ]:
        member.restart_learner(**settings)
        member.network.run_rounds(30)
        assert np.isnan(member.score_rows(later)).all() != has_terms


def test_local_column_works_without_cards_or_times(tmp_path):
    member, (earlier, later) = Member(tmp_path), create_history()
    member.send_rows(select_rows(earlier, slice(None), ["card_id", "event_time"]), RowKind.LABELLED)
    member.network.run_rounds(30)
    terms = member.score_rows(later, ["card_id", "event_time"])
    assert np.corrcoef(terms, later["device_score"])[0, 1] > 0.4


def test_member_without_local_values_stores_and_fits_nothing(tmp_path):
    member = Member(tmp_path, local_columns=COLUMNS[:1])
    member.send_rows(select_rows(create_history()[0], slice(None), ["card_id"]), RowKind.LABELLED)
    assert not member.model.is_active
    assert member.model.create_checkpoint() == (model.LocalFeatureState(), [])


def test_ten_times_the_cards_need_at_most_ten_times_the_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(training, "MIN_FRAUD_COUNT", 10**9)
    byte_counts = []
    for card_count in 150, 1_500:
        member, columns = Member(tmp_path / str(card_count)), create_history(card_count)[0]
        member.send_rows(columns)
        member.write_checkpoint()
        tracemalloc.start()
        member.restart_learner()
        traces = tracemalloc.take_snapshot().filter_traces(
            [tracemalloc.Filter(True, "*/local_features/*")]
        )
        tracemalloc.stop()
        row_counts = np.unique(columns["card_id"], return_counts=True)[1]
        expected = np.minimum(row_counts, card_index.MAX_CARD_ROW_COUNT).sum()
        assert member.model.get_status().history_row_count == expected
        byte_counts.append(sum(trace.size for trace in traces.traces) / len(columns["hour"]))
    assert byte_counts[1] <= byte_counts[0] < 40  # per row, of which each card has equally many
