"""Sizes follow the affinity mask, not the machine's core count."""

import os

from meshwell_testbed.bench import BenchSettings, create_cluster_settings


def test_genesis_is_later_on_fewer_usable_cores(monkeypatch):
    delays_s = []
    for core_count in (2, 32):
        monkeypatch.setattr(os, "sched_getaffinity", lambda _, count=core_count: range(count))
        delays_s.append(create_cluster_settings(BenchSettings(member_count=100)).genesis_delay_s)
    assert delays_s[0] > 2 * delays_s[1]
