from contextlib import contextmanager
from pathlib import Path

import pytest

from meshwell.config.member_edits import update_member_file
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.features.samples import SPEC
from tests.importer.support import IngestDriver


@pytest.fixture
def write_input(tmp_path):
    def write_content(content):
        path = tmp_path / "input"
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    return write_content


@contextmanager
def run_cluster(directory):
    settings = ClusterSettings(declared_rates=(1_500.0,) * 2, features=SPEC)
    with Cluster(directory, settings) as running_cluster:
        update_member_file(Path(running_cluster.members[0].config), {"is_test_member": False})
        running_cluster.start()
        running_cluster.wait_until_ready()
        yield running_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
def isolated_driver(tmp_path, request):
    """For tests that stream rows with ids, after which a learner refuses files without ids."""
    with run_cluster(tmp_path / "cluster") as running_cluster:
        yield IngestDriver(running_cluster.members[0], tmp_path, request.node.name)


@pytest.fixture
def driver(cluster, tmp_path, request):
    return IngestDriver(cluster.members[0], tmp_path, request.node.name)
