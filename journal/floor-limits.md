# What still takes a snapshot below the declared rate

**Reduced, not gone.** A model traced the family's runs that [earlier fixes](intercept-evidence.md) had left over 0.02 gain share below the
constant at the declared rate.

## Causes

1. **Noise in the rate.** Half of a change of 2.3 deviations was published, and every snapshot tests it anew. That is now 3, with a steeper
   curve (`test_change_of_two_deviations_is_barely_published`).
2. **A diluted mean.** The published intercept subtracts the weights' mean. Exposures are upper bounds, and those of a large field's empty
   values added up to as much as 36 times its rows. Values near that floor now count less, which cut the mean's error from 0.095 to about 0.07
   (`test_values_without_rows_do_not_dilute_the_mean_logit`).
3. **Idle periods**, [before](idle-start.md) and [after](reports-after-the-last-row.md) the rows. These were by far the largest.
4. **Lag.** A campaign or flood ends, or the rate swings with the day, faster than the sums show it. This remains.

## Measurements

Twelve members, exact sums, a right `base_rate`, 20 snapshots per run, and seeds from 300, which were not tuned on. Pairs are prompt labels; reports
after 20 s. A *frozen* alliance has no drift, floods or daily cycle.

| | Before | After |
| --- | --- | --- |
| Frozen family: runs of 40 below -0.02 | 3; 2 | 1; 1 |
| Their lowest | -0.06; -0.05 | -0.05; -0.02 |
| Family: runs of 140 below -0.02 | 34; 38 | 25; 30 |
| Their lowest | -0.75; -1.05 | -0.74; **-4.8** |
| Mean absolute log of the mean score over the fraud rate, second half: frozen | 0.078; 0.081 | 0.059; 0.058 |
| The same for 100 family seeds | 0.24; 0.26 | 0.26; 0.27 |
| `meshwell simulate --members 32`, seed 0, one run: gain share | 0.882 | 0.879 |

The -4.8 is seed 309, just after its fraud rate fell sevenfold. Over six noise seeds its lowest averages -1.5, against -0.9 before, or without the
second fix. On 100 other seeds, that fix alone takes the runs below the floor from 17 and 22 to 16 and 19.

## Why the lag has no full fix

Take two runs in which a large campaign has been learned. In one it ends now. Until new sums arrive, the two are the same to every member. The
learned weight is far below the floor in one. The only snapshot that is safe in both omits it, and so forgoes the campaign's gain for as long as it
lasts. The floor at every instant and the aim for gain share thus exclude each other. The expected failure is
`test_snapshot_is_no_worse_than_the_declared_rate_when_a_campaign_has_just_ended`.

That argument covers only the time until the sums could show the change. In the traces, several small fields had absorbed one flood, and kept it
for 30 to 70 cycles after its end. A filter with covariances between fields would recover sooner.

[One cause of long failures](campaign-ends.md) was found later.

## Failed attempts

None of these lowered the number of runs below the floor beyond its noise, on 40 to 80 seeds: 10 to 30 times the intercept's fixed share of a row's
norm; less shrinkage of the common error; 25 times the intercept's drift; and intercept windows up to an SNR of 2.5.

Three more are switches in `experiments/floor-limits/switches.patch`. On 49 seeds from 300:

| Attempt | Runs below the floor | Their lowest |
| --- | --- | --- |
| None | 11; 15 | -0.50; -1.01 |
| Campaigns are assumed to end five times as often | 9; 13 | -0.65; -0.92 |
| A window with a surprising excess does not lower its exposure | 11; 15 | -0.50; -1.01 |
| The reported rate's mean forgets within about one label delay (reports only) | 16 | -0.94 |

About 40 other estimators of the weights' mean were replayed on recorded states. None had a lower mean error on the family with both kinds of label.

## Evidence from the sums

The sums at the published model give its gain over the constant, so they could replace the guards. `experiments/common-errors/evidence_scale.py` regresses each
window's error on its weight, with a memory of 20 cycles, and scales the snapshot by the result. These are the runs of 80 below the floor in that
directory's surrogate: twelve members, seeds from 2000, which were not tuned on, and the family's own `base_rate`, which is wrong by up to ten times.

| Labels | Prompt | After 20 s | Declared as 10 s | As 40 s |
| --- | --- | --- | --- | --- |
| Before the fixes for [volume](uneven-volume.md) and [pulses](report-pulses.md) | 19 | 22 | 22 | 23 |
| After | 17 | 23 | 25 | 26 |
| With the evidence's scale | 17 | 21 | | |

Wrong guess: that the sums hold evidence which the rule ignores. The filter applies each window as it closes, so a guard on the same windows is no earlier. The traced runs had either
a campaign that had ended, or a level two or three times too low after a swing of the rate. A few frauds per cycle show neither in time.

A snapshot that gives up gain in advance does better. On seeds 1000 to 1039, with prompt labels and a right `base_rate`, 15 runs were below the floor (`hedged_snapshot.py`):

| Attempt | Runs | Mean final gain share |
| --- | --- | --- |
| None | 15 | 0.45 |
| Eight times the intercept's share of the norm, and twenty times its drift | 15 | 0.45 |
| Changes of the level below a factor of two are not published | 15 | 0.51 |
| A weight's part above 1 is published at 0.7 | 9 | 0.45 |
| All three, and campaigns that end five times as often | 9 | 0.45 |

The third was not kept. By calculation it loses 7% of the gain from a campaign of 3 logits, as the standard workload has, and that was not measured.
