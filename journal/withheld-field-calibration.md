# Withholding a trained field deflated the snapshot

**Found by** an independent tester of upgrades. [Withholding velocity fields](velocity-field-exceeds-cap.md) caused it.

**Symptom.** In an alliance in which high values of `txn_count_1h` were rare and risky, the snapshot's mean score fell
to 0.37 times the fraud rate after the upgrade.

**Cause.** The replacement values were uniform. Most rows thus got a rare value's high weight, and the intercept
fell to compensate. Scoring uses the true values.

**Fix.** The replacements have the frequencies that the shared state expects: each value's exposure over its odds. Both
are noised values, so the proof is unchanged. The mean prediction is then the same in training and in scoring.

**Still open.** The tester's young alliance overestimates two rare values fourfold. In three runs its mean score was 0.67 to
0.72 times the rate over 100 s, and 0.59 at the lowest, until the old weights were unlearned. The true frequencies are private.

**Failed.** Publishing the field's mean weight for all its values should have made the frequencies irrelevant. It gave 1.6 to
1.7 times the rate in the test below, with and without the same change in the steps that `ServedModel` records. It
would also have needed exceptions in the holds and in the check of a neighbor's state.

**Also failed**, with four members and 14 seeds:

| Attempt | All upgrade at once, with fourfold frequencies: lowest level; cycles over 20% off | Two have upgraded, with right frequencies: lowest level |
| --- | --- | --- |
| None | 0.48; 11 to 24 | 0.87 |
| Variances of at least the squared distance from the field's mean (`experiments/withheld-field-calibration/wide-variances.patch`) | 0.57; 1 to 4 | 0.69 |
| The same, only at the start | 0.60; 0 to 2 | 0.32 |
| The same, only when a window has closed | 0.45; 8 to 18 | 0.77 |
| Setting the state's weights to that mean (two seeds) | 0.37; 18 to 25 | Not run |

Wider variances shorten the fall, but none prevents it, and each harms a rolling upgrade.

**Test.** `test_snapshot_stays_calibrated_once_a_trained_field_is_withheld`. Over 300 cycles and three seeds, the mean score
is 0.93 to 1.13 times the rate. With uniform values it falls to 0.12.
