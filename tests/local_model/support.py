import numpy as np
from scipy.special import expit, logit

from meshwell.features import EncodedBatch, LabelCode
from meshwell.local_model import LocalModel

SIZES = (1, 10, 40, 2_000)
OFFSETS = np.cumsum([0, *SIZES])
PARAMETER_COUNT = OFFSETS[-1]
TERMINAL = PARAMETER_COUNT - 1
START_S = 1.6e9


def create_truth(rng, bias=-3.0):
    """The terminals, which are the last field, have no effect."""
    return np.float32([bias, *rng.normal(0, 0.6, OFFSETS[-2] - 1), *np.zeros(SIZES[-1])])


def create_prior(base_rate, parameter_count=PARAMETER_COUNT):
    return np.float32([logit(base_rate), *np.zeros(parameter_count - 1)])


def create_rows(rng, truth, row_count, start_s=START_S):
    """Return labelled rows with ids, one second apart."""
    indexes = rng.integers(OFFSETS[:-1], OFFSETS[1:], (row_count, len(SIZES))).astype(np.uint16)
    labels = np.uint8(rng.random(row_count) < expit(truth[indexes].sum(1)))
    ids = rng.integers(1, 2**63, row_count, np.uint64)
    return EncodedBatch(indexes, labels, ids, start_s + np.arange(row_count, dtype=float))


def change_code(rows, code, delay_s=0.0):
    codes, times = np.full(rows.row_count, code, np.uint8), rows.transaction_times
    return EncodedBatch(rows.indexes, codes, rows.id_hashes, times + delay_s, times)


def create_reports(rows, delay_s):
    return change_code(rows.select_rows(rows.labels == 1), LabelCode.FRAUD_REPORT, delay_s)


def train_model(snapshot, *batches, base_rate=0.003):
    model = LocalModel(snapshot, SIZES, base_rate)
    for batch in batches:
        model.learn_rows(batch)
    return model


def compute_expected_loss(logits, true_logits):
    return np.mean(np.logaddexp(0, logits) - expit(true_logits) * logits)
