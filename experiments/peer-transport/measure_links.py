"""CPU per round of links, frames and clocks, in 60 real learners without rows.

A method's time excludes the timed methods that it calls, and includes the timer's own cost, which
`do_nothing` shows for one call. Run it with this directory in PYTHONPATH.
"""

import collections
import json
import tempfile
import time
from pathlib import Path

from meshwell.core.peers import Peers
from meshwell.learning import SharedModel
from meshwell.node.peer_network import PeerNetwork
from meshwell.testbed.cluster import Cluster, ClusterSettings

MEMBER_COUNT, FIRST_TICK, ROUND_COUNT = 60, 60, 98
LINK_METHODS = {
    PeerNetwork: ("deliver_frames", "send_frames"),
    Peers: ("receive_frame", "start_round", "create_frames"),
}


def install_timers(member):
    totals, nested_s = collections.Counter(), [0.0]

    def time_function(function):
        def call_function(*arguments):
            nested_s.append(0.0)
            start_s = time.thread_time()
            result = function(*arguments)
            duration_s = time.thread_time() - start_s
            totals[function.__name__] += duration_s - nested_s.pop()
            nested_s[-1] += duration_s
            return result

        return call_function

    for owner, names in {**LINK_METHODS, SharedModel: ("receive_payload",)}.items():
        for name in names:
            setattr(owner, name, time_function(getattr(owner, name)))

    @time_function
    def do_nothing():
        pass

    def start_round(peers, *arguments):
        do_nothing()
        if peers.tick == FIRST_TICK:
            totals.clear()
            totals["process"] = -time.process_time()
        if peers.tick == FIRST_TICK + ROUND_COUNT:
            totals["process"] += time.process_time()
            member.config.with_suffix(".cpu").write_text(json.dumps(totals))
        return timed_start_round(peers, *arguments)

    timed_start_round, Peers.start_round = Peers.start_round, start_round


if __name__ == "__main__":
    from measure_links import install_timers  # The fork server imports the hook by its name.

    settings, sums_s = ClusterSettings((1_500.0,) * MEMBER_COUNT), collections.Counter()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), settings, learner_hook=install_timers) as cluster,
    ):
        cluster.start()
        paths = [member.config.with_suffix(".cpu") for member in cluster.members]
        while not all(path.exists() and path.stat().st_size for path in paths):
            cluster.check_running()
            time.sleep(1)
        for path in paths:
            sums_s.update(json.loads(path.read_text()))
    sums_s["links"] = sum(sums_s[name] for names in LINK_METHODS.values() for name in names)
    print({name: round(1e6 * s / MEMBER_COUNT / ROUND_COUNT) for name, s in sums_s.items()}, "us")
