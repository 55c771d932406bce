import subprocess
import sys

PROGRAM = """
import ctypes, resource
from meshwell.cli.commands import run

def print_limits(config_path):
    PR_GET_DUMPABLE = 3
    print(ctypes.CDLL(None).prctl(PR_GET_DUMPABLE), *resource.getrlimit(resource.RLIMIT_CORE))

run.run_learner = print_limits
run.command([])
"""


def test_run_command_disables_core_dumps_before_it_reads_any_secret():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True) == "0 0 0\n"
