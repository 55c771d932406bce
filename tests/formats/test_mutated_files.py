"""A mutated text file of any format is read, or refused with an error of Meshwell."""

import random
import re
import shutil
from contextlib import suppress

import pytest

from meshwell.client import Scorer
from meshwell.config import load_alliance, load_member_config
from meshwell.config.card_signing import load_card
from meshwell.errors import MeshwellError
from meshwell.features import load_feature_spec
from meshwell.operations.backup import verify_backup
from tests.formats.generate import PROBE_ROWS, SAMPLE_DIRECTORY
from tests.simulation.test_fuzzing import mutate_bytes

READERS = {
    "member/member.toml": load_member_config,
    "member/alliance.json": load_alliance,
    "member/test-alder.card.json": load_card,
    "features.toml": load_feature_spec,
    "snapshot.json": lambda path: Scorer(path).score(PROBE_ROWS),
    "backup/manifest.json": lambda path: verify_backup(path.parent),
}
VALUES = [
    *b'0 -1 1e308 1e999 1e-320 nan inf null true "" "/" ".." "\\u0000" "\\ud800" [] {}'.split(),
    b"9" * 20,
    b"9" * 5_000,
    b"[" * 5_000,
    b'"' + b"x" * 5_000 + b'"',
]


def mutate_value(data, rng):
    match = rng.choice(list(re.finditer(rb'"[^"]*"|[-\d][\d.e-]*|true|false|null|\[\]', data)))
    return data[: match.start()] + rng.choice(VALUES) + data[match.end() :]


@pytest.mark.parametrize("name", READERS)
@pytest.mark.parametrize("mutate", [mutate_bytes, mutate_value])
def test_mutated_file_is_read_or_refused(tmp_path, name, mutate):
    path = shutil.copytree(SAMPLE_DIRECTORY, tmp_path / "sample") / name
    data, rng = path.read_bytes(), random.Random(0)
    READERS[name](path)
    for _ in range(1_000):
        path.write_bytes(mutate(data, rng))
        with suppress(MeshwellError):
            READERS[name](path)
