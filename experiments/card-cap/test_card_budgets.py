"""One card's rows shift all outputs by at most NORM_LIMIT, through crashes, restores and wipes.

Run `pytest experiments/card-cap -s`. The rows are vectors, so this tests the accounts and their
durability, and not the kernel that would compute the norms.
"""

import importlib.util
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

SPEC = importlib.util.spec_from_file_location("budgets", Path(__file__).parent / "card_budgets.py")
budgets = sys.modules["budgets"] = importlib.util.module_from_spec(SPEC)
SPEC.loader.exec_module(budgets)

WINDOW_COUNT, CYCLE_COUNT = 4, 60
FAULTS = ("crash", "backup", "restore", "wipe")


def compute_relative_shift(directory, seed, defect=None):
    """Return the norm of all outputs of a stream that has only this card, over the limit."""
    random, path, backup_path = np.random.default_rng(seed), directory / "cards", directory / "b"
    fault_rate, fraud_rate = random.choice([0, 0.1, 0.4]), random.choice([0.05, 0.5, 1])
    closing_rate, concentration = random.choice([0.1, 0.5, 1]), random.choice([0.05, 5])
    side_scale = random.choice([0.01, 0.1, 0.5])
    (sums, stored_sums), squared_shift, loss_count = np.zeros((2, WINDOW_COUNT, 2)), 0.0, 0
    table = budgets.CardBudgets(path, loss_count, WINDOW_COUNT)
    for cycle in range(CYCLE_COUNT):
        for _ in range(random.poisson(2)):
            shares = np.sqrt(random.dirichlet([concentration] * WINDOW_COUNT))
            curvature, predicted = side_scale * random.random(2)
            is_fraud, is_report = random.random() < fraud_rate, random.random() < 0.3
            terms = (-1.0 if is_fraud else predicted, curvature)
            row = budgets.RowNorms(7, cycle, np.hypot(curvature, predicted), 1.0, is_fraud)
            if is_report:
                terms, row = (-1.0, 0), budgets.RowNorms(7, random.integers(cycle + 1), 0, 1, True)
            sums += table.charge_row(row) * np.outer(shares, terms)
        fault = random.choice(FAULTS) if random.random() < fault_rate else None
        if defect != "late commit" and not (fault == "crash" and random.random() < 0.5):
            table.commit_charges()
            stored_sums = sums.copy()  # A checkpoint may have any window whose rows are charged.
        if fault != "crash" or defect == "late commit":
            indexes = np.flatnonzero(random.random(WINDOW_COUNT) < closing_rate)
            squared_shift += (sums[indexes] ** 2).sum()
            sums[indexes] = 0
            stored_sums = stored_sums * (sums != 0)  # The holds keep it from a second output.
            table.record_outputs(np.arange(WINDOW_COUNT) if defect == "short epochs" else indexes)
        if defect == "late commit" and not fault:
            table.commit_charges()
        if fault:
            table.close()
            sums = stored_sums.copy()
            if fault == "backup":
                shutil.copy(path, backup_path)
            elif fault != "crash":
                path.unlink()
                if fault == "restore" and backup_path.exists():
                    shutil.copy(backup_path, path)
                loss_count += defect != "undetected loss"
                sums[:] = stored_sums[:] = 0
            table = budgets.CardBudgets(path, loss_count, WINDOW_COUNT)
    table.close()
    return np.sqrt(squared_shift + (sums**2).sum()) / budgets.NORM_LIMIT


def compute_max_shift(tmp_path_factory, seed_count, defect=None):
    shift = max(
        compute_relative_shift(tmp_path_factory.mktemp("run"), seed, defect)
        for seed in range(seed_count)
    )
    print(f"largest shift over the limit, with defect {defect}: {shift:.3f}")
    return shift


def test_no_fault_takes_a_card_over_its_limit(tmp_path_factory):
    assert 0.8 < compute_max_shift(tmp_path_factory, 1_000) <= 1


@pytest.mark.parametrize("defect", ["late commit", "short epochs", "undetected loss"])
def test_each_defect_exceeds_the_limit(tmp_path_factory, defect):
    assert compute_max_shift(tmp_path_factory, 200, defect) > 1
