"""The metrics, and the alert rules as evaluated by promtool on what the learner really exports."""

import json
import re
import subprocess
from collections import Counter
from contextlib import closing
from http.client import HTTPConnection
from itertools import accumulate
from pathlib import Path

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from meshwell.core import LearnerState, SharingCounts
from meshwell.node.counters import TransportCounters
from meshwell.node.metrics import MAX_PENDING_COUNT, Metrics
from meshwell.privacy import FENCED_OUTCOMES
from tests.node.sample_status import NEIGHBOR, STATUS, create_recent_rows
from tests.node.support import run_cluster
from tests.programs import find_program

RULES_PATH = Path(__file__).parents[2] / "deploy/alerts/meshwell.rules.yml"
ONSET_MINUTE, END_MINUTE, WEEK_MINUTES = 30, 170, 7 * 24 * 60


def parse_samples(text):
    return {
        (sample.name, *sorted(sample.labels.items())): sample.value
        for family in text_string_to_metric_families(text.decode())
        for sample in family.samples
    }


def test_histograms_are_cumulative_and_include_their_bounds():
    metrics = Metrics()
    for lateness_s in (0.0, 0.1, 0.11, 99.0):
        metrics.observe_round(lateness_s, 0.001)
    samples = parse_samples(metrics.render_text(STATUS, TransportCounters(sent_bytes=7)))
    name = "meshwell_round_lateness_seconds"
    counts = [samples[f"{name}_bucket", ("le", bound)] for bound in ("0.05", "0.1", "0.2", "+Inf")]
    assert counts == [1, 2, 3, 4]
    assert samples[f"{name}_sum",] == pytest.approx(99.21)
    assert samples["meshwell_sent_bytes_total",] == 7


@pytest.mark.parametrize("count", [1, MAX_PENDING_COUNT, 3 * MAX_PENDING_COUNT + 1])
def test_each_scrape_counts_every_observation_once(count):
    metrics, route = Metrics(), ("route", "score_rows")
    for expected_count in (count, 2 * count):
        for _ in range(count):
            metrics.observe_request("score_rows", 200, 0.001)
            metrics.observe_round(0.001, 0.001)
        samples = parse_samples(metrics.render_text(STATUS, TransportCounters()))
        assert samples["meshwell_requests_total", route, ("status", "200")] == expected_count
        assert samples["meshwell_request_duration_seconds_count", route] == expected_count
        assert samples["meshwell_round_duration_seconds_count",] == expected_count


def test_discarded_rows_are_exported():
    text = Metrics().render_text(replace(STATUS, discarded_row_count=9), TransportCounters())
    assert parse_samples(text)["meshwell_discarded_rows_total",] == 9


def test_muted_member_is_exported_and_does_not_count_as_a_neighbor():
    neighbors = [NEIGHBOR, replace(NEIGHBOR, id="muted", is_muted=True)]
    text = Metrics().render_text(replace(STATUS, neighbors=neighbors), TransportCounters())
    samples = parse_samples(text)
    assert samples["meshwell_neighbors",] == 1
    assert samples["meshwell_neighbor_muted", ("neighbor", "muted")] == 1
    assert samples["meshwell_neighbor_muted", ("neighbor", NEIGHBOR.id)] == 0


def test_exposition_passes_promtool_and_keeps_labels_as_text():
    neighbor_id = 'a"} 1\nmeshwell_members 9\\'
    neighbors = [replace(NEIGHBOR, id=neighbor_id)]
    status = replace(STATUS, neighbors=neighbors, local_loss=None, last_release_round=None)
    metrics = Metrics()
    metrics.observe_request("put_batch", 200, 0.003)
    text = metrics.render_text(status, TransportCounters())
    samples = parse_samples(text)
    assert samples["meshwell_neighbor_limited", ("neighbor", neighbor_id)] == 0
    assert samples["meshwell_neighbor_limited_share", ("neighbor", neighbor_id)] == 0.125
    assert samples["meshwell_members",] == STATUS.member_count
    assert ("meshwell_log_loss", ("model", "local")) not in samples
    subprocess.run([find_program("promtool"), "check", "metrics"], input=text, check=True)


def record_series(scenario):
    """Scrape a healthy learner once a minute, with the scenario's changes from ONSET_MINUTE on."""
    metrics, counters, row_counts = Metrics(), TransportCounters(), Counter()
    transaction_count, start_time_s, series = 0, 0, {}
    for minute in range(END_MINUTE + 1):
        is_active = ONSET_MINUTE <= minute < ONSET_MINUTE + scenario.get("minutes", END_MINUTE)
        changes = scenario if is_active else {}
        counters.round_count += changes.get("rounds", 300)
        counters.on_time_round_count += changes.get("on_time_rounds", 299)
        row_counts.update(changes.get("rows", {"scheduled": 100, "shared": 100, "late": 20}))
        transaction_count += changes.get("transactions", 120)
        start_time_s += changes.get("restarts", 0)
        for status_code in changes.get("status_codes", [200] * 20 + [429]):
            metrics.observe_request("put_batch", status_code, 0.002)
        status = replace(STATUS, transaction_count=transaction_count, **changes.get("status", {}))
        kind = scenario.get("kind", "transactions")
        fenced_counts = {str(cause): row_counts[cause] for cause in FENCED_OUTCOMES}
        counts = {name: row_counts[name] for name in SharingCounts.__struct_fields__}
        counts["fenced"] += sum(fenced_counts.values())
        status = replace(
            status, row_counts={kind: SharingCounts(**counts)}, fenced_counts={kind: fenced_counts}
        )
        expiry_s = 86_400 * changes.get("certificate_days", 31)
        samples = parse_samples(
            metrics.render_text(status, counters, "settings_error" in changes, expiry_s)
        )
        samples["up",], samples["process_start_time_seconds",] = changes.get("up", 1), start_time_s
        for (name, *labels), value in samples.items():
            label_text = "".join(f',{key}="{text}"' for key, text in labels)
            values = series.setdefault(f'{name}{{job="meshwell"{label_text}}}', ["_"] * minute)
            values.append(str(value))
    return [{"series": key, "values": " ".join(values)} for key, values in series.items()]


def check_alerts(tmp_path, input_series, expected_names, minute, period="2w"):
    """Check the set of alerts that fired in the `period` up to `minute`."""
    expression = f'group by (alertname) (count_over_time(ALERTS{{alertstate="firing"}}[{period}]))'
    samples = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_names]
    check = {"expr": expression, "eval_time": f"{minute}m", "exp_samples": samples}
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [check]}
    path = tmp_path / "test.yml"
    interval = "1m" if minute <= END_MINUTE else "30m"
    suite = {"rule_files": [str(RULES_PATH)], "evaluation_interval": interval, "tests": [test]}
    path.write_text(json.dumps(suite))
    command = [find_program("promtool"), "test", "rules", path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


ISOLATION = {"state": LearnerState.ISOLATED, "neighbors": [], "reachable_member_count": 1}
LIMITED_NEIGHBOR = {"neighbors": [replace(NEIGHBOR, is_limited=True)]}
NO_REPORTS = {"report_silence_s": 6 * 86_400}
LAGGING_FEED = {"kind": "labelled", "status": create_recent_rows(scheduled=100, delayed=51)}
FAULTS = [
    ("MeshwellFeedLagging", LAGGING_FEED),
    ("MeshwellFraudReportsStopped", {"status": NO_REPORTS}),
    (
        "MeshwellReportsUnmatched",
        {"status": {"unmatched_report_count": 2, "fraud_report_count": 9}},
    ),
    ("MeshwellLearnerDown", {"up": 0}),
    ("MeshwellLearnerRestarting", {"restarts": 1}),
    ("MeshwellStorageFailing", {"status": {"is_ledger_failing": True}}),
    ("MeshwellStorageFailing", {"status": {"is_batch_log_failing": True}}),
    ("MeshwellBudgetExhausted", {"status": {"state": LearnerState.EXHAUSTED}}),
    ("MeshwellLearnerIsolated", {"status": ISOLATION}),
    ("MeshwellAlliancePartitioned", {"status": {"reachable_member_count": 100}}),
    ("MeshwellRoundsLate", {"on_time_rounds": 250}),
    ("MeshwellRoundsStopped", {"rounds": 0, "on_time_rounds": 0}),
    ("MeshwellBatchesRefused", {"status_codes": [200, 400]}),
    ("MeshwellStateLost", {"status": {"is_rollback_unresolved": True}}),
    ("MeshwellLearnerSuperseded", {"status": {"state": LearnerState.SUPERSEDED}}),
    ("MeshwellRowsNotShared", {"rows": {"late": 120}}),
    *(
        ("MeshwellRowsNotShared", {"rows": {cause: 120}})
        for cause in FENCED_OUTCOMES
        if cause != "local_only"
    ),
    ("MeshwellRowsDuplicated", {"rows": {"scheduled": 1, "shared": 1, "duplicate": 999}}),
    ("MeshwellNeighborDown", {"status": {"down_neighbor_ids": ["hillside"]}}),
    ("MeshwellCertificateExpiring", {"certificate_days": 29}),
    ("MeshwellRowsNotShared", {"rows": {"scheduled": 120, "skipped": 70, "shared": 50}}),
    ("MeshwellRowsNotShared", {"rows": {"scheduled": 50, "shared": 50, "late": 35, "no_id": 35}}),
    ("MeshwellRowsNotShared", {"rows": {"late": 10**6}, "minutes": 1}),
    ("MeshwellNeighborLimited", {"status": LIMITED_NEIGHBOR}),
    ("MeshwellSnapshotInaccurate", {"status": {"snapshot_loss": 0.04}}),
    ("MeshwellClockWrong", {"status": {"wall_clock_error_s": -60.0}}),
    ("MeshwellConfigurationRefused", {"settings_error": True}),
]
HARMLESS_SCENARIOS = {
    "spend just under the cap": {"status": {"epsilon_spent": 3.999_999}},
    "labelled rows need no reports": {"kind": "labelled", "status": NO_REPORTS},
    "weekly reports": {"status": {**NO_REPORTS, "share_delay_s": {"fraud_reports": 864_000}}},
    "few unmatched reports": {"status": {"unmatched_report_count": 5, "fraud_report_count": 95}},
    "producer catches up": {**LAGGING_FEED, "minutes": 10},
    "few delayed rows": {**LAGGING_FEED, "status": create_recent_rows(scheduled=100, delayed=50)},
    "long weekend": {"status": {"report_silence_s": 4 * 86_400}},
    "local-only rows": {"rows": {"local_only": 10**6}},
    "local-only duplicates": {"rows": {"local_only": 999, "fenced": -999, "duplicate": 999}},
    "neighbor restarts": {"status": {"down_neighbor_ids": ["hillside"]}, "minutes": 10},
    "one restart": {"up": 0, "restarts": 1, "minutes": 1},
    "short partition": {"status": ISOLATION, "minutes": 2},
    "neighbor limited briefly": {"status": LIMITED_NEIGHBOR, "minutes": 5},
    "burst of overload": {"status_codes": [429] * 20, "minutes": 2},
    "idle member": {"transactions": 0, "status_codes": [], "rows": {}},
    "overlapping export": {
        "rows": {"scheduled": 10**6, "late": 10**5, "duplicate": 10**7},
        "minutes": 1,
    },
    "rows skipped in a restart": {"rows": {"scheduled": 120, "skipped": 120}, "minutes": 3},
    "higher fraud rate": {"status": {"snapshot_loss": 0.04, "base_rate_loss": 0.05}},
}


@pytest.mark.parametrize(("alert_name", "scenario"), FAULTS)
def test_fault_fires_its_alert_and_no_other(tmp_path, alert_name, scenario):
    check_alerts(tmp_path, record_series(scenario), [alert_name], END_MINUTE)


def test_alert_follows_a_feed_that_loses_its_ids_and_recovers(tmp_path):
    series = record_series({"rows": {"no_id": 10**6}, "minutes": 60})
    check_alerts(tmp_path, series, ["MeshwellRowsNotShared"], ONSET_MINUTE + 12, period="1m")
    check_alerts(tmp_path, series, [], ONSET_MINUTE + 60 + 16, period="1m")


def test_stopped_rounds_fire_after_two_minutes(tmp_path):
    series, last_round_minute = record_series({"rounds": 0, "on_time_rounds": 0}), ONSET_MINUTE - 1
    check_alerts(tmp_path, series, [], last_round_minute + 1)
    check_alerts(tmp_path, series, ["MeshwellRoundsStopped"], last_round_minute + 2)


def test_batch_that_is_refused_by_its_head_counts_under_its_route(tmp_path):
    with run_cluster(tmp_path, 2) as cluster:
        member = cluster.members[0]

        def send_request(method, path, token, headers):
            with closing(HTTPConnection(member.api_url.removeprefix("http://"))) as connection:
                connection.request(
                    method, path, None, {"Authorization": f"Bearer {token}", **headers}
                )
                response = connection.getresponse()
                return response.status, response.read()

        path, tokens = "/v1/producers/feed/batches/0", member.tokens
        for status, *request in [
            (401, "PUT", path, "expired", {}),
            (403, "PUT", path, tokens.score, {}),
            (405, "POST", path, tokens.ingest, {}),
            (400, "PUT", f"{path}?unknown=1", tokens.ingest, {}),
            (415, "PUT", path, tokens.ingest, {"Content-Encoding": "gzip"}),
        ]:
            assert send_request(*request)[0] == status
            samples = parse_samples(send_request("GET", "/metrics", tokens.monitor, {})[1])
            key = "meshwell_requests_total", ("route", "put_batch"), ("status", str(status))
            assert samples.get(key) == 1


@pytest.mark.parametrize("name", HARMLESS_SCENARIOS)
def test_normal_operation_fires_no_alert(tmp_path, name):
    check_alerts(tmp_path, record_series(HARMLESS_SCENARIOS[name]), [], END_MINUTE)


@pytest.mark.parametrize(
    ("first_week_hours", "second_week_hours", "is_firing"),
    [
        (range(24), range(12), True),
        (range(8, 20), range(8, 13), True),
        ([2], [], True),  # A nightly export stops.
        ([], [], False),
        (range(8, 20), range(8, 20), False),
        (range(8, 20), range(9, 21), False),  # Daylight saving begins.
        (range(8, 20), range(10, 18), False),
        ([2], [4], False),
    ],
)
def test_stopped_ingest_is_told_from_idle_nights_and_weekends(
    tmp_path, first_week_hours, second_week_hours, is_firing
):
    increments = [
        120 * (day < 5 and minute // 60 in hours)
        for hours in (first_week_hours, second_week_hours)
        for day in range(7)
        for minute in range(24 * 60)
    ]
    values = " ".join(map(str, accumulate(increments)))
    series = [{"series": "meshwell_transactions_total", "values": values}]
    check_alerts(tmp_path, series, ["MeshwellIngestStopped"] * is_firing, 2 * WEEK_MINUTES - 30)


def test_every_alert_is_tested_and_documented():
    names = set(re.findall(r"alert: (\w+)", RULES_PATH.read_text()))
    assert names == {"MeshwellIngestStopped", *(name for name, _ in FAULTS)}
    manual = (RULES_PATH.parents[2] / "docs/operating/monitoring.md").read_text()
    assert set(re.findall(r"`(Meshwell\w+)`", manual)) == names
