"""`taskset -c CORE python measure_churn.py MEMBERS SECONDS`: links opened from a cold start."""

import json
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from meshwell.testbed.cluster import Cluster, ClusterSettings

if __name__ == "__main__":
    member_count, duration_s = map(int, sys.argv[1:])
    settings = ClusterSettings((1500.0,) * member_count)
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name), settings) as cluster:
        cluster.start()
        for elapsed_s in range(10, duration_s + 1, 10):
            time.sleep(10)
            counts = Counter()
            for member in cluster.members:
                for event in map(json.loads, member.log_path.read_text().splitlines()):
                    counts[event.get("state") or event["event"]] += 1
            names = "link_opened", "link_closed", "dial_failed", "round_late", "active"
            print(elapsed_s, {name: counts[name] for name in names}, flush=True)
        cluster.kill()
