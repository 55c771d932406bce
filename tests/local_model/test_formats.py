import shutil
from contextlib import closing

import msgspec
import numpy as np
import pytest

from meshwell.core import LearnerStore
from meshwell.features import RowEncoder, compute_probabilities
from meshwell.local_model import LocalModel
from meshwell.migrations import migrate_local_model
from meshwell.storage import LocalFileSystem
from meshwell.storage.records import RecordError
from tests.formats.generate import FEATURES, PROBE_ROWS, SAMPLE_DIRECTORY
from tests.local_model.support import (
    PARAMETER_COUNT,
    SIZES,
    create_reports,
    create_rows,
    create_truth,
    train_model,
)


def test_version_1_state_keeps_its_scores_until_new_frauds_replace_it():
    rng = np.random.default_rng(7)
    snapshot, rows = create_truth(rng, -6), create_rows(rng, create_truth(rng), 60_000)
    means, blend = rng.normal(0, 0.3, (PARAMETER_COUNT, 2)), np.array([0.6, 0.3])
    state = np.vstack([np.hstack([means, np.full_like(means, 0.01)]), [*blend, 0.1, 0.1]])
    snapshot_logits, sums = snapshot[rows.indexes].sum(1), means[rows.indexes].sum(1)
    sums[:, 1] += snapshot[0] - snapshot_logits
    model = LocalModel(
        snapshot,
        SIZES,
        0.003,
        migrate_local_model(state.astype("<f4").tobytes(), snapshot, SIZES, 0),
    )
    model = LocalModel(snapshot, SIZES, 0.003, model.encode_state())
    expected = snapshot_logits + sums @ blend
    np.testing.assert_allclose(model.compute_logits(snapshot, rows.indexes), expected, atol=1e-4)
    # Reports about transactions from before the migration have no controls, and replace nothing.
    model.learn_rows(reports := create_reports(create_rows(rng, snapshot * 0, 5_000, 1e9), 5))
    assert 0 < np.abs(model.compute_logits(snapshot, rows.indexes) - expected).max() < 0.02
    model.learn_rows(rows)
    expected = train_model(snapshot, reports, rows).compute_logits(snapshot, rows.indexes)
    np.testing.assert_allclose(model.compute_logits(snapshot, rows.indexes), expected, atol=1e-4)


def test_version_2_checkpoint_keeps_the_scores_of_release_0_3_0(tmp_path):
    directory = shutil.copytree(SAMPLE_DIRECTORY.parent / "v2/member/data", tmp_path / "data")
    with closing(LearnerStore(LocalFileSystem(), directory)) as store:
        checkpoint = store.recover_state().checkpoint
    snapshot = np.frombuffer(checkpoint.snapshot, "<f4")
    state = migrate_local_model(checkpoint.local_model, snapshot, FEATURES.field_sizes, 0)
    model = LocalModel(snapshot, FEATURES.field_sizes, 0.1, state)
    indexes = RowEncoder(FEATURES).encode_rows(PROBE_ROWS, kind=None).indexes
    scores = compute_probabilities(model.compute_logits(snapshot, indexes))
    assert scores == pytest.approx([0.00973618, 0.60243907], rel=1e-4)


@pytest.mark.parametrize(
    "change", [{"version": 99}, {"sample": b"x"}, {"new_rows": b"x"}, {"row_counts": b""}]
)
def test_invalid_state_is_refused(change):
    snapshot = create_truth(np.random.default_rng(0))
    state = msgspec.msgpack.decode(train_model(snapshot).encode_state()) | change
    with pytest.raises(RecordError, match="local model"):
        LocalModel(snapshot, SIZES, 0.003, msgspec.msgpack.encode(state))


def test_state_reader_returns_the_state_at_its_creation():
    rng = np.random.default_rng(0)
    model = train_model(snapshot := create_truth(rng))
    model.learn_rows(create_rows(rng, snapshot, 500).pack_columns())
    read_state, expected = model.create_state_reader(), model.encode_state()
    model.learn_rows(create_rows(rng, snapshot, 5_000))
    model.refit_model(snapshot)
    assert msgspec.msgpack.encode(read_state()) == expected != model.encode_state()
