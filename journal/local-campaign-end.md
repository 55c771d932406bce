# Local scores after a campaign ends

**Symptom.** In `meshwell bench --seed 41`, a campaign ends 2 s before the last measurement, and its 12 members scored 3.4 to 4.6 times their fraud rate.

**Cause.** The filter has no process noise, and its variance is lowest at the merchant with the most frauds. A refit weights that merchant's newest rows like the earlier ones.

Median score over the fraud rate, for 16 ends on seeds 201 to 208 (13 in the first CUSUM's run):

| Option | After 2 s | After 5 s | Cost |
| --- | --- | --- | --- |
| 0.5.0 | 1.92 | 1.63 | |
| A change-point test on the newest 16,384 live rows | 1.29 | 1.04 | 0.8 ms per 512 rows; a restart loses them |
| A CUSUM per merchant in the filter (odds to 1/4, threshold 11), and a test in the refit | 1.56 | 1.12 | A few operations per row |
| **The same with 1/8 and 7** | 1.17 | 1.03 | |

On seeds 601 to 620 (51 ends), the medians fell from 1.88 to 1.19 and from 1.55 to 1.05. After 5 s, none was over 1.5, against 27.
After 2 s, 13 were: a merchant that expects under eight frauds in that time gives no evidence yet. The mean loss of 50 members over rounds 2,000 to 3,000 did not change.

The refit's test uses the likelihood of the sampled rows, so a control is one observation whatever it stands for. It does not apply if the other
merchants' frauds have stopped too. That guard first used their expected frauds, which the correction for missing labels had already lowered, and gave 0.26 times the rate.
It does not apply to reports, since all of one merchant's may be late.

## The loss of training alone

The status compared the whole blend with the plain regression that is trained alone. So the ratios' gain passed for the snapshot's, and an
isolated member was told that sharing lowered its loss by 6%. A second whole fit would double a refit. Instead, the regression that is trained alone gets its own ratios and blend.
That is within 1% of a model without a snapshot in `tests/local_model/test_losses.py`, and is the local loss itself while the snapshot has no weights.
