"""The doctor names the reason for which a real learner's rows are not shared."""

import contextlib
import time

import numpy as np

from meshwell.config import load_member_alliance
from meshwell.config.member_edits import update_member_file
from meshwell.features import RowKind
from meshwell.operations.learner_checks import check_running_learner
from tests.cli.members import MemberGroup, generate_batch, wait_until


def test_late_rows_and_absent_fraud_reports_are_diagnosed(tmp_path):
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        alder, _ = group.start_alliance("alder", "birch")
        update_member_file(alder.config_path, {"share_delay_s": {"labelled": 0, "transactions": 9}})
        wait_until(lambda: alder.get_status()["share_delay_s"]["labelled"] == 0)
        event_times = np.full(50, time.time())
        schedule_round = alder.get_status()["schedule_round"]
        wait_until(lambda: alder.get_status()["schedule_round"] > schedule_round + 12)
        rows = generate_batch(0) | {"transaction_id": np.arange(50), "event_time": event_times}
        alder.call_api("put_batch", "feed", 0, rows)
        del rows["is_fraud"]
        rows |= {"transaction_id": np.arange(50, 100), "event_time": np.full(50, time.time())}
        alder.call_api("put_batch", "feed", 1, rows, None, False, RowKind.TRANSACTIONS)
        wait_until(lambda: alder.get_status()["shared_row_count"] == 50)
        report = alder.run("doctor").stdout
        assert "50 of 50 rows of kind labelled are not shared" in report
        assert "raise share_delay_s.labelled" in report
        assert "50 of 50 rows of kind transactions are shared" in report
        assert "warning fraud reports" in report

        alliance, status = load_member_alliance(alder.config), alder.get_status()
        for day_count, is_expected in (3, False), (6, True):
            changes = {"fraud_report_count": 1, "report_silence_s": day_count * 86_400}
            assert changes.keys() < status.keys()
            findings = check_running_learner(alder.config, alliance, status | changes)
            assert ("fraud reports" in [finding.subject for finding in findings]) == is_expected
