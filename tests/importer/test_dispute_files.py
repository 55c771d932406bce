"""A dispute file is joined to the transactions, or is refused unless it describes them."""

import csv
import random
from datetime import UTC, datetime
from itertools import count

import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.features import BENCHMARK_FEATURES, InvalidInputError, RowEncoder, RowKind
from meshwell.features.feed_profile import MAX_ROW_COUNT, FeedProfile
from meshwell.importer import join
from meshwell_testbed.cluster import Cluster, ClusterSettings

FILE_NUMBERS = count()
REPORT_TIME = "2026-12-20T10:11:12Z"


def create_transactions(row_count, prefix):
    """Every 50th is a fraud: large, online, at night, at one merchant, and without a distance."""
    generator = random.Random(7)
    rows = []
    for index in range(row_count):
        is_fraud = index % 50 == 0
        is_online = is_fraud or generator.random() < 0.2
        time_s = 1_796_947_200 + generator.randrange(1, 3_600 if is_fraud else 86_400)
        rows.append(
            {
                "transaction_id": f"{prefix}{index}",
                "event_time": datetime.fromtimestamp(time_s, UTC).isoformat(),
                "amount": round(generator.lognormvariate(5.5 if is_fraud else 3.5, 1), 2),
                "distance_km": "" if is_online else round(generator.lognormvariate(1, 1), 1),
                "account_age_days": generator.randrange(3_000),
                "txn_count_1h": generator.randrange(9 if is_fraud else 3),
                "entry_mode": "ecommerce" if is_online else "chip",
                "card_product": "debit",
                "cvv_result": "N" if is_fraud else "M",
                "avs_result": "Y",
                "device_type": "pos",
                "merchant_region": generator.choice(["TX", "CA", "NY"]),
                "merchant_country": "US",
                "mcc": 5732 if is_fraud else 5411,
                "merchant_id": 7 if is_fraud else generator.randrange(100, 400),
            }
        )
    return rows


def create_reports(transactions):
    return [row | {"reported_at": REPORT_TIME} for row in transactions[::50]]


class Member:
    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory

    def write_file(self, rows):
        path = self.directory / f"{next(FILE_NUMBERS)}.csv"
        with path.open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)
        return path

    def ingest_rows(self, rows, kind, *options):
        """Return the result, and the number of new fraud reports in the local model."""
        member = self.cluster.members[0]
        arguments = ["ingest", self.write_file(rows), "--kind", kind, *options, "--local-only"]
        arguments += ["--config", member.config]
        with member.create_client() as client:
            report_count = client.get_status()["fraud_report_count"]
            result = CliRunner().invoke(root_command, map(str, arguments))
            if isinstance(error := result.exception, InvalidInputError):
                result.output_bytes += str(error).encode()
            else:
                assert isinstance(error, SystemExit | None), error
            return result, client.get_status()["fraud_report_count"] - report_count

    def feed_transactions(self, prefix):
        transactions = create_transactions(3_000, prefix)
        assert self.ingest_rows(transactions, "transactions")[0].exit_code == 0
        return transactions


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    directory = tmp_path_factory.mktemp("disputes")
    with Cluster(directory / "cluster", ClusterSettings(declared_rates=(1500.0,))) as cluster:
        cluster.start()
        cluster.wait_until_ready()
        member = Member(cluster, directory)
        member.feed_transactions("known")
        yield member


@pytest.mark.parametrize("prefix", ["known", "expired"])
@pytest.mark.parametrize(
    ("column", "convert_value", "expected_text"),
    [
        ("event_time", lambda value: value[:10], "is a date without a time of day"),
        ("event_time", lambda value: "", "is missing"),
        ("amount", lambda value: -value, "is negative"),
        ("amount", lambda value: round(value * 100), "seems to have another unit"),
        ("account_age_days", lambda value: "", "is missing"),
        ("mcc", lambda value: "", "is missing"),
        ("merchant_id", lambda value: "", "is missing"),
        ("merchant_region", {"TX": "48", "CA": "06", "NY": "36"}.get, "has a value that the feed"),
    ],
)
def test_another_format_is_refused_by_column(member, prefix, column, convert_value, expected_text):
    reports = create_reports(create_transactions(3_000, prefix))
    reports = [row | {column: convert_value(row[column])} for row in reports]
    result, report_count = member.ingest_rows(reports, "fraud_reports", "--time-zone", "UTC")
    assert (result.exit_code, report_count) == (1, 0)
    assert f"column {column!r} {expected_text}" in result.output


def test_one_report_that_differs_from_a_known_transaction_is_refused(member):
    reports = create_reports(member.feed_transactions("single"))
    reports[3]["txn_count_1h"] = 500
    result, report_count = member.ingest_rows(reports, "fraud_reports")
    assert (result.exit_code, report_count) == (1, 0)
    assert "1 of 60 compared reports, first line 5" in result.output
    assert "'txn_count_1h'" in result.output
    result, report_count = member.ingest_rows(reports, "fraud_reports", "--allow-differences")
    assert (result.exit_code, report_count) == (0, 60)  # They take their transactions' features.


@pytest.mark.parametrize("is_known", [True, False])
@pytest.mark.parametrize("row_count", [1, 5, 60])
def test_true_reports_are_accepted(member, is_known, row_count):
    prefix = f"true-{is_known}-{row_count}-"
    rows = member.feed_transactions(prefix) if is_known else create_transactions(3_000, prefix)
    result, report_count = member.ingest_rows(create_reports(rows)[:row_count], "fraud_reports")
    assert (result.exit_code, report_count) == (0, row_count), result.output


@pytest.mark.parametrize("block_row_count", [1, join.BLOCK_ROW_COUNT])
def test_ids_and_dates_are_joined(member, monkeypatch, block_row_count):
    monkeypatch.setattr(join, "BLOCK_ROW_COUNT", block_row_count)
    rows = member.feed_transactions(f"join-{block_row_count}-")
    paths = member.write_file(rows[:2_000]), member.write_file(rows[1_000:])
    reports = [  # The amount is not read, and its length gives the file several chunks.
        {"Ref": row["transaction_id"], "Dispute Date": "2026-12-20", "amount": "n" * 12_000}
        for row in rows[::-7]
    ]
    options = "--transactions", *paths, "--report-id-column", "Ref"
    result, report_count = member.ingest_rows(reports, "fraud_reports", *options)
    assert (result.exit_code, report_count) == (0, len(reports)), result.output


def test_unmatched_and_ambiguous_ids_are_reported(member):
    rows = member.feed_transactions("unmatched")
    path = member.write_file([*rows[1:], rows[1] | {"amount": 90_000}])
    reports = [
        {"transaction_id": row["transaction_id"], "reported_at": REPORT_TIME} for row in rows[:9]
    ]
    result, report_count = member.ingest_rows(reports, "fraud_reports", "--transactions", path)
    assert (result.exit_code, report_count) == (1, 7)
    assert "'unmatched0': the transaction files have no valid row" in result.output
    assert "'unmatched1': the transaction files have rows that differ" in result.output
    rejects_path = member.directory / "rejects.csv"
    options = "--transactions", path, "--rejects", rejects_path
    assert member.ingest_rows(reports, "fraud_reports", *options)[0].exit_code == 0
    rejects = csv.DictReader(rejects_path.read_text("utf-8-sig").splitlines())
    assert [row["transaction_id"] for row in rejects] == ["unmatched0", "unmatched1"]


def test_a_join_with_other_options_than_the_feed_is_refused(member):
    rows = create_transactions(3_000, "known")
    options = "--transactions", member.write_file(rows), "--time-zone", "Asia/Tokyo"
    result, report_count = member.ingest_rows(create_reports(rows), "fraud_reports", *options)
    assert (result.exit_code, report_count) == (1, 0)
    assert "probably in column 'hour'." in result.output


def test_reused_ids_fail_the_command_and_a_resend_does_not(member):
    rows = member.feed_transactions("reused")[:10]
    assert member.ingest_rows(rows, "transactions")[0].exit_code == 0
    result, _ = member.ingest_rows([row | {"mcc": 4111} for row in rows], "transactions")
    assert result.exit_code == 1
    assert "10 rows have a transaction_id" in result.output


def test_the_profile_is_bounded_follows_the_feed_and_survives_a_restart():
    spec, rows = BENCHMARK_FEATURES, [x | {"hour": 1} for x in create_transactions(3_000, "")]
    old_rows, new_rows = (
        RowEncoder(spec).encode_rows([row | changes for row in rows], RowKind.TRANSACTIONS)
        for changes in ({"mcc": None}, {})
    )
    profile = FeedProfile(spec.parameter_count)
    profile.add_rows(old_rows.pack_columns(), 0)
    assert "mcc" in profile.compare_features(spec, new_rows)
    for seed in range(1_000):
        profile.add_rows(new_rows.pack_columns(), seed)
        assert 0 < profile.row_count <= MAX_ROW_COUNT
    profile = FeedProfile(spec.parameter_count, profile.encode_state())
    assert not profile.compare_features(spec, new_rows)
    assert "mcc" in profile.compare_features(spec, old_rows)


@pytest.mark.parametrize("labels", [{}, {"Fraud Flag": 1}, {"Fraud Flag": 0}, {"is_fraud": 0}])
def test_join_accepts_the_label_mapping_of_the_transactions(member, labels):
    prefix = f"mapped{next(FILE_NUMBERS)}-"
    rows = [row | {"Fraud Flag": 0} for row in create_transactions(500, prefix)]
    reports = [
        {"transaction_id": row["transaction_id"], "reported_at": REPORT_TIME, **labels}
        for row in rows[::50]
    ]
    options = ["--transactions", member.write_file(rows), "--column", "is_fraud=Fraud Flag"]
    result, report_count = member.ingest_rows(reports, "fraud_reports", *options)
    assert (result.exit_code, report_count) == ((0, 10) if all(labels.values()) else (1, 0))
