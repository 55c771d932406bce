"""By how much an upgrade changes the local scores, on rows that the earlier release trained on.

Usage: python -m benchmarks.local_upgrade SEED RELEASE=PYTHON...

PYTHON is the interpreter of an installation of RELEASE, from 0.2.0 to 0.5.0. It trains 12 members
of the family workload under a trained snapshot, with labelled rows and with reports, and scores
after a restart. This release then opens the same states.
"""

import pickle
import subprocess
import sys

import numpy as np
from scipy.special import expit

from benchmarks.local_alternatives import INTERVAL_S, ORIGIN_S, SIZES, create_feed, draw_delays
from meshwell.features import BENCHMARK_FEATURES, RowEncoder, concatenate_batches
from meshwell.features.schema import compute_missing_indexes
from meshwell.local_model import LocalModel
from meshwell.migrations import migrate_local_model, select_earlier_fit
from meshwell.migrations.matching import match_stored_reports
from meshwell_testbed.evaluation.baselines import DRIFT_VARIANCES, NonPrivateLearner
from meshwell_testbed.simulation import SimulationSettings

MEMBER_COUNT, ROUND_COUNT, BATCH_ROUND_COUNT, DELAY_S = 12, 500, 10, 20
MISSING_INDEXES = compute_missing_indexes(BENCHMARK_FEATURES)
SCRIPT = """
import pickle, sys
snapshot, sizes, rate, missing, probes, batches = pickle.load(sys.stdin.buffer)
{}
pickle.dump((model.encode_state(), model.compute_logits(snapshot, probes)), sys.stdout.buffer)
"""
SAMPLE_SCRIPT = """from meshwell.features import EncodedBatch
from meshwell.local_model import LocalModel
model = LocalModel(snapshot, sizes, rate, None, {0})
for batch in batches: model.learn_rows(EncodedBatch(*batch), float(batch[3][-1]))
model.refit_model(snapshot)
model = LocalModel(snapshot, sizes, rate, model.encode_state(), {0})"""
SCRIPTS = {
    "0.2.0": """from meshwell.local_model import LocalModel
model = LocalModel(len(snapshot))
for indexes, labels, *_ in batches: model.learn_rows(snapshot, indexes, labels)""",
    "0.3.0": """from meshwell.learning.local_model import LocalModel
model = LocalModel(snapshot, sizes, rate)
for indexes, labels, *_, times in batches: model.learn_rows(snapshot, indexes, labels, times)""",
    "0.4.0": SAMPLE_SCRIPT.format(""),
    "0.5.0": SAMPLE_SCRIPT.format("missing_indexes=missing"),
}


def upgrade_model(state, snapshot, base_rate, wall_s):
    """As `recover_models`."""
    arguments = snapshot, SIZES, base_rate
    model = LocalModel(
        *arguments, migrate_local_model(state, snapshot, SIZES, wall_s), MISSING_INDEXES
    )
    model.refit_model(snapshot)
    data = match_stored_reports(model.encode_state(), SIZES, base_rate, MISSING_INDEXES)
    model = LocalModel(*arguments, data, MISSING_INDEXES)
    model.continue_fit(snapshot, select_earlier_fit(state, len(snapshot), SIZES, base_rate))
    return LocalModel(*arguments, model.encode_state(), MISSING_INDEXES)


def measure_changes(seed, interpreters):
    """Yield the release, whether there are reports, and the probes' scores before and after."""
    workload = SimulationSettings(MEMBER_COUNT, ROUND_COUNT, seed, "family").create_workload()
    encoder, rate = RowEncoder(BENCHMARK_FEATURES), workload.declared_base_rate
    members = [
        [workload.encode_member_round(member, index, encoder) for index in range(ROUND_COUNT)]
        for member in np.flatnonzero(workload.rates).tolist()
    ]
    pooled = NonPrivateLearner(sum(SIZES), DRIFT_VARIANCES[-1], rate)
    for rows in map(concatenate_batches, list(zip(*members, strict=True))[: ROUND_COUNT // 2]):
        pooled.train_batch(rows.indexes, rows.labels > 0)
    snapshot, rng = pooled.parameters.astype(np.float32), np.random.default_rng(seed)
    ends = ORIGIN_S + INTERVAL_S * np.arange(0, ROUND_COUNT + 1, BATCH_ROUND_COUNT)
    for rows in map(concatenate_batches, members):
        times, probes = np.linspace(ends[0], ends[-1], rows.row_count), rows.indexes[-2_000:]
        report_times = times[rows.labels > 0] + draw_delays(rng, DELAY_S, rows.labels.sum())
        for release, interpreter in interpreters.items():
            for has_reports in (False, True)[: 1 if release == "0.2.0" else 2]:
                columns = rows.indexes, rows.labels, times, report_times if has_reports else None
                batches = [
                    (x.indexes, x.labels, x.id_hashes, x.event_times, x.transaction_times)
                    for batches in create_feed(*columns, ends[1:])
                    for x in batches
                ]
                data = pickle.dumps((snapshot, SIZES, rate, MISSING_INDEXES, probes, batches))
                command = interpreter, "-IBc", SCRIPT.format(SCRIPTS[release])
                state, logits = pickle.loads(subprocess.check_output(command, input=data))
                model = upgrade_model(state, snapshot, rate, float(ends[-1]))
                yield release, has_reports, expit([logits, model.compute_logits(snapshot, probes)])


if __name__ == "__main__":
    changes = {}
    for *case, (before, after) in measure_changes(
        int(sys.argv[1]), dict(item.split("=") for item in sys.argv[2:])
    ):
        factors = np.exp(abs(np.log(after / before)))
        changes.setdefault(tuple(case), []).append(np.quantile(factors, [0.5, 0.99]) - 1)
    for (release, has_reports), members in changes.items():
        (median, tail), (worst, worst_tail) = np.median(members, 0), np.max(members, 0)
        print(
            f"{release} with {'reports' if has_reports else 'labelled rows'}: the median score",
            f"changes by {median:.1%} at the median member and {worst:.1%} at the worst;",
            f"the 99th percentile by {tail:.1%} and {worst_tail:.1%}",
        )
