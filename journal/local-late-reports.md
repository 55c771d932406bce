# The local model lags behind training alone with late reports (open)

[local-refit.md](local-refit.md) measured 48 of 256 members over 2% behind the better of the snapshot and training alone,
with reports after 20 s. These replays use new recordings of alliances of 12. Alliances of 100, which that figure
included, were not recorded again, so the figures cannot be compared with it.

| Members over 2% behind; mean loss over the true model's | Prompt labels | Reports after 20 s |
| --- | --- | --- |
| Tuning seeds 0 to 9 (107 members): 0.4.0 | 5; 1.1748 | 22; 1.2071 |
| Most fixes of [local-bursts.md](local-bursts.md) and [local-missing-labels.md](local-missing-labels.md) | 5; 1.1763 | 17; 1.2056 |
| An earlier state of those, without the second fit for floods | 5; 1.1743 | 17; 1.2029 |
| That state with the second fit, and a fresh fit for every score | 4; 1.1807 | 14; 1.2047 |
| Reporting seeds 10 to 19 (110 members): 0.4.0 | 3; 1.1529 | 15; 1.1854 |
| The product | 2; 1.1523 | 14; 1.1855 |

So the bug is hardly changed. The worst member is 19.6% behind, against 9.6% in 0.4.0. Its own loss fell by about 7%, but that of
training alone fell further. A stronger live response of the ratios, and following more or less of the snapshot's changes, each moved
the count by at most one.

Of the causes, the age of the fit explains 3 of 17 members. The floor under a trained snapshot cannot go: a member with a
third of the alliance's fraud and one that reports a third of its fraud send the same rows, and need different scores.
`test_complete_reports_overrule_a_trained_snapshot_that_is_too_high` shows that cause, and is expected to fail.

No answer serves both members: any level is at least 1.7 times off for one of them, and a refusal would deny scores to both for good.
The `partial` and `rarely-reported` cases of `test_reports.py` require the snapshot's level within 20% on such rows. Only a declaration
that the reports are complete could tell them apart.

## A second attempt

The largest gaps are at busy members whose snapshot still expects campaigns that have ended. The snapshot has seen the validation
rows, so the blend cannot notice. `experiments/local-late-reports/fade-merchants.patch` fades its large fields with the member's own
frauds. On new recordings of seeds 0 to 9, with reports, the members over 2% behind went from 20 to 18 of 107, and the mean from
1.2126 to 1.2101. But the worst went from 24% to 33% behind. At the best level, that member's loss fell from 1.292 to 1.229, below
training alone. Its snapshot's level is 3.65 times the fraud rate, and the floor then raises all other rows to reach it. So the patch
was rejected: the ranking cannot improve while the floor is defined by the snapshot's mean score.

New recordings of seeds 10 to 19, with the snapshots of release 0.4.0, have 22 of 110 members over 2% behind, both before and after
[local-mixed-feeds.md](local-mixed-feeds.md). The worst went from 26.6% to 27.9%, and CPU time from 51 to 59 s in one run each.

## Cost

Thread CPU time of these replays, from one run each on a loaded machine, rose from 13.7 to 18.5 s with prompt labels, and
from 35.7 to 52.7 s with reports.

## The floor without the snapshot's campaigns

The floor now leaves out the rows at which the snapshot's large fields are over 1.5 above their median, so an ended campaign no longer raises the
other scores (`test_snapshot_that_expects_an_ended_campaign_costs_under_two_percent_of_the_loss`). On recordings of seeds 0 to 2 it changed nothing, and neither did
removing the floor: 7 of 31 members stayed over 2% behind. A fresh fit for every score gave 3, so the age of the fit is now the largest cause.
