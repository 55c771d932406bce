"""A member without an address, through the command line."""

import contextlib

import pytest

from meshwell.config.member_edits import update_member_file
from tests.cli.members import Member, MemberGroup, run_meshwell, wait_for_full_mesh, wait_until
from tests.cli.test_two_copies import create_copy


def init_member(root, member_id, *options, **expected):
    arguments = "init", member_id, "--directory", member_id, "--declared-rate", 20
    return run_meshwell(*arguments, *options, cwd=root, **expected)


@pytest.mark.parametrize(
    "options",
    [(), ("--outbound-only", "--address", "a.example:1"), ("--outbound-only", "--listen", "a:1")],
)
def test_init_needs_either_an_address_or_the_flag(tmp_path, options):
    result = init_member(tmp_path, "alder", *options, expected_status=2)
    assert "--outbound-only" in result.stderr
    assert not list(tmp_path.iterdir())


def test_at_most_half_can_join_but_any_member_can_leave(tmp_path):
    def build(*arguments, **expected):
        return run_meshwell("alliance", "build", *arguments, cwd=tmp_path, **expected)

    for member_id in "ab":
        init_member(tmp_path, member_id, "--address", f"{member_id}.example:7400")
    for member_id in "cde":
        init_member(tmp_path, member_id, "--outbound-only", "--api-host", "api.example")
    cards = [f"{member_id}/{member_id}.card.json" for member_id in "abcde"]
    build(*cards[:4], "--output", "v1.json")
    for arguments in (cards, (cards[4], "--base", "v1.json")):
        error = build(*arguments, "--output", "v2.json", expected_status=1).stderr
        assert "3 of 5 members are outbound-only" in error
    build("--base", "v1.json", "--revoke", "a", "--output", "v2.json")


def test_card_has_an_address_only_with_a_listener(tmp_path):
    init_member(tmp_path, "alder", "--outbound-only")
    directory, update = tmp_path / "alder", ("card", "update", "--address", "alder.example:7400")
    assert "peer_listen_address" in run_meshwell(*update, cwd=directory, expected_status=1).stderr
    update_member_file(directory / "member.toml", {"peer_listen_address": "0.0.0.0:7400"})
    assert "revision 2" in run_meshwell(*update, cwd=directory).stdout
    assert "revision 3" in run_meshwell("card", "update", "--outbound-only", cwd=directory).stdout


def test_member_links_and_its_later_copy_stops(tmp_path, monkeypatch):
    def run_init(member, ports):
        if member.id == "alder":
            run_plain_init(member, ports)
            return
        options = "--outbound-only", "--api-listen", f"127.0.0.1:{ports[1]}"
        member.run("init", member.id, "--declared-rate", 20, *options)
        member.config = update_member_file(member.config_path, {})

    run_plain_init = Member.run_init
    monkeypatch.setattr(Member, "run_init", run_init)
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        alder, birch = group.start_alliance("alder", "birch")
        assert "birch: is outbound-only" in alder.run("doctor", "--all").stdout
        assert "outbound-only and" not in birch.run("doctor", "--all").stdout
        standby = create_copy(group, birch, can_reach_original=True)
        standby.start()
        wait_until(lambda: standby.get_status()["state"] == "superseded")
        standby.stop()
        wait_for_full_mesh(alder, birch)
