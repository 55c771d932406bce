"""Studies of the update rule, run with `meshwell study`."""

from collections.abc import Callable
from typing import NamedTuple

from meshwell_testbed.report import Table
from meshwell_testbed.studies.budgets import study_budgets
from meshwell_testbed.studies.credit_union import study_credit_unions
from meshwell_testbed.studies.curves import study_curves
from meshwell_testbed.studies.history import study_history
from meshwell_testbed.studies.local import study_local_model
from meshwell_testbed.studies.long_run import study_campaigns, study_regret
from meshwell_testbed.studies.production import study_production
from meshwell_testbed.studies.robustness import study_robustness
from meshwell_testbed.studies.settings import StudySettings


class Study(NamedTuple):
    run: Callable[[StudySettings], Table]
    default_member_count: int = 600
    default_round_count: int = 3_000


STUDIES = {
    "curves": Study(study_curves),
    "local-model": Study(study_local_model),
    "robustness": Study(study_robustness, 1_000),
    "credit-unions": Study(study_credit_unions),
    "production": Study(study_production, 10, 22_500),
    "history": Study(study_history, 6, 3_100),
    "budgets": Study(study_budgets, 200),
    "regret": Study(study_regret, 16, 30_000),
    "campaigns": Study(study_campaigns),
}

__all__ = ["STUDIES", "StudySettings"]
