"""Compares a learner's scores with the true probabilities of generated, ordinary histories.

Usage: python -m benchmarks.score_oracle FIRST_SEED SEED_COUNT [PROFILE_FIELD=VALUE...]

Each seed sends a history to a learner with a real store, waits until it is idle, and scores the
next period, before and after a restart. "base" is the local model, "full" adds the local features,
and "ridge" is a logistic regression on the same labels, for comparison.

  level    the mean score over the true fraud rate
  gain     0 is the best constant, and 1 the true probabilities, which include hidden state
  segment  the level furthest from 1 among new merchants, new cards and the top tenth of the scores

A seed fails if a gain is below 0, a level is over 2 times off, a segment with 30 expected frauds is
over 3 times off, or the restart changes a base score. The exit status is then 1.
"""

import json
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.score_histories import (
    DAY_S,
    FEATURE_NAMES,
    LOCAL_COLUMN_TYPES,
    Profile,
    format_columns,
    generate_case,
    list_local_names,
    select_rows,
)
from meshwell.features import DEFAULT_FEATURES, RowEncoder, RowKind, compute_probabilities
from meshwell.features.batch import RESEND_PRODUCER_PREFIX
from meshwell.features.local_columns import list_local_columns
from meshwell.local_model.sample import MIN_LARGE_FIELD_SIZE
from meshwell_testbed.backtest.member_model import finish_steps
from tests.core.network import GENESIS_TIME_S, Network

END_TIME_S = GENESIS_TIME_S // DAY_S * DAY_S
BATCH_ROW_COUNT, IDLE_ROUND_COUNT = 10_000, 60
MAX_LEVEL_FACTOR, MAX_SEGMENT_FACTOR, MAX_RESTART_FACTOR = 2.0, 3.0, 1.0001
MIN_SEGMENT_FRAUD_COUNT, MIN_SEGMENT_ROW_COUNT = 30, 100


class Quality(NamedTuple):
    level: float
    gain: float
    segment_level: float
    small_segment_level: float  # also of segments with too few frauds to decide

    def is_valid(self):
        return (
            self.gain >= 0
            and compute_factor(self.level) <= MAX_LEVEL_FACTOR
            and compute_factor(self.segment_level) <= MAX_SEGMENT_FACTOR
        )


class Result(NamedTuple):
    seed: int
    profile: Profile
    base: Quality
    full: Quality
    ridge: Quality
    restart_factor: float  # the largest ratio of a row's base scores

    def is_valid(self):
        is_repeated = self.restart_factor <= MAX_RESTART_FACTOR
        return self.base.is_valid() and self.full.is_valid() and is_repeated


class Member:
    """The only learner of an alliance with the default features."""

    def __init__(self, directory, profile):
        self.profile, self.network = profile, Network(directory / "unused", 1, False)
        names = list_local_names(profile)
        self.columns = list_local_columns({name: LOCAL_COLUMN_TYPES[name] for name in names})
        self.encoder = RowEncoder(DEFAULT_FEATURES, local_columns=self.columns)
        self.network.alliance = replace(self.network.alliance, features=DEFAULT_FEATURES)
        self.network.kill_learner(0)
        self.network.directory = directory
        self.start_learner()

    def start_learner(self):
        self.learner = self.network.start_learner(0, local_columns=self.columns, card_key=bytes(32))

    def restart_learner(self):
        self.network.kill_learner(0)
        self.start_learner()

    def store_snapshot(self, snapshot):
        self.learner._logged.snapshot[:] = snapshot
        self.learner.request_checkpoint()
        self.network.execute_writes(0)
        self.restart_learner()

    def encode_body(self, body, kind=None):
        data = json.dumps(body).encode()
        return finish_steps(self.encoder.encode_body(data, "application/json", kind))

    def encode_rows(self, rows):
        return self.encode_body(format_columns(self.profile, rows))

    def score_rows(self, rows):
        """Return the base scores and the full scores, once the learner is idle."""
        self.network.run_rounds(IDLE_ROUND_COUNT)
        batch, features, terms = self.encode_rows(rows), self.learner.local_features, 0.0
        if features.is_used:
            terms = np.nan_to_num(finish_steps(features.score_rows(batch, self.learner.wall_s)))
        logits = self.learner.compute_logits(batch.view_indexes(), use_snapshot=False)
        return compute_probabilities(logits), compute_probabilities(logits + terms)


def generate_batches(rng, case):
    """Yield (producer_id, kind, body): the history, its reports, retractions and a resend."""
    history, profile = case.history, case.profile
    row_count, is_labelled = len(history["amount"]), profile.median_delay_days == 0

    def generate_rows(producer_id, start, stop):
        for index in range(start, stop, BATCH_ROW_COUNT):
            rows = select_rows(history, slice(index, min(stop, index + BATCH_ROW_COUNT)))
            body = format_columns(profile, rows, ["is_fraud"] * is_labelled)
            yield producer_id, RowKind.LABELLED if is_labelled else RowKind.TRANSACTIONS, body

    def generate_reports(is_selected, is_retracted):
        if is_selected.any():
            order = history["reported_at"][is_selected].argsort(kind="stable")
            rows = select_rows(select_rows(history, is_selected), order)
            body = format_columns(profile, rows, ["reported_at"])
            body = {name: body[name] for name in ("transaction_id", "reported_at")}
            body["is_retracted"] = [is_retracted] * len(order)
            yield "reports", RowKind.FRAUD_REPORTS, body

    is_wrong = rng.random(row_count) < profile.retracted_share * history["is_fraud"].mean()
    is_wrong &= ~history["is_fraud"] & (history["reported_at"] <= case.cutoff_s)
    yield from generate_rows("history", 0, row_count)
    yield from generate_reports(is_wrong | (history["is_known_fraud"] & (not is_labelled)), False)
    yield from generate_reports(is_wrong, True)
    resent_count = int(profile.resent_share * row_count)
    start = int(rng.integers(row_count - resent_count))
    yield from generate_rows(RESEND_PRODUCER_PREFIX + "history", start, start + resent_count)


def fit_snapshot(member, history):
    """Return ridge weights of the small fields, at `snapshot_level` times the member's rate."""
    rows = select_rows(history, slice(None, None, len(history["amount"]) // 50_000 + 1))
    indexes, targets = member.encode_rows(rows).view_indexes(), rows["probability"]
    snapshot = np.zeros(DEFAULT_FEATURES.parameter_count)
    snapshot[0] = np.log(targets.mean())
    is_small = np.array(DEFAULT_FEATURES.field_sizes) < MIN_LARGE_FIELD_SIZE
    for column in 3 * list(indexes.T[is_small][1:]):
        scores = compute_probabilities(snapshot[indexes].sum(1))
        errors = np.bincount(column, targets - scores, len(snapshot))
        curvatures = np.bincount(column, scores, len(snapshot))
        snapshot += ((errors - 4 * snapshot * (curvatures > 0)) / (curvatures + 4)).clip(-1, 1)
    rate = member.profile.snapshot_level * history["probability"].mean()
    for _ in range(3):
        snapshot[0] += np.log(rate / compute_probabilities(snapshot[indexes].sum(1)).mean())
    return snapshot


def load_member(directory, seed, case):
    member = Member(directory, case.profile)
    if case.profile.snapshot_level:
        member.store_snapshot(fit_snapshot(member, case.history))
    for producer_id, kind, body in generate_batches(np.random.default_rng(seed), case):
        member.network.send_rows(member.encode_body(body, kind), producer_id, is_local_only=True)
    return member


def score_with_ridge(case):
    """Fit a one-hot ridge logistic regression to the rows older than 90% of the observed delays."""
    history, labels = case.history, case.history["is_known_fraud"]
    delay_s = np.quantile((history["reported_at"] - history["event_time"])[labels], 0.9)
    is_mature = history["event_time"] <= case.cutoff_s - delay_s * (
        case.profile.median_delay_days > 0
    )
    stride = max(1, len(labels) // 60_000)
    rows = select_rows(history, is_mature & (labels | (history["transaction_id"] % stride == 0)))
    labels, fields = rows["is_known_fraud"], []
    weights = np.where(labels, 1.0, stride)
    for name in FEATURE_NAMES:
        values = np.append(rows[name], case.scored[name])
        if name in ("amount", "distance_km", "account_age_days"):
            values = np.floor(np.log1p(values) / 0.75)
        indexes = np.unique(np.nan_to_num(values, nan=-1), return_inverse=True)[1]
        precision = 8.0 if indexes.max() > 20 else 2.0
        fields.append((indexes, np.zeros(indexes.max() + 1), precision))
    fields.append((np.zeros_like(indexes), np.zeros(1), 0.0))
    rate, count = weights @ labels / weights.sum(), len(labels)
    logits = np.full(len(indexes), np.log(rate / (1 - rate)))
    for indexes, terms, precision in 8 * fields:
        probabilities = 1 / (1 + np.exp(-logits[:count]))
        gradient = np.bincount(indexes[:count], weights * (labels - probabilities), len(terms))
        curvature = np.bincount(
            indexes[:count], weights * probabilities * (1 - probabilities), len(terms)
        )
        terms += (steps := ((gradient - precision * terms) / (curvature + precision)).clip(-1, 1))
        logits += steps[indexes]
    return 1 / (1 + np.exp(-logits[count:]))


def compute_expected_loss(scores, rows):
    scores, truth = np.clip(scores, 1e-9, 1 - 1e-9), rows["probability"]
    return -np.average(
        truth * np.log(scores) + (1 - truth) * np.log1p(-scores), weights=rows["weight"]
    )


def compute_factor(level):
    return max(level, 1 / level)


def measure_quality(case, scores):
    rows, order = case.scored, np.argsort(-scores, kind="stable")
    truth, weights = rows["probability"], rows["weight"]
    loss, constant_loss, true_loss = (
        compute_expected_loss(item, rows)
        for item in (scores, np.average(truth, weights=weights), truth)
    )
    segments = [order[weights[order].cumsum() <= weights.sum() / 10]]
    for name in "merchant_id", "card_id":
        segments.append(~np.isin(rows[name], case.history[name]) & ~np.isnan(rows[name]))
    # A segment counts by its true or its scored frauds, whichever are more.
    counts = np.array([[weights[item] @ x[item] for x in (scores, truth)] for item in segments])
    levels = [a / b for a, b in counts.tolist() if max(a, b) >= MIN_SEGMENT_FRAUD_COUNT]
    is_measured = [weights[item].sum() >= MIN_SEGMENT_ROW_COUNT for item in segments]
    small_levels = [a / b for a, b in counts[is_measured].tolist()]
    return Quality(
        float(weights @ scores / (weights @ truth)),
        float((constant_loss - loss) / (constant_loss - true_loss)),
        max(levels, key=compute_factor, default=1.0),
        max(small_levels, key=compute_factor),
    )


def evaluate_seed(seed, **overrides):
    case = generate_case(seed, END_TIME_S, **overrides)
    with tempfile.TemporaryDirectory() as directory:
        member = load_member(Path(directory), seed, case)
        base, full = member.score_rows(case.scored)
        member.restart_learner()
        ratios = member.score_rows(case.scored)[0] / base
        member.network.kill_learner(0)
    qualities = (measure_quality(case, item) for item in (base, full, score_with_ridge(case)))
    return Result(seed, case.profile, *qualities, float(max(ratios.max(), 1 / ratios.min())))


def format_result(result):
    parts = (
        f"{name} level {item.level:.2f} gain {item.gain:.3f} segment {item.segment_level:.2f}"
        for name, item in (("base", result.base), ("full", result.full), ("ridge", result.ridge))
    )
    verdict = "ok" if result.is_valid() else f"FAILED with {result.profile}"
    return f"{result.seed}: {'; '.join(parts)}; restart {result.restart_factor:.3f}; {verdict}"


def print_summary(results):
    print(f"{sum(not item.is_valid() for item in results)} of {len(results)} seeds fail")
    for name in "base", "full", "ridge":
        qualities = [getattr(item, name) for item in results]
        levels, gains, segment_levels, small_levels = np.array(qualities).T
        print(
            f"{name}: {sum(not item.is_valid() for item in qualities)} fail; "
            f"levels {levels.min():.2f} to {levels.max():.2f}; "
            f"mean gain {gains.mean():.3f}, lowest {gains.min():.3f}; "
            f"worst segment {max(map(compute_factor, segment_levels)):.2f} times off, "
            f"and with few frauds {max(map(compute_factor, small_levels)):.2f}"
        )


def run_oracle(first_seed, seed_count, *assignments):
    overrides = {name: json.loads(value) for name, value in (x.split("=") for x in assignments)}
    seeds, results = range(int(first_seed), int(first_seed) + int(seed_count)), []
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for result in pool.map(partial(evaluate_seed, **overrides), seeds):
            print(format_result(result), flush=True)
            results.append(result)
    print_summary(results)
    return int(not all(item.is_valid() for item in results))


if __name__ == "__main__":
    sys.exit(run_oracle(*sys.argv[1:]))
