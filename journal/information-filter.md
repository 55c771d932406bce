# The information filter

0.2.0's steps were a tuned function of each member's own counts. They failed with little data, in the
first minute, in islands and after a backlog, and every frame carried every weight.

## Method

A 600-member simulation takes over an hour of CPU. `experiments/information-filter/surrogate.py` runs
the product's filter on exact sums of thinned, cached rows in about 15 s. Constants came from CMA-ES
(`tune.py`) on standard and uneven seeds 3 to 6 and family seeds 100 to 111. Figures here are from
those seeds. Repeats differ by about 0.003 on the standard mean, and by 0.02 on the others. Seed 4
alone gives either 0.927 or 0.944, depending on the noise; why was not found.

## What each part gains

Each row removes one part, without retuning. Means of three noise seeds, by `tune.py compare`, at
commit 95da56c.

| Without | Standard | Round 273 | Epsilon 1 | Delay 20 s | Family | Uneven | 32 members |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 0.955 | 0.848 | 0.864 | 0.920 | 0.688 | 0.744 | 0.894 |
| Campaigns in the prior | 0.944 | 0.821 | 0.860 | 0.915 | 0.607 | 0.715 | 0.885 |
| Any heavy tail | 0.931 | 0.794 | 0.861 | 0.911 | 0.594 | 0.714 | 0.888 |
| Budgets by variance | 0.947 | 0.810 | 0.856 | 0.912 | 0.673 | 0.739 | 0.883 |
| Windows by variance and exposure | 0.859 | 0.615 | 0.812 | 0.810 | 0.501 | 0.718 | 0.851 |
| Shrinking a member's noised counts | 0.952 | 0.845 | 0.866 | 0.921 | 0.671 | 0.736 | 0.901 |
| Step limits by field size | 0.955 | 0.817 | 0.866 | 0.921 | 0.669 | 0.736 | 0.898 |
| Short windows in a young alliance | 0.953 | 0.795 | 0.867 | 0.920 | 0.671 | 0.735 | 0.898 |
| Centering each field's steps (since removed) | 0.955 | 0.850 | 0.866 | 0.922 | 0.678 | 0.735 | 0.899 |

Built, and removed for gaining at most 0.003 on the standard workload: giving the intercept the fields'
mean step; an empirical mean per field; extrapolating a weight's trend by the label delay; distrusting
all windows while the intercept's variance is high. The third search for constants found nothing
that the second had not.

## The limit

`experiments/update-rule/headroom.py 0` bounds any method with this noise at 0.985, and 0.961 at
epsilon 1. That assumes that campaigns are learned at once. With almost no noise (z = 0.02) and the
same constants, the filter gets only 0.968 and 0.970 on standard seeds 3 and 4, and 0.93 and 0.90 on
uneven. So at full volume most of the remaining loss is not noise. The likely causes are the wait for
a window's end and collinear fields; they were not separated. With little data it is noise.

## The sparse exchange

Aligned windows make the exchange sparse by construction: about 400 sums per cycle, the same at every
member. Subtracting a fifth of the earlier value keeps a value from returning to its sender, and seven
steps then reach 600 members. `largest_changes.py` compares that with sending the largest changes, at
equal bytes. The figure is the error's variance relative to the sum's own noise:

| Frames late or lost | Schedule, after one cycle | Largest changes, after one; three |
| --- | --- | --- |
| None | 0.006 | 21; 9 |
| 1% | 0.013 | 21; 9 |
| 10% | 0.089 | 21; 9 |

The sums are mostly noise, so no change is much larger than the others, and there is nothing to
select. The comparison is on the averaging alone; largest changes were not built into a learner.

## Wrong guesses

- **A tight curvature clip.** Where several weights of a row are high, the clipped curvature is far
  too small, and Newton steps diverged to gain shares of -10,000. The score now bounds the curvature
  from below. At two deviations that bound was itself a bias against every rare weight; it is at four.
- **Probes centered by subtraction.** The 14% codes rounded the centering away, so 600 members
  assumed 2.2 times the true variance. Only the full-size run showed it.
- **A Gaussian prior on the intercept.** With a right `base_rate`, three members scored -0.49 at round
  25. A high variance now means a small chance of a large error, and the declared rate is published
  until about 2.5 deviations refute it. The first version of that returned to the declared rate
  whenever the alliance was idle.
- **Counts per unit of exposure.** After a `base_rate` 100 times too high, exposure fell, so members'
  weights fell, so exposure fell. The snapshot was still at -0.59 at round 200. With counts per unit of
  budget it reaches the base rate at about round 100.
- **Following the reporting rate.** The intercept lags office hours and a new alliance's first
  reports, and the other weights absorbed the difference. With 32 members, a 20 s delay, and reports
  in only 20 s of each 60, the end was 0.61 and the lowest -1.26. Removing the intercept's error from
  each window in hindsight gives 0.73 and -0.33, against 0.88 with steady reports. The lowest is in the
  first night, which there is twice the declared delay.
- **Constants by field size alone.** On a file with two small fields and one strong effect, steps of
  0.31 left the snapshot worse than the base rate. Priors now widen with fewer fields. Wider step limits
  too let one of 12 members move a weight by 4 logits, and were removed again. The wider prior raises
  that member's shift of a rare weight from 0.43 to 1.4, so the test of the 0.5 bound now fixes the
  default specification's priors.
- **Rows measured by their curvature.** A rare amount whose rows are all fraud has almost no curvature
  and no count, so its score was ignored: average precision 0.02 on a terminal data set. Counting a
  significant score as rows gives 0.25. At 3 deviations noise moved busy weights, and at 4 the gain was gone.
- **Correcting the lag by the learner's own step.** Sums are a cycle old, so they are corrected for the
  step taken since. But they do not show one learner's deviation from the others, which therefore
  oscillated and grew wherever the gain exceeded one half. The surrogate has one state and could not
  show it. A reporting run did: family seed 10 fell to -395, with a disagreement of 3.8 by round 283.
  With merged weights in the correction, that is 0.04.
- **Float32 for the calibration.** At the default horizon its age and mean would have stopped
  changing after about a month. No ten-minute run could show that.

## The release's runs

Most figures in docs/concepts/accuracy.md are from af6a061, before the lag correction was fixed. There, real
processes gave 0.943, 0.935 and 0.887 on standard seeds 0 to 2, and 0.936 on seed 0 on one machine. Seed 2,
and two of three runs with a delay of 200 s, ended with a disagreement of 0.18 to 0.31 without any fault.
After the fix (e5d3c33) the standard seeds gave 0.935, 0.939 and 0.913 with no violation, on hosts that
were more overloaded, and family seed 16 rose from 0.754 to 0.898, and seed 10
from -15.1 to 0.921. Whether the fix or the load lowered
seed 0 is unknown. The fix came from a reporting seed, but has no constant. A later run at epsilon 1 shared
its machine with other work, admitted only 69% of its rows, and gave 0.838.

Timed alternately with 1,000 learners for 600 rounds, 0.2.0 took 2.41, 2.35 and 2.85 ms of CPU per round,
and af6a061 4.12, 4.09 and 3.81 ms, which saturated the 32 cores.

Of 10,000 random seeds at af6a061, none broke P1 or P2, and 41 failed otherwise. 17 needed more than 150
rounds to agree, but fewer than 500. In 15, a learner took the less trained model of most of its neighbors,
or a merge undid a step; the nine examined moved by at most 0.12 RMS logits. promise-check.md has the rest.

## Left

- With 8 members, the first steps make the snapshot slightly worse than the base rate on 6 seeds of
  12, by at most 0.027 of the true model's gain, between rounds 30 and 100. Longer first windows only
  moved it (-0.042). The test's tolerance of 0.002 therefore holds there for the mean over seeds, and
  for each run from round 200.
- If every member reports 70% of its fraud, scores estimate the reported rate: calibration 0.67. If
  all reports stop, the published rate decays, and the gain share was negative after 1,200 rounds at a
  horizon of 3,000. A quarter of the members reporting nothing costs 0.03.
- A member whose true fraud rate is under a third of the model's is withheld like one that does not report.
- Priors and drift were constants; field-priors.md estimates them.
