"""The same as measure_scale.py for links, overlay and clocks alone, so that 10,000 members fit.

`PYTHONPATH=. python experiments/peer-transport/measure_overlay_scale.py MEMBER_COUNT`
"""

import gc
import sys
import time

import psutil

from tests.gossip.mesh import Mesh

ROUND_COUNT = 14
member_count, process = int(sys.argv[1]), psutil.Process()
start_bytes = process.memory_info().rss
gc.disable()
mesh = Mesh([0] * member_count)
mesh.run_rounds(20)
start_s = time.process_time()
mesh.run_rounds(ROUND_COUNT)
print(
    f"{member_count} members: "
    f"{1e6 * (time.process_time() - start_s) / member_count / ROUND_COUNT:.0f} us per round, "
    f"frames of {mesh.frame_sizes} bytes, "
    f"{(process.memory_info().rss - start_bytes) / member_count / 1e3:.0f} kB"
)
