"""No file takes a standard descriptor, whichever of them a launcher has closed."""

import subprocess
import sys
from contextlib import suppress

import pytest

from meshwell.client import Client, ClientError
from meshwell.config import load_member_config
from meshwell.operations.audit import audit_ledger
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.waiting import wait_until

SCRIPT = "import os, {module}; os._exit(os.open(os.devnull, os.O_RDONLY) < 3)"
DAEMONIZING_SCRIPT = """
import os, pathlib, sys
from meshwell.node import run_learner
os.closerange(0, 3)
run_learner(pathlib.Path(sys.argv[1]))
"""


def start_with_redirections(redirections, *arguments):
    command = f'exec "$@" {redirections}'
    return subprocess.Popen(["sh", "-c", command, "sh", sys.executable, *arguments])


@pytest.mark.parametrize("redirections", ["<&-", ">&-", "2>&-", "<&- 2>&-", "<&- >&- 2>&-"])
@pytest.mark.parametrize("module", ["meshwell.cli", "meshwell.client", "meshwell_testbed.cluster"])
def test_no_entry_point_opens_a_file_on_a_standard_descriptor(module, redirections):
    assert start_with_redirections(redirections, "-c", SCRIPT.format(module=module)).wait() == 0


@pytest.mark.parametrize(
    ("redirections", "arguments"),
    [("<&- >&- 2>&-", ("-m", "meshwell", "run", "--config")), ("", ("-c", DAEMONIZING_SCRIPT))],
    ids=["command", "function"],
)
def test_learner_without_standard_streams_keeps_its_ledger(tmp_path, redirections, arguments):
    with Cluster(tmp_path, ClusterSettings(declared_rates=(1500.0,))) as cluster:
        member = cluster.members[0]
        config = load_member_config(member.config)
        process = start_with_redirections(redirections, *arguments, member.config)
        try:
            wait_until(lambda: is_serving(config))
        finally:
            process.terminate()
        assert process.wait() == 0
        assert not audit_ledger(config.data_directory).violations
        cluster.start()
        cluster.wait_until_ready()


def is_serving(config):
    with suppress(ClientError), Client.from_config(config) as client:
        return client.get_status()["round"] > 0
    return False
