"""Drives members through the command line only, each in its own directory, as operators do."""

import re
import shutil
import signal
import subprocess
import sys

import numpy as np

from meshwell.client import Client, ClientError
from meshwell.config import load_member_config
from meshwell.config.member_edits import update_member_file
from meshwell_testbed.cluster.ports import PortReservation
from meshwell_testbed.workload import StandardWorkload
from tests import waiting

MESHWELL = [sys.executable, "-m", "meshwell"]
WAIT_TIMEOUT_S = 90


def run_meshwell(*arguments, cwd, expected_status=0, input_text="", command=MESHWELL):
    result = subprocess.run(
        [*command, *map(str, arguments)], cwd=cwd, input=input_text, capture_output=True, text=True
    )
    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result


def wait_until(condition):
    """A learner that does not answer yet counts as a false `condition`."""
    waiting.wait_until(condition, WAIT_TIMEOUT_S, ignored_errors=[ClientError])


def generate_batch(seed, row_count=50):
    return StandardWorkload(3).generate_batch(0, 0.0, row_count, np.random.default_rng(seed))


class Member:
    def __init__(self, root, member_id, ports, command=MESHWELL):
        self.id, self.directory, self.process = member_id, root / member_id, None
        self.command = command
        self.directory.mkdir()
        self.card_path = self.directory / f"{member_id}.card.json"
        self.config_path = self.directory / "member.toml"
        self.log_path = root / f"{member_id}.log"
        self.run_init(ports)

    def run_init(self, ports):
        peer_address, api_address = (f"127.0.0.1:{port}" for port in ports)
        self.run(
            *("init", self.id, "--address", peer_address, "--declared-rate", 20),
            *("--listen", peer_address, "--api-listen", api_address),
        )
        self.config = load_member_config(self.config_path)

    def run(self, *arguments, **options):
        return run_meshwell(*arguments, cwd=self.directory, command=self.command, **options)

    def build_alliance(self, output_path, *arguments):
        """Return the fingerprint."""
        output = self.run("alliance", "build", *arguments, "--output", output_path).stdout
        return re.search(r"fingerprint: (\S+)", output)[1]

    def start(self, command=None):
        command = command or self.command
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                [*command, "run", "--config", "member.toml"], cwd=self.directory, stderr=log
            )

    def stop(self, signal_number=signal.SIGTERM):
        """Return the exit status."""
        self.process.send_signal(signal_number)
        return self.process.wait(WAIT_TIMEOUT_S)

    def call_api(self, method_name, *arguments):
        tokens = self.config.tokens
        with Client(
            self.config.api_url,
            ingest_token=tokens.ingest,
            score_token=tokens.score,
            monitor_token=tokens.monitor,
        ) as client:
            return getattr(client, method_name)(*arguments)

    def get_status(self):
        assert self.process.poll() is None, self.log_path.read_text()
        return self.call_api("get_status")

    def wait_for_neighbors(self, *members):
        """Wait until this member mixes fresh releases of exactly `members`."""
        expected = sorted((member.id, True) for member in members)

        def has_expected_neighbors():
            neighbors = self.get_status()["neighbors"]
            return sorted((entry["id"], entry["is_mixed"]) for entry in neighbors) == expected

        wait_until(has_expected_neighbors)


class MemberGroup:
    def __init__(self, root, command=MESHWELL):
        self.root, self.members, self.version, self.command = root, [], 0, command
        self.ports = PortReservation()

    def create_member(self, member_id):
        self.members.append(
            Member(self.root, member_id, self.ports.allocate_ports(2), self.command)
        )
        return self.members[-1]

    def copy_members(self, source_directory, *names, absent_ids=()):
        """Return stopped members in a copy of `source_directory`, that use only reserved ports."""
        members = [self.create_member(name) for name in names]
        for member in members:
            shutil.rmtree(member.directory)
        shutil.copytree(source_directory, self.root, dirs_exist_ok=True)
        for path in self.root.rglob("*"):  # Git does not store these modes.
            path.chmod(0o700 if path.is_dir() else 0o600)
        overrides = {name: f"127.0.0.1:{self.ports.allocate_ports(1)[0]}" for name in absent_ids}
        for member in members:
            member.id = load_member_config(member.config_path).member_id
            overrides[member.id] = member.config.peer_listen_address
        for member in members:
            changes = {
                "peer_listen_address": member.config.peer_listen_address,
                "api_listen_address": member.config.api_listen_address,
                "peer_address_overrides": overrides,
            }
            member.config = update_member_file(member.config_path, changes)
        return members

    def get_alliance_path(self, version):
        return self.root / f"v{version}.json"

    def apply_next_version(self, members, *build_arguments):
        """The first member builds the next version, and all of `members` apply it."""
        base_arguments = ["--base", self.get_alliance_path(self.version)] if self.version else []
        self.version += 1
        path = self.get_alliance_path(self.version)
        fingerprint = members[0].build_alliance(path, *base_arguments, *build_arguments)
        for member in members:
            member.run("alliance", "apply", path, "--fingerprint", fingerprint)
        for member in members:
            if member.process is not None:
                wait_until(lambda m=member: m.get_status()["alliance_version"] == self.version)

    def start_alliance(self, *member_ids, options=()):
        members = [self.create_member(member_id) for member_id in member_ids]
        self.apply_next_version(members, *(member.card_path for member in members), *options)
        for member in members:
            member.start()
        wait_for_full_mesh(*members)
        return members

    def close(self):
        for member in self.members:
            if member.process is not None:
                member.stop(signal.SIGKILL)
        self.ports.close()


def wait_for_full_mesh(*members):
    for member in members:
        member.wait_for_neighbors(*(other for other in members if other is not member))
