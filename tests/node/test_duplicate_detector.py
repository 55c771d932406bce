import hmac
import itertools
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshwell.config.claim_keys import ClaimKeys
from meshwell.node.duplicate_detector import (
    CLAIM_FORMAT,
    NONCE_LIFETIME_S,
    UPTIME_TOLERANCE_S,
    DuplicateDetector,
)

MEMBER_SLOT, NEIGHBOR_SLOT, LIAR_SLOT = range(3)


class Process:
    def __init__(self, slot, start_time_s=0.0, key=None, keys=None, start_monotonic_s=0.0):
        self.slot, self.verdicts = slot, set()
        key = key or b"key of slot %d" % slot
        self.detector = DuplicateDetector(
            slot,
            keys or ClaimKeys((key,)),
            start_time_s,
            lambda must_stop, _: self.verdicts.add(must_stop),
            start_monotonic_s=start_monotonic_s,
        )


def exchange_hellos(dialer, acceptor, time_s=0.0):
    for sender, receiver in (dialer, acceptor), (acceptor, dialer):
        message = sender.detector.encode_message(receiver.slot, time_s)
        receiver.detector.receive_message(sender.slot, message, time_s)


def get_claim(process, time_s=0.0):
    return msgspec.msgpack.decode(process.detector.encode_message(LIAR_SLOT, time_s))[0]


def echo_claims(process, *claims):
    process.detector.receive_message(LIAR_SLOT, msgspec.msgpack.encode([b"", claims]))


@pytest.mark.parametrize("directions", list(itertools.product([1, -1], repeat=5)))
def test_later_copy_stops_after_five_hellos_despite_a_lying_neighbor(directions):
    predecessor, earlier, later = (Process(MEMBER_SLOT, start_s) for start_s in range(3))
    neighbor = Process(NEIGHBOR_SLOT)
    exchange_hellos(predecessor, neighbor)
    exchange_hellos(earlier, neighbor)
    for process, direction in zip(itertools.cycle([later, earlier]), directions):
        echo_claims(process, get_claim(predecessor))
        exchange_hellos(*[process, neighbor][::direction])
    assert (earlier.verdicts, later.verdicts, neighbor.verdicts) == ({False}, {True}, set())


def test_later_copy_stops_after_two_direct_connections():
    earlier, later = Process(MEMBER_SLOT, 1.0), Process(MEMBER_SLOT, 2.0)
    for _ in range(2):
        exchange_hellos(later, earlier)
    assert True not in earlier.verdicts and later.verdicts == {True}


@pytest.mark.parametrize("clock_error_s", [-18_000, -300, -20, -3, 0, 3, 300])
@pytest.mark.parametrize("lead_s", [0, 1, 3, 6, 25, 90, 10_000])
@pytest.mark.parametrize("interval_s", [0.05, 2])
def test_later_copy_stops_whatever_its_wall_clock_shows(clock_error_s, lead_s, interval_s):
    """Copies that start within seconds of each other have no clear order, but one must stop."""
    live, neighbor = Process(MEMBER_SLOT), Process(NEIGHBOR_SLOT)
    standby = Process(MEMBER_SLOT, lead_s + clock_error_s, start_monotonic_s=lead_s)
    exchange_hellos(live, neighbor)
    for index, process in enumerate([standby, live] * 4):
        exchange_hellos(process, neighbor, lead_s + index * interval_s)
    assert True in live.verdicts | standby.verdicts
    if lead_s > UPTIME_TOLERANCE_S:
        assert True in standby.verdicts
        assert True not in live.verdicts or lead_s < -clock_error_s < NONCE_LIFETIME_S


def test_one_of_two_copies_of_a_memory_image_stops():
    original, clone, neighbor = Process(MEMBER_SLOT), Process(MEMBER_SLOT), Process(NEIGHBOR_SLOT)
    exchange_hellos(original, neighbor)
    for name in ("_nonce", "_nonce_expiry_s"):
        setattr(clone.detector, name, getattr(original.detector, name))
    for process in [clone, original] * 3:
        exchange_hellos(process, neighbor, NONCE_LIFETIME_S)
    assert sorted([*original.verdicts, *clone.verdicts]) == [False, True]


@pytest.mark.parametrize("seed", range(10))
def test_replayed_and_forged_claims_never_stop_a_single_process(seed):
    """The member restarts with arbitrary clocks, and a neighbor echoes any claim that it has."""
    rng, claims = random.Random(seed), []
    forger = Process(MEMBER_SLOT, -1.0, key=b"another key")
    for _ in range(5):
        process, time_s = Process(MEMBER_SLOT, rng.uniform(0, 100)), 0.0
        for _ in range(100):
            time_s += rng.choice([0, 0, 0, NONCE_LIFETIME_S])
            claims.append(get_claim(process, time_s))
            echo_claims(forger, claims[-1])
            echo_claims(process, get_claim(forger))
            echo_claims(process, rng.choice(claims), rng.choice(claims[-5:]))
            exchange_hellos(process, process, time_s)
        assert process.verdicts == set()


@settings(derandomize=True)
@given(st.binary(max_size=200))
def test_malformed_message_is_ignored(data):
    process = Process(MEMBER_SLOT)
    process.detector.receive_message(LIAR_SLOT, data)
    echo_claims(process, data)
    assert process.verdicts == set()


def test_superseded_copy_does_not_stop_a_live_copy_that_starts_later():
    superseded, live, neighbor = (
        Process(MEMBER_SLOT),
        Process(MEMBER_SLOT, 1.0),
        Process(NEIGHBOR_SLOT),
    )
    superseded.detector.is_superseded = True
    for process in [superseded, live] * 3:
        exchange_hellos(process, neighbor)
    assert live.verdicts == set()


def compute_tag_of_0_6_0(key, fields):
    return hmac.digest(key, CLAIM_FORMAT + msgspec.msgpack.encode(fields), "sha256")


def test_second_tag_has_the_format_of_release_0_6_0():
    process = Process(MEMBER_SLOT, 2.0, keys=ClaimKeys((b"old", b"new")))
    fields = msgspec.msgpack.decode(get_claim(process)[32:])
    assert fields[3] == compute_tag_of_0_6_0(b"new", [*fields[:3], b""])
    other = [1.0, bytes(16), fields[1], b""]
    other[3] = compute_tag_of_0_6_0(b"new", other)
    echo_claims(process, compute_tag_of_0_6_0(b"newer", other) + msgspec.msgpack.encode(other))
    assert process.verdicts == {True}


def test_uptime_counts_under_the_second_key_unless_it_was_changed():
    """The later copy's wall clock is behind."""
    live = Process(MEMBER_SLOT, 500.0, keys=ClaimKeys((b"old", b"new")))
    later = Process(MEMBER_SLOT, 100.0, b"new", start_monotonic_s=1_000.0)
    for _ in range(2):
        exchange_hellos(later, live, 1_001.0)
    assert (live.verdicts, later.verdicts) == ({False}, {True})
    live, later = (
        Process(MEMBER_SLOT, 1.0, b"new"),
        Process(MEMBER_SLOT, 2.0, keys=live.detector.keys),
    )
    echo_claims(later, get_claim(live))
    fields = msgspec.msgpack.decode(get_claim(later)[32:])
    fields[4] = 1e6
    echo_claims(live, bytes(32) + msgspec.msgpack.encode(fields))
    assert live.verdicts == {False}
