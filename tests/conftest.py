import os

import pytest
from hypothesis import settings

# NumPy otherwise starts one busy-waiting thread per core in every worker.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
settings.register_profile("seeded", derandomize=True, deadline=None, max_examples=50, database=None)
settings.load_profile("seeded")


@pytest.fixture
def export_test_modules(monkeypatch, pytestconfig):
    """Let a cluster's fork server import a learner hook from `tests`."""
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath), prepend=os.pathsep)
