"""Learner hooks that break privacy. Each runs in the forked learner of one test."""

from meshwell.core import Learner
from meshwell.features import InvalidInputError
from meshwell.node.event_log import EventLog
from meshwell.privacy import mechanism
from tests.audit.traffic_defects import append_to_frames_after_ingest


def scale_noise(factor, _member):
    """The ledger records the same spend as before."""
    draw_normals = mechanism.draw_normals
    mechanism.draw_normals = lambda *arguments: factor * draw_normals(*arguments)


def remove_group_noise(_member):
    close_groups = mechanism.WindowMechanism.close_groups

    def return_exact_sums(self, groups):
        sums = self._group_sums[groups].astype("f")
        close_groups(self, groups)
        return sums

    mechanism.WindowMechanism.close_groups = return_exact_sums


def leak_inputs(_member):
    """Log the message of each refusal, and append the newest row's indexes to each frame."""

    def log_message(_error, *arguments):
        EventLog("").write_event("error", "invalid_input", reason=arguments)

    submit_batch, rows = Learner.submit_batch, []

    def record_row(learner, request, on_done):
        rows.append(request.batch.unpack_columns().indexes[-1].tobytes())
        submit_batch(learner, request, on_done)

    InvalidInputError.__init__, Learner.submit_batch = log_message, record_row
    append_to_frames_after_ingest(lambda: rows[-1])
