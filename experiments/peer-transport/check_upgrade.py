"""Upgrade six real learners from release 0.2.0: `python check_upgrade.py OLD_BIN_DIRECTORY`."""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import httpx
import numpy as np

from meshwell.testbed.audit.traffic import _generate_columns

MEMBER_COUNT = 6
CREATE_MEMBERS = f"""
import pathlib, sys
from meshwell.testbed.cluster import Cluster, ClusterSettings
with Cluster(pathlib.Path(sys.argv[1]), ClusterSettings((1500.0,) * {MEMBER_COUNT})) as cluster:
    cluster.write_listing()
    print(cluster.listing_path.read_text())
"""
OLD_BIN, NEW_BIN = Path(sys.argv[1]), Path(sys.executable).parent
ROWS = {name: values.tolist() for name, values in _generate_columns(3_000).items()}


def send_request(member, scope, method, path, body=None):
    headers = {"Authorization": f"Bearer {member['tokens'][scope]}"}
    response = httpx.request(method, member["api_url"] + path, headers=headers, json=body)
    return response.raise_for_status().json()


def get_status(member):
    return send_request(member, "monitor", "GET", "/v1/status")


def score_rows(member):
    return np.log(send_request(member, "score", "POST", "/v1/score", ROWS)["probabilities"])


def stop_learner(member):
    if process := member.pop("process", None):
        process.terminate()
        process.wait()


def start_learner(member, bin_directory):
    command = [bin_directory / "meshwell", "run", "--config", member["config"]]
    member["process"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    while member["process"].poll() is None:
        try:
            return score_rows(member)
        except httpx.HTTPError:
            time.sleep(0.1)
    raise RuntimeError(f"{command} exited")


def upgrade_learner(member):
    before, scores = get_status(member), score_rows(member)
    stop_learner(member)
    change = np.abs(start_learner(member, NEW_BIN) - scores).mean()
    after = get_status(member)
    print(f"{member['id']}: log scores of deviation {scores.std():.3f} moved by {change:.3f}")
    assert after["transaction_count"] == before["transaction_count"] > 0
    assert after["epsilon_spent"] >= before["epsilon_spent"] > 0
    assert after["round"] >= before["round"]


with tempfile.TemporaryDirectory() as directory:
    listing = subprocess.check_output([OLD_BIN / "python", "-c", CREATE_MEMBERS, directory])
    members = json.loads(listing)["members"]
    try:
        for member in members:
            start_learner(member, OLD_BIN)
        for sequence in range(10):
            for member in members:
                send_request(member, "ingest", "PUT", f"/v1/producers/p/batches/{sequence}", ROWS)
            time.sleep(2)
        for group, expected_count in (members[:3], 3), (members[3:], MEMBER_COUNT):
            for member in group:
                upgrade_learner(member)
            time.sleep(30)
            statuses = [(s["state"], s["reachable_member_count"]) for s in map(get_status, members)]
            assert statuses == [("active", expected_count)] * MEMBER_COUNT, statuses
            command = [NEW_BIN / "meshwell", "doctor", "--config", members[0]["config"]]
            subprocess.run(command, check=False)
    finally:
        for member in members:
            stop_learner(member)
