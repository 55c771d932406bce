# Card history blocked the start and the event loop

**Found by** two independent testers.

| Trigger | Before | After |
| --- | --- | --- |
| A restart with 20 million stored rows | First score after 15 s, and up to 18,566 of 45,000 waiting rows skipped | 1.6 s, and none |
| 4 million rows with one `card_id` | 4 s per score and per batch, and 40,850 rows skipped | 4 ms per score, 17 to 41 ms per batch, and none |

**Causes.** The constructor read every stored row. A request copied and sorted all rows of its card. Reading the code showed more of the kind: the rows between two fits had no limit, a fit
held all rows of one card in one step, and the event loop freed the old index and filtered all scored rows at each checkpoint.

**Fix.**

- The refit queue loads the index, and stops at its limit. Until then, rows get the base score and `has_local_features` false. A start loads up to 200,000 rows itself, so a small member has no such interval.
- The index has 65,536 buckets by the leading bits of the key, in place of an entry per card. So no dictionary grows with the cards, and a row takes 24 bytes however few its card has.
- A bucket keeps each card's latest 1,024 rows. That is exact for a query with at most 768 later rows, and others get no term. A step of a request reads about 20,000 rows at most.
- A fit streams a frequent card, and trains on its latest 10,000 rows. Leaving such a card out was rejected: its rows would then look like a burst of fraud.
- Rows between fits count toward the 50 million, and the highest buckets give way. Each batch frees the expired scored rows of 64 buckets. The refit thread frees the old index.

With 50 million indexed rows, a million scored rows and 500,000 labels, which are the limits, these were the slowest CPU times:

| Step | Time |
| --- | --- |
| Start: the scored rows; the labels | 0.3 s; 0.4 s |
| A batch of 300 rows; of 5,000 | 4 ms; 43 ms |
| The history of one step of a request | 1.3 ms |
| Checkpoint: the scored rows | 29 ms |

**Test.** `tests/local_features/test_limits.py` counts the rows of each step, and compares the terms with those of an unbounded index.

**Cost.** A large member's cards get no term while the index loads. A request of 1,000 rows took 57 to 70 ms of CPU in `benchmarks.card_costs`, where an earlier
run of 0.6.0 took 42 to 53 ms.
