# A value that is always fraud scored too low

**Found by** `benchmarks.card_history`, where large amounts are always fraud and scored 0.69. [local-replay.md](local-replay.md) has seven earlier attempts.

**Cause.** A sampled control stands for dozens of rows, so the sample can hardly tell a rate of 70% from 100%, and the blend shrinks every weight.

**Fix.** The exact row counts can tell. A value with over 20 frauds, in over a quarter of its rows, is raised to that rate, or to the rate of its recent rows if that is lower.
Frauds of a flood or burst count only for its source. Five legitimate rows after the last fraud end the rule, so a cleared terminal still falls.

| On tuning seeds 100 and 101 | Score of such rows | Average precision |
| --- | --- | --- |
| Before | 0.69, 0.66 | 0.362, 0.309 |
| Heavy tails for small fields too | 0.71, 0.69 | 0.367, 0.316 |
| The exact counts | 0.88, 0.88 | 0.376, 0.321 |

Release 0.5.0 was about 0.035 ahead, so this recovers about two fifths. A terminal that was legitimate for most of the history is not covered, since the counts are for all time.

**Test.** `tests/local_model/test_certain_values.py`.

**Its cost at a high fraud rate.** The first version searched the sample once per value. At a rate of 0.5 most values qualify, and a study's test went from 103 s to over 600 s.
One pass now groups the rows by value.
