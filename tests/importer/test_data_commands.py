"""`meshwell data check` and `data sample`, and that no command reveals a cardholder's number."""

import json
import os
import re
import time

import pytest

from meshwell.errors import MeshwellError
from meshwell.features import FeatureSpecError, InvalidInputError
from meshwell.importer import text_input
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


@pytest.mark.parametrize("kind", ["transactions", "fraud_reports", "labelled"])
def test_sample_that_starts_now_is_not_fenced_for_being_ahead(tmp_path, kind):
    run_command("data", "sample", tmp_path, "--start-now")
    result = run_command("data", "check", tmp_path / f"{kind}.csv", "--kind", kind, "--json")
    assert json.loads(result.output)["time_range"][1] <= time.time() + 86_400


def test_sample_does_not_depend_on_the_wall_clock(tmp_path, monkeypatch):
    contents = []
    for wall_s in (1.8e9, 1.9e9 + 12_345):
        monkeypatch.setattr(time, "time", lambda wall_s=wall_s: wall_s)
        run_command("data", "sample", tmp_path, "--rows", 2_000)
        contents.append({path.name: path.read_bytes() for path in tmp_path.iterdir()})
    assert contents[0] == contents[1]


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


@pytest.mark.parametrize("command", [("data", "check"), ("ingest",)], ids=" ".join)
@pytest.mark.parametrize(
    ("name", "values"), [("other", CARD_NUMBERS), ("other", [SSN]), ("acct_num", [1, 2])]
)
def test_feature_that_identifies_a_cardholder_is_refused(driver, command, name, values):
    driver.path.write_text(format_csv([driver.rows[0] | {name: value} for value in values]))
    with pytest.raises(MeshwellError, match="identify a cardholder"):
        driver.run_command(*command, driver.path, "--column", f"device={name}")
    assert driver.count_transactions() == 0


def check_values(directory, name, values, *options, size=5_000):
    """Run `data check` on one feature, and return its column's profile."""
    spec_path, path = directory / "features.toml", directory / "rows.csv"
    spec_path.write_text(f'label_column = "y"\nfields = [{{columns = ["{name}"], size = {size}}}]')
    path.write_text(format_csv([{name: value, "y": 0} for value in values]))
    result = run_command("data", "check", path, "--features", spec_path, "--json", *options)
    return json.loads(result.output)["columns"][0]


@pytest.mark.parametrize("template", ["tok_{:x}", "{}"])
@pytest.mark.parametrize("block_length", [300, 2**21])
def test_tokens_under_a_neutral_name_are_refused(tmp_path, monkeypatch, template, block_length):
    monkeypatch.setattr(text_input, "BLOCK_LENGTH", block_length)
    tokens = [template.format(index // 3) for index in range(900)]
    with pytest.raises(FeatureSpecError, match="--anonymous-column ref"):
        check_values(tmp_path, "ref", tokens)
    for profile in (
        check_values(tmp_path, "ref", tokens, "--anonymous-column", "ref"),
        check_values(tmp_path, "ref", tokens, size=20),
        check_values(tmp_path, "terminal", tokens),
    ):
        assert profile["distinct_count"] == 300


def test_card_numbers_after_the_first_chunk_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(text_input, "BLOCK_LENGTH", 300)
    with pytest.raises(FeatureSpecError, match="card numbers"):
        check_values(tmp_path, "ref", [""] * 500 + CARD_NUMBERS)


def test_cardholder_feature_of_an_existing_alliance_can_be_left_empty(tmp_path):
    with pytest.raises(FeatureSpecError, match="--column NAME="):
        check_values(tmp_path, "cc_num", [1, 2])
    assert check_values(tmp_path, "cc_num", [1, 2], "--column", "cc_num=")["missing_count"] == 2
    assert check_values(tmp_path, "cc_num", ["", "NULL"])["missing_count"] == 2


@pytest.mark.parametrize("column", ["transaction_id", "event_time", "amount", "mcc", "merchant_id"])
def test_no_spelling_of_a_card_number_is_written(driver, column):
    spellings = [
        *(separator.join(["4012", "8888", "8888", "1881"]) for separator in ("", *" -._/", " - ")),
        *("4,012,888,888,881,881", "4012888888881881.0", "4.012888888881881e15"),
        *("4012 8888 8888 1881 12/30", "40128888888818813012", "0004012888888881881"),
    ]
    row = driver.rows[0] | {"transaction_id": driver.seed, "event_time": 1_800_000_000}
    rows = [row | {column: text, "is_fraud": label} for label in (0, "?") for text in spellings]
    other_rows = [row | {column: 1_800_000_000 + index} for index in range(30)]
    driver.ingest_text(format_csv(rows + other_rows), "--rejects", driver.rejects_path)
    outputs = [*driver.output_lines, driver.rejects_path.read_text()]
    assert len(outputs[-1].splitlines()) > len(spellings)
    for arguments in (("check", "--json", "--config", driver.member.config), ("infer",)):
        result = run_process("data", *arguments, driver.path)
        outputs += [result.stdout, result.stderr]
    assert "888888881" not in re.sub(r"\D", "", "".join(outputs))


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


def test_ingest_can_leave_a_required_feature_empty(driver):
    text = format_csv([driver.rows[0] | {"mcc": number} for number in CARD_NUMBERS])
    assert driver.ingest_text(text, "--column", "mcc=") == (3, 0, 0)


def test_rejects_file_withholds_account_numbers_of_local_only_rows(driver):
    text = format_csv([driver.rows[0] | {"acct_num": 900_111_222_333, "amount": "ten"}])
    options = ("--local-only", "--column", "device=acct_num", "--rejects", driver.rejects_path)
    assert driver.ingest_text(text, *options) == (0, 0, 1)
    assert "111222333" not in driver.rejects_path.read_text()


def test_infer_does_not_print_a_row_that_it_takes_for_the_header(tmp_path):
    path = tmp_path / "rows.csv"
    lines = (f"{9_000_111_222_333_001 + i % 150},{i % 7},legit\n" for i in range(500))
    path.write_text("9000111222333000,9,fraud\n" + "".join(lines))
    output = run_command("data", "infer", path).output
    assert "has a header" in output and "111222333" not in output
