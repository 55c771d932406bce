# Review of the tests that changed since 0.4.0

A model that had written none of the changes read all 66 changed or deleted test files since 666423e, and the changes to the test bed's checkers.
Where an assertion or a case had changed, it ran the original against the new code. Files that only gained tests, or that only follow a new signature, are not listed.

## Strictness that was lost

| Test | Change | Verdict | Now |
| --- | --- | --- | --- |
| The writer of the format samples | It waits for a refit before it records its scores. | **It hid a fault.** Without the wait, a restart raised one score by 17 to 69% in 6 of 6 runs. With it, 3 of 3 agreed within 0.5%. Release 0.4.0 reached 48%. | [An expected failure](local-moving-snapshot.md) |
| `test_rows_behind_slow_links_reach_every_model` | New, with a mean gain share of three seeds above 0.05 | **Too loose.** It passed with a run at 0.03, against 0.38 without latency. | A mean above 0.15. Half of the gain in every run is [an expected failure](link-latency.md). |
| `test_resumed_memory_image_is_a_jump_once_a_neighbor_is_heard` | One neighbor of six only makes the step pending. | The original fails [by design](absent-clocks.md), but a flag does not show that the image is safe. | A whole learner that hears one neighbor must release no old sum and no overdue row. It fails if a pending step is ignored. |
| `test_invalid_roster_certificate_affects_that_member_only` | Only the dialer had the damaged roster. | A lost case, which passes | Both ends |
| `test_samples.py` | A retry repeats its cursor and `local_only`. | Needed only for a local-only batch of version 4 | The other retries also run without them. |
| Seed 701655 in `test_irregular_feeds.py` | Its loss is an expected failure, and its traits were not checked. | The system [fails it](local-bursts.md). | The traits are checked again. |
| `test_new_alliance_waits_for_its_reports_and_stays_calibrated[200]` | The fraud rate of round 500, not 1,500 | A loosening. The original gave 0.798 of the rate, and needs 0.8. | The original case is [an expected failure](rate-before-reports.md). A separate test keeps its limits on the gain share. |

## The original no longer passes

| Test | Change | Verdict |
| --- | --- | --- |
| `test_absent_column_is_named`, `test_invalid_request_is_refused` | A JSON row has a misspelled key in place of an absent one. | [By design](absent-keys.md). A key with an unrelated name is an expected failure. |
| `test_no_protected_attribute_is_proposed` | `postage_spend` in place of `average_spend` | Sound: both contain "age", and the second now counts as a [velocity column](velocity-names.md). |
| Error messages, in `test_values.py`, `test_bodies.py`, `test_api.py` and two others | They name the row and column, and no value. | Sound. The value is now forbidden. |
| `test_isolated_start.py` | After an outage, the start's round in place of the stored one | The original [required a bug](start-round.md). The range is still 30 rounds. |
| `test_receipt_and_status_classify_every_row` | A retry repeats the first receipt. | Sound, with four counts in place of one |
| `test_default_privacy.py` | `doctor` states that the count trains only the local model, and does not warn. | Sound: the field is no longer shared. |
| Two tests of an unterminated line in `test_files.py` | Deleted | Their replacement truncates a file at every byte. A finished file looks like one whose writer died, so it can now need `--complete`. |
| `test_split_or_compact_time` | A date and a timestamp that disagree are refused. | Sound. The case moved to the refusals. |
| `test_id_memory.py` | Damage in all files in place of failed reads | The original [required a bug](read-errors.md). Failed reads have their own tests. |
| `test_restore.py` | An interim anchor is checked. The damaged file of a refused backup is `batches.log`. | Stricter. A damaged ledger is now repaired, which `test_backup_checks.py` tests. |
| `test_wire.py`, `mesh.py` | Extreme rounds and clocks are refused, and close a liar's link. | Sound. Only the shifts of 2^60 close one, and shifts of 2^38 were added. |
| `test_heals.py` | The three original cases run without the pause of a minority. | Sound. Two also run with it. In the third no side then trains, and the limit is 0.01 in place of 0.1. |
| The control for dropped payloads | It also forces `is_mixing`. | Sound: otherwise no member learns, and none disagrees. |
| `test_rows_wait_while_latency_keeps_a_member_from_mixing` and the test of late outgoing frames | 0.7 s in place of 0.35 s; 1 and 1.5 s in place of 0.5 s | Sound. Rows are now shared at the shorter delays, and up to 0.95 s outgoing they reached the model. The second test counts from round 120 again. |
| `test_alarm_of_some_members_closes_the_windows_of_all` | An expected failure | Its fix [was undone](agreed-closings.md). |

## Stricter than before

`test_clock.py`, `test_resources.py`, `test_rollbacks.py`, `test_studies.py`, `test_backtest_violations.py`, `test_content_history.py`, the checker and the
benchmark's monitor are [restorations](restored-tests.md). `test_learned_changes.py` tested only the checker's deleted excuse.

These were only read: `test_resources.py` measures [in a new process](resource-test-order.md) with the same limits, the twins follow their kernels with the same tolerances, the simulated network now reports refused dials and partial frames, and the
audit's observer echoes each release so that the learner admits rows.

## The expected score of the newest sample

`test_samples.py` required a score within 5% of 0.6, the rate from which the rows are drawn. Five new samples of version 4 scored 0.556 to 0.565, and failed.
That is no regression. Four new samples that release 0.4.0 wrote scored 0.557, 0.558, 0.563 and 0.575 after a restart, and the present code gave the same scores for them.

The learner sees only the 583 labelled rows of that channel, whose rate is 0.583. Version 4's score must now be within 5% of that. The released samples keep their limits. The stored sample scores 0.555, which is 4.8% lower.
