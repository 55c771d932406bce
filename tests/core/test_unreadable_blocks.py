"""A block whose read always fails must not keep the segment's later blocks from being read."""

import errno
import os

import numpy as np
import pytest

from meshwell.privacy import row_buffer
from tests.core.network import Network


@pytest.mark.parametrize("early_row_count", [512, 513])
def test_unreadable_block_skips_only_its_own_rows(tmp_path, monkeypatch, early_row_count):
    """The two cases differ by one row, which must not decide whether other blocks are shared."""

    def fail_first_block(descriptor, length, offset, read=os.pread):
        if offset == 0 and "/segment-" in os.readlink(f"/proc/self/fd/{descriptor}"):
            raise OSError(errno.EIO, "I/O error")
        return read(descriptor, length, offset)

    monkeypatch.setattr(row_buffer, "FLUSH_ROW_COUNT", 500)
    network = Network(tmp_path, 5)
    network.run_rounds(30)
    offsets_s = np.repeat([15.0, 25.0], [early_row_count, 3_000])
    network.send_rows(network.create_rows(1 + np.arange(len(offsets_s)), offsets_s))
    monkeypatch.setattr(os, "pread", fail_first_block)
    network.run_rounds(250)
    assert len(network.shared_rows) == len(offsets_s) - row_buffer.BLOCK_ROW_COUNT
