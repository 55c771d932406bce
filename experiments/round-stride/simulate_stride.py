"""Runs `meshwell simulate` with a forced stride: the first argument is 1, 2, 4 or `cycle`."""

import sys

from meshwell.cli import main
from meshwell.gossip.stride import StrideAgreement

MODE, STRIDE_SEQUENCE = sys.argv.pop(1), (1, 2, 4, 4, 2, 2, 4, 2, 1)


def select_stride(agreement: StrideAgreement) -> int:
    if agreement._epoch < 0:
        return 1
    return (
        STRIDE_SEQUENCE[agreement._epoch % len(STRIDE_SEQUENCE)] if MODE == "cycle" else int(MODE)
    )


StrideAgreement._select_next_stride = select_stride
main()
