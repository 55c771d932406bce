"""How long a default member at 1,500 rows/s takes to learn a new kind of fraud.

Usage: python -m benchmarks.new_fraud_delay

The feed is that of `default_member.py` with stolen cards, and a local column of noise. From a
member's onset, a new terminal has only frauds, and so has a new value of that column, which only a
fit of the trees can learn. A delay ends when such a row has MIN_ODDS_RATIO times the usual odds.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.default_member import ROUND_S, ROW_COUNT, generate_batches, start_members

DURATION_S, PROBE_INTERVAL_S, MIN_ODDS_RATIO = 1_300, 2, 20
ONSETS_S, PATTERN_FRAUDS_PER_S, TERMINAL_FRAUDS_PER_S = (500, 600, 700, 800), (0.5, 4), 0.5
NEW_VALUES = {"merchant_id": 987_654_321, "device_score": 9.0}
CHANGES = {"local_features": {"card_key": 64 * "0", "columns": {"device_score": "number"}}}


def measure_delays(member, onset_s, pattern_rate):
    """Return by column the delay in seconds, unless the run ends first."""
    rng, delays_s = np.random.default_rng([1, member.index]), {}
    rates = dict(zip(NEW_VALUES, (TERMINAL_FRAUDS_PER_S, pattern_rate), strict=True))
    with member.create_client() as client:
        producer = client.create_producer("feed")
        for index, columns in enumerate(generate_batches(member.index, DURATION_S, True)):
            columns["device_score"], age_s = rng.normal(size=ROW_COUNT), index * ROUND_S - onset_s
            probes = {name: values[:20].copy() for name, values in columns.items()}
            for name, value in NEW_VALUES.items() if age_s >= 0 else ():
                is_new = rng.random(ROW_COUNT) < rates[name] * ROUND_S / ROW_COUNT
                columns[name] = np.where(is_new, value, columns[name])
                columns["is_fraud"][is_new] = 1
            producer.send({name: values.tolist() for name, values in columns.items()})
            if age_s >= 0 and index % round(PROBE_INTERVAL_S / ROUND_S) == 0:
                for name in NEW_VALUES.keys() - delays_s:
                    new_probes = probes | {name: np.full(20, NEW_VALUES[name])}
                    if compute_logit(client, new_probes) > compute_logit(client, probes) + np.log(
                        MIN_ODDS_RATIO
                    ):
                        delays_s[name] = round(age_s)
            if len(delays_s) == len(NEW_VALUES):
                break
    return delays_s


def compute_logit(client, rows):
    """Return the mean logit of `rows`, which are their cards' first."""
    rows = rows | {"card_id": time.time_ns() + np.arange(len(rows["card_id"]))}
    scores = client.score(
        {x: y for x, y in rows.items() if x not in ("is_fraud", "transaction_id")}
    )
    probabilities = np.array(scores.probabilities)
    return np.mean(np.log(probabilities) - np.log1p(-probabilities))


if __name__ == "__main__":
    cases = list(itertools.product(ONSETS_S, PATTERN_FRAUDS_PER_S))
    with start_members([CHANGES] * len(cases)) as members, ThreadPoolExecutor(len(cases)) as pool:
        results = pool.map(measure_delays, members, *zip(*cases, strict=True))
        for (onset_s, rate), delays_s in zip(cases, results, strict=True):
            print(
                f"onset at {onset_s} s, {rate} frauds/s with the new value: {delays_s}", flush=True
            )
