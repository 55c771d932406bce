# New rows evicted the rows that the local model needed

| Bug | Found by | How it showed | Cause | Fix |
| --- | --- | --- | --- | --- |
| A live feed after a history | An independent tester of local scores | 600,000 rows of history, then 4 hours at 1,500 transactions/s: the gain share fell from 0.71 to -6.1. | Transactions without reports thinned the only mature controls to a few dozen, against 1,800 frauds. | Frauds keep up to 4,000 controls from their periods (0.66). A period with too few controls weighs only as much as they do. |
| A burst at many merchants | Our own probe | 60,000 frauds in minutes: 0.86 to 0.23 | Each counted toward the ranks of older frauds. | A period counts at most ten times the median period's frauds (0.86). |
| Two deliveries of a flood | The generator's seed 330 | A score differed by 11%. | The merchant's rate, 0.38 or 0.51, depended on the controls that had come. | Its rate is at least that of its plain rank, which later rows can only lower. |
| Over 6,144 reports without times | The test of duplicates, after the previous fix | 20,000 reports counted as 23,507, and after a merge as 16,723. Each merge raised the level. | Only a report with a low hash gets its transaction's time, so its rank depended on its hash. | Such reports are ranked by `reported_at` (20,190). |

With an unbounded sample the burst gave 0.85, which showed that eviction was its whole cause. Periods are intervals of time, not
blocks of equal exposure, because reports may precede their transactions.

## Costs and limits

The sample can have twice as many frauds during a flood, and 4,000 more controls while most rows await their reports.
A history that is loaded *after* 50 times as many live transactions is sampled at the live feed's rate, so it gains less
than in the other order.

## Simultaneous floods

Our own probe put 8,000 frauds at 50 merchants within minutes. Each flood counted as 20 frauds, against 400 others, so other merchants
scored 10 times their rate, or 20 with reports. Floods that share a block now share one flood's weight, which gives 0.95, also for 150
merchants. Two causes remained:

- **Floods over several blocks were undercounted.** The count was not divided by a flood's overlap with itself, so 150 floods
  over 4% of the history gave 1.9 to 3.1 times the rate and no gain. Now they give 0.87 to 0.89, and a gain share of 0.73.
  The division alone raised the loss on the terminals of `benchmarks.local_cards` from 0.0140 to 0.0157, since their floods always overlap.
  So only floods beyond three times the median block's count, and that loss is 0.0140 again.
- **Merchants with 13 to 23 frauds each were no floods.** Over 4% of the history, their frauds passed for a real rise: 5 to 16 times the
  rate at other merchants. Within minutes, they were trimmed as a burst, and their own score was 0.00. `find_campaign_rows` now treats
  merchants as floods if together they have most frauds of the blocks in excess. That gives 0.87 to 0.96 elsewhere, and scores of over 0.7 at them.

Tests: `tests/local_model/test_mixed_feeds.py`, `test_two_deliveries_of_a_large_flood_give_the_same_scores` and
`test_duplicates_change_no_score`.
