"""`meshwell data check` and `data sample`, and that no command reveals a cardholder's number."""

import json
import os

import pytest

from meshwell.errors import MeshwellError
from meshwell.features import FeatureSpecError, InvalidInputError
from tests.features.samples import format_csv, format_json_lines
from tests.importer.support import run_command, run_process

CARD_NUMBERS = ["4111111111111111", "5555 5555 5555 4444", "3782-822463-10005"]
SSN = "123-45-6789"


def test_data_check_reports_the_mapping_and_sends_nothing(driver):
    rows = [{**row, "mcc": "" if i < 50 else row["mcc"]} for i, row in enumerate(driver.rows)]
    driver.path.write_text(format_csv(rows).replace("amount", "[red]Total"))
    arguments = ("data", "check", driver.path, "--column", "amount=[red]total")
    assert "'[red]Total'" in driver.run_command(*arguments).output
    profile = json.loads(driver.run_command(*arguments, "--json").output)
    columns = {column["name"]: column for column in profile["columns"]}
    assert (columns["mcc"]["missing_count"], columns["device"]["file_column"]) == (50, None)
    assert columns["mcc"]["distinct_count"] == len({row["mcc"] for row in rows[50:]})
    assert int(columns["mcc"]["missing_collision"]) % 509 == 508
    assert "in 'mcc', a missing value has the same" in driver.run_command(*arguments).output
    assert columns["amount"]["missing_collision"] is None
    assert profile["ignored_columns"] == ["id"]
    assert profile["fraud_row_count"] == sum(row["is_fraud"] for row in rows)
    driver.path.write_text(format_csv(rows) + "1,2\n")
    with pytest.raises(InvalidInputError, match="line 6002"):
        driver.run_command("data", "check", driver.path)
    assert driver.count_transactions() == 0


def test_sample_files_are_valid_for_their_kinds(tmp_path):
    profiles = {}
    for _ in range(2):
        run_command("data", "sample", tmp_path)
    for kind in ("transactions", "fraud_reports", "labelled"):
        result = run_command("data", "check", tmp_path / f"{kind}.csv", "--kind", kind, "--json")
        profiles[kind] = profile = json.loads(result.output)
        assert (profile["notes"], profile["duplicate_row_count"]) == ([], 0)
    reports = profiles["fraud_reports"]
    standing_count = reports["fraud_row_count"] - reports["retraction_count"]
    assert (
        0 < reports["retraction_count"] < standing_count < profiles["labelled"]["fraud_row_count"]
    )
    with pytest.raises(InvalidInputError, match=r"'is_fraud'.*--kind"):
        run_command("data", "check", tmp_path / "transactions.csv")


def test_sample_does_not_overwrite_other_files(tmp_path):
    (tmp_path / "labelled.csv").write_text("transaction_id\n1\n")
    with pytest.raises(MeshwellError, match="not a sample"):
        run_command("data", "sample", tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["transaction_id\n1\n"]


def test_zero_padded_amounts_name_the_option(tmp_path):
    run_command("data", "sample", tmp_path, "--rows", 1)
    path = tmp_path / "labelled.csv"
    header, row = (line.split(",") for line in path.read_text().splitlines())
    path.write_text(format_csv([dict(zip(header, row, strict=True)) | {"amount": "000000001250"}]))
    with pytest.raises(InvalidInputError, match="--implied-decimals amount=2"):
        run_command("data", "check", path)
    assert run_command("data", "check", path, "--implied-decimals", "amount=2").exit_code == 0


@pytest.mark.parametrize("encoding", ["latin-1", "ascii"])
def test_output_in_a_narrow_encoding(driver, encoding):
    rows = [driver.rows[0] | {"merchant_id": "東京" * 40, "備考": 1}]
    driver.path.write_text(format_csv(rows), "utf-8")
    arguments = ("data", "check", driver.path, "--config", driver.member.config)
    result = run_process(*arguments, env=os.environ | {"PYTHONIOENCODING": encoding})
    assert (result.returncode, result.stderr) == (0, "")
    assert "1 valid rows" in result.stdout


@pytest.mark.parametrize(
    ("name", "values"), [("other", CARD_NUMBERS), ("other", [SSN]), ("acct_num", [1, 2])]
)
def test_data_check_refuses_a_feature_that_identifies_a_cardholder(driver, name, values):
    driver.path.write_text(format_csv([driver.rows[0] | {name: value} for value in values]))
    with pytest.raises(FeatureSpecError, match="identify a cardholder"):
        driver.run_command("data", "check", driver.path, "--column", f"device={name}")


@pytest.mark.parametrize("secret", [*CARD_NUMBERS, SSN])
def test_no_output_has_a_card_number_or_ssn(driver, secret):
    row = driver.rows[0] | {"ignored": secret, "holder": "HOLDER NAME"}
    rows = [
        row | {"merchant_id": secret},
        row | {"merchant_id": f"paid by {secret}", "amount": "ten"},
        row | {"amount": f"x{secret}"},
        row | {"is_fraud": secret},
    ]
    text = format_csv(rows) + f"{secret},HOLDER NAME\n"
    outputs = []
    for content in (text, text.partition("\n")[2], f"{format_json_lines(rows)}{{{secret}\n"):
        driver.path.write_text(content)
        for arguments in (
            ("data", "check"),
            ("data", "check", "--json"),
            ("ingest",),
            ("ingest", "--rejects", driver.rejects_path),
        ):
            try:
                outputs.append(driver.run_command(*arguments, driver.path).output)
            except MeshwellError as error:
                outputs.append(str(error))
        outputs.append(driver.rejects_path.read_text())
        assert len(outputs[-1].splitlines()) == 5
    output = "".join([*outputs, driver.member.log_path.read_text()])
    assert [x for x in (secret[:9], secret[-9:], "HOLDER") if x in output] == []


def test_ingest_does_not_share_a_feature_that_holds_card_numbers(driver):
    text = format_csv([driver.rows[0] | {"device": number} for number in CARD_NUMBERS])
    with pytest.raises(FeatureSpecError, match="card numbers"):
        driver.ingest_text(text)
    assert driver.ingest_text(text, "--local-only") == (3, 0, 0)
