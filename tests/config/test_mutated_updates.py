"""A signed update with any difference leads to its fingerprint's version, or changes nothing."""

import random

import pytest
from msgspec.structs import replace

from meshwell.config.application import install_alliance
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.model_changes import plan_change
from meshwell.config.updates import create_update
from tests.config.approvers import KEYS, Follower, add_signatures, create_approvers
from tests.config.support import create_card, get_config_path
from tests.formats.test_mutated_files import mutate_value
from tests.simulation.test_fuzzing import mutate_bytes


@pytest.mark.parametrize(
    ("mutate", "is_signed_again"),
    [
        (mutate_bytes, False),
        (mutate_bytes, True),
        (mutate_value, False),
        (mutate_value, True),
    ],
)
def test_mutated_update_gives_the_signed_version_or_an_error(tmp_path, mutate, is_signed_again):
    cards = [create_card(tmp_path, member_id) for member_id in ("alder", "birch", "cedar")]
    first = build_alliance(cards[:2], approvers=create_approvers(KEYS[:3]))
    settings = plan_change(first, 0.0, None, 3_600.0) | {"approvers": create_approvers(KEYS[:2])}
    second = build_next_version(first, cards[2:], revoked_ids=["birch"], settings=settings)
    install_alliance(config_path := get_config_path(tmp_path, "alder"), first)
    store, rng = Follower(config_path).store, random.Random(0)

    def encode_update(update):
        return add_signatures(update, first.alliance_id, KEYS[:2]).encode_line()

    line = encode_update(update := create_update([first], second))
    assert store.follow_batch(line)[0] == [first, second]
    for _ in range(500):
        difference = mutate(update.difference.encode(), rng).decode(errors="replace")
        batch = mutate(line, rng)
        if is_signed_again:
            batch = encode_update(replace(update, difference=difference))
        (*_, alliance), _, errors = store.follow_batch(batch)
        assert alliance in (first, second)
        assert alliance == second or errors or not batch or b'"version":1,' in batch
