"""A local model behind the learner's rules for ids, and a history with known probabilities."""

from typing import NamedTuple

import msgspec
import numpy as np
from scipy.special import expit, logit

from meshwell.features import EncodedBatch, LabelCode
from meshwell.local_model import LocalModel
from meshwell.migrations import migrate_local_model, select_earlier_fit
from meshwell.migrations.matching import match_stored_reports
from tests.local_model.irregular_feeds import ADDED_FLAGS, create_join, join_batch, send_batch
from tests.local_model.support import (
    SIZES,
    START_S,
    TERMINAL,
    change_code,
    compute_expected_loss,
    create_prior,
    create_rows,
    create_truth,
)

PRIOR = create_prior(0.003)
TRUTH = np.float32(1.5) * create_truth(np.random.default_rng(0), -4.3)
PROBES = create_rows(np.random.default_rng(1), TRUTH, 5_000).indexes.clip(max=int(TERMINAL) - 1)
ROW_COUNT = 120_000
NOW_S = START_S + ROW_COUNT + 1_000


class Quality(NamedTuple):
    level: float  # the mean score over the fraud rate
    gain_share: float


def create_history(row_count=ROW_COUNT, start_s=START_S, seed=2):
    """Return labelled rows, one second apart. None is at `TERMINAL`."""
    rows = create_rows(np.random.default_rng(seed), TRUTH, row_count, start_s)
    rows.indexes.clip(max=int(TERMINAL) - 1, out=rows.indexes)
    return rows


def remove_labels(rows):
    return change_code(rows, LabelCode.TRANSACTION)


def remove_times(rows):
    """A report keeps its `reported_at`."""
    times = np.full(rows.row_count, np.nan)
    event_times = np.where(rows.labels > LabelCode.TRANSACTION, rows.event_times, times)
    return EncodedBatch(rows.indexes, rows.labels, rows.id_hashes, event_times, times)


def measure_logits(logits):
    true_logits = TRUTH[PROBES].sum(1, dtype=float)
    rate = expit(true_logits).mean()
    loss, constant_loss, true_loss = (
        compute_expected_loss(item, true_logits) for item in (logits, logit(rate), true_logits)
    )
    return Quality(
        expit(logits).mean() / rate, (constant_loss - loss) / (constant_loss - true_loss)
    )


class Member:
    def __init__(self, snapshot=PRIOR, missing_indexes=()):
        self.snapshot, self.id_flags, self.missing_indexes = snapshot, {}, missing_indexes
        self.join, self.is_resending = create_join(len(SIZES)), False
        self.load_state(None)

    def load_state(self, state, wall_s=NOW_S):
        """Replace the model, and keep the known ids."""
        migrated = state and migrate_local_model(state, self.snapshot, SIZES, wall_s)
        self.model = LocalModel(self.snapshot, SIZES, 0.003, migrated, self.missing_indexes)
        self.model.refit_model(self.snapshot)
        if migrated != state:  # An earlier release stored no transactions.
            self.join, data = create_join(len(SIZES), wall_s), self.model.encode_state()
            self.load_state(match_stored_reports(data, SIZES, 0.003, self.missing_indexes))
            fit_earlier = select_earlier_fit(state, sum(SIZES), SIZES, 0.003)
            self.model.continue_fit(self.snapshot, fit_earlier)
        return self

    def remove_carried_weights(self):
        """Then the scores of an upgraded model depend only on its rows."""
        state = msgspec.msgpack.decode(self.model.encode_state())
        return self.load_state(msgspec.msgpack.encode(state | {"carried": None}))

    def send_batch(self, batch, arrival_s):
        join_batch(self.join, batch, arrival_s, self.train_rows)

    def train_rows(self, batch, arrival_s):
        ids = batch.id_hashes.tolist()
        flags = np.uint8([self.id_flags.get(item, 0) for item in ids])
        self.id_flags.update(zip(ids, (flags | ADDED_FLAGS[batch.labels]).tolist(), strict=True))
        rows = batch.select_rows(slice(None))
        return send_batch(self.model, rows, flags, arrival_s, self.is_resending)

    def resend_rows(self, *batches):
        """As `send_rows`, under a producer id that declares a resend."""
        self.is_resending = True
        self.send_rows(*batches).is_resending = False
        return self

    def send_rows(self, *batches, arrival_s=NOW_S):
        """Send the batches, and run the refits of the pause that follows."""
        for batch in batches:
            self.send_batch(batch, arrival_s)
        for _ in range(4):
            if task := self.model.create_refit_task(self.snapshot):
                task()()
            self.model.advance_rounds(200, self.snapshot)
        return self

    def compute_logits(self, indexes=PROBES):
        return self.model.compute_current_logits(self.snapshot, indexes)

    def measure_quality(self):
        return measure_logits(self.compute_logits())

    def measure_terminal_factor(self):
        """Return the mean score at `TERMINAL` over that of the same rows at other terminals."""
        indexes = PROBES.copy()
        indexes[:, -1] = TERMINAL
        return expit(self.compute_logits(indexes)).mean() / expit(self.compute_logits()).mean()


class MemberWithoutJoin(Member):
    """Passes each report to the model as it came, like release 0.5.0."""

    def send_batch(self, batch, arrival_s):
        self.train_rows(batch, arrival_s)

    def upgrade_model(self, version=4):
        state = msgspec.msgpack.decode(self.model.encode_state()) | {"version": version}
        if version == 3:
            del state["upgrade_time_s"]
        member = Member(self.snapshot, self.missing_indexes)
        member.id_flags = self.id_flags
        return member.load_state(msgspec.msgpack.encode(state))
