# Runs at commit 626a5fe (release 0.2.0).
"""Microseconds per round of each numeric loop, cycling through many learners' states.

    python experiments/cpu-per-round/numeric_loops.py LEARNER_COUNT [--small-pages]

With 100 learners the arrays are in DRAM, as in a cluster. With 1 they stay in the caches.
"""

import collections
import ctypes
import math
import sys
import time

import numpy as np

from meshwell.consensus import Mixer, NeighborRelease, Quantizer, SnapshotAverage, StepRule
from meshwell.consensus.schedule import MemberScale
from meshwell.core.ingest import pack_indexes
from meshwell.core.shared_model import SharedModel
from meshwell.features import DEFAULT_FEATURE_SPEC, RowEncoder
from meshwell.local_model import LocalModel
from meshwell.privacy import Accountant, ResidualMechanism, SystemRandomSource
from meshwell.testbed.workload import STANDARD_SCHEDULE, StandardWorkload

LINK_COUNT, ROW_COUNT, BATCH_COUNT, STEP_COUNT = 6, 300, 64, 10_000
PR_SET_THP_DISABLE = 41
TIMED_METHODS = {
    LocalModel: ["learn_rows", "advance_round"],
    ResidualMechanism: ["add_rows", "draw_noised_residuals"],
    Accountant: ["charge_draw"],
    SystemRandomSource: ["fill_bytes"],
    StepRule: ["apply_draw"],
    Mixer: ["mix_releases"],
    Quantizer: ["encode_parameters"],
    SnapshotAverage: ["add_sample"],
    SharedModel: ["create_payload", "merge_releases"],
}
own_times_ns = collections.Counter()


def wrap_function(function):
    """Count the function's time without that of the wrapped functions that it calls."""

    def call_and_time(*arguments):
        start_ns = time.perf_counter_ns() - own_times_ns["total"]
        result = function(*arguments)
        elapsed_ns = time.perf_counter_ns() - own_times_ns["total"] - start_ns
        own_times_ns[function.__name__] += elapsed_ns
        own_times_ns["total"] += elapsed_ns
        return result

    return call_and_time


def run_learners(learner_count):
    sizes, rng = DEFAULT_FEATURE_SPEC.field_sizes, np.random.default_rng(7)
    workload, encoder = StandardWorkload(BATCH_COUNT, 7), RowEncoder(DEFAULT_FEATURE_SPEC)
    batches = [
        encoder.encode_columns(workload.generate_batch(index, 0, ROW_COUNT, rng))
        for index in range(BATCH_COUNT)
    ]
    source, pack = SystemRandomSource(), wrap_function(pack_indexes)
    models = [
        SharedModel(STANDARD_SCHEDULE, sizes, 1.1, source, None) for _ in range(learner_count)
    ]
    local_models = [LocalModel(sum(sizes)) for _ in models]
    values, scale = models[0].schedule.get_values(0), MemberScale(1_000, 28.0, 1.0, 28.0, 0.0)
    payloads = collections.deque(maxlen=LINK_COUNT)
    for step in range(-STEP_COUNT // 5, STEP_COUNT):
        if step == 0:
            own_times_ns.clear()
        model, local_model = models[step % learner_count], local_models[step % learner_count]
        batch, model.is_adopting = batches[step % BATCH_COUNT], False
        releases = [NeighborRelease(slot, item, 6, 0.0, 1.0) for slot, item in enumerate(payloads)]
        pack(batch.indexes, ROW_COUNT)
        local_model.learn_rows(model.snapshot.parameters, batch.indexes, batch.labels)
        local_model.advance_round(values.time_scale_rounds)
        model.merge_releases(releases, LINK_COUNT, 0)
        payloads.append(model.create_payload(values, lambda scale=scale: scale, math.inf))
        model.add_rows(batch)


if __name__ == "__main__":
    if "--small-pages" in sys.argv:
        ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    for owner, names in TIMED_METHODS.items():
        for name in names:
            setattr(owner, name, wrap_function(getattr(owner, name)))
    run_learners(int(sys.argv[1]))
    print(", ".join(f"{name} {ns / STEP_COUNT / 1e3:.1f}" for name, ns in own_times_ns.items()))
