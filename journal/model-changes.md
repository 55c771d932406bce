# A model that changes

A new field, a new code or another label delay needed a new alliance. That costs a second privacy cap, and all that was learned.

## Design

**No index ever changes its meaning.** Retry digests, the fingerprints of ids and the importer's history all cover a row's indexes. Another mapping would let a file count twice.
So a version only appends fields, and those digests cover the founding ones.

| Change | Choice | Rejected |
| --- | --- | --- |
| Codes | A refinement: an appended field on the same column, whose weights add to the old ones | Moving a value to an unused parameter. It needs an encoder that depends on the row's time, and a copy of a weight in each model at one instant. |
| Retirement | The gate withholds the field, and each update gives its values the one weight that keeps the mean odds. | Only making the column optional: rows without it scored 3.2 times their rate. |
| Before the start time | An appended field is withheld, and its weights are 0. | A rule on the row's time, which a waiting report does not have |
| Stored rows | A start pads the checkpoint and the log in memory. A segment's descriptor gets the padding, and readers add it. | Rewriting segments, which can be a terabyte |
| Switching | At the operator's restart | All learners restarting by themselves, within seconds of each other |
| Frames | A learner ignores columns beyond its own. | Translating per receiver: retransmissions would differ. Reserving columns in every alliance, which all would pay for. |
| Large fields | Refused from the size at which they would get groups | Freezing the groups, the merchant field and the priors at the founding |
| Quick and slow reports | They keep the founding delay. | Following the change: buffered reports and the decaying counts would mix two definitions, which biases the sums. |

## The missing value

The first design trained an appended field's missing value like any other. It had all the reports of earlier transactions, and few new transactions.
The table has eight simulated members with a label delay of 500 rounds, of which two lack the column. It gives the range of those two's mean score over their true rate, after the start, on tuning seeds 0 and 1.

| Design | Column sent 0.15 to 0.5 delays before the start | About three delays before |
| --- | --- | --- |
| The missing value trains | 0.97 to **4.7** | 0.97 to 1.5 |
| The gate draws a value for it, and its weight is the field's mean | 1.04 to 1.24 | 1.05 to 1.11 (seed 0) |

Sharing the true values before the start, to measure their frequencies earlier, learned faster: 0.26 against 0.18 gain share after 100 rounds. But with the short lead, one of two seeds scored 0.52 of its rate. So they stay withheld.

On fresh seeds, one run with the short lead still fell from a gain share of 0.14 to -0.02. Withholding the field for three label delays while its weights trained did not help (0.02).
Now a learner treats it as not started for that time. On seeds 12 to 14, no member with the column then fell behind those without it. But learning is slow:
900 rounds after that time, one seed had reached 0.32 and two were still at 0.13 and 0.14. The cause was not traced; windows that had grown long meanwhile are the likely one.

In the local model, the missing value took a part of the level, and live rows scored 22 to 28% higher after the restart. Values that it has not learned now get the mean weight of the newest rows,
and the same three seeds change by 0 to 2%.

A wrong guess: equal weights in the state do not make equal weights in the snapshot. While most members had not applied a retirement, their votes restored the old weights.
Equalizing inside `compute_snapshot` then fought with the retention of lost weights, and a restart broke P5. It is now the last step of `ServedModel.update_snapshot`.

## A corrected label delay

Eight members declared 10 s where the truth was 100 s, and scored 0.48 of their rate. Thirty rounds after the correction they scored 0.87, and without it 0.52.
A correction from 1,000 s to 100 s lowered the ratio from 0.91 to 0.79, and it was 1.02 after 530 rounds.

## Limits

The shared weights of an appended field stayed near 0 while at most half of eight members had it. With 28 of 32, some members still had none of its gain after 1,000 rounds.
The last intercept's windows close by its index, so members with different fields can close them in different cycles.
