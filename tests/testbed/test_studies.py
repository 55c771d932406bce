import time
from multiprocessing.process import BaseProcess

import numpy as np
import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.errors import MeshwellError
from meshwell.testbed.studies import STUDIES, NetworkCase, StudySettings, run_network
from meshwell.testbed.studies.robustness import RobustnessCase, run_case
from meshwell.testbed.workload import StandardWorkload

# Parameters within 0.003 of the prior already move the share by this much, in either direction.
NOISE_SHARE = 0.01


def test_result_does_not_depend_on_the_worker_count():
    case = NetworkCase(StandardWorkload(16, 3))
    first, second = (run_network(case, [20, 40], worker_count) for worker_count in (1, 2))
    assert np.array_equal(first, second)
    assert not np.array_equal(first[0], first[1])


@pytest.mark.parametrize("start_delay_s", [0, 0.5])
def test_failed_worker_ends_the_run(monkeypatch, start_delay_s):
    """With a delay, the worker has failed before the coordinator first waits."""
    start = BaseProcess.start
    monkeypatch.setattr(BaseProcess, "start", lambda self: (start(self), time.sleep(start_delay_s)))

    def fail_in_one_worker(shard, _):
        if 0 in shard.models:
            raise RuntimeError("injected")

    monkeypatch.setattr("meshwell.testbed.studies.network.Shard.run_round", fail_in_one_worker)
    with pytest.raises(MeshwellError, match="exit code 1"):
        run_network(NetworkCase(StandardWorkload(16, 3)), [5], 2)


@pytest.mark.parametrize(
    ("case", "min_final_share"),
    [
        (RobustnessCase(2, 20.0, 0.5, actual_per_declared_rate=10.0), 0.8),
        (RobustnessCase(8), 0.4),
        (RobustnessCase(4, 0.5, 0.0002, actual_per_declared_rate=0.1), -NOISE_SHARE),
        (RobustnessCase(4, fraud_rate=0.5, actual_per_declared_rate=1e-6), -NOISE_SHARE),
    ],
)
def test_default_schedule_learns_what_it_can_and_does_no_harm(case, min_final_share):
    *_, worst_share, final_share = run_case(StudySettings(8, 1_000, 3, 1), case)
    assert worst_share > -NOISE_SHARE
    assert final_share > min_final_share


def test_local_model_keeps_up_with_the_snapshot_and_with_training_alone():
    table = STUDIES["local-model"].run(StudySettings(5, 900, 3, 1))
    assert len(table.rows) == 9
    assert min(row[2] for row in table.rows) > 0.98


@pytest.mark.parametrize("name", ["curves", "credit-unions", "budgets", "regret", "campaigns"])
def test_study_prints_a_table(name, tmp_path):
    arguments = ["study", name, "--members", "5", "--rounds", "300", "--plots", str(tmp_path)]
    result = CliRunner().invoke(root_command, [*arguments, "--workers", "2"])
    assert result.exit_code == 0, result.output
    lines = result.stdout.splitlines()
    assert len(lines) > 3
    assert len({line.count("|") for line in lines}) == 1
    assert len(list(tmp_path.glob("*.svg"))) == (3 if name == "curves" else 0)
