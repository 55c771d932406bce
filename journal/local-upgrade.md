# The upgrade dropped rows from the local model

Found by an independent tester of the operator's tools, who upgraded from 0.3.0.

| Bug | Before | Now |
| --- | --- | --- |
| Transactions that awaited reports were dropped, and a resend was a duplicate. | Gain share 0.01 | 0.86 |
| The trained model got worse, from 0.74. | 0.41 | 0.70 |
| Corrected labels inflated all scores. | 23 times the rate | 1.3 |
| Retractions had no effect on a merchant that scored 884 times the others. | No change | 1.0 times |

The tests had compared row counts, which the upgrade kept.

## Causes and fixes

- **The migration ignored 0.3.0's sample of transactions.** Those rows now enter the sample with their weights. They have
  no ids, so a resent row or a report replaces one by its time and features. The reports that 0.3.0 had trained on are
  not stored, so their count is spread over the periods with the fewest new reports, whose exposure falls accordingly.
- **It added up the effects of a row's jumps, although a row had at most one.** A few sweeps over the sampled rows now fit
  the terms to the exact effect. In one replay the gain share was 0.49 in 0.3.0, -0.17 after the old migration and 0.39 now.
- **Frauds of lost rows were fitted against the few known controls.** They are left out of the fit, and change the
  inherited weights instead (`inherited.py`): corrected labels the level, retractions and concentrated frauds a merchant.
- **An untrained model was inherited as if it had 300 frauds, or 1,000 from 0.2.0,** and diluted the first real ones. The
  count is now the stored one, or estimated from 0.2.0's variances or from the weights that 0.4.0 kept.
- **A resent transaction never reached the model.** Now it does. Below the sample's rate at its time, its first copy must
  be in the sample unless it was lost, so a resend restores exactly the lost rows. Their counts are estimated from the sample.

A second tester found two more. Untimed reports that 0.4.0 had stored lacked the new flags, so the next reports dropped
scores to 2% of the rate; the migration now recognizes them by their common arrival. And a saturated model of 0.3.0
outlived 300,000 new rows; a fit to 10 frauds now discards one that scores eight times as high.

## What failed

Restoring rows at the sample's lowest rate halved the controls. Counting each rare value from the sample revealed
which values had a control, and the ratios learned that. After a resend of 1.5 million rows, the gain share was 0.22
with both mistakes, 0.47 with the first, and is 0.94.

## Limits

A label 0 for a row that 0.2.0 or 0.3.0 stored cannot be applied without a resend of the history. Take two rows with equal
features and times. In one run, id `a` had the label 1, and id `b` the label 0 and a report. The other run swaps the ids.
Release 0.3.0 stored the same weights in both runs, and the same flags for both ids; 0.2.0 stored no ids. Now a label 0 for `a`
arrives. In the first run it is a correction, which must remove a fraud. In the second it is a resent row, which must leave
the report standing. No answer serves both, and a refusal would break resending. A retraction is unambiguous, and works.
(A member of 0.3.0 that never sent a report could be served from the ids' flags. That special case was not built.)

Corrections to 1 restore the level but not the gain (0.81, against 0.90 without an upgrade).

## Test

`tests/local_model/test_upgrade_scores.py` loads states that the three releases wrote, and compares scores with those of a
member that never upgraded.

## The same rows, another fit

After [the replay](local-replay.md) replaced the regressions, the median score of a member of 0.5.0 moved by 15% at the upgrade. Releases 0.4.0 and 0.5.0 stored rows and no weights, and fitted them at each start.
The test had relabelled a state of the present release as version 4, so it compared the new fit with itself.

| Option | Verdict |
| --- | --- |
| Tune the new fit to the stored samples | It had been done, and held only for their two probe rows. |
| Export the model before the upgrade, and pin it | A manual step, and a pinned model does not learn. |
| Inherit the old weights, as from 0.3.0 | They would outweigh new frauds until there are twice as many, although the rows are all there. |
| Run the old fit once, and carry its difference from the new one (chosen) | It costs about 400 lines in `migrations/ridge`. Its two C kernels became NumPy. |

A parameter's difference shrinks by the distance that its new weight has moved, so retractions clear a merchant as without an upgrade. All differences end after a fifth more rows, which is the fit's recent period.
The fit of 0.4.0 runs on the present training set, without the bounds that 0.5.0 added. Where an earlier fit was off, its error is now carried too: in one test the level is 0.60, and 0.80 without the difference.

`benchmarks.local_upgrade` compares states that the releases themselves write. With their real programs and 60,000 new rows, these were the changes of the median score and of the 99th percentile:

| | 0.2.0 | 0.3.0 | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- |
| Stopped, labelled rows | 0.0%, 0.0% | 0.1%, 3.0% | 0.0%, 0.0% | 0.0%, 0.0% |
| Stopped, reports | | 0.2%, 6.3% | 0.5%, 0.9% | 0.0%, 0.0% |
| Killed, labelled rows | **35%, 143%** | **13%, 73%** | 0.0%, 0.2% | 0.0%, 0.2% |
| Killed, reports | | **19%, 111%** | 3.0%, 12% | 0.0%, 0.2% |

A stopped member is compared with its release after a restart, and a killed one with its last scores. A killed member of 0.2.0 or 0.3.0 has rows in its log that no stored weight contains. This release's fit learns them.
