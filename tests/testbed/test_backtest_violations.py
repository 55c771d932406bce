import json

import pytest

from meshwell_testbed.checker import Violation
from meshwell_testbed.simulation import Simulation
from tests.importer.support import run_command
from tests.testbed.test_backtest import write_file


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_violations_fail_the_command_and_accompany_the_verdict(tmp_path, monkeypatch, options):
    violations = [Violation(promise, 7, 1, "injected") for promise in ("P5", "P5", "liveness")]
    get_reports = Simulation.get_reports

    def get_reports_with_violations(simulation):
        reports = get_reports(simulation)
        reports[1].violations.extend(violations)
        return reports

    monkeypatch.setattr(Simulation, "get_reports", get_reports_with_violations)
    monkeypatch.chdir(tmp_path)
    write_file(tmp_path / "export.csv", 3_000)
    arguments = "export.csv", "--label-column", "Chargeback", "--members", 2
    result = run_command("backtest", *arguments, *options)
    assert result.exit_code == 1
    assert f"a simulated learner failed: {violations[0]}" in result.stderr
    verdict = json.loads(result.stdout)["verdict"] if options else " ".join(result.stdout.split())
    for text in (verdict, (tmp_path / "meshwell-backtest.html").read_text()):
        assert "joining" in text.lower()
        assert f"{violations[0]}; violations of this kind: 2" in text
        assert f"{violations[2]}; violations of this kind: 1" in text
