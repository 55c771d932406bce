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

## The second review

Another model, which had written none of these changes, reviewed them. Where reading did not settle
whether a test had lost power, it put the defect back.

| Change | Verdict | Now |
| --- | --- | --- |
| The absence test uses the product's tolerances (917274c) | A loosening: it passed with the lock-in put back | It also runs the case of 0.1.0 |
| `test_link_outside_its_budgets_may_pull_back_but_not_further` | New and sound. Its tolerance of 0.02 is a fifth of the pull that it must tell from zero. | Unchanged |
| The twin of the native mixing round | Sound. The old tolerances are the same, on 30 samples instead of 12. | Unchanged |
| The memory test drops the statuses that it kept (50b5879) | Sound. A status that the learner retains still counts. | Unchanged, with the same 10% limit |
| The learner's arrays moved to mappings, which `tracemalloc` does not see | A loss of coverage with no edit to the test | Their bytes are counted separately, and must not grow at all |
| The one-row control above | Sound as a control, and 500 and 10,000 rows still compare frames. But frames that can miss a shared row can also miss a leaked local-only row. | Local-only rows must leave the draws unchanged too |
| The overlap test accepts 0 or 1,000 sent rows (d254502) | Sound; the test was wrong | Unchanged |
| The invalid-file test expects `device_type`, not `hour` (e3c7276) | Sound. That field now has the size that the test edits. | Unchanged |
| `delay_sends_without_jitter` also removes the links' offsets | Sound. They are jitter, which that defect is meant to remove. | Unchanged |
| The snapshot's twin gets an own increment; a stopped lane's test gets a store | Sound, with the same assertions | Unchanged |

### The absence test

It asserts on the noisy member's own links, whose limits the product makes 2.5 times as wide. That
was one of three fixes for the lock-in, and it hid another. The table has the largest rejected share
of a new link, whose limit is 0.1.

| Code | Product's tolerances, seeds 0 and 7 | Tolerances of 0.1.0, seed 0 | The same, failures on seeds 0 to 7 |
| --- | --- | --- | --- |
| As it is | 0, 0 | 0 | 2 |
| Offsets from the median, not from the range between zero and it | 0, 0 | 0.41 | 6 |

Seed 7 does fail when the wider limits are removed, so both kinds of case are kept. The restored case
guards against a regression on its own seed. It does not show that narrow limits never lock in.

### The overlap test

With 40 repeated rows at the end of the second batch, the look-ahead of the first batch may already
contain a sampled window, and then nothing is sent. That happened on 93 of 150 seeds. The rows' seed
depends on which tests ran before, so the old assertion of exactly 1,000 was flaky. The present one
passed on all 150. Sending the overlapping batch gives 2,000, which still fails.

### The memory test

With every `allocate_copy` retained, the mapped bytes grow from 639 to 1,081 kB and the new assertion
fails. The test also selected product files by `/meshwell/` in their path, which in a checkout of that
name matches the tests and the libraries too. It now uses the package's directory.

## The third review

`test_rounds_missed_in_a_pause_are_counted_as_skipped` failed with no skipped round, and was changed
to wait up to 1 s for the round after the pause (26fbe89). A model that had not written the change
reviewed it.

The test was wrong. That round must wait for a read of the settings, so that a cap lowered during the
pause applies to it. A status from before it is consistent, and no document promises an order. But
the replacement was looser: it accepted any delay of that round under 1 s.

| Defect put back | 26fbe89 | Now |
| --- | --- | --- |
| Skipped rounds are not counted, or one too few | Fails | Fails |
| Every round counts as on time, or its own lateness is ignored | Fails | Fails |
| Expired settings are read 0.7 s late | **Passes**, and fails at 1.3 s | Fails |
| A postponed round is retried after 0.5 s instead of 2 ms | **Passes** | `test_round_driver.py` fails |

The round must now also follow within 100 ms in one of up to three pauses, and the counts must be
right in each. In 60 pauses on two saturated cores it followed within 37 ms, with a median of 8.
Whether a real round is postponed is a race, so `test_round_driver.py` checks the retry and the exact
counts on a manual clock.

### Other tests that could fail by chance

The same model read the tests that use processes, threads, wall time or the system's noise.

| Test | Race | Change |
| --- | --- | --- |
| `test_learner_at_its_cap_sends_no_more_parameters` | It set the cap 5% above the spend, and a renewal adds 6 to 8% every 2 s. A renewal before the reload put the spend above the cap: 1 of 2 runs failed with the test delayed by 1.6 s, as by a neighbor's slow start. | It sets the cap just after a renewal. It fails if a reservation ignores the cap. |
| `test_refused_changes_delay_neither_rounds_nor_a_later_change` | A poll between the truncation of the file and the write counts an eighth failure. This was seen only with a sleep between the two. | The write is atomic. It fails if a failure is counted twice. |

These were not changed:

- `test_kill_under_load_loses_nothing_acknowledged` allows 2 s from a restart to an acknowledgement,
  and at this review the start throttle could sleep for all of that. Beside two to four busy loops on
  two cores, 14 of 104 restarts took over 1 s and the longest took 1.8 s. With a throttle of 1 s the
  longest of 36 took 1.25 s, and with none 0.36 s. That is the learner's delay, not the test's race.
- The benchmark tests with faults need a snapshot from each restarted learner by 20 s. The last came
  at 17.4 to 18.0 s in eight runs, and the throttle uses the same margin.
- `expect_rounds_on_time` allows a fifth of as few as five rounds to be late, so a stall of the
  machine for about two rounds fails it. A longer window would be a looser limit.

The audits' controls have room. On loaded cores:

| Control | Runs | Measured | Needed |
| --- | --- | --- | --- |
| Share of right guesses, legitimate canaries | 4 | 0.585 to 0.591 | 0.522, at a standard error of 0.0045 |
| Bound on `mu` with a quarter of the noise | 4 | 2.29 to 2.36 | 0.67 |
| Bound on the AUC with a load-dependent defect | 6 | 0.65 to 0.68 | 0.55 |

## Changes reviewed in [promise-check.md](promise-check.md#replaced-tests)

| Test | Change |
| --- | --- |
| The benchmark's required snapshots | Missing after 25 refusals by a running learner, or 180 s without one; before, after 5 s. Restart time is a figure of the benchmark. |
| `test_rounds_missed_in_a_pause_are_counted_as_skipped` | The same 100 ms, on a clock that stops while the learner gets no core. It fails with a sleep of 150 ms before that round. |
| `test_studies.py` | The tolerance is 0.002 again wherever there is something to learn. With nothing to learn, it is 0.002 in expectation and still 0.01 per run. |
| The bytes that a recovery reads, in `test_resources.py` | Twice the logs' sizes and flat over time, in place of a constant that left out the ledger |
| Three checks of the checker, and one of liveness | See [test-bed-checker.md](test-bed-checker.md) |
| The memory in `test_resources.py` | The same 10%, on the mean of six samples per period. Single samples varied by 10% with the phases of cycles and merges. |
| The control for disagreement in `test_broken_learners.py` | One snapshot is shifted by 0.3. Dropping all payloads no longer exceeded the bound. |

## The changes since 0.3.0

A model that had written none of them read the changes to the existing tests and to the checker since
75f0767. Where a limit or a case had changed, it ran the original against the new code.

### One change hid a fault

`test_correction_is_forgotten_when_the_snapshot_learns_the_same` had gained a call of `advance_rounds`
and more rows. The original scored 0.00014 for a true rate of 0.002. Only `advance_rounds` measured how
far the snapshot had moved, so a refit before that call, and every refit of a replay, continued from
the fit for the old snapshot with one sweep. Three more refits were needed to recover. A refit now
measures the change itself. The original passes, and a new test compares a refit with a first fit after
shifts of 0.5 to 4 logits: 5 of its 8 unannounced shifts were off by 14 to 35% before.

### Restored

| Test | Had become | Now |
| --- | --- | --- |
| The local model: no overshoot in a campaign, the base rate on new rows, a restored model continues identically, an invalid index is not scored | Deleted | `test_transients.py`, with the original limits |
| The local model's losses are those before training | Deleted; they are now measured on the newest fifth of the frauds | Within 1.5% of the true rate's loss when there is nothing to learn. It fails if the regressions see the validation rows. |
| History from two whole files | Reports 6 periods late | Also without a delay |
| A flipped bit in `batches.log` | One payload byte in 7, and two bits of each other byte | One bit of every payload byte, and all bits of the rest |
| Disk use in `test_resources.py` | 10% over the first period, 317 kB | A constant again, 303 kB: the original 288 kB and the stored windows. The peak was 297 kB. |
| Memory in `test_resources.py` | 5% over the second period | Also 10% over the first, from the third on (measured: 5 and 6%). The second had a transient of 10.2% in one of three runs. |
| The agreed time is the earlier clock; a resumed memory image is a jump | Deleted with their methods | On `AgreedClock` |
| All clocks step while the learners run, and are repaired one by one | A forward step only at a start | Both |
| The backtest finds the signal | 2 members | 4 |
| A snapshot that is shifted after a heal | The dense workload | The sparse one |
| Recovery in the suite's random seeds | 500 rounds on the dense workload | 150 on both. The command keeps the promised 500 for the dense one. |

### The original no longer passes

| Test | 0.3.0 | Now | Verdict |
| --- | --- | --- | --- |
| A terminal turns fraudulent and is cleared (deleted): median score after 4 frauds; after 9 further legitimate rows | Above 0.5; below 0.05 | 0.14; 0.08 | **A regression**, since [fixed](local-refit.md#priors-of-the-blend). The test is back with its original limits. |
| A clock that is wrong at boot, with two right neighbors, after the join | 10 rounds | 11 if ahead, 46 if behind; 1 while joining | The ballot's cost. Tested again, with 14 and 50. |
| A clock that was behind is repaired, with one neighbor | 10 rounds | The step's length, up to an hour | By design: a forward step is held. Tested again. |
| The memory of stored ids | Flat | Filters grow with the ids, to 376 kB for 90,000 ids in 33 segments | A trade for disk reads; see [id-store.md](id-store.md). It is bounded per id and segment. |
| Scores of the version 2 sample | Within 5% of 0.029 and 0.667 | Near the true rates, 0.01 and 0.6 | The checkpoint migrates exactly, but the log is replayed into another model. Scores can change at the upgrade. |
| An isolated learner skips the rows that a standby may have shared | Skipped | Summed once | By design. A standby beside an isolated learner is outside the promise. |
| A start with a clock that is ahead scores at once | 0 rounds | Up to 20 | By design: a state that seems old waits. |
| All clocks step a year ahead for 8 s | Later rows are late | They are scheduled | Better. The test now reserves the wrong time through a restart. |
| Bytes read from a fuzzed log | 10 times its size | That, and the converted log once | Sound: opening prepares 256 kB. |
| Dropped payloads break the bound after a heal | The sparse workload | The dense one | Sound: the bound is not exceeded where almost nothing is learned. |

These were only read. A damaged segment no longer stops a start or a copy, and its replacement checks
that no id is shared twice. The derived hour is the UTC hour, which the changelog lists. The limits in
`test_attacks.py` and `test_studies.py` are tighter than in 0.3.0.

### The checker

It is stricter on spend, windows and content across a lost disk ([strict-checker.md](strict-checker.md)).
Its new exemptions are for a lost disk with wrong clocks or isolation, and for damaged ids. Two are wider than needed:

- `is_time_lost` held if the shared clock error occurred at any time before or after the loss. It has since been narrowed
  to errors that show a time on the other side of the loss.
- After `IdsDamaged`, one resent row turns off the comparison of the local model's row checksums for the
  rest of that member's run. The row count is still bounded. That exemption is now
  [gone, and the count's is narrower](id-parity.md#the-checker).

A return of a snapshot to within a quarter of its farthest distance now counts only from 0.1 RMS on. The
old rule had no such minimum, but applied only to the first snapshot after a restart. Exact returns
count from 0.001, where they counted from 0.005.

## The changes since d6c9ac0

A model that had written none of them reviewed these.

| Change | Verdict | Now |
| --- | --- | --- |
| A return that the member's updates explain is excused (901377e) | A loosening. A defect inside the update rule counted as learning, so it needed a loss of 0.15 and of 40% to be reported. | Excused only if the held-out gain share falls by at most 0.02. The rule that fades is again reported as a return. Seeds 30216, 40513 and 42079 still pass. |
| Rounds may fall after a shared clock error and a lost marker (4251325) | Too wide. It accepted any round, and newly covered clocks that were behind. Only the offset is lost. | Releases and snapshots must still exceed the true round at the loss |
| `is_time_lost` and `may_lose_round` (4251325) | Stricter than before: both need a clock that showed a time on the other side of the loss | Unchanged |
| A clock error of round 0 counts from the boot | Sound. The simulator injects it from the boot. | Unchanged |
| The sharing age counts from a wipe or restore | Sound, since earlier rows are fenced. No test showed that the wait ends. | A learner that never shares is reported 150 rounds after a wipe |
| Damaged ids (0b91306) | Stricter, except that a damaged file was remembered across a wipe, after which its name is used again | A wipe clears the record |
| Undone steps count from 1.0 logits, not 0.4 (6e1937d) | A loosening that covered a [real fault](agreed-steps.md#what-remains), which occurs in 8 of 28 runs | 0.4 again. The lossy case fails with either limit at 3f41f8b. |

`test_watermark_that_trusts_the_disk` had lost its power in fa2a381. The read-ahead limit made its broken
watermark advance from 1970 by 9 s per cycle, so it shared nothing. The defect now begins once the ledger has a time.

### The rest, up to 0d287a3

Another model, which had written none of them, read the edits to existing tests since d6c9ac0, and those to the checker since 96634bc.

| Change | The original on the new code | Verdict |
| --- | --- | --- |
| A campaign needs at most 48 windows in 64 cycles, not more than before it (`test_rule.py`) | 2 of 5 seeds fail, with 64 windows both before and after | The test was wrong, but 48 let a campaign lengthen the window. The limit is now 64. |
| The test of a member's own deviation pins the couplings (`test_rule.py`) | Passes | A loosening. The original is back. |
| Checkpoints every 49 rounds, not 50 (`test_resources.py`) | **Fails**: 555 kB against 303, because the log takes a second step of growth | A change of timing. **Still loose.** |
| No true rate for "chip" in `v3-striped` | Not run | Sound. The sample has 13 frauds in 2,217 labelled chip rows, or 0.0059. The tolerance of 0.0015 is below the standard error of 0.0021. |
| The split in `test_agreed_steps.py` is measured in the states | Not run | Sound. That is the precondition, and the result is now checked in both states and snapshots. |
| The id-damage tests damage two files | Not run | Sound. One file must now lose nothing. The read error costs four blocks because it is injected in every file. |
| A start with a clock far ahead and no neighbor publishes nothing (`test_outages.py`, `test_rollback.py`) | Not run | A documented loss of availability |
| A fall of the scale counts as learned only after a measured slope (60a4373) | | Stricter |

7d002ac loosened the product, and `test_sparse_cycles.py` expects that. Too many frauds are judged per cycle, and
the sums over cycles detect only too few. In 1,000 equal cycles, `_compute_reporting_factor` stayed 1 for 150 times the
expected frauds in one window, 38 times in 4, and 19 times in 8. With 32 windows, 7 times gives 0. **This is open.** The effect
on a snapshot, after the other limits, was not measured.
