# Reports in the batch log of 0.3.0 lower the local scores

**Found by** an independent tester of the operator's tools.

**Symptom.** A member loaded its history under 0.3.0, and was backed up or killed before its next checkpoint. After the upgrade, its mean
score was 0.48 of the fraud rate. Resending the files repaired it.

**Cause.** That log has no `reported_at` for a fenced report. The replay gives it no delay, so the fit does not allow for frauds that are not yet reported.

**Partial fix.** Such reports are now dated at their arrival, as 0.3.0 did. That reduces the worst error, but adds one for a long history. It also lets a replayed retraction
stand against a resent report, to which it had lost with its transaction's time.
These are mean scores over the fraud rate, one run each on real processes, with a median delay of 7 days:

| Days of history | At the backup | Restored, before | Now |
| --- | --- | --- | --- |
| 14 | 1.04 | 0.61 | 0.97 |
| 44 | 1.01 | 0.47 | 1.27 |
| 365 | 1.01 | 0.98 | 1.36 |

**Tests.** The `test_replayed_` cases of `tests/core/test_label_changes.py`. `test_undated_log_reports.py` has the remaining error of 19% as an expected failure.
