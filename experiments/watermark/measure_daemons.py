"""CPU time per round of the row path in `meshwell bench`. See journal/watermark.md.

Usage: python experiments/watermark/measure_daemons.py [BENCH_OPTIONS]
"""

import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

ROW_PATH_PREFIXES = (
    "Learner.",
    "QueueWriter.",
    "thread ledger",
    "thread batch_log",
    "thread segments",
)

with tempfile.TemporaryDirectory() as directory:
    paths = [str(Path(__file__).parent / "profile"), *filter(None, [os.environ.get("PYTHONPATH")])]
    options = ["--json", "--members", "32", "--report", f"{directory}/report.html", *sys.argv[1:]]
    result = subprocess.run(
        [Path(sys.executable).with_name("meshwell"), "bench", *options],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(paths), "PROFILE_DIRECTORY": directory},
        stdout=subprocess.PIPE,
        text=True,
        check=False,
    )
    samples = [Counter(json.loads(path.read_text())) for path in Path(directory).glob("*.json")]
totals_ns = sum(samples, Counter())
round_count = totals_ns.pop("rounds")
totals_ns["row path"] = sum(
    time_ns for name, time_ns in totals_ns.items() if name.startswith(ROW_PATH_PREFIXES)
)
for name, time_ns in totals_ns.most_common():
    print(f"{time_ns / round_count / 1e3:7.0f} us  {name}")
report = json.loads(result.stdout)
print({key: report[key] for key in ("ack_p99_ms", "pss_mb", "shared_row_share", "violations")})
