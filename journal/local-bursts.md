# Bursts, floods and gaps saturated the local score

Found by independent testers of the local model, with no fault and default settings. The fraud rate was 0.003.

| Bug | How it showed | Cause |
| --- | --- | --- |
| A burst | 150 frauds in one hour: ordinary rows scored 0.65. | The blend was validated on the newest fifth of the frauds, and nothing bounded its level. |
| A flood at one merchant | Other merchants scored 84 times too high. | The same. |
| Reports in a gap of the feed | A history and the first nightly file: a mean score of 0.94. | The period ran from the first to the last transaction, so reports lacked controls. |
| Late postings | 100 old transactions raised all scores eightfold. | The same. |
| Reports ahead of transactions | The transaction feed paused for a minute: 0.9955. | 60 s of reports were admitted without controls. |
| A large flood | 30,000 frauds at one merchant: the gain share elsewhere fell from 0.93 to 0.33. | The flood evicted older frauds from the sample. |

## Fix

`exposure.py` divides the sample into 64 blocks of equal exposure, and limits each block's frauds to three times what
its neighbors suggest, unless one merchant explains them. Validation has a minimum share of the exposure, and
`_bound_level` keeps the mean score near a counted rate. A full sample thins a flood before other frauds.

`tests/local_model/irregular_feeds.py` generates valid but irregular feeds. One fails if its mean score is off by over
two times, or its loss exceeds the constant's. Release 0.4.0 fails 618 of 2,000, and a prototype with the above 54.
In the prototype, these many of 600 failed with one change removed, against 14: the limit per block 93, `_bound_level`
33, thinning floods first 19. With only `_bound_level`, 158 failed: a bound on the level is no fix.

Tracing the prototype's 36 failures among seeds 0 to 1999 gave four more causes. Their fixes together left 5.

- **One merchant decided the blend.** At a small member, a flood's 20 frauds gave an intercept of 3 or a ratio's
  coefficient of 7. Now a second fit gives such a merchant little weight, and only its own mean score comes from the first.
  Matching its mean *logit* instead cost two recorded members 9 to 35% of loss, since a flood's rows differ from the
  merchant's others. Matching its expected frauds costs them 4 to 12%.
- **A merchant that was exempt in one block escaped the limit in all.** The exemption is now by block.
- Two causes concern missing reports: see [local-missing-labels.md](local-missing-labels.md).

## Bugs in the fix

A second tester found the first two, and later seeds and our own probes the others.

- **Nights with 13 times the day's rate were trimmed as bursts** (0.40 to 0.57 times their rate), and **a new portfolio
  with a tenth of the rate was taken for missing reports** (2.3 to 3.2 times). A block's exposure now includes the
  relative risk of its small fields. The cases give 0.92 and 1.23.
- **A campaign from one country** lowered domestic scores to 0.61 times their rate (0.65 in 0.4.0), and with the relative
  risks raised them fourfold in a probe. Any rare value can now explain a burst, like a merchant. The case gives 0.79.
- **A burst over five blocks counted as a real rise after it had ended:** 39 times the rate on seed 6638. A recent rise
  now counts only while the last block has it.
- **A flood's rows made 31 other values look like sources** of a burst in the same block (seed 100533).
- A limit without the exemption for merchants passed every earlier test, but scored a merchant with 25 new frauds at 0.006.

## Result

Five sets of 2,000 new seeds were run as the fixes went on, and four of them showed further bugs:

| First seed | Failing | Off by over five times | Bug that it showed |
| --- | --- | --- | --- |
| 5000 | 11 | 1 | The long burst |
| 100000 | 5 | 1 | The flood's other values |
| 200000 | 5 | 0 | The same bits of a key ordered untimed reports and broke ties. |
| 300000 | 5 | 1 | 200 reports in a gap, of which none had a transaction, were taken to have other ids (62 times the rate). |
| 400000, with the final code | 2 | 0 | |

In the last set, levels were 0.31 to 2.0, and the median gain share was 0.878, against 0.749 for 0.4.0 on other seeds. One of
its failures has a single known fraud. The other has 1.35 times the rate in its newer half by chance, and scores 1.6 times.
The feed of the second set that is off by 5.1 times lacks nine tenths of the reports for nine tenths of its sampled rows, which
looks like less fraud. Not every failure of the earlier sets was fixed: bursts within a block's limit at a small member,
and late labels without times beside a flood, still give 2 to 2.8 times the rate. So more rare failures are likely.
The six figures of `benchmarks.local_cards` are unchanged.

Three later sets, from seeds 500000, 600000 and 700000, had 5 failures each. Two were bugs of a new rule
([local-mixed-feeds.md](local-mixed-feeds.md)); the other 13 are open. Two of those are off by over five times. Seed 600438 (0.12) has
about a tenth of its reports throughout its sampled rows, which looks like less fraud. Seed 701655 (20) has 7 ordinary frauds beside a
burst, and no report for nine tenths of its rows. Most others have small bursts, or chance, among few frauds.

The burst of seed 701655 covered 23 of 59 small blocks, and each kept its own allowance of three frauds for chance. Adjacent blocks
in excess now share one, which gives 1.8. Its loss is still just over the limit. Also leaving those blocks out of the typical rate
gave 1.6, but took seed 2001483, whose reports stall for half of its blocks, from 0.67 to 0.23. That was undone
(`experiments/local-bursts/typical-blocks.patch`).

From seed 2000000, 6 of 2,000 feeds fail, as before these changes. Two are off by over five times. Seed 2001486 (0.17) has a tenth of its reports
for most of its rows, like a real fall. The reports of seed 2000020 (0.18) cover only its newest 4%, and most are still to come.

## The feeds that still fail

Sets of 2,000 from the seeds 3000000 and 4000000 had 2 failures each, none by over five times. The set from 5000000, with the final code, has 6, and one is 5.8 times
too high. Those six fail alike without the latest fixes. Seed 2001608 was a bug, and is fixed ([local-mixed-feeds.md](local-mixed-feeds.md)). The others were traced:

| Seeds | Levels | Cause | Can the rows tell? |
| --- | --- | --- | --- |
| 600438, 2000543, 2001486, 3000589, 3000671, 4000853, 5001704 | 0.12 to 0.47 | Most labels are missing for over half of the rows. | No. If the unreported frauds were legitimate, the rows would be the same and the low level right. `test_real_change_of_the_rate_is_followed` requires that level. |
| 2000020 | 0.18 | Its reports come in few files, and the best period has half of its reports. | Partly: half of the rate is the most that the rows show. |
| 2001383 | 0.25 | 4,091 labelled rows have one fraud, where 9 are expected. | No. |
| 200436, 5000056, 5000193 | 2.5 to 5.8 | A flood without exact times has 38 to 72% of the rows, and no labels yet. It counts as legitimate, and the blend, the bound or the floor then raises the other merchants. | Yes. It is open; see below. |
| 2001698, 5000122, 5001938 | 1.1 to 1.9 | They have 54 to 65 ordinary frauds, beside a flood with equal times. | Not traced further. |
| 5532, 4000732, 5001696 | 1.4 to 2.2 | They have 51 to 74 frauds, and a small burst or chance raises the rate of many rows. | Not traced further. |

`experiments/local-bursts/unlabelled-floods.patch` treats a merchant with a quarter of the rows and far too few frauds as flooded. Seeds 5000056 and 5000193
then give 1.02 and 1.40, and 200436 stays at 2.5. Its limits were chosen on those seeds, it also applies to any large and safe merchant, and no independent
test was possible any more, so it was not adopted.

## Costs

- A real change of the rate is followed later. docs/concepts/local-model.md has the table, from the median of three seeds. In the
  same order, 0.4.0 gave 0.36, 0.89, 0.94, 1.01, 0.98 for ten times the rate; the same values for three times; and 9.9,
  8.5, 7.3, 3.5, 1.5 for a tenth with reports.
- A refit runs twice while one source dominates. [local-late-reports.md](local-late-reports.md) has the CPU time.
- The large flood's case ends at a gain share of 0.86, not 0.93.
- [local-sample-eviction.md](local-sample-eviction.md) has bursts at many merchants.

## Tests

`tests/local_model/test_ordinary_feeds.py` has a feed for each bug, and a real rise and fall. `test_irregular_feeds.py`
runs the generator. The small feed with late postings passes in 0.4.0; the generator's feeds with gaps show that cause.
