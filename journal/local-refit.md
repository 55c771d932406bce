# Refitting the local model from a sample

## Problem

The filter of 0.3.0 ([local-model.md](local-model.md), at commit 75f0767) learned in one pass. The order
of a file changed it, 20,000 corrected labels gave a mean score of 0.9999, and retractions raised scores.
It validated its parts when a report arrived, so a week-old burst on a stolen card looked like foresight.
A 144-line prototype refitted from all rows in memory, with each row's past logits stored.

## Options

| Option | Verdict |
| --- | --- |
| A ring of past weight vectors for the blend | Not built. History that is loaded as two files has no past weights, so order would matter. |
| Replay the sample through the old filter | Not built. It would keep the filter's tuned constants. |
| Hold out the newest frauds, and replay the ratios in time | Chosen. The past and the full regressions are four lanes of one kernel. |
| The latest 4,096 frauds | Not built. At 1,500 rows/s they span 15 minutes, which have no controls a week later. Rates fall as 1/rank instead. |
| Slices of a refit on the event loop | Not built. The write queues already run tasks on threads, also in the simulator. |

## Steps

Loss over that of 0.3.0 on 16 synthetic streams (standard and uneven seed 3, family seeds 100 to 105; reports after
0 and 20 s), and over the prototype's on card histories (seed 100, reports after 7 days). No snapshot.

| Change, in order | Synthetic: mean, worst | Bursts | Terminals |
| --- | --- | --- | --- |
| First version; ratios expect the full regression's frauds | 1.012, 1.17 | 1.17 | |
| Ratios expect the past regression's | 1.064, 1.42 | 1.16 | 0.96 |
| Past in validation and full in scores, and a blend factor per large field | 0.999, 1.05 | 0.88 | 0.82 |
| A refit every 21 s instead of 3 s; only rare values follow new frauds | 1.012, 1.08 | | |
| All values follow and fade; 16,000 controls instead of 24,576 | 1.004, 1.07 | 0.89 | 0.80 |
| The same without the second replay of the ratios | 1.016, 1.15 | 0.88 | 0.81 |

The first version leaked: the full regression knows future frauds, so a *low* ratio predicted fraud, with a
coefficient of -5. Validation with a lag of 2% of its period took bursts without delay from 0.97 to 0.89.
On pure terminal fraud, the full regression's expected frauds gave 0.8 to 0.96 times the true rate, and a weight
per field up to 1.45. A fixed geometric mean is simpler: 0.86 to 1.15 at weights of 0.2 and 0.3.

With recorded snapshots (79 members of 7 alliances of 12, 1,500 rounds), 12 members were over 2% behind the better
of snapshot and alone. A wrong guess was that the blend's prior was to blame: the level was shrunk by observed over
expected frauds, which *raised* it at members without frauds. Shrinking the fitted level leaves 4, the worst by
4.1%; 0.3.0 has 3, by 4.9%. Nearly all have under 100 frauds.

Reports in nightly files gave 1.5 times the true rate, because their wait counted as delay. Half of the gap to
the previous file is now subtracted. A replay used share times as `reported_at`, which is now logged.

## Result, on seeds that were not tuned on

With a refit every 36 s: 1.017 of 0.3.0's loss (standard, uneven, family 0 to 5; the worst 1.073) and 1.006 of the
prototype's, which refits every 3 s. On seven card histories, 0.69 to 1.006 of the prototype's.
No public data was used. A feed of labelled rows shows its lag only once it has run for that long.

## Cost

Thread CPU time per 300 rows, in one process on a loaded machine. The filter took 0.08 to 0.15 ms. A batch now takes
0.03 ms, and refits of 9 ms add 0.05 ms, or 0.19 ms in the first 500 rounds. A refit briefly allocates 8 MB.
The state is 1.25 MB, against 0.64 MB for labelled rows; with reports the filter also stored up to 32,768 rows.
24,576 controls gained 0.3% for 1.8 MB and 1.4 times the CPU.

## A moving snapshot

Scores first added the fitted correction to the *current* snapshot. In the simulator (family seed 5, 12 members)
the snapshot then learned a campaign that the correction already had, and one member was 53% behind training alone.
The worst member was 10% behind with the snapshot fixed at the refit, and 4% with only a refit at a squared change of 0.1
instead of 1. The product fixes it and refits at 0.25: 7%. A refit every 16 rounds gave 2%, at ten times the cost.
Open: over seeds 0 and 2 to 5, 9 of 55 members are more than 2% behind, mostly against a fresh fit alone.
Waiting one round per 1,000 fitted rows, instead of 300, took the worst of five members (seed 3, 900 rounds) from 1.1%
to 0.5% behind. It adds refits in the first 200,000 rows, which the figures above do not include.

## A filter between refits

A review replayed recorded snapshots for 88 members (family seeds 3 to 5 and 100 to 104, prompt labels). Most of the
excess over the better of snapshot and alone was the age of the fit: more sweeps and less shrinkage changed nothing.

| Variant | Over 2% behind | Worst | Refits in 1,500 rounds |
| --- | --- | --- | --- |
| Refits only | 12 | 4.9% | 45 |
| A refit every 16 rounds | 4 | 3.6% | 77 |
| Rarer refits | 22 | 11.1% | 15 |
| Those, and a diagonal Kalman filter with variance 0.05 | 10 | 4.6% | 15 |
| Variance 0.3 for large fields | 2 | 3.5% | 15 |
| Also following half of the snapshot's changes | 2 | 2.5% | 15 |
| No early refits, and half the ratios' live response | 2 | 2.3% | 7 |
| The product: in a slow feed, a fraud brings the next refit forward | 2 | 2.2% | 16 |
| The same with the first refit after 48,000 rows instead of 12,000 | 3 | 3.6% | 16 |

Reporting seed 0, whose members have under 30 frauds, prompted the rule for slow feeds: 4 of its 11 members were over 2% behind
(the worst 8.1%), and now 2 (6.5%). Refits only, at 55 per member, gave 1 (2.2%).

Halving that response gained 0.3% on the standard workload, where the filter and the ratios counted a fraud twice.
Mixing the fit with the snapshot, by F / (F + 4) for F frauds, took one member of the uneven workload from 5.1% to under 2%,
but the family's worst from 2.5% to 7.3%, since small alliances have poor snapshots. It was left out. The mean score is
within 20% of the rate for 66 of these members, and the snapshot's for 31. Transactions and reports are not filtered:
a nightly file would make the level fall all day. They keep the frequent early refits.

Thread CPU time per 300 labelled rows, alternating with 0.3.0 three times on a loaded machine: 0.19 to 0.26 ms against
0.16 to 0.19 ms in the first 500 rounds (3 refits instead of 10), and 0.10 to 0.16 ms against 0.09 to 0.14 ms later.

## Other findings of the review

- Scores followed the reported rate, so partial reporting lowered them. Partial reports cannot be told from less fraud,
  so the floor of 0.3.0 is back, except under an untrained snapshot.
- A resent label 0 overrode a later report. A row now remembers its last label, and only a changed label overrides.
- Rows that no regression could use changed no score. A term of 0.005 times each parameter's lifetime log ratio covers them.

## Cost, again

In real learners at 1,500 rows/s (rounds 200 to 600, a loaded machine) the model took 340 us per round, against 180 in 0.3.0.

| Change | Gain by itself |
| --- | --- |
| Up to 16 small batches wait for a read, and share the cache misses | With the next row: 85 to 39 and 108 to 66 us per batch, in two runs with a flushed cache |
| Legitimate rows share one step of the filter per 0.03 expected frauds | The warm kernel, 26 to 14 us; the mean loss changed by 0.01% |
| New rows are sampled at the current rate, not the last refit's; an unstable sort | Merges in rounds 500 to 1,000: 75 to 31 us |
| A filtered feed refits after 400 rounds instead of 200 | Half of the refits; no change in the mean loss |
| A task merges new rows at 2 MB | Held between refits: 4.8 to 2.9 MB. It costs about 40 us per round while the model is young. |
| The snapshot's change is measured on 16 rows' worth of parameters | 8 to 4 us; 256 rows gave the same losses |
| Counting four indexes at a time | None; removed |
| The first refit after 30,000 rows instead of 12,000 | One refit less, for 0.04% of loss; left out |

A profile of 24 learners then gave 250 us of 5,300, where the first had 340 of 4,600. The aim of 120 us is missed. What is left is page faults in
merges and refits, whose temporary arrays reach 7 MB, and about 100 us per batch of cold code. A native merge was not built.

The extra merges broke the limit of 10% between two orders of the same rows, which had held only narrowly. Ranks were estimated
from all sampled rows, so they depended on earlier merges, and 50 to 80 rows of a sample differed. Counting only
rows that every order keeps leaves at most 2, and took the largest difference of a logit from 0.074 to 0.024 (six seeds).

## Priors of the blend

A terminal scored 0.14 after four frauds, because the ratios' prior allowed no large coefficient. The family's column is the
mean loss over the true model's, for 100 members of seeds 100 to 108 with prompt labels and recorded snapshots.

| Prior | Terminal | Family | Under floods, reports after 20 s (seeds 9, 10): loss over the snapshot's |
| --- | --- | --- | --- |
| Gaussian | 0.14 | 1.2444 | 0.953 |
| A wider Gaussian for the ratios | 0.46 to 0.51 at precision 3 | 1.2498 at precision 2 | |
| Cauchy for every coefficient | 0.62 | 1.2447 | 0.968: a flood's frauds count as independent, and coefficients reached 3.7 |
| Cauchy for the ratios only (chosen) | Above 0.5 | 1.2449 | 0.954 |

Those floods showed a bug in the floor for unreported fraud. A snapshot that still expected a flood had a high level on the newest
rows, so the floor raised every score: in a test, to 12 times the rate. It now also requires missing reports (0.954 to 0.950).
Without any floor, 2 of the 100 members were over 2% behind with late reports, instead of 7. It stays, since partial reporting needs it.
More refits for slow feeds, four times the sweeps, and more shrinkage of the recent level each changed that count by about one.

## Against the prototype

Loss over the prototype's, on our own generators after the descriptions of two public simulators (`tests/importer/simulated_*.py`),
with reports after 7 days and seed 1. No public data was used.

| Stream | Replay | `meshwell backtest`, pooled | A real learner, with daily files |
| --- | --- | --- | --- |
| Stolen cards: amount, category, hour (the last two columns also have the merchant) | 1.00 | 1.00 | 1.00 |
| The same with merchant, city, state and job | 0.79 | | |
| Terminals | 0.94 | 0.88 | 0.89 |
| The same with a card-relative amount | 0.95 | | |

The last two columns are from shorter files, while every coefficient had a Cauchy prior. The backtest's test period differs by a few hours.

With the snapshot of 8 members, the last two streams were 0.7% and 2.7% behind training alone (seed 100), and 0.0% and 0.2% with the
snapshot's terminal weights set to zero. The snapshot has already learned the validation period's frauds, so the blend overrates it.
Ratios from the regression alone, and a blend factor on the snapshot's large fields, gained nothing. A remedy needs past snapshots.

## On seeds that were not tuned on

Of 74 members (family seeds 0 and 14 to 19), 72 are within 2% with prompt labels and 61 with reports after 20 s. Before these
changes they were 73 and 59, and the worst with reports was 17.5% behind instead of 10.9%. For reports, the snapshots were
recorded with prompt labels and replayed 20 s late.

## Card-relative features

`python -m benchmarks.local_card_features` at commit `9093956`, with reports after 7 days:

| The local model's fields | Log loss | Average precision |
| --- | --- | --- |
| The terminal, and `amount` with edges at 200 and 500 | 0.0274 | 0.50 |
| Also an edge at 220 | 0.0257 | 0.60 |
| Also `amount_ratio` | 0.0217 | 0.68 |

## Floods, and snapshots that were trained on late reports

The 61 of 74 above flattered the model, because those snapshots had prompt labels. `experiments/local-refit` records real
ones: 27 alliances of 12 members and 8 of 100 for tuning (seeds from 100), with at most 12 members measured in each.
Each cell has the members over 2% behind with reports after 20 s, and the mean loss over the true model's.

| Variant | 304 in small alliances | 85 in large ones |
| --- | --- | --- |
| Before | 28; 1.266 | 22; 1.353 |
| Only a fresh fit for every score | 15; 1.259 | |
| Only without the floor for unreported fraud | 26; 1.250 | |
| Only a floor of 0.9 from the geometric mean | 25; 1.263 | |
| That, and the blend starts from its prior | 25; 1.263 | |
| That, and scores follow half of the snapshot's changes | 24; 1.261 | |
| That, and training alone is blended with the corrected snapshot | 22; 1.251 | |
| That, and refits wait by frauds instead of rows (39% fewer) | 23; 1.252 | |
| Similar, with floods counted as 20 frauds and training alone at 0.4 or more | 25; 1.252 | 18; 1.324 |
| Chosen | 31; 1.259 | 23; 1.336 |

The product counts floods as 20 frauds, follows the snapshot, waits by frauds, starts the blend from its prior, and bounds its
coefficients from below: a ratio's had reached -5. After a flood of 1,000 rows, other merchants' rows that shared one value
with it had scored up to 240 times their rate, and now 1.1 to 2.0 times. Terminals with reports after 7 days lose 3%.
The blend with the corrected snapshot was left out: it moved the scores of a stored sample by over 10%, and more
weight on training alone cost over 1% against an exact snapshot at 300 rows. A stronger live response to reports, more shrinkage of the
recent level and a longer validation period gained nothing.

On reporting seeds (0 to 19 with 12 members, 0 to 3 with 100), 52 of 256 members were over 2% behind, and now 48; the mean went from
1.212 to 1.205, with 36% fewer refits. With prompt labels it was 8 and is 9, at the same mean. **The aim of 1% is far off.**
The causes left are the age of a fit, which the baseline lacks; the floor, which cannot tell a snapshot that is too high from
partial reporting; and probably that the snapshot has seen the validation rows.

A test run once warned of an overflow in the blend's Hessian. It was not seen again, also with BLAS buffers full of large
values. The snapshot was the only input without a bound, and weights of 1e20 broke a fit, so a fit now clips them.

The writer of `tests/formats/v3-striped` scores 0.0082 for a nominal rate of 0.01. Its 2,217 labelled "chip" rows
have only 13 frauds (0.0059), and the 577 with the probe's amount have 6 (0.0104). The score lies between them: it is sampling error.
