"""Two copies of a member find each other, whichever steps of a key rotation each has seen."""

import hmac
import itertools

from meshwell.config import ConfigWatcher, load_member_config
from meshwell.config.application import install_alliance
from meshwell.config.building import build_next_version
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation
from meshwell.operations import create_backup
from tests.config.support import create_alliance, get_config_path
from tests.node.test_duplicate_detector import MEMBER_SLOT, NEIGHBOR_SLOT, Process, exchange_hellos
from tests.operations.ledgers import append_batches, append_records, create_records


def run_rotation_steps(config_path, alliance):
    """Yield after each step whether the member uses the old key, and whether it is withdrawn."""
    old_key_path = load_member_config(config_path).key_path
    yield True, False
    card = begin_key_rotation(config_path)
    yield True, False
    install_alliance(config_path, alliance := build_next_version(alliance, [card]))
    yield True, False
    card = finish_key_rotation(config_path)
    yield False, False
    old_key_path.unlink()
    yield False, False
    install_alliance(config_path, build_next_version(alliance, [card]))
    yield False, True


def test_later_copy_stops_unless_the_earlier_has_only_a_withdrawn_key(tmp_path):
    alliance, config_path = create_alliance(tmp_path), get_config_path(tmp_path, "alder")
    append_records(tmp_path / "alder/data", create_records(1))
    append_batches(tmp_path / "alder/data", [])
    copies = []
    for index, flags in enumerate(run_rotation_steps(config_path, alliance)):
        create_backup(config_path, tmp_path / str(index))
        for path in config_path, tmp_path / f"{index}/member/member.toml":
            copies.append((ConfigWatcher(path).tls.claim_keys, *flags))
    for (first_keys, uses_old_key, _), (keys, _, is_withdrawn) in itertools.product(copies, copies):
        earlier, later = (
            Process(MEMBER_SLOT, 1.0, keys=first_keys),
            Process(MEMBER_SLOT, 2.0, keys=keys),
        )
        neighbor = Process(NEIGHBOR_SLOT)
        for process in [earlier, later] * 3:
            exchange_hellos(process, neighbor)
        assert True not in earlier.verdicts
        if not (uses_old_key and is_withdrawn):
            assert later.verdicts == {True}
        elif first_keys == copies[0][0]:
            assert later.verdicts == set()


def test_key_that_another_tool_saved_gives_the_secret_of_earlier_releases(tmp_path):
    alliance, config_path = create_alliance(tmp_path), get_config_path(tmp_path, "alder")
    key_path = load_member_config(config_path).key_path
    pem = key_path.read_bytes()
    expected_key = hmac.digest(pem, alliance.alliance_id.encode(), "sha256")
    wrapped_pem = pem[:60] + b"\n" + pem[60:]
    for text in pem, pem.strip(), pem.replace(b"\n", b"\r\n"), b"name: a\n" + pem, wrapped_pem:
        key_path.write_bytes(text)
        assert ConfigWatcher(config_path).tls.claim_keys.listed == (expected_key,)
