"""No default gives a new alliance a feature that one transaction changes in other rows."""

from itertools import takewhile

import pytest

from meshwell.config.building import build_alliance
from meshwell.features import BENCHMARK_FEATURES
from meshwell.importer.inference import infer_feature_spec
from meshwell.operations import Severity, run_checks
from tests.config.support import create_alliance, create_card, distribute_alliance, get_config_path


def test_new_alliance_lacks_only_the_transaction_count(tmp_path):
    names = set(create_alliance(tmp_path).features.field_names)
    assert names ^ set(BENCHMARK_FEATURES.field_names) == {"txn_count_1h"}


@pytest.mark.parametrize("options", [{}, {"features": BENCHMARK_FEATURES}])
def test_doctor_names_the_count_only_if_the_alliance_has_it(tmp_path, options):
    distribute_alliance(tmp_path, build_alliance([create_card(tmp_path, "alder")], **options))
    findings = run_checks(get_config_path(tmp_path, "alder"))
    offline_findings = takewhile(lambda finding: finding.subject != "disk", findings)
    results = [
        (item.severity, "txn_count_1h trains only" in item.message)
        for item in offline_findings
        if "txn_count_1h" in item.message or "trains only" in item.message
    ]
    assert results == ([(Severity.OK, True)] if options else [])


@pytest.mark.parametrize(
    ("name", "is_omitted"),
    [
        ("txn_count_1h", True),
        ("TxnCount24Hours", True),
        ("nb_tx_7day_window", True),
        ("card_velocity", True),
        ("seconds_since_last_txn", True),
        ("item_count", False),
        ("account_age_days", False),
    ],
)
def test_inference_omits_velocity_columns(tmp_path, name, is_omitted):
    path, reasons = tmp_path / "rows.csv", {}
    lines = [f"{index % 3},{index * 7 % 5},{int(index % 11 == 0)}" for index in range(200)]
    path.write_text("\n".join([f"channel,{name},is_fraud", *lines]))
    spec = infer_feature_spec(path, report_omission=reasons.__setitem__)
    assert (name not in spec.column_names) == is_omitted
    assert ("other transactions" in reasons.get(name, "")) == is_omitted
