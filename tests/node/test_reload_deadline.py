"""No round uses settings that were replaced more than RELOAD_TIMEOUT_S before it."""

import contextlib
import resource
import time

import msgspec
import pytest

from meshwell.client import Client
from meshwell.config import ConfigWatcher, load_member_config
from meshwell.config.files import SECRET_MODE, write_file
from meshwell.config.member_edits import update_member_file
from meshwell.core import Learner, LearnerStore
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import get_status, read_events, run_cluster
from tests.waiting import wait_until

pytestmark = pytest.mark.usefixtures("export_test_modules")

RELOAD_TIMEOUT_S, DELAY_S = 2.0, 3.0


def get_record_path(member):
    return member.config.with_name("rounds.txt")


def record_rounds(member):
    run_round = Learner.run_round

    def run_recorded_round(learner, now):
        with get_record_path(member).open("a") as file:
            file.write(f"{now.monotonic_s} {learner.get_status().epsilon_cap}\n")
        return run_round(learner, now)

    Learner.run_round = run_recorded_round


def delay_method(owner, name, delay_s):
    method = getattr(owner, name)
    setattr(owner, name, lambda *arguments: time.sleep(delay_s) or method(*arguments))


def delay_start(member):
    record_rounds(member)
    delay_method(LearnerStore, "recover_state", DELAY_S)


def delay_reloads(member):
    record_rounds(member)
    delay_method(ConfigWatcher, "_load_successor", DELAY_S)


def delay_polls(member):
    """After a pause, the round then always precedes the poll."""
    record_rounds(member)
    delay_method(ConfigWatcher, "poll_files", 0.05)


def lower_cap(member):
    """Return the time from which every round must use the new cap."""
    update_member_file(member.config, {"epsilon_cap": 1.0})
    return time.monotonic() + RELOAD_TIMEOUT_S


def check_later_rounds(member, deadline_s):
    def read_later_caps():
        rows = map(str.split, get_record_path(member).read_text().splitlines())
        return {float(cap) for time_s, cap in rows if float(time_s) > deadline_s}

    wait_until(get_record_path(member).exists)
    assert wait_until(read_later_caps) == {1.0}


def test_change_during_a_slow_start_precedes_the_first_round(tmp_path):
    settings = ClusterSettings(declared_rates=(1500.0,) * 2)
    with Cluster(tmp_path, settings, learner_hook=delay_start) as cluster:
        member = cluster.members[0]
        cluster.start([0])
        wait_until((member.data_directory / "ledger.log").exists)
        check_later_rounds(member, lower_cap(member))


def test_change_during_a_pause_precedes_the_next_round(tmp_path):
    with run_cluster(tmp_path, 2, learner_hook=delay_polls) as cluster:
        cluster.pause([0])
        deadline_s = lower_cap(cluster.members[0])
        time.sleep(DELAY_S)
        cluster.resume([0])
        check_later_rounds(cluster.members[0], deadline_s)


def test_rounds_wait_for_a_slow_reload(tmp_path):
    with run_cluster(tmp_path, 2, learner_hook=delay_reloads) as cluster:
        check_later_rounds(cluster.members[0], lower_cap(cluster.members[0]))


@pytest.mark.parametrize("setting_name", ["key_path", "certificate_path", "alliance_path", None])
def test_releases_stop_while_a_file_is_unreadable_and_its_changes_apply_later(
    tmp_path, setting_name
):
    with run_cluster(tmp_path, 3) as cluster:
        member, blocked_id, new_token = cluster.members[0], cluster.members[1].id, "n" * 32
        config, pid = load_member_config(member.config), cluster.get_pid(0)
        client = member.create_client()  # Its connection outlasts the lack of descriptors.
        wait_until(lambda: client.get_status()["release_count"])
        with contextlib.ExitStack() as fault:
            if setting_name is None:
                limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
                fault.callback(resource.prlimit, pid, resource.RLIMIT_NOFILE, limits)
            else:
                path = getattr(config, setting_name)
                fault.callback(path.rename(tmp_path / "moved").rename, path)
            tokens = {**msgspec.structs.asdict(config.tokens), "score": new_token}
            changes = {"epsilon_cap": 5.0, "blocked_members": [blocked_id], "tokens": tokens}
            update_member_file(member.config, changes)
            before = wait_until(
                lambda: client.get_status()["settings_error"] and client.get_status()
            )
            wait_until(
                lambda: client.get_status()["schedule_round"] > before["schedule_round"] + 15
            )
            assert client.get_status()["release_count"] == before["release_count"]
            assert "meshwell_settings_refused 1" in client.get_metrics()
        wait_until(lambda: client.get_status()["release_count"] > before["release_count"])
        status = client.get_status()
        assert (status["epsilon_cap"], status["settings_error"]) == (5.0, None)
        assert blocked_id not in [neighbor["id"] for neighbor in status["neighbors"]]
        assert Client(member.api_url, score_token=new_token).get_features()


def test_refused_changes_delay_neither_rounds_nor_a_later_change(tmp_path):
    with run_cluster(tmp_path, 2, learner_hook=record_rounds) as cluster:
        member = cluster.members[0]
        refused_values = {
            "data_directory": "other",
            "api_listen_address": f"localhost:{member.ports.api}",
            "peer_listen_address": f"localhost:{member.ports.peer}",
        }
        update_member_file(member.config, refused_values)
        wait_until(lambda: read_events(member, "reload_failed"))
        check_later_rounds(member, lower_cap(member))

        # Atomic, because a poll that read the truncated file would count another failure.
        write_file(member.config, b"not TOML", SECRET_MODE)
        check_later_rounds(member, time.monotonic() + DELAY_S)
        assert get_status(member)["transport"]["reload_failure_count"] == 7
