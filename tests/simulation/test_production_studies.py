import numpy as np
import pytest

from meshwell.config.member import DAY_S
from meshwell_testbed.faults import Crash, Shutdown, select_faults
from meshwell_testbed.studies import StudySettings
from meshwell_testbed.studies.history import measure_warm_start
from meshwell_testbed.studies.production import create_production_settings


def test_history_with_reports_trains_the_snapshot_from_its_first_minutes():
    share, calibration = measure_warm_start(StudySettings(5, 600, 3, 1), 600_000, has_reports=True)
    assert share > 0.15
    assert 0.8 < calibration < 1.25


def test_production_study_has_the_default_durations_and_the_stated_outages():
    settings = create_production_settings(StudySettings(12, 22_500, 3, 1))
    assert settings.schedule.compute_time_scale_s(22_500, has_late_labels=True) == pytest.approx(
        12 * DAY_S
    )
    outages = settings.create_outages()
    assert len(select_faults(outages, Crash)) == round(0.01 * 12 * 90 * 24)
    start_rounds = [fault.start_round for fault in select_faults(outages, Shutdown)]
    assert np.diff(start_rounds).tolist() == [7 * 250] * 11
