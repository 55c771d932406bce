# Joining fraud reports with their transactions

## Problem

A dispute file has ids and dates, but a report had to repeat every feature of its transaction. The
local model then guessed how reports lined up with its sample. A column that only one feed had made
scores 355 times too high, and each new guess fixed one case and broke another.

## The store

Prototypes were compared on 120 days at 2 rows/s, and on 4 hours at 1,500 (20 minutes for the
B-trees), on a busy machine. Pairs are slow; fast.

| Store | Disk B/row | Written B/row | CPU µs/row | Cached hit, ms |
| --- | --- | --- | --- | --- |
| Sorted daily segments | 47; 47 | 94; 92 | 0.6; 0.6 | 1.7; 0.8 |
| The id store, widened | 60; 62 | 121; 167 | 2.3; 1.1 | 0.12; 0.05 |
| RocksDB | 58; 58 | 225; 184 | 3.4; 2.6 | 0.02; 0.03 |
| SQLite | 59; 112 | 299; 2,200 | 3.4; 9.1 | 1.4; 0.02 |
| LMDB | 199; 204 | 216; 3,042 | 0.9; 3.2 | 0.15; 0.01 |
| Parquet, unmerged | 28; 29 | 28; 29 | 1.1; 1.2 | 267; 250 |

Only disputed ids are looked up, so a slow lookup is cheap and a filter is not worth its memory: the
id store's would need 22 GB at 1,500 rows/s. The product's segments differ from the prototype's:

- **No index.** One first key per 128 rows is 1 GB at 1,500 rows/s. Keys are uniform, so
  interpolation finds the block in at most three reads on average. A segment costs a checkpoint six
  numbers, and the start reads none of it. The price is a lookup of 0.13 ms per segment.
- **A scan for large searches.** It took 1,000 absent ids in 56 segments from 467 ms to 294.
- **Parity**, from the id store's stripes, adds a quarter. A day per row makes a row's expiry
  independent of the other rows in its segment, which the privacy proof needs.

`benchmarks/transaction_store.py`, one run each on a busy machine, the slow one with 52-byte rows:

| Feed | Disk B/row | Written to segments | Copied by checkpoints | CPU µs/row: add; flush and merge |
| --- | --- | --- | --- | --- |
| 1,500 rows/s, 4 hours | 66 | 126 | 11 | 0.11; 0.79 |
| 2 rows/s, 48 hours, one row per batch | 67 | 145 | 260 | 11.8; 3.4 |

Writing each row once was not reached. It would leave 2,700 segments a day at 1,500 rows/s, and
every absent id probes all of them. With a fan-in of 48, a row is written three times by the end of
its day. A checkpoint copies the rows in memory, so one that has over 2,048 causes a flush.

## Where the join runs

Three designs were considered, and one was built.

- *In the batch log's write, like the lookup of ids.* A search of seconds would delay every other
  producer and the snapshots. The fences also need the transaction's time before the record exists.
- *Log every report as waiting, and join later.* It has one path, but a receipt could not say what
  became of the rows, and a retry would get other counts than the first response.
- *Hold the batch until its search completes* (built). The search shares the thread of the segments,
  so no merge removes a file under it and a member without reports has no further thread. Only that
  producer waits. Rows that arrive meanwhile are still in memory, or a flush passes them to the search.

A report whose transaction arrives later is logged again, joined, as a batch without a producer. It
passes through the same scheduler call as any report, so the join adds no second way to the mechanism.

## One version of each transaction

The first design had a *gap*: a report with features counted by itself if its time preceded the
upgrade, and for one horizon any duplicate overwrote the store. Labels did not use the store at all.
Scripts that drove real learners then gave these mean scores over the fraud rate:

| Case | With the gap | Now |
| --- | --- | --- |
| After an upgrade, reports with only two of the features, then a resend | 0.003 | 0.88 |
| After an upgrade, full reports of card products that were never sent | 205 | 0.83 |
| Labels of reviewed transactions, with one more column | 0.008 and 72 | 0.87 and 0.95 |
| A resend with one more column, then reports of two fields | 0.003 and 275 | 0.90 and 0.92 |
| A resend after `has_late_reports` became true | 0.009 | 1.21 |

A pair is for rows without and with the extra column. All cases have one cause: frauds and controls
got their features from different sources. Three rules replaced the gap.

- **A report without a stored transaction waits.** I first let it count if the id memory had a transaction
  with its id and one-byte fingerprint. One changed report in 255 passes, which I took for harmless. But those
  are then the only frauds: 7 of 2,021 raised the scores of rows with their extra column 180 times.
  Leaving out reports with a value that no transaction had was not enough. If the feed lacks a column in 1% of its
  rows and the dispute file in all, 24 of 2,021 pass, and the two kinds of rows score 0.02 and 28 times the rate.
  Most of the 24 are true matches, so no wider fingerprint helps: any check of features selects the frauds by their features.
  The check covered only 7 days of transactions, so the resend was needed anyway, and I deleted it.
  The cost: retractions wait too, and a member of 0.3.0 must resend its earlier reports as well (gain share 0.86; 0.71 to 0.74 without them).
- **A repeated row takes the stored features.** "The last copy wins" needs no lookup, but a resend or
  label of only the frauds then changes only them. "The first copy wins" inside the store's merges
  needs none either, but cannot tell the sample when the store lacked the first copy. So the writing
  thread looks up the ids that the id memory knows, and the unknown ids of rows from over 7 days ago.
  The latter read only segments that old, so a live feed and a new member's history read none.
  Pruning by each segment's range of times was rejected: other rows would decide what is found.
- **A row that fills the store replaces the sample's copy**, also of a fraud that is already
  reported. The sample drops most resent rows before a merge, so replacements are separate rows.
  Refusing a changed copy would be safe for a resend of only the frauds, but would leave every report
  unmatched after the ordinary resend of a whole export.

The resend was first judged by the mean score alone (0.00302 and 0.00300 on 300,000 rows sent twice).
It had doubled the exact row counts, which cut a risky merchant's score by a quarter to 43%. A row that
the store has, or that may repeat an unstored one whose id has expired, now only restates its id.

## Which copy stands

"The first copy stands" depended on the order. Frauds that came as labelled rows before their transactions, without one column, made all other scores 0.00003 at a
rate of 0.009. A `resend-` of only the frauds did the same to the trees.

| Option, compared by reasoning | Verdict |
| --- | --- |
| Fill a missing value from any copy | A column that only the frauds' export has then predicts fraud. |
| The kind with more rows stands | Other rows would decide what a shared report reads, which the privacy proof forbids. |
| An unlabelled transaction supersedes a labelled row (chosen for the join) | It reads only that id's rows, and no label. It costs a byte per stored row. |
| Keep the resent copy too, and choose per day at each fit (chosen for the trees) | The trees reach no peer, so they may count other rows. |

The join cannot serve every case. A labelled fraud and then its transaction look the same, for that id, whether the labelled feed or the other one has only the frauds,
and the two runs need different copies. So disputed rows that alone come as `transactions` beside a complete labelled feed now leak in both orders, instead of one.

Two further leaks showed in the tests. A label that was dated at midnight counted among its merchant's known frauds before its own transaction, so it now takes the
transaction's time. And resent frauds from days whose other rows had no card lowered new frauds' logits by 0.12 even with their own offsets, so the fit and the history ignore them.

### The kind with more controls

A rule that reads one id cannot serve both orders, so `core/copy_sources.py` now counts each kind's new controls by day. The privacy objection holds only for reports that can be
shared. A labelled row has claimed its report or is fenced, so the counts decide only there and for fenced transactions. The copy keeps the stored day and gets no instant. For all
other rows the first copy stands. Without that condition, 6 of the 12 seeds of the test that compares two such runs fail.

| Option | Verdict |
| --- | --- |
| The first copy always stands | By reasoning: it brings back the fraud list that precedes its transactions, the likelier mistake. |
| A copy stands if its batch is mostly new, in any kind | By reasoning: a daily export of changed rows has the disputed ones among new ones. |
| The kind with more controls so far on that day | Built first. An independent tester sent reviewed rows and then a shuffled feed. Its first 2% of copies lost, and the other export's value scored 12 to 18 times the usual. |
| Also, a feed of either kind has more if most of its ids on that day are new | It passed that script. Another tester added a product that only the labelled export had. That export then replaced the reviewed transactions, and the other product scored 0.00 of its rate. |
| Also, *transactions* have more if most of their batch is new (chosen) | With batches of 500, the value scores 0.97 to 0.98 times the usual in all 11 orders of the first script, as without a second export, and the product 1.07. Disputed transactions after a labelled feed had been 2.9 logits off. |

A feed that is arriving and an export with a further product are equal until the feed ends, so each rule at arrival loses one of them. Transactions win that doubt, as before, and labelled rows lose it. An exact answer needs both copies in the store.
Disputed rows that come first as `transactions` still stand against a feed of that kind, and against any feed if they were shared. Under `has_late_reports = false` no labelled row is stored, so they stand there too.

## Old rows: copy or new

After an upgrade, the learner took every unknown id from before it, and over 7 days old, for a copy. A new one was then not counted, against P4. An untimed copy counted twice.

No rule can decide this. In one run release 0.5.0 trained on the id, and in another on a row with the same features and time but another id. If neither was sampled, the two states are
equal once the ids have expired. The row must be ignored in the first run, and counted in the second.

| Option, compared by reasoning | Verdict |
| --- | --- |
| Always a copy | It breaks P4 for a member that imports older history. |
| Always new, as in 0.5.0 | The upgrade's resend doubles the row counts. |
| A copy if it is `local_only` | History is sent that way too. |
| Ask the sample | It decides only the sampled rows. |
| The member states it, by a producer id that starts with `resend-` (chosen) | It also covers untimed copies, and `has_late_reports = false`. A resend without the prefix counts twice, as in 0.5.0. |

A query parameter would say the same, but the resend needs a new producer id anyway, and every client and the log already carry it.

Two limits have no answer. A copy under another id looks like a second purchase with equal features. And if only the frauds return with other features, their first features
are needed. Two runs in which unsampled rows exchange a feature have equal counts and samples, but need different frauds. Refusing changed copies selects the frauds by their features, as above.

## Wrong guesses

- The encoder first read a whole body again without features if any JSON row lacked them. The test
  of row independence caught it: one row changed the features of the others. Only a header or an
  object of columns now decides for a body.
- A report without features has zero indexes, which the checker then searched for in the frames.
- The simulator did not poll the batch log after a search, as the daemon does. Each batch of reports
  took a round, and producers missed the liveness limit while they caught up after a rollback.

## Open

- Which copy stands is still a guess from counts. Storing both needs a second copy in the store, the sample, the exact counts and the card history, and has not been tried.
- A resent batch reads every segment that is newer than its rows. Searching the days around each row's time first was rejected by reasoning: it misses a copy that replaced the row days later, so labels would bring the old features.
- A batch of 50,000 unmatched reports holds the event loop for up to 90 ms, and 200,000 waiting ones
  add 20 ms to it per checkpoint. They are Python objects; arrays would fix both.
- A feed that cannot afford 1 TB could store a hash share of its ids.
