# Review of tests that were changed after they failed

A model that had written none of these changes read each in the history.

| Change | Verdict | Now |
| --- | --- | --- |
| The tolerance below the base rate, from 0.002 to 0.01 | A loosening, of a test that measured its seed | A second test holds the expected loss to 0.002 |
| `test_backup_restore_and_unfence` uses an old genesis | Sound. In a new alliance the spend is at its limit before the restore, so the charge could not be seen. | Unchanged |
| `test_learner_at_its_cap_sends_no_more_parameters` uses an old genesis | Needed, for the same reason, but it left a new alliance untested on real processes | It runs both. The new alliance reaches its cap through less noise. |
| The simulator's `unproven_disk_loss` | Too wide. It also excused P2, P3 and P5 after a wipe or restore that the learner can see on its own disk. | Only a loss that leaves no current marker or witness is excused |
| Promise check: no backup's rows after a wipe | Sound; the checker was wrong | Unchanged |
| Promise check: a raised cap counts from before the write | Sound. The learner can load the file before the writer's sync returns, and a lower cap still counts from after it. | Unchanged |
| Promise check: 15 s to learn the spend after an unannounced loss | A loosening that covered a real gap | Allowed only if the witness is lost too. So is a fence that is removed by hand. |
| Promise check: probes of 16 rows, skipped if the snapshot moved | Sound. The threshold is the same, the signal is larger, and the record counts the probes that were used. | Unchanged |

## The base rate

With 4 members, epsilon 0.5 and about 24 frauds in all, the mean share after 1,000 rounds was between
-0.006 and +0.007 on seeds 3 to 10. The snapshots' mirror images about the prior gave nearly the
opposite values: the noise moves the loss to first order, in either direction. The mean of the two,
which is the expected harm, was -0.0002 to -0.0009. With no rows at all it was -0.0001 to -0.0003,
and single runs reached -0.0096.

No rule that leaves the prior on noisy evidence keeps every run above -0.002. A dead zone around the
prior would pass these cases and move the same loss to slightly richer ones, so none was added.
"Never worse than the base rate" holds neither per run nor in expectation; the expected loss is
under 0.001 of the achievable gain in these cases.

## The simulator

The stricter checker failed 1 of 173 random seeds (7,000 on; 5 members). A flipped bit had damaged
the start marker, and the simulated operator then discarded the intact ledger too. It now empties only
the marker. 199 further seeds, selected for a disk loss plus a second loss, a changed setting or a
wrong clock on the same member, had no violation.

## One more changed test

`test_rows_reach_frames_through_the_residuals_only` has a control: shared rows must change the frames.
With one row per round that depends on the noise, and 2 of 8 rows changed nothing, so it failed when
the jitter began to draw more random bytes. For that case the control now compares the draws. The
test's own assertions are unchanged.
