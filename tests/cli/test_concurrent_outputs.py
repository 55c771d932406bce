"""A command replaces no file that another one created after its first check."""

import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.cli.commands import alliance as alliance_command
from meshwell.config import ConfigError, creation
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.keys import save_private_key
from tests.config.approvers import KEYS, create_approvers
from tests.config.support import create_card, distribute_alliance


@pytest.mark.parametrize(
    "arguments",
    [
        "build alder/alder.card.json",
        "create-key",
        "export --config alder/member.toml",
        "sign alder/alliance.json v2.json --key key.pem",
    ],
)
def test_alliance_command_keeps_an_output_that_appeared_meanwhile(tmp_path, monkeypatch, arguments):
    cards = [create_card(tmp_path, name) for name in ("alder", "birch")]
    first = distribute_alliance(tmp_path, build_alliance(cards, approvers=create_approvers(KEYS)))
    second = build_next_version(first, revoked_ids=["birch"])
    alliance_command.save_alliance(second, tmp_path / "v2.json")
    save_private_key(KEYS[0], tmp_path / "key.pem")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(alliance_command, "is_present", lambda path: not path.write_text("other"))
    result = CliRunner().invoke(root_command, f"alliance {arguments} --output out".split(), "y\n")
    assert "out: cannot write: File exists" in str(result.exception)
    assert (tmp_path / "out").read_text() == "other"


def test_second_init_in_one_directory_is_refused_while_the_first_runs(tmp_path, monkeypatch):
    def create_second_member(directory):
        monkeypatch.undo()
        with pytest.raises(ConfigError, match="is in use"):
            create_card(tmp_path, "alder")
        return creation.generate_key_files(directory)

    monkeypatch.setattr(creation, "generate_key_files", create_second_member)
    create_card(tmp_path, "alder")
