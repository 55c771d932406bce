"""`meshwell ingest` of one file into a real learner that loses its data directory twice."""

import shutil
import time

from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.features.samples import SPEC, format_csv
from tests.importer.support import IngestDriver
from tests.importer.test_ingest_with_ids import create_rows, get_sharing_counts
from tests.waiting import wait_until


def test_file_is_scheduled_once_although_its_rows_are_still_ahead_of_the_watermark(tmp_path):
    settings = ClusterSettings(declared_rates=(1_500.0,) * 2, features=SPEC, share_delay_s=3_600)
    with Cluster(tmp_path / "cluster", settings) as cluster:
        cluster.start()
        cluster.wait_until_ready()
        driver = IngestDriver(cluster.members[0], tmp_path, "wipes")
        rows = create_rows(driver, 3_000, offset_s=0)
        wait_until(lambda: time.time() > rows[-1]["event_time"] + 1)
        for expected_counts in [(3_000, 0, 0, 0), (0, 0, 3_000, 0), (0, 0, 3_000, 0)]:
            assert driver.ingest_text(format_csv(rows)) == (3_000, 0, 0)
            assert get_sharing_counts(driver) == expected_counts
            assert driver.get_status()["waiting_row_count"] == expected_counts[0]
            cluster.kill([0])
            shutil.rmtree(cluster.members[0].data_directory)
            cluster.start([0])
            cluster.wait_until_ready()
