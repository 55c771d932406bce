import os

import numpy as np
import pytest
from scipy import stats

from meshwell.privacy import SystemRandomSource, draw_integer


@pytest.mark.parametrize("byte_count", [100_003, 2**17, 2**17 + 16, 2**17 + 33, 2**19 + 1])
def test_system_source_fills_the_whole_buffer(byte_count):
    buffer = np.zeros(byte_count, np.uint8)
    SystemRandomSource().fill_bytes(buffer)
    assert stats.chisquare(np.bincount(buffer, minlength=256)).pvalue > 1e-9
    assert buffer[-16:].any()
    blocks = buffer[: byte_count // 16 * 16].view("V16")
    assert len(np.unique(blocks)) == len(blocks)


@pytest.mark.parametrize("byte_count", [16, 100])
def test_copied_source_does_not_repeat_the_stream(byte_count, monkeypatch):
    """A resumed memory image is a fork that keeps the process id."""
    monkeypatch.setattr(os, "getpid", lambda: 1)
    source = SystemRandomSource()
    draw_integer(source, byte_count)
    read_descriptor, write_descriptor = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        os.write(write_descriptor, draw_integer(source, byte_count).to_bytes(byte_count))
        os._exit(0)
    os.waitpid(process_id, 0)
    assert int.from_bytes(os.read(read_descriptor, byte_count)) != draw_integer(source, byte_count)
