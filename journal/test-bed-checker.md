# What the checker can see, and runs on many hosts

## The checker after the change of the update rule

The first fuzzing of the information filter failed on a quarter of the seeds. Three checks had assumed
the earlier rule, which moved every weight in every round.

| Check | Why it raised false alarms | Now |
| --- | --- | --- |
| After a restart, the snapshot is not four times nearer to an old one than to the last | A young model moves in its intercept alone, and a walk in one dimension often returns | The digest of the snapshot that a process starts from is compared exactly with those stored before. The distance check ignores the intercept, and needs 10 of 16 probes to return. |
| No served content appears twice | With a label delay, the intercept is clamped at the prior, and returns to it exactly | It applies if a weight besides the intercept differs from the last snapshot |
| Fresh random bytes within 50 releases | Without a horizon, no window closes for up to 448 rounds | Each value that leaves the mechanism needs 8 fresh bytes, and one must leave within 1,000 releases |

What was lost: if a learner adopts an older state from its neighbors while only the intercept has been
learned, the checker does not notice.

One seed had two clocks that were both an hour ahead. One of the two members then shared nothing for
that hour, as designed. The liveness check exempts that case only.

In 200 further seeds, 10 had a disagreement above 0.15. All had a member at its cap, which follows its
neighbors two cycles late, while the intercept jumped by up to 0.67 in that time. The bound was kept.
Once the rule moved a correct intercept more calmly, the same 200 seeds had no violation.

## Several hosts

The record of 20 members for 3,000 rounds is 285 MB, most of it shared ids and snapshots. Copying the
records of 1,000 members to one machine is impractical, so each host checks and measures its own. Only
disagreement needs other hosts' models.

| Option | Bytes per snapshot | Error |
| --- | --- | --- |
| The snapshot | 80,000 | None |
| Logits of 400 rows | 800 | Not built: rare weights give the differences a heavy tail |
| A count sketch of 400,000 rows' logits, in 400 buckets | 800 | 3.5% in theory |

With 20 members on four hosts, a summary took 20 kB per member. `disagreement_peak` was 0.112 from
the summaries and 0.116 from the records. The largest of many estimates errs upward.

## Speed

A simulated learner's round takes about 1.2 ms of CPU time on the small workload, and 1.3 ms on the
standard one. The profile is flat, and about half of it is the learner. Sharing the small workload's
rows between seeds took a round from 1.45 and 1.31 ms to 1.26 and 1.17 ms, in alternate runs.

The load generator took 0.67 ms per member and round at 40 members, and the monitors 0.15 ms. With warm
caches, a batch of 220 rows takes 0.09 ms to generate and 0.07 ms to encode, so a native encoder would
save little, and none was written.
