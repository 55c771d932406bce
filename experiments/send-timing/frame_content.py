"""Does the content of one frame show whether its sender is idle, or takes 1,500 rows per second?"""

import time

import numpy as np

from meshwell.client import encode_body
from meshwell.gossip import decode_frame, decode_release
from meshwell.learning.averaging import PROBE_COLUMN_COUNT
from meshwell.learning.payload import CHANNEL_COUNT, decode_payload
from meshwell.testbed.audit import ObservedLearner
from meshwell.testbed.audit.traffic import _generate_columns
from meshwell.testbed.cluster import ClusterSettings
from meshwell.testbed.evaluation.measures import compute_auc

SETTLING_ROUND_COUNT, MEASURED_ROUND_COUNT, ROW_COUNT = 50, 140, 300

if __name__ == "__main__":
    columns, samples = _generate_columns(ROW_COUNT), []
    with ObservedLearner(ClusterSettings((1_500.0, 1_500.0))) as learner:
        producer = learner.client.create_producer("load")
        for is_loaded in (False, True, False, True, True, False):
            for round_index in range(SETTLING_ROUND_COUNT + MEASURED_ROUND_COUNT):
                if round_index == SETTLING_ROUND_COUNT:
                    learner.take_observations()
                if is_loaded:
                    columns["transaction_id"] = time.time_ns() // 1_000 + np.arange(ROW_COUNT)
                    columns["event_time"] = np.full(ROW_COUNT, time.time())
                    producer.send(encode_body(columns))
                time.sleep(0.2)
            for _, data in learner.take_observations():
                release = decode_frame(data).release
                payload = release and decode_release(release).payload
                if payload and (message := decode_payload(payload)).indexes is not None:
                    codes = np.frombuffer(message.codes, np.uint8).reshape(CHANNEL_COUNT, -1)
                    samples.append((is_loaded, codes[1, PROBE_COLUMN_COUNT:].mean(), len(data)))
    labels, curvatures, sizes = np.array(samples).T
    print(f"{len(labels)} cycles; AUC of the mean curvature code, and of the size:")
    print(compute_auc(curvatures, labels > 0), compute_auc(sizes, labels > 0))
