"""Card history outlasts an appended field."""

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.config.model_changes import plan_change
from meshwell.features import Field
from tests.local_features import test_learner
from tests.local_features.test_learner import SPEC, Member, create_history, select_rows

shrink_limits = test_learner.shrink_limits


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_trees_score_until_they_are_fitted_again_to_the_same_rows(
    tmp_path, monkeypatch, has_checkpoint
):
    member, (earlier, later) = Member(tmp_path), create_history()
    member.load_history(earlier)
    member.send_rows(select_rows(later, slice(100)))
    if has_checkpoint:
        member.write_checkpoint()
    later = select_rows(later, slice(100, None))
    old_status, old_terms = member.model.get_status(), member.score_rows(later)
    alliance = member.network.alliance
    features = replace(SPEC, fields=(*SPEC.fields, Field(("channel",), 5)))
    member.network.alliance = replace(alliance, **plan_change(alliance, 0.0, features, None))
    monkeypatch.setattr(test_learner, "SPEC", member.network.alliance.features)
    member.restart_learner()
    if has_checkpoint:  # Only a checkpoint stores trees.
        test_learner.assert_equal_terms(member.score_rows(later), old_terms)
    assert member.model.get_status().pending_row_count >= old_status.fitted_row_count
    member.network.run_rounds(30)
    assert member.model.get_status().fitted_row_count >= old_status.fitted_row_count > 0
    assert np.corrcoef(member.score_rows(later), old_terms)[0, 1] > 0.9
