# The default settings over 90 days

Every earlier figure had a horizon of 3,000 rounds. The defaults have 432,000, or 5 million with late labels.

## The study

`meshwell study production` has rounds of 346 s, so the label delay of 12 days is 3,000 rounds. Outages
are harsher than in real use: a crash skips up to 2.8 hours of rows and loses up to 58 hours of open windows.
The members have a tenth of `credit-union`'s rates, so that a run takes minutes.

`credit-union` replaces all of its weights every three days, and a report is shared after 12. No learner
can use those labels, so the study also has that workload at a thirtieth of its drift.

Ten members, seed 0. Gain share is the worst member's over days 60 to 90, against a pooled model with prompt labels:

| Weights last | Model | Gain share | Lowest against the declared rate | Calibration |
| --- | --- | --- | --- | --- |
| 90 days | Median member alone | 0.368 | -0.63 | 0.17 to 1.18 |
| 90 days | Snapshot | 0.329 | -0.015 | 0.61 to 1.17 |
| 90 days | Snapshot with outages | 0.315 | 0.009 | 0.68 to 1.15 |
| 3 days | Median member alone | -0.29 | -2.1 | 0.10 to 4.3 |
| 3 days | Snapshot | -0.40 | -1.5 | 0.17 to 3.4 |

Calibration within 20% is missed. With the fast drift the floor is too: the rule does not notice that what it
learns is already stale.

## Wrong guess: long rounds are representative

They hide everything that depends on the number of cycles. `experiments/production-settings/short_rounds.py`
runs the filter alone with rounds of seconds. The table is from its prototype: five members, seed 4, rounds
of 10 s, days 1 to 12. Each row adds one change.

| | Lowest share of the true model's gain | Lowest calibration |
| --- | --- | --- |
| Rounds of 346 s, for comparison | 0.00 | 0.85 |
| The rule with only the calibration's changes | -0.21 | 0.52 |
| The intercept's longest window follows the time scale | -0.44 | 0.30 |
| Drift takes at least the label delay, also in a young alliance | -0.02 | 0.75 |
| The intercept of reports starts at a tenth of the declared rate | -0.01 | 0.82 |

- The time scale is the alliance's age, from 600 s on. Until day 12 that adds up to seven time scales of
  assumed drift without one report. Variances grew eightfold, and the steps followed the noise.
- The intercept started at the declared rate, while no report had arrived. A small alliance cannot see that
  in the intercept's small budget, so the fields absorbed it. A start at a quarter gave 0.73. Starting low
  whatever the delay halved the gain at a delay of 2 s, so the start follows the expected share.
- The intercept's window was at most 64 cycles: 90 s, with under one fraud in a small alliance. The change
  lost by itself, and its gain beside the others was not measured. It stays because no other window
  depends on the round interval, and the study otherwise says nothing about 200 ms.
- Also tried: the full time scale from the start (-0.00; 0.75), which would spread the founders' history over
  12 days, and a budget of 0.15 for the intercept, which gained nothing.

## One mechanism for the intercept

Candidates were replayed on recorded intercepts. The figure is the loss of the true model's gain against
the best constant shift, over the last third of a run:

| Published rate | Delay 20 s; 200 s, 600 members | Office hours | Delay declared at half |
| --- | --- | --- | --- |
| 0.3.0 | 0.003; 0.018 | 0.008 | 0.014 |
| The rate nearest the declared one, between the reported rate and that over the expected share | 0.002; 0.068 | 0.010 | 0.009 |
| The same, without following the trained intercept | 0.009; 0.090 | 0.010 | 0.029 |
| 0.3.0 with the limit at the input, a third of the age and half the time scale as memory | 0.001; 0.014 | 0.015 | 0.006 |

No intercept can gain more than 0.02, and the simpler rule loses more, so the mechanisms stay. The last row
ships with the whole time scale as memory, which halves the ripple from weekends.

## Left

A fraud rate that moves by more than 20% within one label delay is missed by as much. In these workloads,
campaigns move it by up to 70% in 20 days.
