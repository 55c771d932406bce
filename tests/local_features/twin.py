"""The history features, stated without regard to speed."""

import math
import statistics

import numpy as np

HOUR_S, DAY_S = 3_600, 86_400


def compute_features(row, history, covered_days):
    """Rows have `key`, `time_s`, `amount` and `merchant`."""
    earlier = [x for x in history if x["key"] >> 24 == row["key"] >> 24]
    earlier = [x for x in earlier if x["time_s"] < row["time_s"]]
    earlier = sorted(earlier, key=lambda x: (x["time_s"], x["key"]))[-256:]
    earlier = [x for x in earlier if x["key"] != row["key"]]

    days = {*covered_days, *(x["time_s"] // DAY_S for x in earlier)}

    def compute_age(other):
        between = range(int(other["time_s"] // DAY_S) + 1, int(row["time_s"] // DAY_S))
        return row["time_s"] - other["time_s"] - DAY_S * len(set(between) - days)

    def select_rows(min_age_s, max_age_s):
        return [x for x in earlier if min_age_s <= compute_age(x) < max_age_s]

    def summarize_amounts(function, rows):
        amounts = [float(x["amount"]) for x in rows if x["amount"] > 0]
        return function(amounts) if amounts else math.nan

    day, usual = select_rows(0, DAY_S), select_rows(DAY_S, 30 * DAY_S)
    amount, mean = float(row["amount"]), summarize_amounts(statistics.fmean, usual)
    day_mean = summarize_amounts(statistics.fmean, day)
    variance = summarize_amounts(lambda x: statistics.pvariance(x) + mean**2 / len(x), usual)
    previous = (usual + day)[-1:]
    features = {
        "count_24h": len(day),
        "usual_count": len(usual),
        "count_1h": len(select_rows(0, HOUR_S)),
        "gap_s": compute_age(previous[0]) if previous else math.nan,
        "previous_amount": previous[0]["amount"] if previous else math.nan,
        "mean_amount_24h": day_mean,
        "usual_amount": mean,
        "amount_ratio": amount / mean,
        "amount_ratio_24h": day_mean / mean,
        "max_amount_ratio_7d": summarize_amounts(max, select_rows(0, 7 * DAY_S)) / mean,
        "amount_over_usual_max": amount / summarize_amounts(max, usual),
        "amount_deviations": (amount - mean) / math.sqrt(variance),
        "merchant_count_24h": sum(x["merchant"] == row["merchant"] for x in day),
        "usual_merchant_count": sum(x["merchant"] == row["merchant"] for x in usual),
    }
    return {name: np.float32(value) for name, value in features.items()}
