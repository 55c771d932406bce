# Quality of the scores on matured labels

Nobody could see whether decisions were good. The status had log losses of a refit's sample, and the page's chart began when the tab opened.
A report comes days after its transaction, so something must remember each row's score until then.

## Which score

| Option | Why not, or why |
| --- | --- |
| Score the stored rows again when they mature | The model has trained on their labels by then. |
| Remember the scores of `/v1/score` by id | Those rows need no id, replicas and `Scorer`s never report theirs, and scores never wait for the disk. Coverage would differ by member, without a sign. |
| Score during the replay, and log nothing | A replay has no refits, so a crash would change the figures. |
| Freeze a model at each checkpoint | A replay then agrees, but that model is not the one that scores, and has neither the pin nor the trees. |
| **Score each batch on arrival, and log one byte per row** | The log defines the counts, and the join stores the byte beside the row. |

Only the last was built. It includes card history, without which average precision is a quarter of the true one on stolen cards. The batch's own rows are passed
as a temporary index. Recording them as scored rows would let a refused batch change later scores.

Rows over 6 days old are not evaluated. Their ids may have expired, so they may be copies. A history that is loaded before its reports would also show
the scores of a constant model as the past, and then an improvement.

## Counting once

The flags of the id memory cannot order a report and a retraction, and expire after 60 days while the join holds 120. So a table has the standing statement of each
fraud, and a change subtracts the old one. At 1,500 rows/s it would have millions of entries. Evicting the oldest would close periods before they mature, so the fullest day keeps
a sample by id instead. Minutes, hours and days are counted side by side, which needs no compaction.

## Cost

24 learners of two or three trees ran side by side on two cores of a busy host, with 300 labelled rows per round for 595 rounds. Every 30th batch was evaluated.

| Run | CPU per round, before; after | Bytes written, after over before |
| --- | --- | --- |
| 1 | 3,352 ± 18; 3,398 ± 18 µs | 1.001 |
| 2 | 3,384 ± 32; 3,356 ± 30 µs | 0.995 |

That cannot resolve the cost, so the second run also timed the calls. An evaluated batch took 1,024 µs to score and 344 µs to count, with cold caches, and a checkpoint 34 µs.
The first figure includes training on the queued batches, which is only moved. The guess had been 150 µs for all. That is up to 46 µs per round, and evaluating every batch would have cost far more.
So a feed without late reports now has 15 rows/s evaluated instead of 50, every 100th batch of the main job: at most 14 µs and 3 bytes per round, computed from these figures.
A feed with reports pays for every batch, because any row may turn out to be a fraud.

A step of 1/16 of a logit lowered a weak model's average precision from 0.0187 to 0.0175, because ties count at the end of their step.

The trees are the real cost. With 12,000 cards and about 380 trees, a batch of 50,000 recent rows took 2.9 s, against 0.2 s for rows that are too old to be evaluated. Meanwhile single scores had a
p99 of 30 ms, against 18 to 25. Steps of 50 rows instead of 100 did not lower that (32 ms), so they stayed. 24 such batches at once would take over a minute, so while 100,000 rows are being scored, further batches are not evaluated.

## Bounding the work before an acknowledgement

With card trees, a batch of 50,000 rows was scored for about 3 s before it was logged, and so was each retry. Scoring after the acknowledgement would let the batch train first, and the log must have the scores.
So the trees score at most 5,000 rows, the size of a batch of `meshwell ingest`. They are the cards with the lowest keyed hashes, so no label affects the sample and only those cards' rows are indexed. A sequence that is acknowledged or
waits for its write is not scored, and at most eight batches are scored at once. `unevaluated_row_count` has the rest. Three such batches took 0.33 to 0.42 s, and their retries 0.07 to 0.09 s.
