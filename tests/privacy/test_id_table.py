"""An `IdTable` equals a dictionary, and no step rewrites more than a few of its runs."""

import msgspec
import numpy as np
import pytest

from meshwell.core.records import CHECKPOINT_DECODER, Checkpoint, Identity
from meshwell.features import LabelCode
from meshwell.migrations import migrate_checkpoint
from meshwell.privacy import id_table
from meshwell.privacy.id_table import IdTable, remove_ids
from meshwell.privacy.retractions import STATEMENT_DTYPE, WITHDRAWAL_DTYPE, Retractions
from meshwell.storage.records import decode_record
from tests.core.network import Network

DTYPE = np.dtype([("end_s", "<f8")])


@pytest.mark.parametrize("seed", range(4))
def test_table_equals_a_dictionary(monkeypatch, seed):
    monkeypatch.setattr(id_table, "RUN_ENTRY_COUNT", 8)
    rng, table, expected = np.random.default_rng(seed), IdTable([], DTYPE), {}
    all_ids = rng.integers(1, 2**64, 200, np.uint64)
    for time_s in range(1, 100):
        ids = rng.choice(all_ids, rng.integers(30))
        entries = np.linspace(time_s + 10, time_s + 11, len(ids)).astype(DTYPE)
        table.add_entries(ids, entries)
        expected.update(zip(ids.tolist(), entries["end_s"].tolist(), strict=True))
        erased_ids = rng.choice(all_ids, 3)
        table = IdTable(remove_ids(table.runs, DTYPE, erased_ids), DTYPE)
        expected = {key: end_s for key, end_s in expected.items() if key not in erased_ids}
        expired_ids = {key for keys, _ in table.take_expired_entries(time_s) for key in keys}
        assert expired_ids >= {key for key, end_s in expected.items() if end_s <= time_s}
        expected = {key: end_s for key, end_s in expected.items() if end_s > time_s}
        actual = table.find_entries(all_ids)["end_s"].tolist()
        assert actual == [expected.get(key, 0) for key in all_ids.tolist()]


def test_checkpoints_share_the_runs_of_earlier_retractions(tmp_path, monkeypatch):
    monkeypatch.setattr(id_table, "RUN_ENTRY_COUNT", 100)
    network, states = Network(tmp_path, 2), []
    network.run_rounds(30)
    for ids in range(1, 2_051), [3_000]:
        network.send_rows(network.create_rows(ids, label=LabelCode.RETRACTION))
        state = network.learners[0]._gate.scheduler.create_checkpoint()[0]
        states.append(state.withdrawals + state.statements)
    assert len(states[1]) == 2 * 21
    assert len(set(map(id, states[1])) - set(map(id, states[0]))) == 2


def test_retractions_of_version_5_are_converted():
    fields = msgspec.to_builtins(Checkpoint(Identity("a", "b", "c")), builtin_types=[bytes])
    fields[7][2], fields[7][6] = {2**63 + 1: 2e9}, {5: [1.8e9 + 0.5, LabelCode.RETRACTION, 2e9]}
    data = migrate_checkpoint(b"\5" + msgspec.msgpack.encode(fields))
    state = decode_record(data, CHECKPOINT_DECODER).scheduler
    retractions = Retractions(state.withdrawals, state.statements)
    ids = np.array([5, 2**63 + 1], np.uint64)
    expected = np.array([(1.8e9 + 0.5, LabelCode.RETRACTION, 2e9), (0, 0, 0)], STATEMENT_DTYPE)
    assert np.array_equal(retractions.statements.find_entries(ids), expected)
    expected = np.array([0, 2e9]).astype(WITHDRAWAL_DTYPE)
    assert np.array_equal(retractions.withdrawals.find_entries(ids), expected)
