# Runs at commit 626a5fe (release 0.2.0).
"""Start-up cost of one learner: per-member TLS contexts against one context for the whole roster.

Usage: python measure.py DIRECTORY. The first run creates 1,000 members there.
"""

import ssl
import sys
import time
from pathlib import Path

import psutil

from meshwell.config import (
    PeerTls,
    build_alliance,
    create_member,
    load_alliance,
    load_member_config,
    save_alliance,
)
from meshwell.config.succession import verify_alliance


def measure_call(name, function):
    start_rss, start_s = psutil.Process().memory_info().rss, time.process_time()
    result = function()
    duration_ms = (time.process_time() - start_s) * 1e3
    rss_kib = (psutil.Process().memory_info().rss - start_rss) // 1024
    print(f"{name}: {duration_ms:.1f} ms, {rss_kib} KiB")
    return result


def create_roster_context(alliance):
    """The rejected design."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_verify_locations(cadata="".join(m.certificates[0] for m in alliance.members))
    return context


def create_neighbor_contexts(config, alliance):
    tls = PeerTls(config, alliance)
    return tls, [tls.get_client_context(slot) for slot in range(1, 7)]


def main(directory):
    path = directory / "alliance.json"
    if not path.exists():
        options = {"advertised_address": "127.0.0.1:7400", "declared_rate": 5}
        member_ids = [f"m{index:04}" for index in range(1_000)]
        cards = [create_member(directory / name, name, **options) for name in member_ids]
        save_alliance(build_alliance(cards), path)
        return
    config = load_member_config(directory / "m0000/member.toml")
    alliance = measure_call("load the alliance file", lambda: load_alliance(path))
    contexts = [
        measure_call("per-member contexts", lambda: create_neighbor_contexts(config, alliance))
    ]
    contexts.append(measure_call("whole-roster context", lambda: create_roster_context(alliance)))
    measure_call("verify all signatures", lambda: verify_alliance(alliance))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
