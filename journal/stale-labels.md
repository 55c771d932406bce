# Labels that are stale when they arrive

`credit-union` replaces its weights every three days, and a report is shared after 12. The snapshot was up to
1.5 gain share below the constant at the declared rate, where the floor is 0.02.

## Method

Unless stated, figures are from the filter on exact sums of the members' limited releases, with thinned
transactions: 90 days of ten members, or the family at 16 members with scaled noise. Their unit is 0.8 of the
true model's gain. A repeat differs by about 0.02. Seed 0 was among the production streams examined.

## The measure

The slope of the weights on their copy of one delay earlier, weighted by rows, from day 34:

| Weights last | Slope | Best scale in hindsight |
| --- | --- | --- |
| 3 days | 0.37 to 0.79 | About 0.15 |
| 9 days | 0.24 to 0.85 | About 0.1 |
| 30 days | 0.68 to 1.06 | 0.3 to 0.9 |
| 90 days | 0.82 to 1.14 | 0.7 to 1.0 |

Wrong guess: that the slope is the scale. Delays overlap and the filter has a memory, so weights without any
persistence have a slope of 0.6, at every alliance size tried. Half the lag separated the cases less. Weights by
variance, or common parameters alone, separated them no better. The scale rose from 0 at 0.76 ([now 0.8](report-pulses.md)) to 1 at 0.95. An
end at 1.0 lost 0.035 with slow drift, and one at 0.88 gained nothing.

No evidence exists before two delays have passed, and the floor was already broken on day 14. What has been
learned since the copy therefore counts with the persistence that `drift_horizon` declares, which by default
is none. The price: with slow drift the snapshot is constant until day 30 to 36, where it had 0.3 to 0.6 on day 18.

The scale replaced the mean volume in the shared state, so a joiner gets it and no format changed. A scale of exactly 0
repeated the first snapshot, which P5's checker rightly cannot tell from a rollback. It is at least 0.001.

Wrong guess: that a low slope is evidence under any horizon. With a delay of 2 s, about 8% of the random fault runs
withdrew a trained model. The slope is now at least the declared one, and 60 new runs had no violation.

## Small alliances

The sample's backtest broke P5 without a fault. Wrong guess: a noisy slope. The scale applied only while the reports'
intercept was the better known one. With 20,000 rows both variances fall by noise alone, to logs of about -2.7, and their
difference moves between -1.4 and 0.4. The scale therefore jumped between 1 and 0.001 a dozen times.

Hysteresis of 0.2 on both sides still broke P5, and a wider one would leave a small alliance with prompt labels on the
reports' intercept. Now, once labels have been late, the scale applies until the labelled intercept's log variance is below -4.

## The rate

| Published rate | Family at a delay of 200 s: mean; lowest against the declared rate |
| --- | --- |
| A limit around the declared rate that widens with age | -0.37; -0.42 |
| The rate nearest the declared one that a delay of twice the declared one allows | 0.08; -1.06 |
| The change times the reported share | 0.12; -0.18 |
| The change times the share squared (chosen) | 0.06; -0.06 |
| The change times the share cubed | -0.02; -0.06 |

The second row stays at the declared rate for a whole delay. The estimate of the mean logit, which is wrong by up to
0.3, then raises scores that are already too high. The chosen rule removed the trust limit and its constant.
The mean and the following of small deviations stay.

| Lowest against the declared rate | Before | After |
| --- | --- | --- |
| Weights last 3 days, six streams | -0.37 to -1.29 | -0.006 or better |
| 9 days, three streams | -0.99 to -1.43 | 0.00, -0.11, -0.17 |
| 30 days, three streams | -0.04 to -0.74 | 0.00, -0.04, -0.20 |
| Family seeds 100 to 111 at 20 s | -0.032 | -0.012 |
| The same at 200 s | -0.41 | -0.059 and -0.021 at one sample each; the others -0.003 |

The standard workload is unchanged: 1.031 with prompt labels, and 1.005 and 1.006 at 20 s, over eight runs each.

## The rate after one and a half delays

With eight members, a delay of 200 s and seed 3, the mean score at round 1,500 fell below 0.8 of the fraud rate: 0.84 before
ea5b343, 0.81 at it, 0.79 at 920a624, 0.78 at 5d2dcac and 0.75 later. No single change caused it. The declared rate
gives 0.78 there, because the fraud rate rises after most reported transactions.

The trained intercept followed the expected rise of the reports only while it was below them at the declared rate, so
it lagged whenever it was above. It now follows until it leads them by a factor of 2, the only value tried.

| Mean score over the fraud rate, by seed | 3 | 101 | 102 | 103 | 104 | 105 | Mean absolute log |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.75 | 0.81 | 0.75 | 1.01 | 0.77 | 1.10 | 0.19 |
| A lead of 2 (chosen) | 0.83 | 0.75 | 0.77 | 1.03 | 0.78 | 0.97 | 0.17 |

The gain is within the noise of six runs, and half of the seeds stay below 0.8. Reverting 920a624 gave 0.83 on seed 3, the
only one run, and would lose the next section's gain. Applied to the final states from before, the limit that widens with age gave 0.79 on
seed 3, the exact mean share without following deviations 0.79, and the same without shrinking the change 0.80.

## Labels that turn out to be late

A small alliance served weights for two cycles before its labels were known to be late. The rise of the scale over the first 32 cycles then
lowered it from 1 to 0.06, which broke P5 (random seed 60307). That rise now applies only to weights that are still mostly noise.
The simulator counted every fall of the scale as learned, also one from a cycle number that went back. It now requires a measured slope.
That exception let a false state at a late cold start reach a gain share of -3.23: it raised the labelled intercept's variance, which selected the reports' untrained intercept.
The exception now requires reports (-1.7). Capping that log variance at 0 in `intercept_index` also gave -1.7, and was not kept because it changes training with prompt labels.

## A base rate 100 times too high

The other weights' errors were given a variance in proportion to the rate, not to its square, so a window without
any fraud lowered the intercept by only 0.35. Eight members reach -0.03 at about round 112 now, against 140 before
and 84 in 0.3.0. Discarding the open windows at each such step doubled the gain at round 300, but was slower until
round 100, and was not kept.

## Tried without a gain

- Slow drift, four seeds, from 0.534: windows of half or twice the length, faster decay, shorter campaigns, even
  allocations and larger steps gave 0.524 to 0.538. Half the prior variance gave 0.555, but is not specific to late labels.
- History, seeds 3 to 5, from 0.565: no assumed drift gave 0.578, and with it half the period 0.593. Allocations, clips,
  step limits and members' weights gave at most 0.594, and seed 3 at most 0.577. A tenth of the noise gives 0.72.

## Left

A change of the drift's speed is noticed one delay late. One scale serves all fields, although campaigns go stale
sooner than the rest.
