"""No row of a CSV body is dropped without an error."""

import pytest

from meshwell.features import InvalidInputError
from tests.features.samples import encode_body


@pytest.mark.parametrize("prefix", ["TRL-", "transaction-", "row ", "Record #", "SUM/", "count."])
@pytest.mark.parametrize("merchant", ["7", ""])
def test_row_whose_id_resembles_a_total_is_data(prefix, merchant):
    lines = [f"{prefix}{index},12.5,5411,{merchant},0\n" for index in range(3)]
    body = "transaction_id,amount,mcc,merchant_id,is_fraud\n" + "".join(lines) + "TRL 3,37.5,,,\n"
    assert encode_body(body, "text/csv").row_count == 3


@pytest.mark.parametrize("label", ["Total (20)", "Total 20", "Total: 20", "Rows: 20"])
def test_total_with_a_count_is_skipped(label):
    body = f"transaction_id,amount,mcc,merchant_id,is_fraud\nt1,5,5411,7,1\n{label},5,,,1\n"
    assert encode_body(body, "text/csv").row_count == 1


@pytest.mark.parametrize("last_cells", ["x,x", "x,", ","])
def test_stray_quotation_marks_are_refused_beside_empty_cells(last_cells):
    lines = [f"1,5411,7,{note},0,{last_cells}\n" for note in ("a", '"BIG', "b", 'PIZZA 12"')]
    body = "amount,mcc,merchant_id,note,is_fraud,device,memo\n" + "".join(lines)
    with pytest.raises(InvalidInputError, match=r"line 3.*quotation marks"):
        encode_body(body, "text/csv")
