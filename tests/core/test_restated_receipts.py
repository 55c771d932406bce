"""A receipt calls a row a duplicate only if it changes nothing."""

import pytest

from meshwell.features import LabelCode


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the id memory has no time to compare statements by"
)
def test_report_after_its_retraction_is_no_duplicate(network):
    for label in (LabelCode.FRAUD_REPORT, LabelCode.RETRACTION, LabelCode.FRAUD_REPORT):
        network.run_rounds(5)
        *_, duplicate_count = network.send_rows(network.create_rows([1], label=label))
    assert duplicate_count == 0
