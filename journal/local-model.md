# The local model

Replaced in the release after 0.3.0: see [local-refit.md](local-refit.md).

## Problem

The local model must stay within 0.005 of the better of the snapshot and training alone, on a
member's own rows, also after an hour's isolation. The first version was one Kalman filter on a
correction to the snapshot, with a small variance while connected and a large one while isolated.
It assumed that a connected snapshot is good. In a backtest with 10 members it was not, and the local
model lost to training alone (log loss 0.02013 against 0.01990). After an hour, a frozen snapshot is
also an unrelated offset on every rare merchant, which a correction has to learn away row by row.

## Options

| Option | Verdict |
| --- | --- |
| Choose the correction's variance from the roster | Not built. It would depend on declared values being true, and does not fix the frozen offset. |
| Blend a standalone model with the snapshot per parameter | Not built. Overlapping fields split a logit differently in the two models. |
| Blend logits, with weights learned from each row before training on it | Chosen. It needs no notion of being connected. It doubles the state, to 320 kB. |

## Tuning

Simulation, seed 3, snapshots recorded from 600 members. Gain relative to the better of the snapshot
and training alone:

| Variances (correction, standalone); weight reversion | Connected, worst of 3 members | Isolated 5 min, largest member | Isolated 1 h, worst of 3 |
| --- | --- | --- | --- |
| 0.003, 0.08; 0.1 | 0.999 | 0.960 | 0.957 |
| 0.003, 0.15; 0.1 | 0.999 | 0.980 | 1.004 |
| 0.003, 0.15; 0.5 | 0.998 | 0.984 | 1.000 |
| 0.006, 0.22; 0.3 | 0.998 | 0.992 | 1.021 |
| 0.015, 0.22; 0.3 | 0.998 | 0.995 | 1.021 |
| 0.006, 0.30; 0.3 | 0.998 | 0.996 | 1.029 |

Release 0.2.0 used 0.01, 0.3 and 0.3. The hardest case was not the hour but the first minutes, while
the snapshot goes stale and the weights move. Faster weights cost the smallest member about 0.001
while connected.

## Release 0.3.0: jumps, fitted priors and fraud reports

0.2.0's local model was worse than the snapshot at 218 of 1,000 members, and missed compromised
terminals. The records of the first experiments were lost, so each part was measured again by removing it.

The tuning set is 147 members of 19 family seeds from 100 to 130, replayed against recorded snapshots
of 12 or 20 members. Figures are mean changes in loss. "With a snapshot" is against the better of the
snapshot and SGD at each member's best of four rates, and "alone" is against that SGD.

| Variant | With a snapshot | Alone | Members over 1% above the better of snapshot and alone |
| --- | --- | --- | --- |
| The product | -1.80% | -1.72% | 3 |
| Constants before this tuning, with the two bugs below | -1.59% | -1.28% | 7 |
| No jumps | -0.95% | -0.76% | 7 |
| No forgetting when the snapshot moves | -1.65% | -1.72% | 6 |
| No fitted prior per field | -1.75% | -1.59% | 2 |
| Jumps at common values are not moved into the mean | -1.80% | -1.72% | 3 |
| No switch to a clearly better part | -1.81% | -1.72% | 2 |

The last two gain nothing here. Without the first of them, the test with strong effects ended 11% above
the true loss instead of 3%. The switch is meant for an unrelated snapshot, which this set lacks; its
gain there was not measured again.

The largest single gain came from faster drift (a unit of 1,000 frauds instead of 3,000; the product
has 800): ended campaigns were remembered too long. The hint came from family seed 0, a reporting seed,
where River won by 2.7% and still wins by 0.8%. An evolution strategy over 16 constants (144 trials)
did not improve on its starting point.

Most remaining misses are in alliances whose members have seen a few dozen frauds. With 36 frauds, 1%
of the summed loss is about 2 nats, which is too little evidence to choose the better part reliably.

### Two bugs that the search exposed

- A few trials had one member at 2 to 8 times the loss. A jump at a common value was moved into the
  mean, the field's prior was refitted to that mean, and the refit scaled the mean as if the old prior
  had shrunk it: up to 33 logits too high in the test that now covers it. Forbidding growth cost 0.05
  and 0.11 points in the first two columns, so the change of a mean is limited instead.
- Drift was applied after a chunk, so a chunk with 900 frauds erased most of what it had taught. With a
  base rate wrong by 100 times, the mean score over the fraud rate was 0.25 to 1.39 on ten seeds. Drift
  before the chunk gives 0.72 to 1.20, and with chunks of 1,024 rows instead of 3,072, 0.86 to 1.11.

### Cost

Thread CPU time in training per 300 rows, in `meshwell bench --members 32` on a loaded machine, after
round 100:

| Variant | Time |
| --- | --- |
| Training on each batch | 390 and 372 us |
| A queue, trained before a read or a new snapshot | 126 us; after the tuning 173 and 199 us |
| The queue, with transactions and fraud reports | 603 us; with one pass per cycle 594 us |

372, 173 and 603 ran side by side. The queue's price is that chunk boundaries depend on reads, so a
replay after a restart can give slightly different scores. With fraud reports, a warm profile has 40% in
thinning the sample and 35% in drawing controls, and the learner's PSS is 2.7 to 4.5 MB higher.

### Open: calibration from reports

Controls are weighted to the snapshot's fraud rate unless the member reports more. That is right under
late or partial reporting, and wrong for a member with less fraud than the snapshot expects: on family
seed 5 the median score was 1.45 times the true rate (snapshot 1.53, labelled rows 0.95). A declared
completeness of reporting could separate the two cases. It is untried.
