# Reports in the batch log of 0.3.0 lower the local scores

**Found by** an independent tester of the operator's tools.

**Symptom.** A member loaded its history under 0.3.0, and was backed up or killed before its next checkpoint. After the upgrade, its mean
score was 0.48 of the fraud rate. Resending the files repaired it.

**Cause.** That log has no `reported_at` for a fenced report. The replay gives it no delay, so the fit does not allow for frauds that are not yet reported.

**Failed attempt.** `experiments/undated-log-reports` dates such reports at their arrival, as 0.3.0 did. It trades one error for another.
These are mean scores over the fraud rate, one run each on real processes, with a median delay of 7 days:

| Days of history | At the backup | Restored | With the attempt |
| --- | --- | --- | --- |
| 14 | 1.04 | 0.61 | 0.97 |
| 44 | 1.01 | 0.47 | 1.27 |
| 365 | 1.01 | 0.98 | 1.36 |

**Test.** `tests/core/test_undated_log_reports.py` has the expected failure.
