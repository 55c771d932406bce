import os

import pytest

from meshwell.errors import MeshwellError
from tests.simulation.support import start_simulation


def exit_worker(machine, coordinator_pid):
    if os.getpid() != coordinator_pid:
        os._exit(1)


def test_failed_worker_ends_the_run():
    with start_simulation(4, worker_count=2) as simulation:
        with pytest.raises(MeshwellError, match="exited early"):  # while the coordinator waits
            simulation.call_machines(exit_worker, os.getpid())
        with pytest.raises(MeshwellError, match="exited early"):  # before it sends
            simulation.run_rounds(1)
