"""A running alliance gains a field, which some members lack or have not applied."""

import zlib
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.core import Learner
from meshwell.features import FeatureSpec, Field
from meshwell.local_model.sample import create_row_dtype
from meshwell_testbed import recorder
from meshwell_testbed.faults import Crash
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.simulation.support import get_violations
from tests.simulation.test_model_changes import (
    MEMBER_COUNT,
    START_ROUND,
    apply_change,
    create_settings,
    measure_snapshots,
)

FIELDS = Field(("cvv_result",), 4), Field(("hour",), 24), Field(("mcc",), 200)
FEATURES = FeatureSpec("is_fraud", (*FIELDS, Field(("entry_mode",), 8, has_missing_parameter=True)))


class GrowingSettings(SimulationSettings):
    """The feeds have all of FEATURES from the start, and the alliance lacks the last field."""

    def create_alliance(self, workload):
        return replace(super().create_alliance(workload), features=replace(FEATURES, fields=FIELDS))


def patch_encoding(lacking_ids):
    """Give each learner the indexes that its own encoder would."""
    submit_batch, score_rows = Learner.submit_batch, Learner.score_rows

    def select_indexes(learner, indexes):
        indexes = indexes[:, : len(learner._spec.field_sizes)].copy()
        if learner._logged.identity.member_id in lacking_ids:
            indexes[indexes[:, 1] > 0, len(FIELDS) + 1 :] = FEATURES.parameter_count - 1
        return indexes

    def submit_rows(learner, request, on_done):
        rows = request.batch.select_rows(slice(None))
        rows.indexes = select_indexes(learner, rows.indexes)
        submit_batch(learner, replace(request, batch=rows), on_done)

    def score(learner, indexes, use_snapshot):
        return score_rows(learner, select_indexes(learner, indexes), use_snapshot)

    return patch.multiple(Learner, submit_batch=submit_rows, score_rows=score)


def patch_recorder():
    """Let the checker of P4 compare rows and stored models without their appended field."""
    field_count = len(FIELDS) + 1

    def compute_checksum(rows):
        return int(rows.indexes[:, :field_count].sum()) + int(rows.labels.sum())

    def compute_digest(state):
        is_appended = len(state.row_counts) == 4 * FEATURES.parameter_count
        dtype, tables = create_row_dtype(field_count + is_appended), {}
        for name in "sample", "new_rows", "replaced_rows":
            rows = np.frombuffer(getattr(state, name), dtype)
            columns = [rows[x][:, :field_count] if x == "indexes" else rows[x] for x in dtype.names]
            tables[name] = b"".join(column.tobytes() for column in columns)
        row_counts = state.row_counts[: 4 * sum(FEATURES.field_sizes[:field_count])]
        return zlib.crc32(msgspec.msgpack.encode(replace(state, row_counts=row_counts, **tables)))

    return patch.multiple(
        recorder, _compute_checksum=compute_checksum, _compute_digest=compute_digest
    )


def run_growth(applied_count, lacking_count, round_counts, lead_rounds=300, **fields):
    """Yield the simulation at the start time, and after each of `round_counts`."""
    settings = GrowingSettings(**vars(create_settings(custom_features=FEATURES)) | fields)
    crashes = [
        Crash(
            members=[slot],
            start_round=START_ROUND - lead_rounds + 50 + 25 * slot,
            duration_rounds=2,
        )
        for slot in range(applied_count)
    ]
    with (
        patch_encoding({f"member-{slot:04d}" for slot in range(lacking_count)}),
        patch_recorder(),
        Simulation(settings, faults=crashes) as simulation,
    ):
        simulation.run_rounds(START_ROUND - lead_rounds)
        apply_change(simulation, FEATURES, slots=range(applied_count))
        for round_count in lead_rounds, *round_counts:
            simulation.run_rounds(round_count)
            yield simulation


@pytest.mark.parametrize(("applied_count", "label_delay_s"), [(8, 0.0), (6, 0.0), (8, 50.0)])
def test_members_learn_the_field_and_the_others_keep_the_rest(applied_count, label_delay_s):
    round_counts = 100, 200, 500 + round(15 * label_delay_s)  # which is three delays more
    measurements, has_field = [], np.isin(range(MEMBER_COUNT), range(2, applied_count))
    for simulation in run_growth(applied_count, 2, round_counts, label_delay_s=label_delay_s):
        measurements.append(measure_snapshots(simulation))
        assert get_violations(simulation) == []
    shares, ratios = np.stack(measurements, 1)
    assert shares[0].max() < 0.2 < 0.3 < shares[-1, has_field].min()
    assert shares.min() > 0.05
    assert ratios == pytest.approx(1, abs=0.3)


def test_young_local_models_keep_their_rate_after_gaining_a_field():
    for simulation in run_growth(6, 2, [], label_delay_s=100.0, has_refits=True):
        assert measure_snapshots(simulation, use_snapshot=False)[1].min() > 0.8
