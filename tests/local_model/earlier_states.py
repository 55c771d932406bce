"""The local model's states that the published releases stored, for test_upgrade_scores.py.

To write them again, give the Python interpreter of each release:
python -m tests.local_model.earlier_states PYTHON_0_2_0 PYTHON_0_3_0 PYTHON_0_4_0 PYTHON_0_5_0
"""

import lzma
import pickle
import subprocess
import sys
from functools import cache
from pathlib import Path

import msgspec
import numpy as np

from meshwell.features import LabelCode
from tests.local_model.member import (
    NOW_S,
    PRIOR,
    PROBES,
    create_history,
    remove_labels,
    remove_times,
)
from tests.local_model.support import SIZES, TERMINAL, change_code, create_reports

PATH = Path(__file__).with_suffix(".msgpack.xz")
PARTLY_LABELLED_NAMES = [
    "transactions reviewed",
    "reviewed transactions",
    "even-labelled odd-transactions",
]
SCRIPT = """
import pickle, sys
prior, sizes, probes, now_s, batches, state = pickle.load(sys.stdin.buffer)
{}
result = model.encode_state(), model.compute_logits(prior, probes).astype("<f2").tobytes()
pickle.dump(result, sys.stdout.buffer)
"""
TRAINING_SCRIPTS = {
    "0.2.0": """from meshwell.local_model import LocalModel
model = LocalModel(len(prior))
for indexes, labels, *_ in batches: model.learn_rows(prior, indexes, labels)""",
    "0.3.0": """from meshwell.learning.local_model import LocalModel
model = LocalModel(prior, sizes, 0.003)
for indexes, labels, *_, times in batches: model.learn_rows(prior, indexes, labels, times)""",
    "0.4.0": """from meshwell.features import EncodedBatch
from meshwell.local_model import LocalModel
model = LocalModel(prior, sizes, 0.003, state)
ids = set()
for rows in (EncodedBatch(*batch) for batch in batches):
    is_restated = rows.labels.max() <= 1 and ids.issuperset(rows.id_hashes.tolist())
    (model.restate_rows if is_restated else model.learn_rows)(rows, now_s)
    model.refit_model(prior), ids.update(rows.id_hashes.tolist())""",
}
TRAINING_SCRIPTS["0.5.0"] = TRAINING_SCRIPTS["0.4.0"]
# These states have rows but no weights. Their logits are those after a restart.
FITTED_NAMES = ["first-labelled", "labelled", "transactions reports false-reports"]


@cache
def create_files():
    """Return batches by name. 150 of 200 legitimate rows at `TERMINAL` have a false report."""
    rows = create_history()
    at_terminal = np.flatnonzero(rows.labels == 0)[-20_000::100]
    rows.indexes[at_terminal, -1] = TERMINAL
    reports, false_rows = create_reports(rows, 600), rows.select_rows(at_terminal[50:])
    provisional = rows.select_rows(np.arange(rows.row_count))
    provisional.labels[missed := np.flatnonzero(rows.labels)[::2]] = 0
    return {
        "labelled": rows,
        "first-labelled": rows.select_rows(slice(2_000)),
        "provisional": provisional,
        "corrections": rows.select_rows(missed),
        "reviewed": rows.select_rows((rows.labels == 1) | (np.arange(rows.row_count) % 50 == 0)),
        "even-labelled": rows.select_rows(np.arange(0, rows.row_count, 2)),
        "odd-transactions": remove_labels(rows).select_rows(np.arange(1, rows.row_count, 2)),
        "transactions": remove_labels(rows),
        "untimed-transactions": remove_times(remove_labels(rows)),
        "reports": reports,
        "untimed-reports": remove_times(reports),
        "older-untimed-reports": remove_times(reports).select_rows(slice(-10)),
        "newer-untimed-reports": remove_times(reports).select_rows(slice(-10, None)),
        "first-reports": reports.select_rows(slice(10)),
        "older-reports": reports.select_rows(slice(reports.row_count // 2)),
        "newer-reports": reports.select_rows(slice(reports.row_count // 2, None)),
        "even-reports": reports.select_rows(np.arange(0, reports.row_count, 2)),
        "odd-reports": reports.select_rows(np.arange(1, reports.row_count, 2)),
        "false-reports": change_code(false_rows, LabelCode.FRAUD_REPORT, 600),
        "retractions": change_code(false_rows, LabelCode.RETRACTION, 900),
    }


def get_batches(names):
    return [create_files()[name] for name in names.split()]


@cache
def load_states():
    """Return the state and the logits of `PROBES`, by release and by the names of the batches."""
    return msgspec.msgpack.decode(lzma.decompress(PATH.read_bytes()))


def write_states(interpreters):
    def run_release(release, names, state=None):
        batches = [
            (b.indexes, b.labels, b.id_hashes, b.event_times, b.transaction_times)
            for b in get_batches(names)
        ]
        command = interpreters[release], "-IBc", SCRIPT.format(TRAINING_SCRIPTS[release])
        data = pickle.dumps((PRIOR, SIZES, PROBES, NOW_S, batches, state))
        return pickle.loads(subprocess.check_output(command, input=data))

    labelled = ["", "first-labelled", "labelled", "provisional"]
    reports = "first-reports", "older-reports", "even-reports", "reports", "reports false-reports"
    others = ["transactions", *(f"transactions {name}" for name in reports)]
    others += ["untimed-transactions", "reports false-reports"]
    states = {
        "0.2.0": {names: run_release("0.2.0", names) for names in labelled},
        "0.3.0": {names: run_release("0.3.0", names) for names in labelled + others},
    }
    states["0.4.0"] = {  # as it migrated those of 0.3.0
        names: run_release("0.4.0", "", state) for names, (state, _) in states["0.3.0"].items()
    }
    for names in ["transactions older-untimed-reports", *PARTLY_LABELLED_NAMES]:
        states["0.4.0"][names] = run_release("0.4.0", names)
    for release in "0.4.0", "0.5.0":
        stored = {names: run_release(release, names)[0] for names in FITTED_NAMES}
        states[f"{release} fitted"] = {x: run_release(release, "", y) for x, y in stored.items()}
    PATH.write_bytes(lzma.compress(msgspec.msgpack.encode(states), preset=9))


if __name__ == "__main__":
    write_states(dict(zip(TRAINING_SCRIPTS, sys.argv[1:], strict=True)))
