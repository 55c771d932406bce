import re
from types import SimpleNamespace

import pytest

from meshwell.features import BENCHMARK_FEATURES
from meshwell.operations.disk_forecast import check_disk_forecast
from meshwell.operations.findings import OK, WARNING


@pytest.mark.parametrize(
    ("kind", "has_late_reports", "severity", "text"),
    [
        ("transactions", True, WARNING, "1104.04 GB of disk and 1.57 GB of memory"),
        ("labelled", False, OK, "17.01 GB of disk and 1.57 GB of memory"),
        ("labelled", True, WARNING, "1216.68 GB of disk"),
    ],
)
def test_forecast_follows_the_feed(tmp_path, monkeypatch, kind, has_late_reports, severity, text):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=20e9))
    finding = create_forecast(tmp_path, kind, has_late_reports, 1_500.0)
    assert finding.severity is severity
    assert text in finding.message


def create_forecast(tmp_path, kind, has_late_reports, rate, **status):
    config = SimpleNamespace(
        member_id="a",
        has_late_reports=has_late_reports,
        dispute_horizon_days=120,
        model_history_mb=1_000,
        data_directory=tmp_path,
        local_columns=(),
    )
    member = SimpleNamespace(declared_rate=rate)
    alliance = SimpleNamespace(get_member=lambda _: member, features=BENCHMARK_FEATURES)
    counts = {name: {"scheduled": int(name == kind)} for name in ("labelled", "transactions")}
    status |= {"row_counts": counts, "share_delay_s": {kind: 60}}
    return check_disk_forecast(config, alliance, status)


@pytest.mark.parametrize(("row_count", "peak_gb"), [(365_000, 0.232), (3_600_000, 0.368)])
def test_memory_is_within_a_fifth_of_the_measured_peak(tmp_path, row_count, peak_gb):
    """The peaks are those of `benchmarks/card_costs.py`, with 120 days of rows."""
    rate = row_count / (120 * 86_400)
    finding = create_forecast(tmp_path, "transactions", True, rate, local_features={"rows": 1})
    memory_gb = float(re.search(r"([\d.]+) GB of memory", finding.message)[1])
    assert peak_gb == pytest.approx(memory_gb, rel=0.2)
