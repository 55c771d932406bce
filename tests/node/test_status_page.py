"""The status page in Chromium."""

import itertools
import os
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from meshwell.client import ApiError, Client
from meshwell.core import PauseReason
from meshwell.core.quality import QualityCounts, QualityState
from meshwell.node.quality_report import create_quality_report
from meshwell.node.refused_batches import RefusedBatches
from meshwell.node.status_page import STATUS_PAGE, STATUS_PAGE_HEADERS
from meshwell.operations import Severity, run_checks
from meshwell.privacy.row_counts import RECENT_PERIOD_S, RecentRows
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.certificates import install_certificate_chain
from tests.node.sample_status import NEIGHBOR, STATUS, create_recent_rows, create_status_document
from tests.node.support import generate_columns, run_cluster
from tests.programs import find_program
from tests.waiting import wait_until

MARKUP = '<b id="injected">bold</b>&amp;'


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = find_program("chromium")
    options.add_argument("--headless")
    options.add_argument("--disable-dev-shm-usage")
    options.add_argument("--disable-background-networking")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.add_argument("--explicitly-allowed-ports=10080")  # A learner may get this blocked port.
    options.accept_insecure_certs = True  # The learners' certificates are self-signed.
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium's sandbox does not support root.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    service = webdriver.ChromeService(find_program("chromedriver"))
    with webdriver.Chrome(options, service) as browser:
        yield browser


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def enter_token(browser, token):
    browser.find_element(By.ID, "token").send_keys(token, Keys.ENTER)


def test_page_follows_a_real_learner(browser, tmp_path):
    with run_cluster(tmp_path, 3) as cluster, cluster.members[0].create_client() as client:
        member = cluster.members[0]
        browser.get(member.api_url)
        assert browser.get_log("browser") == []
        enter_token(browser, member.tokens.ingest)
        wait_until(lambda: "requires the monitor token" in get_text(browser, "error"))
        assert member.id not in browser.page_source
        assert browser.switch_to.active_element.get_attribute("id") == "token"

        enter_token(browser, member.tokens.monitor)
        wait_until(lambda: get_text(browser, "reachable") == "3 of 3")
        wait_until(lambda: get_text(browser, "state") == "active")
        assert get_text(browser, "member-id") == member.id
        assert get_text(browser, "spend-detail").startswith("Within the cap of 4.")
        assert all(other.id in get_text(browser, "neighbors") for other in cluster.members[1:])

        client.put_batch("producer", 0, generate_columns(5_000))
        wait_until(lambda: get_text(browser, "ingest-rate")[0] in "123456789")
        assert get_text(browser, "transactions").startswith("5,000 ")
        wait_until(lambda: get_text(browser, "shared") == "5,000 shared, 0 waiting", timeout_s=60)
        for name in ("Local, with sharing", "Shared snapshot", "Training alone", "Base rate"):
            assert f"{name} 0.0" in get_text(browser, "losses")

        urls = browser.execute_script("return performance.getEntriesByType('resource')")
        assert {entry["name"] for entry in urls} == {
            f"{member.api_url}/v1/{path}" for path in ("status", "quality?alert_rate=0.01")
        }
        assert member.tokens.monitor not in browser.current_url + browser.page_source
        assert browser.execute_script("return localStorage.length + sessionStorage.length") == 0

        cluster.kill([0])
        wait_until(lambda: "does not answer" in get_text(browser, "error"))
        assert browser.title == f"{member.id}: no answer"
        cluster.start([0])
        wait_until(lambda: get_text(browser, "state") == "active")
        assert get_text(browser, "error") == ""


def test_page_and_doctor_follow_a_feed_over_tls(browser, tmp_path):
    """The rows without ids are a minority of all rows, and outnumber those that follow."""
    sequences = itertools.count()

    def send_rows(row_count, has_ids=True, **options):
        sequence = next(sequences)
        columns = generate_columns(row_count) | {"event_time": [time.time()] * row_count}
        columns["transaction_id"] = [
            f"{sequence}-{index}" if has_ids else None for index in range(row_count)
        ]
        client.put_batch("producer", sequence, columns, **options)

    def list_doctor_warnings():
        findings = run_checks(member.config)
        return {item.subject: item.message for item in findings if item.severity is not Severity.OK}

    settings = ClusterSettings(declared_rates=(1500.0,) * 3, has_test_members=False)
    with Cluster(tmp_path, settings) as cluster:
        member = cluster.members[0]
        config = install_certificate_chain(member.config, [20])
        cluster.start()
        with Client.from_config(config) as client:
            wait_until(client.is_ready)
            browser.get(config.api_url)
            assert browser.current_url.startswith("https://")
            enter_token(browser, member.tokens.monitor)
            wait_until(lambda: get_text(browser, "state") == "active, 1 warning")
            assert "certificate in use expires in 20.0 days" in get_text(browser, "warnings")
            install_certificate_chain(member.config, [365])
            cluster.kill([0])
            cluster.start([0])
        with Client.from_config(config) as client:
            wait_until(lambda: get_text(browser, "state") == "active", timeout_s=60)
            wait_until(lambda: client.get_status()["pause_reason"] is None)
            time.sleep(2)  # A start skips the rows of 2 s.
            for _ in range(4):
                send_rows(10_000)
            send_rows(10_000, has_ids=False, local_only=True)
            wait_until(lambda: "Local only 10,000" in get_text(browser, "rows"))
            assert get_text(browser, "state") == "active"

            time.sleep(RECENT_PERIOD_S + 2)  # Rows are dated by the latest round, not exactly.
            send_rows(5_000, has_ids=False)
            wait_until(lambda: "they have no id" in get_text(browser, "warnings"))
            assert get_state_class(browser) == "bad"
            assert "5,000 of 5,000 recent rows" in list_doctor_warnings()["sharing"]
            assert (
                client.get_status()["fenced_row_count"] < client.get_status()["scheduled_row_count"]
            )

            time.sleep(RECENT_PERIOD_S + 2)  # Rows are dated by the latest round, not exactly.
            send_rows(500)
            wait_until(lambda: get_state_class(browser) == "good")
            assert "sharing" not in list_doctor_warnings()

            cluster.kill([2])
            wait_until(lambda: f"down: {cluster.members[2].id}." in get_text(browser, "warnings"))
            cluster.start([2])
            wait_until(lambda: "down" not in get_text(browser, "status"))


def test_feed_whose_batches_are_refused_is_not_green(browser, tmp_path):
    def list_messages():
        return [x.message for x in run_checks(member.config) if x.subject == "ingest"]

    with run_cluster(tmp_path, 1, has_late_reports=True) as cluster:
        member, columns = cluster.members[0], generate_columns(10)
        del columns["is_fraud"]
        identified = columns | {"transaction_id": [*range(10)], "event_time": [time.time()] * 10}
        browser.get(member.api_url)
        enter_token(browser, member.tokens.monitor)
        with member.create_client() as client:
            for _ in range(3):
                with pytest.raises(ApiError, match="transaction_id"):
                    client.put_batch("core", 0, columns, kind="transactions")
            client.put_batch("other", 0, identified, kind="transactions")
            expected_text = "last 3 batches of kind transactions from the producer core"
            wait_until(lambda: expected_text in get_text(browser, "warnings"))
            assert get_state_class(browser) == "bad" and expected_text in list_messages()[0]
            client.put_batch("core", 0, identified, kind="transactions")
            wait_until(lambda: "producer core" not in get_text(browser, "warnings"))
            assert list_messages() == []


def test_refusal_is_reported_for_a_share_delay_and_for_the_last_producers():
    refusals, delays_s = RefusedBatches(), {"transactions": 5 * 86_400}
    for number in range(100):
        refusals.add_refusal(f"producer-{number}", "transactions", 0)
    counts = [len([*refusals.list_warnings(delays_s, days * 86_400)]) for days in (0, 4, 6)]
    assert counts == [8, 8, 0]


class StatusHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(self.server.quality_status if "quality" in self.path else 200)
        for name, value in {**STATUS_PAGE_HEADERS, "Content-Type": "text/html"}.items():
            self.send_header(name, value)
        self.end_headers()
        bodies = {"/": STATUS_PAGE, "/v1/status": self.server.status_body}
        report = create_quality_report(QualityCounts(QualityState()), 0, 0)
        self.wfile.write(bodies.get(self.path, msgspec.json.encode(report)))


@pytest.fixture
def show_status(browser):
    """Return a function that opens the page on a healthy status with the given changes."""

    def open_page(quality_status=200, **changes):
        server.quality_status = quality_status
        server.status_body = msgspec.json.encode(create_status_document(**changes))
        browser.get(f"http://127.0.0.1:{server.server_port}/")
        enter_token(browser, "token")
        wait_until(lambda: get_text(browser, "state"))
        assert get_text(browser, "error") == ""

    with ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield open_page
        browser.get("about:blank")
        server.shutdown()


def get_state_class(browser):
    return browser.find_element(By.ID, "state").get_attribute("class")


def test_ids_and_errors_are_shown_as_text(browser, show_status):
    neighbor = msgspec.structs.replace(NEIGHBOR, id=MARKUP, is_limited=True)
    show_status(
        member_id=MARKUP, neighbors=[neighbor], down_neighbor_ids=[MARKUP], settings_error=MARKUP
    )
    assert get_text(browser, "neighbors") == f"{MARKUP} limited\n{MARKUP} down, or sharing nothing"
    assert get_text(browser, "member-id") == MARKUP
    assert get_text(browser, "warnings").endswith(MARKUP)
    assert browser.find_elements(By.ID, "injected") == []


@pytest.mark.parametrize("width", [320, 390, 768])
def test_page_fits_a_narrow_screen(browser, show_status, width):
    metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        rows = create_recent_rows("fraud_reports", old_transaction=10**9, late=10**10)
        show_status(
            **rows, member_id="m" * 64, down_neighbor_ids=["n" * 64], settings_error="e" * 200
        )
        script = """return [...document.querySelectorAll("body *")]
            .map((element) => element.getBoundingClientRect().right)"""
        assert max(browser.execute_script(script)) <= width
        assert browser.execute_script("return document.documentElement.scrollWidth") == width
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_healthy_status_is_green_and_has_no_placeholder(browser, show_status):
    show_status(epsilon_spent=STATUS.epsilon_cap)
    assert (browser.title, get_state_class(browser)) == ("riverbend: active", "good")
    assert "does not grow or run out" in get_text(browser, "spend-detail")
    assert not re.search("undefined|NaN|null", get_text(browser, "status"))


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"reachable_member_count": 2, "member_count": 6}, "4 of 6 members are unreachable"),
        ({"settings_error": "epsilon_cap = -1"}, "not applied: epsilon_cap = -1"),
        ({"state": "exhausted", "epsilon_cap": 2}, "before the cap was lowered to 2"),
        ({"state": "superseded"}, "Another copy"),
        ({"is_rollback_unresolved": True}, "restored or wiped"),
        ({"is_batch_log_failing": True}, "stops ingest"),
        (create_recent_rows(late=9, scheduled=8), "share_delay_s.labelled"),
        (create_recent_rows(no_id=45, scheduled=55), "For 45, they have no id"),
        (create_recent_rows(no_id=45, late=55), "For 45, they have no id"),
        (create_recent_rows(ahead=9, scheduled=9), "after their arrival"),
        (
            {"recent_rows": {"labelled": RecentRows({"late": 9}, pause_s=90)}},
            "is now enough; sharing resumes in 90 s",
        ),
        (create_recent_rows(no_id=9, late=1), "send transaction_id"),
        (create_recent_rows(no_id=9), "This clears when 100 valid rows"),
        ({"quality_status": 500}, "The quality report is unavailable (HTTP 500)"),
        ({"pause_reason": PauseReason.LEDGER_BEHIND}, "a pause of the process"),
        ({"pause_reason": PauseReason.CLOCK_BEHIND_LEDGER}, "a pause of the process"),
        (create_recent_rows(scheduled=9, shared=4, skipped=5), "was paused"),
        (
            create_recent_rows("transactions", scheduled=9) | {"report_silence_s": 518_400},
            "no fraud report was scheduled for 6 days",
        ),
        ({"state": "isolated", "down_neighbor_ids": ["a", "b"]}, "that are down: a, b."),
        *(
            ({"pause_reason": reason}, "Sharing is paused")
            for reason in PauseReason
            if reason is not PauseReason.NOT_ACTIVE
        ),
    ],
)
def test_problem_is_named_and_is_not_green(browser, show_status, changes, expected_text):
    show_status(**changes)
    assert expected_text in get_text(browser, "status")
    assert get_state_class(browser) == "bad"
    assert browser.title.endswith(", 1 warning")


@pytest.mark.parametrize(
    ("local_loss", "alone_loss", "fraud_count", "expected_text"),
    [
        (0.6, 0.8, 100, "Sharing helps: the loss is 25.0% below"),
        (0.9, 0.6, 100, "Sharing hurts: the loss is 50.0% above"),
        (0.78, 0.8, 100, "No measurable difference"),
        (0.78, 0.8, 1_000, "Sharing helps: the loss is 2.5% below"),
        (1.2, 1.5, 100, "worse than a constant"),
        (1.0, 1.5, 100, "No measurable gain over the base rate"),
        (0.6, 0.8, 29, "Too early"),
        (None, None, 0, "Too early"),
        (0.6, None, 195, "the losses are not measured yet"),
    ],
)
def test_verdict_compares_with_training_alone_and_the_base_rate(
    browser, show_status, local_loss, alone_loss, fraud_count, expected_text
):
    losses = {"local_loss": local_loss, "alone_loss": alone_loss, "base_rate_loss": 1.0}
    show_status(**losses, loss_fraud_count=fraud_count)
    assert expected_text in get_text(browser, "verdict")
    is_bad = "hurts" in expected_text or "worse" in expected_text
    assert get_state_class(browser) == ("bad" if is_bad else "good")
    assert (expected_text in get_text(browser, "warnings")) == is_bad


def list_axis_labels(browser, chart_id, axis):
    script = "return [...document.querySelectorAll(arguments[0])].map((x) => x.innerText)"
    return browser.execute_script(script, f"#{chart_id} .{axis}-axis span")


def test_selection_survives_a_refresh(browser, show_status):
    def count_requests():
        return browser.execute_script("return performance.getEntriesByType('resource').length")

    show_status(settings_error="epsilon_cap = -1")
    for selector in "#warnings li", "#spend":
        script = "getSelection().selectAllChildren(document.querySelector(arguments[0]))"
        browser.execute_script(script, selector)
        expected_count = count_requests() + 2
        wait_until(lambda count=expected_count: count_requests() >= count)
        assert "epsilon" in browser.execute_script("return getSelection().toString()")


def test_charts_have_axes(browser, show_status):
    show_status(local_loss=0.875, snapshot_loss=0.9, alone_loss=0.9, base_rate_loss=1.0)
    assert list_axis_labels(browser, "loss-chart", "y") == ["0.0%", "-6.3%", "-12.5%"]
    for chart_id in "loss-chart", "ingest-chart":
        start, end = list_axis_labels(browser, chart_id, "x")
        assert re.fullmatch(r"(\d\d:\d\d:\d\d UTC){2}", start + end)


def test_new_tab_shows_the_scoring_model_and_its_trend(browser, tmp_path):
    """A pin of the untrained model makes the scores of the last two days worse."""
    with run_cluster(tmp_path, 1, has_late_reports=True) as cluster:
        member, now_s = cluster.members[0], time.time()
        with member.create_client() as client:
            untrained_id = client.get_local_model(max_age_s=0).model_id
            for sequence, age_days in enumerate([10, 4, 3, 2, 1]):
                columns = generate_columns(50_000, sequence)
                columns["transaction_id"] = [f"{sequence}-{index}" for index in range(50_000)]
                columns["event_time"] = [now_s - 86_400 * age_days] * 50_000
                if age_days == 2:
                    client.pin_model(untrained_id)
                client.put_batch("producer", sequence, columns)
                wait_until(lambda: client.get_status()["local_loss"])
            recent = client.get_quality(alert_rate=0.05)["previous"]
        browser.get(member.api_url)
        enter_token(browser, member.tokens.monitor)
        wait_until(lambda: get_text(browser, "trend").startswith("Worse"))
        assert get_text(browser, "trend").endswith("also before the pin.")
        assert get_text(browser, "scoring-model") == f"The pinned model {untrained_id} scores."
        dates = [time.strftime("%F", time.gmtime(now_s - 86_400 * days)) for days in (4, 1)]
        for chart_id in "detection-chart", "level-chart":
            assert list_axis_labels(browser, chart_id, "x") == dates
            assert list_axis_labels(browser, chart_id, "y")[-1] == "0%"
        Select(browser.find_element(By.ID, "alert-rate")).select_by_value("0.05")
        expected_text = f"Recall 0% {100 * recent['recall']:.3g}%"
        wait_until(lambda: expected_text in get_text(browser, "quality-table"))
        assert not re.search("undefined|NaN|null", get_text(browser, "status"))


def test_losses_of_a_stopped_feed_are_dated_and_their_chart_stands_still(browser, show_status):
    def count_points(chart_id):
        script = "return document.querySelector(arguments[0]).getAttribute('points')"
        return len(set(browser.execute_script(script, f"#{chart_id} polyline").split()))

    show_status(loss_age_s=240)
    wait_until(lambda: count_points("ingest-chart") >= 2)
    assert count_points("loss-chart") == 1
    assert get_text(browser, "verdict").startswith("As of the last rows, 4 min ago: Sharing helps")
    assert "until 4 min ago" in get_text(browser, "loss-detail")
