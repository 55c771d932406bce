import os
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshwell.config import ConfigError, load_member_config, parse_address
from meshwell.config.creation import create_member
from meshwell.config.member_edits import set_member_blocked, update_member_file
from meshwell.privacy import calibrate_noise_multiplier
from tests.config.support import create_card, get_config_path


@pytest.fixture
def config_path(tmp_path):
    create_card(tmp_path, "alder")
    return get_config_path(tmp_path, "alder")


def test_secrets_are_private_under_any_umask(tmp_path):
    previous_umask = os.umask(0)
    try:
        create_card(tmp_path, "alder")
    finally:
        os.umask(previous_umask)
    path = get_config_path(tmp_path, "alder")
    config = update_member_file(path, {"epsilon_cap": 2.0})
    for secret_path in (path, config.key_path):
        assert stat.S_IMODE(secret_path.stat().st_mode) == 0o600
    assert stat.S_IMODE(path.parent.stat().st_mode) == 0o700
    assert config.tokens.ingest not in repr(config)


def test_card_declares_calibrated_noise_and_member_file_leaves_it_unset(tmp_path):
    card = create_card(tmp_path, "alder", epsilon_cap=2, delta=1e-7)
    assert card.noise_multiplier == calibrate_noise_multiplier(2, 1e-7)
    assert load_member_config(get_config_path(tmp_path, "alder")).noise_multiplier is None


def test_existing_member_is_never_replaced(tmp_path, config_path):
    contents = {path: path.read_bytes() for path in config_path.parent.iterdir()}
    with pytest.raises(ConfigError, match="already exists"):
        create_card(tmp_path, "alder")
    assert contents == {path: path.read_bytes() for path in config_path.parent.iterdir()}


def test_relative_paths_start_at_the_member_file(config_path, monkeypatch):
    monkeypatch.chdir(config_path.parent.parent)
    config = load_member_config(config_path.relative_to(config_path.parent.parent))
    assert config.data_directory == config_path.parent / "data"


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ("epsilon_cap = 4.0", "epsilon_cap = -1.5", "epsilon_cap = -1.5: expected a number"),
        ("epsilon_cap = 4.0", "epsilon_cap = nan", "epsilon_cap = NaN: expected a number"),
        ("epsilon_cap = 4.0", "epsilon_cap = inf", "epsilon_cap = Infinity: expected a number"),
        ("epsilon_cap = 4.0", 'epsilon_cap = "4"', 'epsilon_cap = "4": expected `float`'),
        ("epsilon_cap = 4.0", "epsilon_cap = true", "epsilon_cap = true: expected `float`"),
        ("epsilon_cap = 4.0", "", "epsilon_cap is missing"),
        ("epsilon_cap = 4.0", "epsilon_kap = 3", "epsilon_kap = 3: unknown key"),
        ("epsilon_cap = 4.0", '"a`\\nb" = 3', "a`\\nb = 3: unknown key"),
        ("epsilon_cap = 4.0", "epsilon_cap = ", "invalid TOML"),
        ("# noise_multiplier =", "noise_multiplier = 0 #", "noise_multiplier = 0.0: expected"),
        ('"0.0.0.0:7400"', '"localhost"', 'peer_listen_address = "localhost": expected host:port'),
        ('"data"', "3", "data_directory = 3: expected a path"),
        ("blocked_members = []", "blocked_members = [7]", "blocked_members[0] = 7: expected"),
        ("blocked_members = []", 'blocked_members = ["alder"]', "cannot block itself"),
        ("overrides]", 'overrides]\nbirch = "x"', 'peer_address_overrides.birch = "x": expected'),
        ("overrides]", "overrides]\nbirch = 1", "peer_address_overrides: expected `str`"),
        ("member/2", "member/3", 'format = "meshwell-member/3": expected'),
        ("labelled = 60", "labelled = -1", "share_delay_s.labelled = -1.0: expected a number"),
        ("labelled = 60", "labeled = 60", "share_delay_s.labeled = 60: unknown key"),
        ("delta =", 'api_key_path = "a"\ndelta =', "set both or neither"),
        ("ingest =", "ingets =", "tokens.ingets: unknown key"),
        ('score = "', 'score = " ', "tokens.score: expected 16 to 256 characters"),
        ("[tokens]", "[secrets]", "secrets: unknown key"),
    ],
)
def test_invalid_setting_names_file_key_and_value(
    config_path, old_text, new_text, expected_message
):
    tokens = load_member_config(config_path).tokens
    config_path.write_text(config_path.read_text().replace(old_text, new_text))
    with pytest.raises(ConfigError) as raised:
        load_member_config(config_path)
    message = str(raised.value)
    assert message.startswith(f"{config_path}: ")
    assert expected_message in message
    assert "\n" not in message
    assert not any(token in message for token in (tokens.ingest, tokens.score, tokens.monitor))


def test_update_keeps_comments_and_refuses_invalid_values(config_path):
    config_path.write_text("# Approved by the board.\n" + config_path.read_text())
    update_member_file(config_path, {"blocked_members": ["birch"], "noise_multiplier": 3.0})
    text = config_path.read_text()
    assert text.startswith("# Approved by the board.\n")
    with pytest.raises(ConfigError, match="delta = 2"):
        update_member_file(config_path, {"delta": 2})
    assert config_path.read_text() == text
    config = load_member_config(config_path)
    assert (config.blocked_members, config.noise_multiplier) == (("birch",), 3.0)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_update_by_root_keeps_the_owner(config_path):
    os.chown(config_path, 12345, 12346)
    update_member_file(config_path, {"epsilon_cap": 2.0})
    assert (config_path.stat().st_uid, config_path.stat().st_gid) == (12345, 12346)


@pytest.mark.parametrize(
    ("listen_address", "expected_url"),
    [
        ("0.0.0.0:80", "http://127.0.0.1:80"),
        ("[::]:80", "http://[::1]:80"),
        ("learner.example:80", "http://learner.example:80"),
    ],
)
def test_api_url_is_connectable(config_path, listen_address, expected_url):
    config = update_member_file(config_path, {"api_listen_address": listen_address})
    assert config.api_url == expected_url


@pytest.mark.parametrize(
    "address", ["", "host", "host:0", "host:65536", "a b:1", "a..b:1", "a..:1", ".:1", "h:1\n"]
)
def test_invalid_address_is_refused(address):
    with pytest.raises(ConfigError, match="expected host:port"):
        parse_address(address)


def test_concurrent_updates_lose_no_change(config_path):
    member_ids = [f"member-{index}" for index in range(8)]
    with ThreadPoolExecutor(len(member_ids) + 1) as executor:
        executor.submit(update_member_file, config_path, {"epsilon_cap": 1.0})
        for member_id in member_ids:
            executor.submit(set_member_blocked, config_path, member_id, True)
    config = load_member_config(config_path)
    assert (config.epsilon_cap, list(config.blocked_members)) == (1.0, member_ids)


def test_learner_imports_no_signing_or_editing_library():
    code = "import sys, meshwell.cli.commands.run, meshwell.node.daemon; print(*sys.modules)"
    module_names = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {"meshwell.config", "cryptography.x509", "tomlkit"} & set(module_names) == {
        "meshwell.config"
    }


def test_absolute_domain_name_is_resolved_as_written():
    assert parse_address("learner.alder.example.:7400") == ("learner.alder.example.", 7400)


@pytest.mark.parametrize(
    ("mode", "expected_mode"), [(0o600, 0o600), (0o640, 0o640), (0o666, 0o640)]
)
def test_edit_keeps_the_access_of_the_group(tmp_path, mode, expected_mode):
    create_member(tmp_path, "alder", advertised_address="localhost:1", declared_rate=1.0)
    (path := tmp_path / "member.toml").chmod(mode)
    os.chown(
        path, -1, group_id := 2_000 if os.geteuid() == 0 else max([os.getegid(), *os.getgroups()])
    )
    set_member_blocked(path, "birch", True)
    assert (path.stat().st_mode & 0o777, path.stat().st_gid) == (expected_mode, group_id)


def test_edit_by_an_owner_outside_the_group_makes_the_file_private(config_path, monkeypatch):
    config_path.chmod(0o640)
    for name, value in {"geteuid": 2_000, "getegid": 2**20, "getgroups": []}.items():
        monkeypatch.setattr(os, name, lambda value=value: value)
    set_member_blocked(config_path, "birch", True)
    assert config_path.stat().st_mode & 0o777 == 0o600
