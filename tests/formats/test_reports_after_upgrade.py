"""Release 0.5.0 stored no transactions, so their disputes wait visibly until they are resent."""

import time

import pytest

from meshwell.features import RowKind
from tests.cli.members import MemberGroup, wait_until
from tests.formats.generate import SAMPLE_DIRECTORY, TIMED_BATCHES, generate_rows, send_timed_batch

OLD_IDS = range(10)  # of labelled rows in the sample's checkpoint


@pytest.fixture
def member(tmp_path):
    group = MemberGroup(tmp_path)
    sample_directory = SAMPLE_DIRECTORY.with_name("v4")
    yield from group.copy_members(sample_directory, "member", absent_ids=["test-birch"])
    group.close()


@pytest.mark.parametrize("has_features", [False, True])
def test_dispute_of_an_earlier_transaction_waits_for_its_resend(member, has_features):
    def send_reports(sequence, rows):
        arguments = "disputes", sequence, rows, None, False, RowKind.FRAUD_REPORTS
        member.call_api("put_batch", *arguments)

    member.start()
    wait_until(member.get_status)
    old_status = member.get_status()
    reports = [{"transaction_id": f"t{index}", "reported_at": time.time()} for index in OLD_IDS]
    if has_features:
        pairs = zip(generate_rows(len(TIMED_BATCHES[0][1])), reports, strict=False)
        reports = [row | report | {"is_fraud": 1} for row, report in pairs]
    send_reports(0, reports)
    status = member.get_status()
    assert status["unmatched_report_count"] == len(OLD_IDS)
    assert status["fraud_report_count"] == old_status["fraud_report_count"]
    send_timed_batch(member, "resend", RowKind.TRANSACTIONS, OLD_IDS)
    wait_until(lambda: member.get_status()["unmatched_report_count"] == 0)
    assert member.get_status()["fraud_report_count"] > old_status["fraud_report_count"]
