"""Random damage to a file of the newer stores is repaired or refused, and changes no answer."""

import random
import shutil
from contextlib import closing, suppress

import numpy as np
import pytest

from meshwell.errors import MeshwellError
from meshwell.node.model_history import ModelHistory, ModelRecord
from meshwell.storage import StorageError
from tests.local_features.test_learner import (
    COLUMNS,
    KEY,
    Member,
    create_history,
    select_rows,
    shrink_limits,  # noqa: F401
)

PARAMETER_COUNT = 600


def damage_bytes(data, rng):
    """Return `data` with one flipped bit, or one zeroed, random or misplaced sector, or no end."""
    offset = rng.randrange(len(data.rstrip(b"\0")) or len(data))
    start, source = offset // 512 * 512, rng.randrange(len(data)) // 512 * 512
    sector = rng.choice([bytes(512), rng.randbytes(512), data[source:][:512].ljust(512, b"\0")])
    flipped = data[:offset] + bytes([data[offset] ^ 1 << rng.randrange(8)]) + data[offset + 1 :]
    overwritten = (data[:start] + sector + data[start + 512 :])[: len(data)]
    return rng.choice([flipped, flipped, overwritten, overwritten, data[:offset]])


def test_damaged_model_history_returns_no_other_parameter(tmp_path):
    path, rng = tmp_path / "models.sqlite", random.Random(0)
    models = np.random.default_rng(0).normal(size=(8, PARAMETER_COUNT)).astype("<f4")
    indexes = np.arange(0, PARAMETER_COUNT, 50, "<u2")
    records = [
        ModelRecord(f"id-{number}", "local", 1.0, None, parameters.tobytes())
        if number % 2
        else ModelRecord(
            f"id-{number}", "local", 1.0, indexes.tobytes(), parameters[indexes].tobytes()
        )
        for number, parameters in enumerate(models)
    ]
    with closing(ModelHistory(path, 1 << 20)) as history:
        history.add_records(records)
    data, read_count = path.read_bytes(), 0
    for _ in range(300):
        for leftover_path in tmp_path.iterdir():
            leftover_path.unlink()
        path.write_bytes(damage_bytes(data, rng))
        with closing(ModelHistory(path, 1 << 20)) as history:
            for number, expected in enumerate(models):
                with suppress(StorageError):
                    parameters = history.read_parameters(f"id-{number}", PARAMETER_COUNT)
                    is_stored = ~np.isnan(parameters)
                    np.testing.assert_array_equal(parameters[is_stored], expected[is_stored])
                    read_count += is_stored.any()
            with suppress(StorageError):
                history.list_models(2.0, 100)
    assert read_count > 1_000


def read_answers(member, later_rows):
    """The reports read the transaction store, and the terms the card history."""
    terms = member.score_rows(later_rows).tobytes()
    member.send_reports(create_history(150)[0], is_retracted=True)
    status = member.learner.get_status()
    periods = member.learner.quality.create_checkpoint()
    counts = status.transaction_count, status.fraud_report_count, status.unmatched_report_count
    return terms, periods, counts


@pytest.mark.parametrize("seed", range(2))
def test_damaged_data_directory_is_refused_or_gives_the_same_answers(tmp_path, seed):
    member, rng, (rows, later_rows) = Member(tmp_path), random.Random(seed), create_history(150)
    network, later_rows = member.network, select_rows(later_rows, slice(200))
    member.load_history(rows)
    member.write_checkpoint()
    member.send_rows(select_rows(create_history(150)[1], slice(200, 400)))
    image = network.copy_disk(0)
    member.restart_learner()
    expected, start_count = read_answers(member, later_rows), 0
    paths = sorted(path for path in (image / "data").iterdir() if path.stat().st_size)
    assert sum("segment" in path.name for path in paths) >= 4
    network.kill_learner(0)
    for path in rng.choices(paths, k=25):
        shutil.rmtree(tmp_path / "0")
        shutil.copytree(image, tmp_path / "0")
        (tmp_path / "0/data" / path.name).write_bytes(damage_bytes(path.read_bytes(), rng))
        try:
            member.learner = network.start_learner(0, local_columns=COLUMNS, card_key=KEY)
        except MeshwellError as error:
            assert path.name in str(error)
            if store := network.stores.pop(0, None):
                store.close()
            continue
        member.model, start_count = member.learner.local_features, start_count + 1
        assert read_answers(member, later_rows) == expected, path.name
        network.kill_learner(0)
    assert start_count >= 10
