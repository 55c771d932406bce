import json
import linecache
import os
import socket
from concurrent.futures import ThreadPoolExecutor

from meshwell.node.event_log import LINE_BURST_COUNT, EventLog


def test_full_output_drops_lines_without_blocking():
    reader, writer = socket.socketpair()
    with reader, writer:
        log = EventLog("member", writer.fileno())
        for index in range(10_000):
            log.write_event("info", f"event_{index}", padding="x" * 100)
        reader.recv(1 << 24)
        log.write_event("info", "event_9999")
        assert json.loads(reader.recv(4096))["suppressed_count"] == 1


def test_rate_limit_is_per_event_and_text_stays_on_one_line(tmp_path):
    descriptor = os.open(tmp_path / "log", os.O_CREAT | os.O_WRONLY)
    log = EventLog("member", descriptor)
    for _ in range(1000):
        log.write_event("warning", "frequent", reason='a\n{"event": "forged"}')
    log.write_exception("rare", ValueError("card 4111111111111111"))
    os.close(descriptor)
    text = (tmp_path / "log").read_text()
    events = [json.loads(line)["event"] for line in text.splitlines()]
    assert LINE_BURST_COUNT <= events.count("frequent") < 2 * LINE_BURST_COUNT
    assert set(events) == {"frequent", "rare"}
    assert "41111111111" not in text  # Fewer digits can occur in a timestamp.


def test_logging_an_exception_reads_no_source_file(monkeypatch):
    reader, writer = socket.socketpair()
    with reader, writer, monkeypatch.context() as patch:
        patch.setattr(linecache, "cache", source_lines := {})
        try:
            json.loads("")
        except ValueError as error:
            EventLog("member", writer.fileno()).write_exception("failed", error)
        assert "decoder.py:" in json.loads(reader.recv(4096))["stack"][-1]
    assert not source_lines


def test_concurrent_threads_write_whole_lines(tmp_path):
    descriptor = os.open(tmp_path / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    log, names = EventLog("member", descriptor), [f"event_{index}" for index in range(20_000)]

    def write_events(start):
        for name in names[start::8]:
            log.write_event("error", name)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_events, range(8)))
    os.close(descriptor)
    lines = (tmp_path / "log").read_text().splitlines()
    assert sorted(json.loads(line)["event"] for line in lines) == sorted(names)
