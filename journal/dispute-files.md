# Dispute files

## Problem

A fraud report adds the label's half of the gradient at the parameters of its own features. If they
are not the transaction's, other parameters rise. Reports with only a date, a negated amount or blank
features took the mean score from 0.016 to as low as 0.0001, and nothing said so.

## Options

| Option | Result |
| --- | --- |
| Store every transaction in the learner, and join there | Not built: storage would grow with the label delay. |
| Join in the importer | Chosen. Exact, but needs the member's transaction files. |
| Compare the id's 8-bit fingerprint before sending | Chosen. Exact for 254 rows in 255, but transactions are remembered for 7 days. |
| Compare with counts of the feed, for marks of another format | Chosen for older transactions. |
| Keep those counts in the importer | Not built: a feed usually comes through the API. |
| Refuse in the batch endpoint | Not built: whether a row is shared would depend on the other rows of its batch. |

## Measurements

The join's peak memory was 213 MB for 1,000 reports and 200,000 transactions, and 212 MB with a
million. It was 325 MB for 150,000 reports, and 414 MB for 450,000, which are read in blocks.

On the files of `meshwell data sample`, the counts alone refused none of 200 random draws of true
reports at each size of 1, 3, 10, 50 and 361. With 10 reports, they named each blanked column, and
amounts times -1, 100 and 0.01. The thresholds were set by reasoning and not tuned; no real dispute
file was available.

## Wrong guesses

- To name the column after a fingerprint mismatch, the first version ranked columns by total
  variation distance from the feed. With a wrong hour it named `cvv_result`, `mcc` and `entry_mode`,
  in which fraud differs by nature. The importer now tries every value of each small column against
  the stored fingerprints, which names `hour` alone.
- Counting a sample of the rows of every 300-row batch took 27 µs of CPU. Counting all rows of a
  sample of the batches takes 3 µs (both on a busy machine).
- Requiring `--time-zone` for dispute dates invited a zone that the feed had not used, which shifts
  the derived hours. A join now reads such dates as UTC, and says so.

The learner's [join](report-join.md) has since replaced the importer's, and the comparison with the feed.
