"""Real learners in the simulator on a card-level workload, against pooled training with history.

Prints one JSON line per model. Gain share is measured on the last sixth of the rows. Every model
is frozen for a block and then scores it. It needs Numba.
"""

import ast
import json
import math
import multiprocessing
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import card_workload as cards
import click
import numba
import numpy as np
from lockstep import run_lockstep

from meshwell.core.card_history import CardHistory, RowUse
from meshwell.features import EncodedBatch, FeatureSpec, Field, PackedBatch
from meshwell.features.card_fields import HISTORY_FIELDS, add_history_fields
from meshwell.learning import ScheduleSettings
from meshwell.privacy import card_accounts
from meshwell.storage import card_log
from meshwell_testbed.simulation import Simulation, SimulationSettings

ROUNDS_PER_DAY, ROUND_INTERVAL_S, START_S, THREAD_COUNT = 56, 0.2, 1.6e9, 4
BASE_SPEC = FeatureSpec(
    "is_fraud", tuple(Field((f"c{i}",), x) for i, x in enumerate(cards.BASE_FIELD_SIZES[1:]))
)
SPEC, BASE_COUNT = add_history_fields(BASE_SPEC), len(cards.BASE_FIELD_SIZES)
MISSING_INDEXES = (np.cumsum(SPEC.field_sizes) - 1)[BASE_COUNT:]
# A weight's variance and its drift per block, in small fields and then in large ones. The pooled
# model is reported at the better of the two, chosen on the scored rows.
POOLED_PRIORS = (0.1, 3e-3, 0.1, 0.03), (0.3, 3e-4, 0.3, 0.03)
MIN_LARGE_FIELD_SIZE, MAX_STEP = 500, 1.5


def create_codes(rows, part):
    times = (START_S + rows.times_s[part]).view(np.uint64)
    amounts = rows.amounts[part].view(np.uint32).astype(np.uint64) << 32
    return np.column_stack([times, amounts, rows.cards[part].astype(np.uint64)])


def add_history(history, rows, start, end):
    """Return the indexes of the rows with their history fields."""
    indexes = np.zeros((end - start, len(SPEC.field_sizes)), np.uint16)
    indexes[:, :BASE_COUNT] = rows.indexes[start:end]
    codes = (
        np.arange(start + 1, end + 1).tobytes() + create_codes(rows, slice(start, end)).T.tobytes()
    )
    batch = PackedBatch(*indexes.shape, indexes.tobytes(), b"", b"", b"", b"", None, codes)
    return history.fill_fields(batch, RowUse.SHARED, 2 * START_S).view_indexes()


class CardWorkload:
    """The simulator's row source. The pooled model and the learners use the same history code."""

    def __init__(self, member_count, row_count, day_count, fraud_rate, burst_size, is_late, seed):
        sizes = np.random.default_rng([seed, 2]).lognormal(0, 0.4, member_count)
        card_counts = (sizes * row_count / day_count / sizes.sum()).astype(int)
        self.declared_rates = card_counts / ROUNDS_PER_DAY / ROUND_INTERVAL_S
        self.declared_base_rate, self.is_late, self.has_cards = fraud_rate, is_late, False
        self.round_count, tables = (
            day_count * ROUNDS_PER_DAY,
            cards.create_fraud_tables(seed, day_count),
        )
        bounds_s = (np.arange(self.round_count + 1) * cards.DAY_S // ROUNDS_PER_DAY).astype(
            np.int32
        )

        def create_member(member):
            arguments = card_counts[member], day_count, fraud_rate, math.log(burst_size), seed
            rows = cards.generate_member_rows(tables, member, *arguments)
            key = SimulationSettings.derive_account_key(f"member-{member:04d}")
            history, start = CardHistory(SPEC, key), int(rows.times_s.searchsorted(np.int32(0)))
            add_history(history, rows, 0, start)
            entries = history.table.take_changes()
            indexes = add_history(history, rows, start, len(rows.cards))
            rows = cards.MemberRows(indexes, *(column[start:].copy() for column in rows[1:]))
            frauds = np.flatnonzero(rows.report_times_s >= 0)
            frauds = frauds[rows.report_times_s[frauds].argsort(kind="stable")]
            offsets = rows.times_s.searchsorted(bounds_s)
            return (
                rows,
                entries,
                offsets,
                frauds,
                rows.report_times_s[frauds].searchsorted(bounds_s),
            )

        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            members = zip(*pool.map(create_member, range(member_count)), strict=True)
            self.rows, self.entries, self.offsets, self._frauds, self._report_offsets = members

    def select_rows(self, round_number, slot):
        rows = np.arange(*self.offsets[slot][round_number : round_number + 2])
        if not self.is_late:
            return rows, (self.rows[slot].report_times_s[rows] >= 0).astype(np.uint8)
        reports = self._frauds[slot][slice(*self._report_offsets[slot][round_number:][:2])]
        return np.append(rows, reports), np.repeat(np.uint8([2, 3]), [len(rows), len(reports)])

    def encode_round(self, round_number, member_indexes, encoder):
        batches = []
        for slot in member_indexes:
            rows, labels = self.select_rows(round_number, slot)
            indexes = self.rows[slot].indexes.take(rows, 0)
            indexes[:, BASE_COUNT:] = MISSING_INDEXES  # The learner derives them.
            indexes = np.ascontiguousarray(indexes[:, : len(encoder.spec.field_sizes)])
            batches.append(EncodedBatch(indexes, labels, 1 + rows.astype(np.uint64)))
        return batches

    def get_card_codes(self, round_number, slot):
        return create_codes(self.rows[slot], self.select_rows(round_number, slot)[0])

    def get_block(self, start_round, end_round, slots):
        parts = [(self.rows[x], slice(*self.offsets[x][[start_round, end_round]])) for x in slots]
        indexes = np.concatenate([rows.indexes[part] for rows, part in parts])
        return indexes, np.concatenate([rows.report_times_s[part] >= 0 for rows, part in parts])


@numba.njit(cache=True, fastmath=True, nogil=True)
def compute_logits(model, indexes, field_count):
    logits = np.zeros(len(indexes))
    for row in range(len(indexes)):
        for field in range(field_count):
            logits[row] += model[indexes[row, field]]
    return logits


@numba.njit(cache=True, fastmath=True, nogil=True)
def train_block(model, variances, field_offsets, columns, odds, labels):
    """One diagonal Kalman step per field, each at the odds that the fields before it left."""
    gradients, curvatures, factors = np.zeros((3, len(model)))
    for field in range(len(field_offsets) - 1):
        for row, index in enumerate(columns[field]):
            probability = odds[row] / (1 + odds[row])
            gradients[index] += probability - labels[row]
            curvatures[index] += probability * (1 - probability)
        for index in range(field_offsets[field], field_offsets[field + 1]):
            # Frauds far above the predicted ones would make a Newton step overshoot.
            curvature = curvatures[index] + max(0.0, -gradients[index]) / 2
            variances[index] = 1 / (1 / variances[index] + curvature)
            step = min(max(-variances[index] * gradients[index], -MAX_STEP), MAX_STEP)
            model[index] += step
            factors[index] = math.exp(step)
        for row, index in enumerate(columns[field]):
            odds[row] *= factors[index]


def train_baseline(workload, bounds, slots, prior):
    """Return the model at the start of each block. With late labels, all are known after 7 days."""
    is_large = np.repeat(SPEC.field_sizes, SPEC.field_sizes) >= MIN_LARGE_FIELD_SIZE
    variances, model = np.where(is_large, prior[2], prior[0]), np.zeros(len(is_large))
    variances[0], model[0] = 1.0, math.log(1 / (1 / workload.declared_base_rate - 1))
    max_variances, drifts = variances.copy(), variances * np.where(is_large, prior[3], prior[1])
    models, offsets = [], np.cumsum([0, *SPEC.field_sizes])
    for block in range(len(bounds) - 1):
        if (known_block := block - 1 - 7 * workload.is_late) >= 0:
            indexes, labels = workload.get_block(*bounds[known_block : known_block + 2], slots)
            odds = np.exp(compute_logits(model, indexes, indexes.shape[1]).clip(-30, 30))
            np.minimum(variances + drifts, max_variances, out=variances)
            train_block(model, variances, offsets, np.ascontiguousarray(indexes.T), odds, labels)
        models.append(model.copy())
    return models


def measure_models(workload, bounds, get_model, blocks, field_count=None, has_history=True):
    """Return the log loss, and the mean score over the fraud rate."""
    totals = np.zeros(4)
    for block in blocks:
        for slot in range(len(workload.rows)):
            indexes, labels = workload.get_block(*bounds[block : block + 2], [slot])
            if not has_history:
                indexes[:, BASE_COUNT:] = MISSING_INDEXES
            logits = compute_logits(
                get_model(block, slot), indexes, field_count or indexes.shape[1]
            )
            odds = np.exp(logits)
            loss = np.log1p(odds).sum() - logits[labels].sum()
            totals += loss, len(labels), (odds / (1 + odds)).sum(), labels.sum()
    return totals[0] / totals[1], totals[2] / totals[3]


def load_history(machine):
    workload = machine._producer.feed._rows.stream.workload
    machine.get_learner().card_history.table.load_entries(workload.entries[machine.slot])


def describe_accounts(machine):
    accounts = machine.get_learner()._gate._accounts
    closed_count = np.count_nonzero(accounts.table.entries["closing_time_s"])
    return closed_count / max(1, accounts.table.card_count), accounts.epoch


def run_learners(workload, bounds, mode, epsilon, seed):
    """Return each member's snapshot at the start of each block, and figures of the run."""
    rounds_s, is_card_unit = ROUNDS_PER_DAY * ROUND_INTERVAL_S, mode != "transaction"
    unit = {"privacy_unit": "card"} if is_card_unit else {}
    horizon = 60 * ROUNDS_PER_DAY if workload.is_late else 3_000
    settings = SimulationSettings(
        member_count=len(workload.rows),
        round_count=workload.round_count,
        seed=seed,
        schedule=ScheduleSettings(ROUND_INTERVAL_S, horizon, **unit),
        label_delay_s=12 * rounds_s * workload.is_late,
        custom_features=BASE_SPEC,
        epsilon_caps=(epsilon,),
        has_refits=False,
        worker_count=THREAD_COUNT,
    )
    if mode == "lockstep":
        schedule = settings.create_schedule(workload.declared_base_rate)
        return run_lockstep(workload, bounds, SPEC, schedule, epsilon, seed)
    snapshots, workload.has_cards, figures = [], is_card_unit, {}
    with Simulation(settings, workload) as simulation:
        simulation.run_rounds(0)
        if is_card_unit:
            simulation.call_machines(load_history)
        for start, end in pairwise(bounds):
            snapshots.append([x and x.parameters for x in simulation.get_snapshots()])
            simulation.run_rounds(end - start)
        reports = simulation.get_reports()
        figures["violations"] = sorted({x.message[-200:] for y in reports for x in y.violations})[
            :3
        ]
        shared_count = sum(report.status.shared_row_count for report in reports)
        figures["shared_share"] = shared_count / sum(len(rows.cards) for rows in workload.rows)
        if is_card_unit:
            means = np.mean(simulation.call_machines(describe_accounts), 0)
            figures["closed_card_share"], figures["epoch_count"] = means
    return snapshots, figures


def apply_overrides(overrides):
    """For tuning: replace constants of `card_accounts`, also where they are imported."""
    values = {name: ast.literal_eval(x) for name, x in (item.split("=") for item in overrides)}
    norm_limit = values.get("NORM_LIMIT", card_accounts.NORM_LIMIT)
    values["CARD_NOISE_FACTOR"] = norm_limit / math.sqrt(card_accounts.FIRST_TABLE_SHARE)
    for module in [x for name, x in sys.modules.items() if name.startswith("meshwell.")]:
        for name in values.keys() & vars(module).keys():
            if module.__name__ != "meshwell.privacy.mechanism":
                setattr(module, name, values[name])


@click.command()
@click.option("--members", "member_count", default=16)
@click.option("--rows", "row_count", default=2e7)
@click.option("--days", "day_count", default=54)
@click.option("--fraud-rate", default=0.003)
@click.option("--burst-size", default=math.exp(cards.BURST_LOG_MEAN), help="The median.")
@click.option("--late", "is_late", is_flag=True, help="Frauds are shared after 12 days.")
@click.option("--seed", default=0)
@click.argument("runs", nargs=-1)
def run_study(runs, **options):
    """Each of RUNS is `card`, `transaction` or `lockstep`, `,EPSILON`, and any `,NAME=VALUE`."""
    card_log.MAX_APPEND_COUNT = 8  # The simulated disks are in memory.
    start_s, workload = time.time(), CardWorkload(**options)
    bounds = np.arange(0, workload.round_count + 1, ROUNDS_PER_DAY if workload.is_late else 14)
    blocks, slots = range((len(bounds) - 1) * 5 // 6, len(bounds) - 1), range(len(workload.rows))
    median_slot = int(workload.declared_rates.argsort()[len(slots) // 2])

    def train_models(task):
        models = train_baseline(workload, bounds, *task)
        return measure_models(workload, bounds, lambda block, _: models[block], blocks)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        tasks = [(x, prior) for x in (slots, [median_slot]) for prior in POOLED_PRIORS]
        results = list(pool.map(train_models, tasks))
    base = np.array([math.log(1 / (1 / workload.declared_base_rate - 1))])
    base_loss, pooled = (
        measure_models(workload, bounds, lambda *_: base, blocks, 1)[0],
        min(results[:2]),
    )

    def print_result(name, result, **figures):
        gain_share = (base_loss - result[0]) / (base_loss - pooled[0])
        figures = {"gain_share": gain_share, "calibration": result[1], **figures}
        figures = {k: round(x, 3) if isinstance(x, float) else x for k, x in figures.items()}
        print(
            json.dumps({"model": name, **figures, "time_s": round(time.time() - start_s)}),
            flush=True,
        )

    print(json.dumps(options))
    print_result("pooled", pooled, loss_ratio=pooled[0] / base_loss)
    print_result("median member alone, on all members' rows", min(results[2:]))

    def measure_run(run):
        unit, epsilon, *overrides = run.split(",")
        apply_overrides(overrides)
        snapshots, figures = run_learners(workload, bounds, unit, float(epsilon), options["seed"])
        field_count = BASE_COUNT + len(HISTORY_FIELDS) * (unit != "transaction")
        arguments = workload, bounds, lambda block, slot, x=snapshots: x[block][slot]
        if unit != "transaction":
            _, figures["calibration_without_history"] = measure_models(
                *arguments, blocks[-2:], None, False
            )
            samples = range(len(bounds) // 12, len(bounds) - 1, len(bounds) // 12)
            ratios = [
                measure_models(*arguments, [x])[0]
                / measure_models(workload, bounds, lambda *_: base, [x], 1)[0]
                for x in samples
            ]
            figures["loss_ratios"] = np.round(ratios, 2).tolist()
        print_result(run, measure_models(*arguments, blocks, field_count), **figures)

    running = []
    for run in runs:  # Each has its own process, in which it may override constants.
        while len(running) >= (THREAD_COUNT if run.startswith("lockstep") else 1):
            running.pop(0).join()
        running.append(multiprocessing.get_context("fork").Process(target=measure_run, args=[run]))
        running[-1].start()


if __name__ == "__main__":
    run_study()
