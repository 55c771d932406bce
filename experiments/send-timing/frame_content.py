"""Does the content of one frame show whether its sender is idle? Run with release 0.2.0."""

import time

import numpy as np
from meshwell.consensus import Quantizer
from meshwell.protocol import decode_frame, decode_release
from meshwell.testbed.audit.windows import compare_windows

from meshwell.client import encode_body
from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.testbed.audit import ObservedLearner
from meshwell.testbed.audit.traffic import _saturate_learner
from meshwell.testbed.cluster import ClusterSettings
from meshwell.testbed.workload import StandardWorkload

PHASE_S = 30

if __name__ == "__main__":
    columns = StandardWorkload(1).generate_batch(0, 0.0, 300, np.random.default_rng(0))
    body = encode_body({name: columns[name] for name in columns if name != "true_probability"})
    quantizer, changes = Quantizer(DEFAULT_FEATURE_SPEC.field_sizes), ([], [])
    with ObservedLearner(ClusterSettings((1_500.0, 1_500.0))) as learner:
        for is_saturated in (False, True, True, False):
            if is_saturated:
                _saturate_learner(learner.member, body, time.time() + PHASE_S)
            else:
                time.sleep(PHASE_S)
            releases = [decode_frame(data).release for _, data in learner.take_observations()]
            payloads = [decode_release(release).payload for release in releases if release]
            parameters = np.array(list(map(quantizer.decode_parameters, payloads)))
            changes[is_saturated].extend(np.abs(np.diff(parameters, axis=0)))
    features = [{"all": np.mean(rows, 1), "bias": np.array(rows)[:, 0]} for rows in changes]
    print(*compare_windows(*features, (1, 5, 25)), sep="\n")
