"""`GET /v1/quality` against an offline computation from the responses of `POST /v1/score`."""

import json
import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from meshwell.client import ApiError, Scorer
from meshwell.client.scorer import save_snapshot
from meshwell.core.quality import QualityCounts, QualityState, is_batch_sampled
from meshwell.features import BENCHMARK_FEATURES, RowEncoder, RowKind
from meshwell.node.model_api import MAX_SCORING_BATCH_COUNT, ModelApi
from meshwell_testbed.backtest.member_model import finish_steps
from tests.features.samples import format_csv
from tests.node.support import generate_columns, generate_rows, run_cluster, send_request
from tests.waiting import wait_until

DAY_S = 86_400


def create_columns(seed, time_s, row_count=20_000):
    ids = [f"{seed}-{index}" for index in range(row_count)]
    return generate_columns(row_count, seed) | {
        "transaction_id": ids,
        "event_time": [time_s] * row_count,
    }


def check_metrics(metrics, scores, labels, alert_rate):
    """Only the average precision and the mean score depend on the rounding of scores."""
    is_alert = scores >= metrics["threshold"]
    assert (metrics["row_count"], metrics["fraud_count"]) == (len(labels), labels.sum())
    assert metrics["alert_count"] == is_alert.sum() <= alert_rate * len(labels)
    lower_odds = np.exp(-1 / 16) * metrics["threshold"] / (1 - metrics["threshold"])
    assert (scores / (1 - scores) >= lower_odds).mean() > alert_rate
    assert metrics["precision"] == labels[is_alert].mean()
    assert metrics["recall"] == is_alert[labels].mean()
    rounded_logits = np.floor(16 * np.log(scores / (1 - scores)))
    for values, tolerance in (rounded_logits, 1e-12), (scores, 0.15):
        precisions = [labels[values >= value].mean() for value in values[labels]]
        assert metrics["average_precision"] == pytest.approx(np.mean(precisions), tolerance)
    assert metrics["mean_score"] == pytest.approx(scores.mean(), 0.003)


def test_quality_is_that_of_the_scores_before_each_label(tmp_path):
    with run_cluster(tmp_path, 1, has_late_reports=True) as cluster:
        member, now_s, days = cluster.members[0], time.time(), []
        client = member.create_client()
        client.put_batch("history", 0, create_columns(0, now_s - 10 * DAY_S, 50_000))
        wait_until(lambda: client.get_status()["local_loss"])
        assert client.get_quality()["periods"] == []
        model_id = client.get_local_model(max_age_s=0).model_id
        client.pin_model(model_id)  # so that no refit comes between a score and its batch
        for sequence, age_days in enumerate([5, 4, 3, 0]):
            columns = create_columns(1 + sequence, time_s := now_s - age_days * DAY_S)
            labels, ids = (
                np.array(columns.pop("is_fraud"), bool),
                np.array(columns["transaction_id"]),
            )
            scores = np.array(client.score(columns).probabilities)
            reports = {
                "transaction_id": ids[labels].tolist(),
                "reported_at": [time_s] * labels.sum(),
            }
            withdrawn = {"transaction_id": ids[labels][:9].tolist(), "reported_at": [now_s] * 9}
            batches = [
                (RowKind.TRANSACTIONS, columns),
                (RowKind.FRAUD_REPORTS, reports),
                (RowKind.FRAUD_REPORTS, withdrawn | {"is_retracted": [1] * 9}),
            ]
            for copy_index in range(2):
                for index, (kind, rows) in list(enumerate(batches))[:: -1 if sequence % 2 else 1]:
                    client.put_batch(f"feed-{copy_index}-{index}", sequence, rows, kind=kind)
                if sequence == copy_index:
                    cluster.kill([0]) if sequence else cluster.stop()
                    cluster.start()
                    cluster.wait_until_ready()
            labels[np.flatnonzero(labels)[:9]] = False
            days.append((scores, labels))
        for alert_rate in 0.01, 0.2:
            report = client.get_quality(alert_rate, maturity_s=DAY_S, period="day")
            for metrics, day in zip(report["periods"][:3], days, strict=False):
                check_metrics(metrics, *day, alert_rate)
            check_metrics(
                report["recent"], *map(np.concatenate, zip(*days[1:3], strict=True)), alert_rate
            )
            assert report["previous"] == report["periods"][0]
        assert [(x["is_mature"], x["recall"] is None) for x in report["periods"][2:]] == [
            (True, False),
            (False, True),
        ]
        groups = report["calibration"]
        for key in "mean_score", "fraud_rate":
            total = sum(group[key] * group["row_count"] for group in groups)
            assert total / 40_000 == pytest.approx(report["recent"][key])
        with member.config.open("r+") as file:
            text = file.read()
            file.seek(0)
            file.write(f"label_maturity_s = {DAY_S}\n{text}")
        wait_until(lambda: client.get_quality()["maturity_s"] == DAY_S)
        samples = {
            (sample.name, *sample.labels.values()): sample.value
            for family in text_string_to_metric_families(client.get_metrics())
            for sample in family.samples
        }
        for key in "precision", "recall", "average_precision", "threshold", "mean_score":
            assert (
                samples[f"meshwell_quality_{key}", "recent"] == client.get_quality()["recent"][key]
            )
        for alert_rate in 0, 1.5, "nan", "-1", "1e999":
            with pytest.raises(ApiError, match="alert_rate"):
                client.get_quality(alert_rate)
        assert send_request(member, "GET", "/v1/quality", member.tokens.score).status == 403
        client.close()


def put_sampled_batch(client, producer_id, columns):
    """Send empty batches until one of a hundred is sampled. Return its sequence."""
    sequence = next(x for x in range(100) if is_batch_sampled(producer_id, x, 100))
    for index in range(sequence + 1):
        client.put_batch(producer_id, index, columns if index == sequence else [])
    return sequence


def test_large_labelled_feed_is_sampled_and_scored_before_it_trains(tmp_path):
    """All rows of one merchant are frauds, which a model that had seen them would alert on."""
    with run_cluster(tmp_path, 1) as cluster, cluster.members[0].create_client() as client:
        columns = create_columns(0, time.time(), 1_000)
        columns["is_fraud"], columns["merchant_id"][:200] = [1] * 200 + [0] * 800, [7] * 200
        score = np.mean(client.score(columns).probabilities)
        for sequence in range(put_sampled_batch(client, "feed", columns) + 1, 100):
            client.put_batch("feed", sequence, create_columns(sequence, time.time(), 10))
        put_sampled_batch(client, "copies", columns)
        put_sampled_batch(client, "resend-1", create_columns(100, time.time(), 10))
        assert np.mean(client.score(columns).probabilities) > 3 * score
        cluster.kill([0])
        cluster.start()
        cluster.wait_until_ready()
        report = client.get_quality()
        assert (report["batch_interval"], report["maturity_s"]) == (100, 0)
        assert (report["recent"]["row_count"], report["recent"]["fraud_count"]) == (1_000, 200)
        assert report["recent"]["mean_score"] == pytest.approx(score, 0.04)


@pytest.mark.parametrize("kind", [RowKind.LABELLED, RowKind.TRANSACTIONS])
@pytest.mark.parametrize("has_cards", [False, True])
def test_feed_with_cards_counts_the_rows_and_frauds_of_the_same_batches(tmp_path, kind, has_cards):
    """Each batch has another number of frauds. Half of the reports precede a crash."""
    options = {"has_late_reports": True, "has_local_features": True}
    with (
        run_cluster(tmp_path, 1, **options) as cluster,
        cluster.members[0].create_client() as client,
    ):
        old_columns, fraud_ids = create_columns(999, time.time() - 10 * DAY_S, 1), []
        client.put_batch("history", 0, old_columns | {"card_id": [1 if has_cards else None]})
        for sequence in range(180):
            columns = create_columns(sequence, time.time() - DAY_S, 200)
            columns["card_id"] = list(range(1, 201)) if has_cards else [None] * 200
            columns["is_fraud"] = [int(index < sequence // 2) for index in range(200)]
            fraud_ids += columns["transaction_id"][sequence // 2 * (kind == "labelled") : sequence]
            if kind == RowKind.TRANSACTIONS:
                del columns["is_fraud"]
            client.put_batch("feed", sequence, columns, kind=kind)
        for sequence in range(2):
            reports = [
                {"transaction_id": x, "reported_at": time.time()} for x in fraud_ids[sequence::2]
            ]
            client.put_batch("reports", sequence, reports, kind=RowKind.FRAUD_REPORTS)
            cluster.kill([0])
            cluster.start()
            cluster.wait_until_ready()
        report = client.get_quality(maturity_s=0, period="day")
    interval = 60 if has_cards else 1
    assert report["batch_interval"] == interval
    sequences = [x for x in range(180) if is_batch_sampled("feed", x, interval)]
    assert len(sequences) == 180 / interval
    counts = [sum(x[key] for x in report["periods"]) for key in ("row_count", "fraud_count")]
    assert counts == [200 * len(sequences), sum(sequences)]


def send_recent_rows(client, sequence, has_cards):
    columns = create_columns(sequence, time.time() - DAY_S, 100)
    client.put_batch("feed", sequence, columns | {"card_id": [1 if has_cards else None] * 100})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the declared rate sets the interval")
def test_feed_far_below_its_declared_rate_is_evaluated_whole(tmp_path):
    with (
        run_cluster(tmp_path, 1, has_late_reports=True, has_local_features=True) as cluster,
        cluster.members[0].create_client() as client,
    ):
        for sequence in range(7):
            send_recent_rows(client, sequence, has_cards=True)
        periods = client.get_quality(period="day")["periods"]
    assert sum(period["row_count"] for period in periods) == 700


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sampled row has no weight")
def test_rows_weigh_the_same_before_and_after_a_change_of_the_interval(tmp_path):
    """The first card changes the interval, as the upgrade from 0.6.0 does."""
    with (
        run_cluster(tmp_path, 1, has_late_reports=True, has_local_features=True) as cluster,
        cluster.members[0].create_client() as client,
    ):
        row_counts = []
        for start in 0, 60, 120:
            for sequence in range(start, start + 60):
                send_recent_rows(client, sequence, has_cards=start > 0)
            row_counts.append(sum(x["row_count"] for x in client.get_quality()["periods"]))
    assert row_counts[2] - row_counts[1] == pytest.approx(row_counts[0], 0.5)


@pytest.mark.parametrize("interval", [2, 15, 100])
def test_sample_is_uniform_over_the_periods_of_a_feed_and_over_short_producers(interval):
    """A producer may alternate between kinds of rows, or send only its first sequences."""
    sequences = [x for x in range(2_000 * interval) if is_batch_sampled("feed", x, interval)]
    assert np.array_equal(np.array(sequences) // interval, range(2_000))
    for period in 2, 3, 5:
        shares = np.bincount(np.array(sequences) % period) / 2_000
        assert shares == pytest.approx([1 / period] * period, abs=0.045)  # four standard errors
    first_count = sum(is_batch_sampled(f"run-{x}", 0, interval) for x in range(1_000 * interval))
    assert first_count == pytest.approx(1_000, abs=130)


def test_rows_that_the_trees_have_no_time_for_are_counted():
    def score_arrivals(batch, wall_s, indexes):
        yield
        return indexes[:10], np.zeros(10)

    learner = SimpleNamespace(
        wall_s=1.8e9,
        can_score=True,
        has_failed_refit=False,
        compute_logits=lambda indexes, use_snapshot: np.zeros(len(indexes)),
        local_features=SimpleNamespace(has_trees=True, score_arrivals=score_arrivals),
        quality=QualityCounts(QualityState()),
        evaluation_interval=1,
    )
    encoder = RowEncoder(BENCHMARK_FEATURES)
    api = ModelApi(learner, SimpleNamespace(pinned_id=None), encoder, None)
    batch = replace(
        encoder.encode_columns(create_columns(0, 1.8e9, 100)).pack_columns(), local_codes=b"0"
    )
    *jobs, refused_job, later_job = (
        api.score_new_rows(batch) for _ in range(MAX_SCORING_BATCH_COUNT + 2)
    )
    list(map(next, jobs))
    results = [finish_steps(job) for job in (refused_job, jobs[0], later_job)]
    assert [len(codes) - codes.count(0) for codes in results] == [0, 10, 10]
    assert api.create_quality_report(0).unevaluated_row_count == 100 + 90 + 90


def test_explanations_have_the_values_that_were_sent(tmp_path):
    rows = generate_rows(3)
    rows[1] |= {"merchant_id": 'Café "7", Main St', "amount": "$1,234.50"}
    rows[2]["amount"] = None
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    texts = [{name: "" if x is None else str(x) for name, x in row.items()} for row in rows]
    expected_values = [
        {x.name: "*".join(map(row.get, x.columns)) or None for x in BENCHMARK_FEATURES.fields}
        for row in texts
    ]
    with run_cluster(tmp_path, 1) as cluster, cluster.members[0].create_client() as client:
        member, path = cluster.members[0], tmp_path / "snapshot.json"
        for body in (
            json.dumps(rows).encode(),
            json.dumps(columns).encode(),
            format_csv(rows).encode(),
        ):
            request = "POST", "/v1/score?explain=99", member.tokens.score, body
            result = send_request(member, *request, Content_Type="").decode_json()
            values = [{x["field"]: x["value"] for x in row} for row in result["contributions"]]
            assert values == expected_values
        save_snapshot(client.get_snapshot(), BENCHMARK_FEATURES, path)
    for batch in rows, columns:
        values = [{x.field: x.value for x in row} for row in Scorer(path).explain(batch, 99)]
        assert values == expected_values
