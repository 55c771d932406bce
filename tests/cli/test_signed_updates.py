"""Signed versions reach real learners that ingest, score and fail meanwhile.

A longer run: `python -m tests.cli.test_signed_updates MEMBER_COUNT VERSION_COUNT SEED`.
"""

import contextlib
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from meshwell.client import Client, ClientError
from meshwell.config import load_alliance
from meshwell.config.approval import publish_update
from meshwell.config.building import build_next_version
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation, update_card
from meshwell.config.member_edits import update_member_file
from tests.cli.members import MemberGroup, generate_batch, wait_for_full_mesh, wait_until
from tests.config.approvers import KEYS, create_approvers, create_line

BATCH_ROW_COUNT = 100
APPROVER_OPTIONS = [f"--approver={k}={v}" for k, v in create_approvers(KEYS[:3]).keys.items()]


def wait_for_version(members, version):
    for member in members:
        wait_until(lambda m=member: m.get_status()["alliance_version"] == version)


def publish_version(member, base, proposed, keys=KEYS):
    (path := member.directory / "update.json").write_bytes(create_line([base], proposed, keys))
    publish_update(member.config_path, [path])
    return proposed


def run_load(member, stop_event):
    """Return the number of acknowledged rows, and each alliance version that a status showed."""
    tokens, versions, row_count = member.config.tokens, [], 0
    with Client(member.config.api_url, ingest_token=tokens.ingest) as client:
        producer = client.create_producer("load", retry_timeout_s=300)
        while not stop_event.wait(0.1):
            producer.send(generate_batch(row_count, BATCH_ROW_COUNT))
            row_count += BATCH_ROW_COUNT
            with contextlib.suppress(ClientError):
                versions.append(member.call_api("get_status")["alliance_version"])
    return row_count, versions


def inject_fault(member, rng):
    time.sleep(rng.uniform(0, 2.5))  # The update arrives at some time within this.
    if rng.random() < 0.7:
        member.stop(signal.SIGKILL)
        member.start()
    else:
        member.process.send_signal(signal.SIGSTOP)
        time.sleep(rng.uniform(0.5, 4))
        member.process.send_signal(signal.SIGCONT)


def run_faults(directory, member_count, version_count, seed):
    rng, stop_event = random.Random(seed), threading.Event()
    with contextlib.closing(MemberGroup(directory)) as group, ThreadPoolExecutor(64) as pool:
        members = [group.create_member(f"m{index}") for index in range(member_count)]
        group.apply_next_version(members, *(item.card_path for item in members), *APPROVER_OPTIONS)
        publisher, absent, revoked, *others = members
        for member in members:
            member.start()
        wait_for_version(members, 1)
        absent.stop(signal.SIGKILL)
        loads = {item: pool.submit(run_load, item, stop_event) for item in (publisher, *others)}
        try:
            alliance = load_alliance(group.get_alliance_path(1))
            for index in range(version_count):
                card = update_card(publisher.config_path, declared_rate=30 + index)
                settings = {"approvers": create_approvers(rng.sample(KEYS, 3))}
                revoked_ids = [revoked.id] if index == 1 else []
                proposed = build_next_version(
                    alliance, [card], settings=settings, revoked_ids=revoked_ids
                )
                alliance = publish_version(publisher, alliance, proposed)
                inject_fault(rng.choice(list(loads)), rng)
            absent.start()
            wait_for_version([absent, *loads], alliance.version)
            for member in absent, *loads:
                wait_until(lambda m=member: any(x["is_mixed"] for x in m.get_status()["neighbors"]))
            wait_until(lambda: revoked.get_status()["neighbors"] == [])
        finally:
            stop_event.set()
        for member, load in loads.items():
            row_count, versions = load.result()
            assert member.get_status()["transaction_count"] == row_count > 0
            assert versions == sorted(versions)
            print(member.id, row_count, "rows;", len(versions), "statuses; versions", {*versions})
        for member in members:
            assert "link_dropped" not in (log := member.log_path.read_text())
            assert "update_failed" not in log


def test_versions_spread_under_load_and_faults(tmp_path):
    run_faults(tmp_path, member_count=5, version_count=5, seed=0)


def test_key_rotation_backup_and_policy_follow_signed_versions(tmp_path):
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        alder, birch, cedar = group.start_alliance("a", "b", "c", options=APPROVER_OPTIONS)
        alliance = load_alliance(group.get_alliance_path(1))
        update_member_file(cedar.config_path, {"automatic_changes": ["keys", "revocations"]})
        for rotate_key in begin_key_rotation, finish_key_rotation:
            proposed = build_next_version(alliance, [rotate_key(birch.config_path)])
            alliance = publish_version(alder, alliance, proposed)
            wait_for_version(group.members, alliance.version)

        birch.run("backup", tmp_path / "backup")
        birch.stop(signal.SIGKILL)
        shutil.rmtree(birch.directory)
        shutil.copytree(tmp_path / "backup/member", birch.directory)
        birch.run("restore", tmp_path / "backup", "--epsilon", 4)
        birch.start()
        wait_for_full_mesh(alder, birch, cedar)
        wait_for_version([birch], 3)

        dogwood = group.create_member("d")
        dogwood_card = update_card(dogwood.config_path, declared_rate=1)
        proposed = build_next_version(alliance, [dogwood_card], revoked_ids=[alder.id])
        publish_version(birch, alliance, proposed)
        wait_for_version([birch], 4)
        cedar.wait_for_neighbors(birch)
        assert "signed version 4 changes joins" in cedar.get_status()["settings_error"]
        cedar.run("alliance", "export", "--output", "v4.json")
        cedar.run("alliance", "apply", "v4.json", input_text="y\n")
        wait_for_version([cedar], 4)
        assert cedar.get_status()["settings_error"] is None


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        run_faults(Path(directory_name), *map(int, sys.argv[1:]))
