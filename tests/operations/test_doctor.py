"""Each misconfiguration gives a finding that names the fix. Neighbors are local stand-ins."""

import contextlib
import socket
import threading
import time

import pytest
from msgspec.structs import replace

from meshwell.config import ConfigWatcher, encode_probe_reply, parse_address
from meshwell.config.building import build_alliance
from meshwell.config.member_edits import update_member_file
from meshwell.core import PauseReason
from meshwell.features import FeatureSpec, Field
from meshwell.gossip import WIRE_VERSION
from meshwell.operations import Severity, peer_checks, run_checks
from meshwell.operations.learner_checks import check_running_learner
from meshwell_testbed.cluster.ports import PortReservation
from tests.cli.members import MemberGroup, wait_until
from tests.config.support import create_card, distribute_alliance, get_config_path
from tests.node.certificates import install_certificate_chain
from tests.node.sample_status import create_recent_rows, create_status_document


@pytest.fixture
def watchers(tmp_path):
    with contextlib.closing(PortReservation()) as reservation:
        addresses = (f"127.0.0.1:{port}" for port in reservation.allocate_ports(6))
        cards = [
            create_card(
                tmp_path,
                member_id,
                advertised_address=(address := next(addresses)),
                peer_listen_address=address,
                api_listen_address=next(addresses),
            )
            for member_id in ("alder", "birch", "cedar")
        ]
        distribute_alliance(tmp_path, build_alliance(cards))
        yield {card.id: ConfigWatcher(get_config_path(tmp_path, card.id)) for card in cards}


def find_message(root, severity, subject):
    findings = list(run_checks(get_config_path(root, "alder")))
    messages = [finding.message for finding in findings if finding[:2] == (severity, subject)]
    assert messages, findings
    return "\n".join(messages)


@contextlib.contextmanager
def serve_once(address, handle_connection):
    def accept_connection():
        with contextlib.suppress(OSError), listener.accept()[0] as connection:
            handle_connection(connection)

    with socket.create_server(parse_address(address)) as listener:
        listener.settimeout(60)
        thread = threading.Thread(target=accept_connection)
        thread.start()
        yield
        thread.join()


def create_probe_handler(watcher, clock_offset_s=0, link_version=WIRE_VERSION):
    def answer_probe(connection):
        with watcher.tls.server_context.wrap_socket(connection, server_side=True) as tls_connection:
            tls_connection.send(
                encode_probe_reply(watcher.alliance, time.time() + clock_offset_s, link_version)
            )

    return answer_probe


@pytest.mark.parametrize(
    ("changes", "severity", "subject", "expected_text"),
    [
        ({"alliance_path": "absent"}, Severity.FAILURE, "configuration", "alliance apply"),
        ({"api_listen_address": "0.0.0.0:1"}, Severity.FAILURE, "configuration", "needs TLS"),
        ({"data_directory": "member.toml/data"}, Severity.FAILURE, "disk", "cannot write"),
        ({"blocked_members": ["brich"]}, Severity.WARNING, "configuration", "names brich"),
        ({"epsilon_cap": 2.0}, Severity.WARNING, "card", "meshwell card update"),
        ({"noise_multiplier": 0.5}, Severity.WARNING, "privacy", "nothing is shared"),
        ({}, Severity.WARNING, "learner", "meshwell run"),
        ({}, Severity.FAILURE, "neighbor cedar", "connection refused"),
    ],
)
def test_setting_is_diagnosed(tmp_path, watchers, changes, severity, subject, expected_text):
    update_member_file(get_config_path(tmp_path, "alder"), changes)
    assert expected_text in find_message(tmp_path, severity, subject)


@pytest.mark.parametrize(
    ("key", "mode", "is_valid"),
    [
        ("data_directory", 0o2770, True),
        ("data_directory", 0o2775, True),
        ("data_directory", 0o777, False),
        ("key_path", 0o440, True),
        ("key_path", 0o444, False),
    ],
)
def test_path_of_another_owner_may_be_open_to_its_group(
    tmp_path, watchers, monkeypatch, key, mode, is_valid
):
    watchers["alder"].config.data_directory.mkdir(0o700, exist_ok=True)
    (path := getattr(watchers["alder"].config, key)).chmod(mode)
    assert f"run `chmod go= {path}`" in find_message(tmp_path, Severity.FAILURE, "permissions")
    monkeypatch.setattr("os.geteuid", lambda: path.stat().st_uid + 1)
    findings = run_checks(get_config_path(tmp_path, "alder"))
    messages = [item.message for item in findings if item.subject == "permissions"]
    advice = f"its owner, user {path.stat().st_uid}, to run `chmod o= {path}`"
    assert [advice in message for message in messages] == [True] * (not is_valid)


def test_readable_key_and_occupied_port_are_diagnosed(tmp_path, watchers):
    config = watchers["alder"].config
    config.key_path.chmod(0o644)
    assert f"chmod go= {config.key_path}" in find_message(tmp_path, Severity.FAILURE, "permissions")
    with socket.create_server(parse_address(config.peer_listen_address)):
        assert "change peer_listen_address" in find_message(tmp_path, Severity.FAILURE, "learner")


def test_wrong_clock_is_diagnosed(tmp_path, watchers):
    birch = watchers["birch"]
    with serve_once(birch.config.peer_listen_address, create_probe_handler(birch, 3_600)):
        message = find_message(tmp_path, Severity.FAILURE, "clock")
    assert "behind" in message
    assert float(message.split()[0]) == pytest.approx(3_600, abs=30)


@pytest.mark.parametrize("version", [*range(1, WIRE_VERSION), WIRE_VERSION + 1])
def test_neighbor_on_another_release_is_diagnosed(tmp_path, watchers, version):
    birch = watchers["birch"]
    handler = create_probe_handler(birch, link_version=version)
    with serve_once(birch.config.peer_listen_address, handler):
        message = find_message(tmp_path, Severity.WARNING, "neighbor birch")
    expected = "an older release" if version < WIRE_VERSION else "a newer release"
    assert f"{expected} (wire version {version}," in message and "two networks" in message


def test_other_file_with_the_same_version_is_diagnosed(tmp_path):
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        alder, birch = group.start_alliance("alder", "birch")
        for member, new_id in (alder, "cedar"), (birch, "dogwood"):
            card_path, path = group.create_member(new_id).card_path, tmp_path / f"{new_id}.json"
            fingerprint = member.build_alliance(path, card_path, "--base", "alliance.json")
            member.run("alliance", "apply", path, "--fingerprint", fingerprint)
        wait_until(lambda: birch.get_status()["alliance_version"] == 2)
        assert "another file" in find_message(tmp_path, Severity.FAILURE, "neighbor birch")


def test_learner_that_was_not_restarted_after_the_upgrade_is_diagnosed(tmp_path, watchers):
    def send_status(connection):
        connection.recv(4_096)
        connection.sendall(b'HTTP/1.0 200 OK\r\n\r\n{"state": "active", "neighbors": []}')

    with serve_once(watchers["alder"].config.api_listen_address, send_status):
        assert "restart it" in find_message(tmp_path, Severity.WARNING, "learner")


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        *(
            ({"pause_reason": reason}, "paused: ")
            for reason in PauseReason
            if reason is not PauseReason.NOT_ACTIVE
        ),
        (create_recent_rows(scheduled=4, late=5), "late by up to 5 minutes"),
        (create_recent_rows(scheduled=4, late=5), "share_delay_s.labelled above 360"),
        (create_recent_rows(scheduled=4, no_id=5), "send transaction_id"),
        (create_recent_rows(scheduled=4, no_id=5, local_only=99, duplicate=9), "5 of 9 recent"),
        (create_recent_rows(scheduled=4, no_time=3, no_id=2), "send event_time"),
        (create_recent_rows(before_fence=1), "too old, from before genesis, the first start"),
        (create_recent_rows(future_time=1), "26 hours ahead"),
        (create_recent_rows("fraud_reports", old_transaction=1), "within 60 days"),
        (create_recent_rows(lost_id=1), "damaged segment"),
        (create_recent_rows(scheduled=9, duplicate=91), "are duplicates"),
        (create_recent_rows(scheduled=8, duplicate=2, changed=2), "2 of 10 recent rows"),
        (create_recent_rows(duplicate=9, changed=9), "known id with other features"),
        (create_recent_rows(shared=4, skipped=5), "5 of 9 recent rows"),
        (create_recent_rows("transactions", scheduled=1), "no fraud report;"),
        (create_recent_rows("transactions", shared=1) | {"report_silence_s": 518_400}, "6 days"),
        ({"unmatched_report_count": 30, "fraud_report_count": 70}, "30 of 100 reports have no"),
        ({"state": "storage_failed"}, "cannot write its ledger"),
        ({"is_batch_log_failing": True}, "cannot write batches"),
        ({"is_rollback_unresolved": True}, "lost its model"),
        ({"epsilon_cap": 8.0}, "has not loaded"),
        ({"settings_error": "data_directory applies after a restart"}, "after a restart"),
    ],
)
def test_each_problem_in_the_status_gives_one_finding(watchers, changes, expected_text):
    status = create_status_document(**changes)
    findings = check_running_learner(watchers["alder"].config, watchers["alder"].alliance, status)
    (message,) = (finding.message for finding in findings if finding.severity is not Severity.OK)
    assert expected_text in message


@pytest.mark.parametrize(
    "counts",
    [
        {"local_only": 999, "changed": 999},
        {"scheduled": 1, "duplicate": 6},
        {"scheduled": 5, "late": 5},
    ],
)
def test_normal_feed_gives_no_warning(watchers, counts):
    status = create_status_document(**create_recent_rows(**counts))
    findings = check_running_learner(watchers["alder"].config, watchers["alder"].alliance, status)
    assert [finding[:2] for finding in findings] == [
        (Severity.OK, "learner"),
        (Severity.OK, "sharing"),
    ]


@pytest.mark.parametrize(
    ("remaining_days", "severity", "expected_text"),
    [
        ([30.1], Severity.OK, "is valid until"),
        ([29.9], Severity.WARNING, "expires in 29.9 days"),
        ([365, 10], Severity.WARNING, "expires in 10.0 days"),
        ([-1], Severity.FAILURE, "has expired"),
    ],
)
def test_certificate_expiry_is_diagnosed(
    tmp_path, watchers, remaining_days, severity, expected_text
):
    install_certificate_chain(get_config_path(tmp_path, "alder"), remaining_days)
    assert expected_text in find_message(tmp_path, severity, "certificate")


def test_installed_alliance_with_a_cardholder_feature_is_diagnosed(tmp_path, watchers):
    features = FeatureSpec("is_fraud", (Field(("cc_num",), 64),))
    distribute_alliance(tmp_path, replace(watchers["alder"].alliance, features=features))
    assert "cc_num" in find_message(tmp_path, Severity.FAILURE, "alliance")


def test_other_member_at_the_address_is_diagnosed(tmp_path, watchers):
    address = watchers["birch"].config.peer_listen_address
    with serve_once(address, create_probe_handler(watchers["cedar"])):
        assert "not the one in your" in find_message(tmp_path, Severity.FAILURE, "neighbor birch")


def test_other_service_at_the_address_is_diagnosed(tmp_path, watchers):
    def answer_http(connection):
        connection.recv(4_096)
        connection.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")

    with serve_once(watchers["birch"].config.peer_listen_address, answer_http):
        assert "not a learner's" in find_message(tmp_path, Severity.FAILURE, "neighbor birch")


def test_silent_address_is_diagnosed(tmp_path, watchers, monkeypatch):
    monkeypatch.setattr(peer_checks, "PROBE_TIMEOUT_S", 0.2)
    with socket.create_server(parse_address(watchers["birch"].config.peer_listen_address)):
        assert "firewalls" in find_message(tmp_path, Severity.FAILURE, "neighbor birch")


@pytest.mark.parametrize("absent_field", [None, "warnings", "loss_age_s"])
def test_running_learner_of_each_older_release_is_diagnosed(watchers, absent_field):
    status = create_status_document()
    status.pop(absent_field, None)
    findings = check_running_learner(watchers["alder"].config, watchers["alder"].alliance, status)
    assert any("older release" in finding.message for finding in findings) == bool(absent_field)
