"""A dispute file is joined to the transactions in the learner, whichever columns it has."""

import csv
import random
from datetime import UTC, datetime
from itertools import count

import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.features import InvalidInputError
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.waiting import wait_until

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
    with Cluster(
        directory / "cluster", ClusterSettings(declared_rates=(1500.0,), has_late_reports=True)
    ) as cluster:
        cluster.start()
        cluster.wait_until_ready()
        member = Member(cluster, directory)
        member.feed_transactions("known")
        yield member


@pytest.mark.parametrize(
    ("column", "convert_value"),
    [
        ("event_time", lambda value: value[:10]),
        ("event_time", lambda value: ""),
        ("amount", lambda value: -value),
        ("amount", lambda value: round(value * 100)),
        ("account_age_days", lambda value: ""),
        ("merchant_id", lambda value: 8),
        ("merchant_region", {"TX": "48", "CA": "06", "NY": "36"}.get),
    ],
)
def test_reports_in_another_format_count_for_their_transactions(member, column, convert_value):
    rows = member.feed_transactions(f"format{next(FILE_NUMBERS)}-")
    reports = [row | {column: convert_value(row[column])} for row in create_reports(rows)]
    result, report_count = member.ingest_rows(reports, "fraud_reports", "--time-zone", "UTC")
    assert (result.exit_code, report_count) == (0, 60), result.output
    others = [row | {"hour": 0} for row in (rows[1], rows[1] | {"merchant_id": 8})]
    with member.cluster.members[0].create_client() as client:
        wait_until(lambda: client.score([rows[0] | {"hour": 0}]).probabilities[0] > 0.1)
        assert max(client.score(others).probabilities) < 0.01


def test_ids_and_dates_are_joined(member):
    rows = member.feed_transactions("join")
    reports = [  # The amount is not read, and its length gives the file several chunks.
        {"Ref": row["transaction_id"], "Dispute Date": "2026-12-20", "amount": "n" * 12_000}
        for row in rows[::-50]
    ]
    options = "--column", "transaction_id=Ref"
    result, report_count = member.ingest_rows(reports, "fraud_reports", *options)
    assert (result.exit_code, report_count) == (0, len(reports)), result.output


def test_column_with_the_name_of_a_transaction_time_can_date_the_reports(member):
    rows = member.feed_transactions("date")[::50]
    reports = [{"transaction_id": row["transaction_id"], "Date": "2026-12-20"} for row in rows]
    options = "--column", "reported_at=Date"
    result, report_count = member.ingest_rows(reports, "fraud_reports", *options)
    assert (result.exit_code, report_count) == (0, len(reports)), result.output


@pytest.mark.parametrize("has_features", [False, True])
def test_reports_wait_for_their_transactions_with_a_warning(member, has_features):
    rows = create_transactions(3_000, f"unmatched{has_features}")
    reports = [
        (row if has_features else {"transaction_id": row["transaction_id"]})
        | {"reported_at": REPORT_TIME}
        for row in rows[::10]
    ]
    result, report_count = member.ingest_rows(reports, "fraud_reports")
    assert (result.exit_code, report_count) == (0, 0)
    assert "300 rows have no transaction in the learner" in result.output
    with member.cluster.members[0].create_client() as client:
        status = client.get_status()
        assert status["unmatched_report_count"] == 300
        assert "reports have no transaction" in str(status["warnings"])
        member.ingest_rows(rows, "transactions")
        expected_count = status["fraud_report_count"] + 300
        wait_until(lambda: client.get_status()["fraud_report_count"] == expected_count)
        assert "reports have no transaction" not in str(client.get_status()["warnings"])


def test_reused_ids_fail_the_command_and_a_resend_does_not(member):
    rows = member.feed_transactions("reused")[:10]
    assert member.ingest_rows(rows, "transactions")[0].exit_code == 0
    result, _ = member.ingest_rows([row | {"mcc": 4111} for row in rows], "transactions")
    assert result.exit_code == 1
    assert "10 rows have a transaction_id" in result.output


def test_report_with_the_label_0_is_refused(member):
    reports = [{"transaction_id": "known0", "reported_at": REPORT_TIME, "is_fraud": 0}]
    result, report_count = member.ingest_rows(reports, "fraud_reports")
    assert (result.exit_code, report_count) == (1, 0)
