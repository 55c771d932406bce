"""A used sequence is a duplicate only if its cards and local values are equal too."""

import numpy as np
import pytest

from meshwell.core import Outcome, ingest
from meshwell.features import RowKind
from meshwell.features.local_columns import list_local_columns
from tests.core.network import GENESIS_TIME_S
from tests.local_features.test_learner import Member

COLUMN_TYPES = {"device_score": "number", "city": "category"}
ROWS = {
    "transaction_id": [1, 2],
    "event_time": [GENESIS_TIME_S] * 2,
    "amount": [10.01, 20.0],
    "card_id": [7, 8],
    "device_score": [0.5, None],
    "city": ["a", "b"],
}


@pytest.fixture
def member(tmp_path):
    return Member(tmp_path, local_columns=list_local_columns(COLUMN_TYPES))


def submit_rows(member, **changes):
    """A change to None omits the column."""
    columns = {name: np.array(values) for name, values in (ROWS | changes).items() if values}
    rows = member.encode_rows(columns, RowKind.TRANSACTIONS)
    return member.network.submit_batch(0, 0, rows).outcome


@pytest.mark.parametrize(
    "changes",
    [
        {"card_id": [7, 9]},
        {"card_id": None},
        {"card_id": None, "device_score": None, "city": None},
        {"device_score": [0.5, 0.0]},
        {"city": ["a", "c"]},
        {"amount": [10.02, 20.0]},
    ],
    ids=str,
)
def test_other_local_values_are_a_conflict(member, changes):
    assert submit_rows(member, **changes) is Outcome.ACCEPTED
    assert submit_rows(member) is Outcome.CONTENT_CONFLICT
    assert submit_rows(member, **changes) is Outcome.DUPLICATE


@pytest.mark.parametrize("column_type", ["number", "category"])
def test_retry_is_a_duplicate_after_a_column_that_it_lacks_is_declared(member, column_type):
    submit_rows(member)
    member.restart_learner(list_local_columns(COLUMN_TYPES | {"country_score": column_type}))
    assert submit_rows(member) is Outcome.DUPLICATE


def test_retry_of_a_batch_of_format_version_5_is_a_duplicate(member, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(ingest, "_compute_digest", lambda x, y, _: ingest._hash_shared_columns(x, y))
        submit_rows(member)
    assert submit_rows(member) is Outcome.DUPLICATE
