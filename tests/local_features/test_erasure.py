"""`forget --card` finds the rows of that card in the card history, and no others."""

import numpy as np
import pytest

from meshwell.features import BENCHMARK_FEATURES, RowKind
from meshwell.local_features.rows import compute_keyed_hashes
from meshwell.local_model import formats, sample
from meshwell.native._encoder import compute_id_hash
from meshwell.operations.forget import erase_stored_rows
from meshwell.storage import LocalFileSystem
from tests.core.test_outages import stop_learner
from tests.local_features.test_learner import COLUMNS, KEY, Member, create_history, select_rows


def compute_id_hashes(ids):
    return np.array([compute_id_hash(str(number)) for number in ids], np.uint64)


def erase_card(member, directory, card_id, **settings):
    """Return the number of erased transactions, and the keys of the local model's sample."""
    stop_learner(member.network)
    hashes = compute_keyed_hashes(compute_id_hashes([card_id]), KEY)
    arguments = directory / "0/data", BENCHMARK_FEATURES, hashes[:0], hashes, None
    erasure = erase_stored_rows(LocalFileSystem(), *arguments)
    member.network.start_learner(0, local_columns=COLUMNS, card_key=KEY, **settings)
    state = formats.decode_state(erasure.checkpoint.local_model)
    dtype = sample.create_row_dtype(len(BENCHMARK_FEATURES.field_sizes))
    return erasure.found_transaction_count, np.frombuffer(state.sample + state.new_rows, dtype)[
        "key"
    ]


@pytest.mark.parametrize("has_late_reports", [False, True])
@pytest.mark.parametrize("has_first_copy_a_card", [False, True])
def test_every_copy_with_the_card_is_found(tmp_path, has_late_reports, has_first_copy_a_card):
    member, rows = Member(tmp_path, has_late_reports=has_late_reports), create_history()[1]
    is_erased = rows["card_id"] == (card_id := rows["card_id"][0])
    rows = rows | {"is_fraud": rows["is_fraud"] | is_erased}
    keys = sample.compute_keys(compute_id_hashes(rows["transaction_id"][is_erased]))
    for omitted in [] if has_first_copy_a_card else ["card_id"], []:
        member.send_rows(select_rows(rows, slice(None), omitted), RowKind.LABELLED)
        member.network.run_rounds(30)
        count, sample_keys = erase_card(
            member, tmp_path, card_id, has_late_reports=has_late_reports
        )
        assert count == (0 if omitted else len(keys))
        assert np.isin(keys, sample_keys).any() == bool(omitted)


def test_row_without_a_card_stays_if_its_id_equals_the_erased_card_id(tmp_path):
    member, rows = Member(tmp_path), select_rows(create_history()[1], slice(50), ["card_id"])
    member.send_rows(rows, RowKind.LABELLED)
    assert erase_card(member, tmp_path, rows["transaction_id"][0])[0] == 0
