from types import SimpleNamespace

import pytest

from meshwell.features import BENCHMARK_FEATURES
from meshwell.operations.disk_forecast import check_disk_forecast
from meshwell.operations.findings import OK, WARNING


@pytest.mark.parametrize(
    ("kind", "has_late_reports", "severity", "text"),
    [
        ("transactions", True, WARNING, "1104.0 GB of disk and 1.5 GB of memory"),
        ("labelled", False, OK, "17.0 GB of disk and 1.5 GB of memory"),
        ("labelled", True, WARNING, "1216.7 GB of disk"),
    ],
)
def test_forecast_follows_the_feed(tmp_path, monkeypatch, kind, has_late_reports, severity, text):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=20e9))
    config = SimpleNamespace(
        member_id="a",
        has_late_reports=has_late_reports,
        dispute_horizon_days=120,
        model_history_mb=1_000,
        data_directory=tmp_path,
    )
    member = SimpleNamespace(declared_rate=1_500.0)
    alliance = SimpleNamespace(get_member=lambda _: member, features=BENCHMARK_FEATURES)
    counts = {name: {"scheduled": int(name == kind)} for name in ("labelled", "transactions")}
    finding = check_disk_forecast(
        config, alliance, {"row_counts": counts, "share_delay_s": {kind: 60}}
    )
    assert finding.severity is severity
    assert text in finding.message
