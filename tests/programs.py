"""System programs that some tests need, and a fault for their processes."""

import os
import shutil
from contextlib import contextmanager

import psutil
import pytest


def skip_outside_ci(reason):
    (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)


def find_program(name):
    """Return the program's path. Without it the test fails in CI and is skipped elsewhere."""
    path = shutil.which(name)
    if path is None:
        skip_outside_ci(f"{name} is not installed")
    return path


@contextmanager
def freeze_learner(pid):
    """Stop a learner and its heartbeat, as when their container is frozen."""
    processes = [learner := psutil.Process(pid), *learner.children()]
    for process in processes:
        process.suspend()
    try:
        yield
    finally:
        for process in processes:
            process.resume()
