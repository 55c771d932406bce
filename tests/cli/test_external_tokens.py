"""Tokens that are in files or the environment, and not in the member file."""

import contextlib
import itertools

import msgspec
import pytest

from meshwell.client import ApiError, Client
from meshwell.config import ConfigError, load_member_config
from meshwell.config.member_edits import update_member_file
from meshwell.config.tokens import Tokens, TokenSettings
from tests.cli.members import MemberGroup, wait_until

INGEST_TOKEN, SCORE_TOKEN, MONITOR_TOKEN, NEW_TOKEN = (letter * 20 for letter in "ismn")


def test_learner_and_commands_read_tokens_and_follow_a_replaced_file(tmp_path, monkeypatch):
    def get_status(token):
        with Client(member.config.api_url, monitor_token=token) as client:
            return client.get_status()

    (token_path := tmp_path / "monitor-token").write_text(f"\ufeff{MONITOR_TOKEN}\r\n")
    settings = {"ingest": "env:TOKEN_1", "score": "env:TOKEN_2", "monitor": f"file:{token_path}"}
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        member = group.create_member("alder")
        update_member_file(member.config_path, {"tokens": settings})
        group.apply_next_version([member], member.card_path)
        assert "TOKEN_1 is not set" in member.run("run", expected_status=1).stderr
        assert not (member.directory / "data" / "ledger.log").exists()
        with monkeypatch.context() as environment:
            environment.setenv("TOKEN_1", INGEST_TOKEN)
            environment.setenv("TOKEN_2", SCORE_TOKEN)
            member.start()
            wait_until(lambda: get_status(MONITOR_TOKEN)["round"] is not None)
            member.run("model", "list")
        with pytest.raises(ApiError, match="requires"):
            get_status(settings["monitor"])
        assert "TOKEN_1 is not set" in member.run("doctor", expected_status=1).stdout
        member.run("backup", tmp_path / "backup")
        for path in tmp_path.glob("backup/member/*"):
            assert MONITOR_TOKEN.encode() not in path.read_bytes()

        token_path.unlink()
        wait_until(lambda: str(token_path) in (get_status(MONITOR_TOKEN)["settings_error"] or ""))
        token_path.write_text(NEW_TOKEN)
        wait_until(lambda: get_status(NEW_TOKEN)["settings_error"] is None)
        with pytest.raises(ApiError, match="requires"):
            get_status(MONITOR_TOKEN)
        monkeypatch.setenv("MESHWELL_MONITOR_TOKEN", f"file:{token_path}")
        member.run("model", "list", "--api-url", load_member_config(member.config_path).api_url)


@pytest.mark.parametrize("value", ["", "short", "env:OTHER_VARIABLE_NAME", "a b" * 9, SCORE_TOKEN])
def test_invalid_token_in_a_variable_is_refused_and_not_quoted(monkeypatch, value):
    monkeypatch.setenv("TOKEN", value)
    with pytest.raises(
        ConfigError, match=r"\[tokens\]: monitor: (expected 16|must differ)"
    ) as error:
        TokenSettings(INGEST_TOKEN, SCORE_TOKEN, "env:TOKEN").load_tokens()
    assert not value or value not in str(error.value)


@pytest.mark.parametrize("setting", ["file:relative/path/to/token", "file:", "env:", "vault:a"])
def test_invalid_reference_is_refused(setting):
    with pytest.raises(ConfigError, match='"file:" and an absolute path'):
        TokenSettings(INGEST_TOKEN, SCORE_TOKEN, setting)


def test_failure_of_one_scope_keeps_no_replaced_token_of_another_valid(tmp_path):
    previous = INGEST_TOKEN, SCORE_TOKEN, MONITOR_TOKEN
    paths = [tmp_path / name for name in "abc"]
    settings = TokenSettings(*(f"file:{path}" for path in paths))
    for contents in itertools.product([None, "short", *previous, NEW_TOKEN, "x" * 20], repeat=3):
        for path, content in zip(paths, contents, strict=True):
            path.unlink(missing_ok=True)
            if content:
                path.write_text(content)
        tokens, errors = settings.reload_tokens(Tokens(*previous))
        tokens = msgspec.structs.astuple(tokens)
        assert bool(errors) == (tokens != contents)
        for token, old, content in zip(tokens, previous, contents, strict=True):
            is_valid = content not in (None, "short") and contents.count(content) == 1
            assert token == (content if is_valid and content not in set(tokens) - {token} else old)
