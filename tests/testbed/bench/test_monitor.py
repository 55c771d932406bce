"""A snapshot is missing if the learner serves none within 5 s of the measured round."""

import asyncio
import base64
from types import SimpleNamespace

import pytest

from meshwell_testbed import records
from meshwell_testbed.bench import monitor
from meshwell_testbed.bench.settings import BenchSettings, Run
from meshwell_testbed.http_connection import LoadConnection, LoadResponse

RUN = Run(BenchSettings(2, 600), 0.0, (), [], 1)
SNAPSHOT_BODY = b'{"parameters": "%s"}' % base64.b64encode(bytes(4))


@pytest.mark.parametrize("failure", [None, LoadResponse(503, b"")], ids=["down", "refusing"])
@pytest.mark.parametrize(("outage_s", "is_collected"), [(4, True), (6, False)])
def test_snapshot_is_missing_after_five_seconds(
    monkeypatch, tmp_path, failure, outage_s, is_collected
):
    time_s = 0.0

    async def sleep_until(end_s):
        nonlocal time_s
        time_s = max(time_s, end_s)

    async def send_request(*_):
        is_failing = -1 < time_s - RUN.get_round_time(600) < outage_s
        return failure if is_failing else LoadResponse(200, SNAPSHOT_BODY)

    mock_asyncio = SimpleNamespace(sleep=lambda duration_s: sleep_until(time_s + duration_s))
    monkeypatch.setattr(monitor, "asyncio", mock_asyncio)
    monkeypatch.setattr(monitor, "time", SimpleNamespace(time=lambda: time_s))
    monkeypatch.setattr(monitor, "sleep_until", sleep_until)
    monkeypatch.setattr(LoadConnection, "send_request", send_request)
    monkeypatch.setattr(records, "EntryWriter", lambda directory: directory.mkdir())
    member = SimpleNamespace(
        id="member", index=0, ports=SimpleNamespace(api=0), tokens=SimpleNamespace(monitor="")
    )
    asyncio.run(monitor.MemberMonitor(member, RUN, tmp_path).collect_snapshots(is_resumable=True))
    assert records.get_snapshot_path(tmp_path / "member", 600).exists() == is_collected
