"""Neighbors return a member's ledger summary, and cannot forge one."""

import hmac
import shutil
import struct

import pytest

from meshwell.config.member_edits import update_member_file
from meshwell.gossip.wire import Frame, encode_frame
from meshwell.node.summary_exchange import SummaryExchange
from meshwell.privacy.ledger_summary import LedgerSummary
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.waiting import wait_until

SUMMARY = LedgerSummary(1.0, 2.0, 0.4, 0.5, 7, (3.0, 4.0, 5.0))
FRAME = encode_frame(Frame(1, 0, 0, 0.0))
BODY_0_6_0 = struct.pack("<4dQ3d", 1.0, 2.0, 0.4, 0.5, 7, 3.0, 4.0, 5.0)
SUMMARY_0_6_0 = BODY_0_6_0 + hmac.digest(b"a", b"meshwell-summary/1" + BODY_0_6_0, "sha256")
NO_SPACE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="format 1 has no space for local columns"
)


def test_summary_of_release_0_6_0_is_read():
    echoes = []
    SummaryExchange([b"b", b"a"], echoes.append).receive_echo(SUMMARY_0_6_0)
    assert echoes == [SUMMARY]


@pytest.mark.parametrize("bitmap", [0, pytest.param(4, marks=NO_SPACE)])
def test_image_with_release_0_6_0_can_read_a_summary(bitmap):
    frames, summary = [(1, FRAME)], SUMMARY._replace(local_column_bitmap=bitmap)
    SummaryExchange([b"a"], print).append_summary(frames, summary, 1_000)
    assert frames[0][1][len(FRAME) :] == SUMMARY_0_6_0


@pytest.mark.parametrize("bitmap", [0, 4, 2**127])
def test_only_an_unchanged_summary_of_the_own_key_returns(bitmap):
    summary = SUMMARY._replace(local_column_bitmap=bitmap)
    echoes, frames = [], [(1, FRAME)]
    member, neighbor = (SummaryExchange([key], echoes.append) for key in (b"a", b"b"))
    member.append_summary(frames, summary, 1_000)
    assert neighbor.remove_summary(0, frames[0][1]) == FRAME
    echo = neighbor.get_echo(0)
    neighbor.receive_echo(echo)
    for index in range(len(echo)):
        member.receive_echo(echo[:index])
        member.receive_echo(echo[:index] + bytes([echo[index] ^ 1]) + echo[index + 1 :])
    member.receive_echo(echo)
    assert echoes == [summary]


def test_spend_returns_after_an_image_of_the_whole_member_directory(tmp_path):
    with Cluster(tmp_path / "cluster", ClusterSettings(declared_rates=(1500.0,) * 2)) as cluster:
        member = cluster.members[0]
        image = shutil.copytree(member.config.parent, tmp_path / "image")
        update_member_file(member.config, {"epsilon_cap": 8.0, "noise_multiplier": None})
        cluster.start()
        cluster.wait_until_ready()
        with member.create_client() as client:
            wait_until(lambda: client.get_status()["release_count"] > 30)
            assert client.get_status()["epsilon_spent"] > 7.9
            cluster.kill([0])
            shutil.rmtree(member.config.parent)
            shutil.copytree(image, member.config.parent)
            cluster.start([0])
            cluster.wait_until_ready()
            wait_until(lambda: client.get_status()["epsilon_spent"] > 7.9)
            assert client.get_status()["release_count"] == 0
