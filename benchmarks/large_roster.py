"""Print the costs of one real learner for several sizes of the roster.

It runs alone, and then applies a signed version with one more member. All other members have one
address, at which a bound socket refuses connections.
"""

import json
import socket
import tempfile
import time
from pathlib import Path

import click
import msgspec
import psutil
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.config import load_alliance
from meshwell.config.alliance import Approvers
from meshwell.config.approval import publish_update
from meshwell.config.building import build_next_version
from meshwell.config.card_signing import sign_card, verify_alliance
from meshwell.config.checked_alliance import save_applied_alliance
from meshwell.config.updates import create_update
from meshwell_testbed.cluster import Cluster, ClusterSettings

ROUND_INTERVAL_S = 0.2


def add_members(alliance, address, count, **settings):
    template, cards = alliance.members[0].get_card(), []
    for slot in range(len(alliance.members), len(alliance.members) + count):
        card = msgspec.structs.replace(template, id=f"member-{slot:04d}", address=address)
        cards.append(sign_card(card, [Ed25519PrivateKey.generate()]))
    return build_next_version(alliance, cards, settings=settings)


def publish_version(member, alliance, successor, key):
    update = create_update([alliance], successor)
    signature = key.sign(update.encode_message(alliance.alliance_id))
    signatures = dict.fromkeys(alliance.approvers.keys.values(), signature)
    path = member.config.with_name("update.json")
    path.write_bytes(msgspec.structs.replace(update, signatures=signatures).encode_line())
    publish_update(member.config, [path])


def read_cpu_ms(pid):
    return 1e3 * time.clock_gettime((~pid << 3) | 2)  # the clock of clock_getcpuclockid


def measure_cpu_ms(pid, round_count):
    start_ms = read_cpu_ms(pid)
    time.sleep(round_count * ROUND_INTERVAL_S)
    return read_cpu_ms(pid) - start_ms


def read_private_mb(pid):
    process = psutil.Process(pid)
    return sum(item.anonymous for item in process.memory_maps()) / 1e6


def measure_roster(cluster, member_count, address):
    client = cluster.members[0].create_client()
    key, founded = Ed25519PrivateKey.generate(), load_alliance(cluster.alliance_path)
    approvers = Approvers({"approver": key.public_key().public_bytes_raw().hex()}, 1)
    alliance = add_members(founded, address, member_count - 1, approvers=approvers)
    successor, start_s = add_members(alliance, address, 1), time.process_time()
    verify_alliance(alliance)
    yield "verification of all cards, ms", 1e3 * (time.process_time() - start_s)
    save_applied_alliance(alliance, cluster.alliance_path)
    cluster.start()
    cluster.wait_until_ready()
    yield "start, ms", read_cpu_ms(pid := cluster.get_pid(0))
    yield "private memory after it, MB", read_private_mb(pid)
    time.sleep(25)
    yield "round, ms", (round_ms := measure_cpu_ms(pid, 50) / 50)
    yield "status, kB", len(json.dumps(client.get_status())) / 1e3
    publish_version(cluster.members[0], alliance, successor, key)
    yield "next version, ms", measure_cpu_ms(pid, 25) - 25 * round_ms
    assert client.get_status()["alliance_version"] == successor.version
    yield "private memory after it, MB", read_private_mb(pid)


@click.command()
@click.option("--members", "member_counts", multiple=True, default=[600, 5_000])
def print_costs(member_counts):
    """Times are CPU times."""
    for member_count in member_counts:
        with (
            socket.socket() as refuser,
            tempfile.TemporaryDirectory() as directory,
            Cluster(Path(directory), ClusterSettings(declared_rates=(1_500.0,))) as cluster,
        ):
            refuser.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{refuser.getsockname()[1]}"
            for name, value in measure_roster(cluster, member_count, address):
                print(f"{member_count:6} {name:32} {value:9.1f}", flush=True)


if __name__ == "__main__":
    print_costs()
