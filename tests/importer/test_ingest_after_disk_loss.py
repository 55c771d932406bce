"""`meshwell ingest` of the same file after the learner's data directory is deleted."""

import shutil
import time

import pytest

from tests.features.samples import format_csv
from tests.waiting import wait_until


@pytest.mark.parametrize("has_ids", [False, True])
def test_no_row_is_shared_again_after_two_disk_losses(driver, cluster, has_ids):
    rows, event_time_s = driver.rows[:100], time.time()
    if has_ids:
        rows = [row | {"transaction_id": row["id"], "event_time": event_time_s} for row in rows]
    driver.ingest_text(format_csv(rows), "--unfence")
    assert " 0 fenced" in driver.output_lines[-1]
    wait_until(lambda: time.time() > event_time_s + 6)  # The rows are due after 5 s.
    for _ in range(2):
        cluster.kill([0])
        shutil.rmtree(driver.member.data_directory)
        cluster.start([0])
        cluster.wait_until_ready([0])
        driver.ingest_text(format_csv(rows))
        assert driver.output_lines[-1].startswith("Sharing: 0 scheduled, 0 late, 100 fenced")
