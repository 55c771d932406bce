import pytest


@pytest.fixture(autouse=True)
def export_defects(export_test_modules):
    """Let the cluster's fork server import the hooks in `defects`."""
