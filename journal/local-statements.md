# Labels, reports and duplicates changed more than their own transaction

Found by independent testers of the local model. The fraud rate was 0.003.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| Equal times | Times in whole minutes or days: a mean score of 0.8 to 0.9 | Ties were broken by the hash that samples controls, so frauds sorted last. | The key's low bits break ties. |
| Frauds sent as labels for earlier transactions | 0.9975 | Without a report, every transaction had the weight 0. | A label 1 for an earlier row is a report. |
| Labels after over 7 days | 0.98 | A label was discarded once its id had expired. | The sample's key decides, not the id's retention. |
| Reports without `event_time` | 57 times the rate, or no effect | The report replaced its transaction's time with its own arrival. | It keeps a sampled transaction's time, and is otherwise spread over the unsampled ones. |
| Retractions without `event_time` | About half were lost. | The rounding of a float32 delay decided the tie. | Times within that error are a tie. |
| Resent rows without times | A merchant's score went from 0.0075 to 0.35. | A duplicate got a new time. | It keeps the first, and an unsampled one is dropped. |
| One duplicate a day later | Scores changed 17-fold. | Any batch set the feed's lag. | Only a transaction with a new latest time sets it. That also covers one late posting, which changed scores by 31%. |
| A small batch of frauds | A restart changed scores tenfold. | A warm refit ran one sweep, and none followed. | A pause after it starts a fit from scratch. |

`tests/local_model/test_ordinary_feeds.py` has a test for each, which fails in release 0.4.0. Stored rows have six new
flags, so the state has version 4.

## Bugs in the fix

- **Untimed reports piled up at the time of their file** when the reports had stalled, and were trimmed as bursts: 0.08
  times the rate on the generator's seed 2720. A report that must be earlier now moves all that precede it (0.97).
- **Dates in the reports and times in the transactions, or the reverse,** put a day's reports in one block. The gain
  share fell from 0.8 to 0 in a probe. Equal times are now spread up to the next (0.85).
- **Reports whose transactions were never sent** counted against those that were. 50 transactions with a whole dispute
  file gave 280 times the rate, as in 0.4.0. Below the controls' rate, the sample shows whether a report has met its
  transaction, and `alignment.py` thins the others to that share.
- A second tester found that this thinning applied twice to untimed reports from before the first transaction (0.20 to
  0.30 times the rate), and that one sampled row without an id turned it off (11 times).

## The order of delivery

With the prototype, two deliveries of one generated feed differed by over 10% in some score for 19 of 300 feeds,
against 10 in 0.4.0. These are the counts for seeds 0 to 599:

| Change, in order | Feeds |
| --- | --- |
| A report keeps its transaction's time only if every order would have sampled the transaction. | 11 |
| The changes to the fit in [local-bursts.md](local-bursts.md) | 9 |
| Ranks count only transactions; an untimed report is dated from `reported_at`; a flood's lowest rate does not depend on how many transactions have come. | 1 |

None of the 600 feeds from seed 100000 differs. Fixed later ([local-sample-eviction.md](local-sample-eviction.md),
[local-mixed-feeds.md](local-mixed-feeds.md)): seed 330, a flood that is thinned, differs by 10.7%. And labelled
rows without times are dated by their arrival, so a file of only frauds that comes 50 minutes before the legitimate rows
looks like a burst that has ended. It gives 0.08 times the rate, where 0.4.0 gave 0.55 (and 238 in the other order, now 0.65).
