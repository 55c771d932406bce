import pytest

from tests.features.samples import SPEC
from tests.importer.support import IngestDriver
from tests.node.support import run_cluster


@pytest.fixture
def write_input(tmp_path):
    def write_content(content):
        path = tmp_path / "input"
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    return write_content


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), 2, features=SPEC) as running_cluster:
        yield running_cluster


@pytest.fixture
def driver(cluster, tmp_path, request):
    return IngestDriver(cluster.members[0], tmp_path, request.node.name)
