"""How fast a signed revocation takes effect: `python -m tests.simulation.update_spread`.

Each member has the real overlay and update exchange on the simulator's network, but no model. The
real verification and reload run once, on one member's files, and every member waits that long.
"""

import math
import random
import tempfile
import time
from pathlib import Path

import click
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.config import MemberCard
from meshwell.config.application import install_alliance
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.card_signing import sign_card
from meshwell.core import RoundOutput
from meshwell.gossip import Frame, Overlay, decode_frame, encode_frame
from meshwell.gossip.update_exchange import UPDATE_FRAME_PREFIX, UpdateExchange
from meshwell.node.daemon import MAINTENANCE_INTERVAL_S
from meshwell_testbed.simulation import SimulationSettings
from meshwell_testbed.simulation.network import NetworkInterface
from tests.config.approvers import KEYS, Follower, create_approvers, create_line
from tests.config.support import create_card, get_config_path

ROUND_INTERVAL_S, WARM_UP_ROUNDS, DEADLINE_ROUNDS = 0.2, 30, 300


class Revocation:
    """Two versions of an alliance, the update between them, and the time that it takes."""

    def __init__(self, directory, member_count, seed):
        rng, cards = random.Random(seed), [create_card(directory, "a")]
        for index in range(1, member_count):
            values = {"address": "127.0.0.1:7400", "declared_rate": 1.0, "noise_multiplier": 1.0}
            key = Ed25519PrivateKey.from_private_bytes(rng.randbytes(32))
            cards.append(sign_card(MemberCard(id=f"m{seed}-{index}", **values), [key]))
        self.first = first = build_alliance(cards, approvers=create_approvers(KEYS[:3]))
        second = build_next_version(first, revoked_ids=[first.members[-1].id])
        self.rosters = [{item.slot: item.id for item in x.members} for x in (first, second)]
        self.line = create_line([first], second)
        self.forged_line = create_line([first], second, KEYS[:1])
        install_alliance(get_config_path(directory, "a"), first)
        follower = Follower(get_config_path(directory, "a"))
        watcher, start_s = follower.watcher, time.monotonic()
        assert follower.store.apply_batch(self.forged_line, watcher.config, first)
        follower.store.apply_batch(self.line, watcher.config, first)
        self.verification_s = time.monotonic() - start_s
        follower.receive_batch(b"")
        self.reload_s = time.monotonic() - start_s - self.verification_s
        assert watcher.alliance == second


class Member:
    """A dishonest one claims a later version, and then sends a forgery or nothing."""

    def __init__(self, slot, revocation, is_dishonest, rng):
        self.revocation, self.is_dishonest, self.rng = revocation, is_dishonest, rng
        self.overlay, self.tick, self.timers, self.effect_tick = Overlay(slot), 0, [], math.inf
        self.exchange = UpdateExchange(self.load_batch, self.apply_batch)
        self.exchange.announce_version(9 if is_dishonest else 1)
        self.is_verifying = False
        self.set_roster(0)

    def set_roster(self, index):
        first = self.revocation.first
        self.overlay.set_roster(first.alliance_id, first.ring_count, self.revocation.rosters[index])
        self.effect_tick = self.tick if index else math.inf

    def call_later(self, delay_s, callback):
        self.timers.append((self.tick + math.ceil(delay_s / ROUND_INTERVAL_S), callback))

    def load_batch(self, base_version, last_version, on_done):
        if not self.is_dishonest:
            self.call_later(0, lambda: on_done(self.revocation.line))
        elif self.rng.random() < 0.5:
            self.call_later(0, lambda: on_done(self.revocation.forged_line))

    def apply_batch(self, slot, batch, on_done):
        revocation = self.revocation
        if batch == revocation.line and not self.is_verifying:
            self.is_verifying = True
            self.call_later(revocation.verification_s, lambda: self.exchange.announce_version(2))
            delay_s = revocation.verification_s + MAINTENANCE_INTERVAL_S + revocation.reload_s
            self.call_later(delay_s, lambda: self.set_roster(1))
        self.call_later(revocation.verification_s, on_done)

    def open_link(self, slot):
        if is_open := self.overlay.open_link(slot, self.tick):
            self.exchange.open_link(slot)
        return is_open

    def close_link(self, slot, is_refused=False):
        self.overlay.close_link(slot, self.tick, is_refused)
        self.exchange.close_link(slot)

    def receive_frame(self, slot, frame, now):
        if frame[:1] == UPDATE_FRAME_PREFIX:
            self.exchange.receive_frame(slot, frame)
        else:
            self.overlay.accept_frame(slot, decode_frame(frame), self.tick, now)

    def run_round(self, now):
        self.tick += 1
        timers, self.timers = self.timers, [item for item in self.timers if item[0] > self.tick]
        for tick, callback in timers:
            if tick <= self.tick:
                callback()
        changes, common = self.overlay.advance_tick(self.tick), Frame(0, 0, self.tick, now, True)
        for slot in changes.close_slots:
            self.exchange.close_link(slot)
        links = self.overlay.links.items()
        frames = [(slot, encode_frame(link.create_frame(common))) for slot, link in links]
        frames += self.exchange.create_frames() if self.exchange.is_active else []
        return RoundOutput(frames, changes.dial_slots, changes.close_slots, [])


def simulate_spread(revocation, seed):
    """Return the seconds from `publish` to the effect at each honest member that is up.

    A tenth of the members, and the revoked one, are dishonest. 1% fall silent at the publication.
    """
    rng, count = random.Random(seed), len(revocation.first.members)
    publisher, *slots = rng.sample(range(count - 1), count // 10 + count // 100 + 1)
    dishonest_slots, silent_slots = {count - 1, *slots[: count // 10]}, set(slots[count // 10 :])
    members = [Member(slot, revocation, slot in dishonest_slots, rng) for slot in range(count)]
    networks = [NetworkInterface(slot, SimulationSettings(count), rng) for slot in range(count)]
    honest = [members[slot] for slot in set(range(count)) - dishonest_slots - silent_slots]
    for tick in range(1, WARM_UP_ROUNDS + DEADLINE_ROUNDS + 1):
        if tick == WARM_UP_ROUNDS:
            members[publisher].call_later(
                MAINTENANCE_INTERVAL_S,
                lambda: members[publisher].apply_batch(None, revocation.line, lambda: None),
            )
        for slot, (member, network) in enumerate(zip(members, networks, strict=True)):
            if tick < WARM_UP_ROUNDS or slot not in silent_slots:
                network.start_tick(tick)
                network.handle_messages(member)
                network.run_round(member, tick * ROUND_INTERVAL_S)
                for message in network.take_sent_messages():
                    networks[message.target].enqueue_message(message)
        if all(member.effect_tick < member.tick for member in honest):
            assert not any(count - 1 in member.overlay.links for member in honest)
            break
    return np.array([item.effect_tick - WARM_UP_ROUNDS for item in honest]) * ROUND_INTERVAL_S


@click.command()
@click.option("--members", "member_count", default=5_000)
@click.option("--seed", default=0)
@click.option("--slowdown", default=1.0, help="Multiplies the measured verification and reload.")
def print_spread(member_count, seed, slowdown):
    with tempfile.TemporaryDirectory() as directory:
        revocation = Revocation(Path(directory), member_count, seed)
    print(f"update {len(revocation.line)} bytes, verification {revocation.verification_s:.2f} s,")
    print(f"reload {revocation.reload_s:.2f} s")
    revocation.verification_s *= slowdown
    revocation.reload_s *= slowdown
    times_s = np.quantile(simulate_spread(revocation, seed), [0.5, 0.99, 1], method="higher")
    print("in effect at 50%, 99% and all after {:.1f}, {:.1f} and {:.1f} s".format(*times_s))


if __name__ == "__main__":
    print_spread()
