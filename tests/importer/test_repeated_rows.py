"""Rows without ids count once, whatever the order, format, options and release that sent them."""

import random
import shutil
import sqlite3
from contextlib import closing
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest

from meshwell.features import FeatureSpec, Field
from meshwell.importer.cursor import ResumeError
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.features.samples import format_csv, format_json_lines
from tests.importer.support import format_parquet
from tests.importer.test_time_spellings import HOUR_FIELDS

SPEC = FeatureSpec(
    "is_fraud",
    (
        Field(("merchant_id",), 20_011),
        Field(("txn_count_1h",), edges=(1.0, 2.0, 4.0)),
        *HOUR_FIELDS,
    ),
    version=2,
)
ZONE = timezone(timedelta(hours=-6))
ZONE_OPTION = ("--time-zone", "-06:00")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = ClusterSettings(declared_rates=(1_500.0,), features=SPEC)
    with Cluster(tmp_path_factory.mktemp("cluster"), settings) as running_cluster:
        running_cluster.start()
        running_cluster.wait_until_ready()
        yield running_cluster


def generate_rows(row_count, seed, has_times=True, merchant_count=10**6):
    rng, rows = random.Random(seed), []
    for index in range(row_count):
        time = datetime(2026, 3, 1, 13, tzinfo=ZONE) + timedelta(seconds=137 * index + 7)
        row = {"event_time": time} if has_times else {"hour": time.hour}
        row |= {"merchant_id": rng.randrange(merchant_count), "txn_count_1h": rng.randrange(6)}
        rows.append(row | {"is_fraud": 0})
    return rows


def assert_refused(driver, rows, *options):
    row_count = driver.count_transactions()
    with pytest.raises(ResumeError):
        driver.ingest_text(format_csv(rows), *options)
    assert driver.count_transactions() == row_count


@pytest.mark.parametrize("step", [7, 20, 700])
def test_every_overlap_of_39_rows_is_refused_however_the_file_grew(driver, step):
    rows = generate_rows(900, driver.seed, has_times=False)
    row_count = min(700, 20 * step)
    for stop in range(step, row_count + 1, step):
        driver.ingest_text(format_csv(rows[:stop]))
    for start in range(20, row_count - 39, row_count // 15):
        assert_refused(driver, rows[700:800] + rows[start : start + 39] + rows[800:])


@pytest.mark.parametrize("has_times", [False, True])
@pytest.mark.parametrize("row_count", [60, 600, 6_000])
def test_shuffled_copy_is_refused(driver, has_times, row_count):
    rows = generate_rows(row_count, driver.seed, has_times)
    driver.ingest_text(format_csv(rows))
    assert_refused(driver, random.Random(0).sample(rows[1:], row_count - 1) + rows[:1])


def test_short_overlap_of_rows_with_times_is_refused(driver):
    rows = generate_rows(4_000, driver.seed)
    driver.ingest_text(format_csv(rows[:2_000]))
    assert_refused(driver, rows[1_992:])


@pytest.mark.parametrize("has_times", [False, True])
@pytest.mark.parametrize("merchant_count", [3, 30, 300])
def test_rows_that_are_equal_by_chance_are_accepted(driver, has_times, merchant_count):
    for index, row_count in enumerate([20, 6_000, 20, 100, 6_000]):
        rows = generate_rows(row_count, driver.seed + index, has_times, merchant_count)
        for row in rows if has_times else ():
            row["event_time"] -= timedelta(days=10 * (index + 1) + merchant_count * 3)
        text = format_csv([row | {"terminal": f"t{driver.seed + index}"} for row in rows])
        assert driver.ingest_text(text) == (row_count, 0, 0)


def format_times(rows, time_format):
    return [row | {"event_time": row["event_time"].strftime(time_format)} for row in rows]


@pytest.mark.parametrize("options", [(), ("--local-only",)])
@pytest.mark.parametrize(
    ("time_format", "row_count"), [("%FT%T%z", 1), ("%m/%d/%Y %I:%M %p", 30), ("%d %b %Y %T", 30)]
)
def test_file_continues_in_another_format(driver, time_format, row_count, options):
    rows, options = generate_rows(100, driver.seed), (*options, *ZONE_OPTION, "--date-order", "mdy")
    driver.ingest_text(format_json_lines(format_times(rows[:row_count], time_format)), *options)
    assert driver.ingest_text(format_parquet(rows), *options) == (100 - row_count, row_count, 0)


def test_rows_inserted_above_a_file_with_joined_times_are_refused(driver):
    rows = [
        row | {"Date": f"{row.pop('event_time'):%F}", "Time": "09:15"}
        for row in generate_rows(6, driver.seed)
    ]
    driver.ingest_text(format_csv(rows[2:]), *ZONE_OPTION)
    assert_refused(driver, rows, *ZONE_OPTION)


def test_rows_that_a_wiped_learner_lost_are_accepted_from_another_file(driver, cluster):
    rows = generate_rows(400, driver.seed)
    driver.ingest_text(format_csv(rows[:300]), "--producer-id", "nightly")
    cluster.kill([0])
    shutil.rmtree(driver.member.data_directory)
    cluster.start([0])
    cluster.wait_until_ready()
    driver.ingest_text(format_csv(generate_rows(500, driver.seed + 1)), "--producer-id", "nightly")
    with pytest.raises(ResumeError, match="may have been shared"):
        driver.ingest_text(format_csv(rows[100:]), "--unfence")
    assert driver.ingest_text(format_csv(rows[100:])) == (300, 0, 0)
    assert_refused(driver, rows[:300])


def test_overlap_is_refused_once_a_velocity_column_is_no_longer_blanked(driver, monkeypatch):
    rows = generate_rows(200, driver.seed)
    with monkeypatch.context() as patch:  # 0.4.0 recorded no partial windows.
        patch.setattr("meshwell.importer.row_digests.COLUMN_GROUP_COUNT", 0)
        driver.ingest_text(format_csv(rows[:100]), "--column", "txn_count_1h=")
    assert_refused(driver, rows[20:])


def format_split_times(rows):
    return format_csv(
        [
            {"Date": f"{row['event_time']:%F}", "Txn Time": f"{row['event_time']:%T}"}
            | {name: value for name, value in row.items() if name != "event_time"}
            for row in rows
        ]
    )


def format_load_times(rows):
    return format_split_times([row | {"Timestamp": "2026-04-01T02:00:00Z"} for row in rows])


def format_int96(rows):
    return format_parquet(rows, flavor="spark")


# What a release stored for 100 rows: the producer id, the cursor and the last sampled window.
EARLIER_RUNS = {
    "0.4.0 with a load time": (
        format_load_times,
        2,
        "file-d009e053f23143daabaad4d1119c577b",
        '[2,100,"4ab3d55e5972b2a54ba676296a97bc41","ab2dd03051d59d67a456d5cc0818cfb9"]',
        680464093781735842,
    ),
    "0.3.0": (
        format_int96,
        0,
        "file-e8b5bf5e83ccb4742d06e79845322dc8",
        '[2,100,"0c82ee507e7086cf127af9d47d39b38b","33e7efb4d7a1410875d2fffb7a119e52"]',
        505663691213960197,
    ),
    "0.4.0": (
        format_split_times,
        1,
        "file-170a55d6646384fabb89e5898992dd55",
        '[2,100,"3e982c69adb413fa9ba424a459ccd8e9","3a6b9046063f5ed84626b9a7d9621079"]',
        934053097931806834,
    ),
}


@pytest.mark.parametrize("release", EARLIER_RUNS)
def test_cursor_and_history_of_an_earlier_release_apply(driver, release):
    format_rows, seed, producer_id, cursor, window_digest = EARLIER_RUNS[release]
    rows = generate_rows(200, seed)
    with driver.member.create_client() as client:
        client.put_batch(producer_id, 0, generate_rows(100, seed, has_times=False), cursor)
    history_path = Path(driver.member.config).with_name("ingest-history.sqlite")
    history_path.unlink(missing_ok=True)
    with closing(sqlite3.connect(history_path)) as connection:
        connection.executescript(f"""
            CREATE TABLE files (id INTEGER PRIMARY KEY, producer_id TEXT UNIQUE, name TEXT);
            CREATE TABLE windows (digest INTEGER PRIMARY KEY, file_id INTEGER REFERENCES files);
            INSERT INTO files VALUES (1, '{producer_id}', 'monday');
            INSERT INTO windows VALUES ({window_digest}, 1);
            PRAGMA user_version = 1;
        """)
    options = (*ZONE_OPTION, "--column", "txn_count_1h=")
    with pytest.raises(ResumeError, match="already ingested from 'monday'"):
        driver.ingest_text(format_rows(rows[20:]), *options)
    assert driver.ingest_text(format_rows(rows[:150]), *options) == (50, 100, 0)
    assert driver.ingest_text(format_rows(rows), *options) == (50, 150, 0)
