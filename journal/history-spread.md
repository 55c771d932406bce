# When history is shared

Unfenced rows entered within one share delay: 60 s, or 43 cycles. The rule takes one bounded step per
window, so 1.17 million rows gave an average precision of 0.02, against 0.17 with a delay of 600 s. A
report's delay is five days, so transactions and their reports did not even enter together.

A row's time may not depend on the number of other rows, so the period cannot follow the file's size.

| Option | Result |
| --- | --- |
| A duration that the member states | Not built: a member cannot know a good one. |
| Replay in order, at a fixed speed | Not built: it needs the oldest row's time in advance. |
| A period from the declared rate | Not built: the rate says nothing about the length of the history. |
| The rule's time scale | Chosen. It is public, and every window's length is proportional to it. |

Six members with 300,000 rows each, on standard seed 3 without drift, as a share of the true model's gain:

| Period | Labelled | Transactions and reports |
| --- | --- | --- |
| 60 s, as before | 0.48 | |
| The time scale, 600 s | 0.54 | 0.53 |

That misses the target of 0.6. Seed 0 meets it, with 0.65 and 0.62, where a pooled learner without noise
reaches 0.80. Longer periods were not measured. With 80,000 rows each, seed 3 gives 0.23.

Transactions and reports use the time scale of late labels even before the alliance has any.
Otherwise the first file could change the period of the second. Rows without a time keep the share
delay unless the producer calls them history, because a live feed would otherwise wait for days.

## What it exposed

The calibration divided the reported rate by the share of frauds that the label delay predicts, which is
0.001 in a new alliance. Reports from history have no delay, so its mean became 880 times too high, and
would have been published as the alliance aged. The trust limit now applies where evidence enters the
mean, not where the mean is published.

## Left

When history with reports ends, the reporting rate falls at once to that of the live rows. With 200 days
of history for five small members, scores were then half the fraud rate for about five days, and the share
fell from 0.83 to 0.58. A third intercept, or joining the files into labelled rows, might remove that.
