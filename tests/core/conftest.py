import pytest

from tests.core.network import Network


@pytest.fixture
def network(tmp_path):
    """Five learners that have joined."""
    network = Network(tmp_path, 5)
    network.run_rounds(30)
    return network
