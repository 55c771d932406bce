import platform
import subprocess
import sys
from unittest.mock import Mock

import pytest

from meshwell.node import daemon

PROGRAM = """
import ctypes, resource
from meshwell.cli.commands import run

def print_limits(config_path):
    PR_GET_DUMPABLE = 3
    print(ctypes.CDLL(None).prctl(PR_GET_DUMPABLE), *resource.getrlimit(resource.RLIMIT_CORE))

run.run_learner = print_limits
run.command([])
"""

FRAGMENTING_PROGRAM = """
import psutil
from meshwell.node.process_memory import release_free_memory

blocks = [b"x" * 50_000 for _ in range(1_000)][99::100]
resident_bytes = psutil.Process().memory_info().rss
release_free_memory()
print(resident_bytes - psutil.Process().memory_info().rss)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires glibc")
def test_free_memory_between_live_blocks_is_released():
    assert int(subprocess.check_output([sys.executable, "-c", FRAGMENTING_PROGRAM])) > 25e6


def test_run_command_disables_core_dumps_before_it_reads_any_secret():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True) == "0 0 0\n"


@pytest.mark.parametrize(("has_freed_memory", "release_count"), [(True, 12), (False, 2)])
def test_frequent_tasks_do_not_release_memory_each_second(
    monkeypatch, has_freed_memory, release_count
):
    """A member with card history merges its labels that often. Each poll is one second here."""
    owner, lock, release = Mock(), Mock(), Mock()
    owner._writer.take_freed_memory.return_value = has_freed_memory
    lock.acquire.side_effect = [False] * 125 + [True]
    monkeypatch.setattr(daemon, "time", Mock(monotonic=lambda: lock.acquire.call_count))
    monkeypatch.setattr(daemon, "release_free_memory", release)
    daemon.Daemon._run_maintenance(owner, lock)
    assert release.call_count == release_count
