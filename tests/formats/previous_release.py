"""Drives release 0.2.0, whose `meshwell` program the variable MESHWELL_PREVIOUS names.

`python -m tests.formats.previous_release` writes the stopped alliance that test_upgrade.py starts.
"""

import json
import os
import random
import shutil
import tempfile
import uuid
from contextlib import closing
from pathlib import Path

from meshwell.client import ClientError
from meshwell.config import load_member_config
from meshwell.config.member_edits import update_member_file
from tests import waiting
from tests.cli.members import MemberGroup, wait_for_full_mesh, wait_until
from tests.formats.generate import KEY_NOTICE, PROBE_ROWS, TEST_TOKENS, generate_rows

VERSION_1_DIRECTORY = Path(__file__).parent / "v1"
TRAINED_DIRECTORY = Path(__file__).parent / "v1-trained"
PREVIOUS_PROGRAM = os.environ.get("MESHWELL_PREVIOUS")


def start_trained_alliance(group, *member_ids):
    """Train the shared model. The first member was restored once, so its rounds exceed 10^12."""
    members = [group.create_member(member_id) for member_id in member_ids]
    for member in members:
        member.config.key_path.write_text(KEY_NOTICE + member.config.key_path.read_text())
        update_member_file(member.config_path, {"tokens": TEST_TOKENS})
        member.config = load_member_config(member.config_path)
    cards = [member.card_path for member in members]
    options = "--features", VERSION_1_DIRECTORY / "features.toml", "--base-rate", 0.2
    group.apply_next_version(members, *cards, *options)
    for member in members:
        member.start()
    wait_for_full_mesh(*members)
    members[0].run("backup", group.root / "first-backup")
    members[0].stop()
    members[0].run("restore", group.root / "first-backup")
    members[0].start()
    wait_for_full_mesh(*members)
    members[0].run("unfence", "--all", "--yes")

    rng, rows, settled_poll_count = random.Random(0), generate_rows(10_000), 0

    def train_until_settled():
        nonlocal settled_poll_count
        for member in members:
            member.call_api("put_batch", uuid.uuid4().hex, 0, rng.choices(rows, k=100))
        scores = [read_scores(member, "snapshot") for member in members]
        is_accurate = all(chip < 0.1 and 0.45 < online < 0.8 for chip, online in scores)
        settled_poll_count = settled_poll_count + 1 if is_accurate else 0
        return settled_poll_count == 100

    waiting.wait_until(train_until_settled, 400, ignored_errors=[ClientError])
    return members


def read_scores(member, model):
    return member.call_api("score", PROBE_ROWS, model).probabilities


def read_state(member):
    """Return the values that an upgrade must keep."""
    wait_until(lambda: member.call_api("is_ready"))
    audit = json.loads(member.run("audit", "--json").stdout)
    return {
        "anchor": audit["anchor"],
        "epsilon_spent": audit["epsilon_spent"],
        "transaction_count": member.get_status()["transaction_count"],
        "round": member.call_api("get_snapshot").round,
        "snapshot": read_scores(member, "snapshot"),
        "local": read_scores(member, "local"),
    }


def main():
    """The expected scores are those of release 0.2.0 after a restart without neighbors."""
    with (
        tempfile.TemporaryDirectory() as name,
        closing(MemberGroup(Path(name), [PREVIOUS_PROGRAM])) as group,
    ):
        members = start_trained_alliance(group, "test-alder", "test-birch")
        expected = {member.id: read_state(member) for member in members}
        for member in members:
            member.stop()
        shutil.rmtree(TRAINED_DIRECTORY, ignore_errors=True)
        for member in members:
            ignore = shutil.ignore_patterns("replaced-*")
            shutil.copytree(member.directory, TRAINED_DIRECTORY / member.id, ignore=ignore)
            member.start()
            state = read_state(member)
            expected[member.id] |= {model: state[model] for model in ("snapshot", "local")}
            member.stop()
    (TRAINED_DIRECTORY / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")
    (TRAINED_DIRECTORY / "README").write_text(
        (VERSION_1_DIRECTORY / "README").read_text().replace("generate.py", Path(__file__).name)
    )


if __name__ == "__main__":
    main()
