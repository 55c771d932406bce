"""The doctor names the reason for which a real learner's rows are not shared."""

import contextlib
import time

import msgspec
import numpy as np

from meshwell.config import save_alliance
from meshwell.config.building import build_alliance
from meshwell.config.card_signing import load_card
from meshwell.config.member_edits import update_member_file
from meshwell.core import LearnerStatus
from meshwell.features import FeatureSpec, Field, RowKind
from meshwell.node.status_warnings import list_warnings
from tests.cli.members import MemberGroup, generate_batch, wait_until
from tests.programs import freeze_learner


def test_late_rows_and_absent_fraud_reports_are_diagnosed(tmp_path):
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        alder, _ = group.start_alliance("alder", "birch")
        update_member_file(alder.config_path, {"share_delay_s": {"labelled": 0, "transactions": 0}})
        wait_until(lambda: alder.get_status()["share_delay_s"]["labelled"] == 0)
        event_times = np.full(50, time.time())
        with freeze_learner(alder.process.pid):  # Rows from a pause get no later instant.
            time.sleep(4)
        schedule_round = alder.get_status()["schedule_round"]
        wait_until(lambda: alder.get_status()["schedule_round"] > schedule_round + 40)
        rows = generate_batch(0) | {"transaction_id": np.arange(50), "event_time": event_times}
        alder.call_api("put_batch", "feed", 0, rows)
        del rows["is_fraud"]
        rows |= {"transaction_id": np.arange(50, 100), "event_time": np.full(50, time.time())}
        alder.call_api("put_batch", "feed", 1, rows, None, False, RowKind.TRANSACTIONS)
        wait_until(lambda: alder.get_status()["shared_row_count"] == 50)
        report = alder.run("doctor").stdout
        assert "50 of 50 recent rows of kind labelled are not shared" in report
        assert "raise share_delay_s.labelled" in report
        assert "recent rows of kind transactions: 50 scheduled, 50 shared" in report
        assert "warning fraud reports" in report

        status = msgspec.convert(alder.get_status(), LearnerStatus)
        for day_count, is_expected in (3, False), (6, True):
            silent_status = msgspec.structs.replace(status, report_silence_s=day_count * 86_400)
            subjects = [warning.subject for warning in list_warnings(silent_status)]
            assert ("fraud reports" in subjects) == is_expected


def test_alliance_with_a_cardholder_feature_ingests_and_scores_but_shares_nothing(tmp_path):
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        members = alder, _ = [group.create_member(name) for name in ("alder", "birch")]
        features = FeatureSpec("is_fraud", (Field(("cc_num",), 64),))
        alliance = build_alliance([load_card(m.card_path) for m in members], features=features)
        for member in members:
            save_alliance(alliance, member.config.alliance_path)
            update_member_file(
                member.config_path, {"share_delay_s": {"labelled": 2, "transactions": 2}}
            )
            member.start()
        wait_until(lambda: alder.call_api("is_ready"))
        for sequence in range(2):  # Before and after a reload.
            row = {"cc_num": "a", "is_fraud": 1, "transaction_id": sequence}
            alder.call_api("put_batch", "feed", sequence, [row | {"event_time": time.time()}])
            end_round = alder.get_status()["schedule_round"] + 40
            wait_until(lambda end=end_round: alder.get_status()["schedule_round"] > end)
            update_member_file(alder.config_path, {"epsilon_cap": 5.0})
            wait_until(lambda: alder.get_status()["epsilon_cap"] == 5)
        status = alder.get_status()
        assert (status["shared_row_count"], status["release_count"]) == (0, 0)
        assert status["transaction_count"] == 2 and alder.call_api("score", [row]).probabilities
        report = alder.run("doctor", expected_status=1).stdout
        for text in (status["settings_error"], alder.log_path.read_text(), report):
            assert "no row is shared" in text and "cc_num" in text
