# What grows while a learner runs for months

The benchmarks ran for minutes, so nothing had shown what a start, a checkpoint, a request and a stop do with months of data.
This list comes from reading the code, and from `benchmarks/ageing.py`. "Loop" is the event loop. A stop writes one checkpoint, and waits for one step of each task.

| Structure | Bound | Start | Checkpoint | Request |
| --- | --- | --- | --- | --- |
| Id segments and filters | 8 days; 61 for labelled rows; the horizon for reports | Reads up to 64 MiB; tasks load more | Lists the segments | Probes the filters, off the loop |
| Id tables | 20 frozen ones, then 429 | Decodes | Copies | Hash lookup |
| Stored transactions; card rows on disk | The horizon; 960,000 in memory, then 429 | No read | Lists the segments, copies the unflushed rows | A search per segment for reports and known ids, off the loop |
| Card index | 50 million rows with those since the last fit, and a second copy during a fit | Up to 200,000 rows; tasks load more | None | 1,024 rows per card, in steps |
| Scored rows | 1 million | Indexes them | Copies 24 MB | In steps |
| Labels for the trees | 500,000 | Sorts them | Copies 15 MB | Appends; a task merges |
| Local model's sample | 0.9 MB of controls, 6,144 frauds; a merge is forced at 8 MiB of new rows | One refit | Packs, off the loop | Appends |
| Waiting reports | 200,000, and the horizon | Rebuilds the table | Lists them | In steps |
| Retractions | 62 days, in runs | Decodes | Copies the list of runs | A search per run |
| Rows that wait for their instant | The share delay; 500,000 in memory, then 429 | Reads none | Copies the unflushed rows | Appends |
| Skipped ranges | 16,384 | Decodes | Copies | Search |
| Quality | 616 periods, 60,000 statements | Decodes | Copies | Per statement |
| Producers | 100,000, with 74 kB each at most | Decodes all | Encodes all, off the loop | One entry |
| Model history | `model_history_mb`; 16 MiB unwritten | Opens at first use | None | Own thread |
| Batch log | 10 MiB between checkpoints | Replays | Resets | Appends |
| Ledger | None: 20 MB a year, as the audit needs all of it | Reads 128 KiB | None | None |

## What was wrong

| Fault | Found by | Fix | Before | After |
| --- | --- | --- | --- | --- |
| A start loaded every id filter before it served | Reading | Tasks load them, and batches get 429 meanwhile. A lookup that cannot wait loads them itself. | 1.1 s of CPU for 60 days of 864,000 ids; 4.7 s for 13 million a day | 1 ms; acknowledgements still wait |
| 50,000 unmatched reports entered or left their table in one step | Known | Steps of 1,250 | 55 to 105 ms | Not among the longest steps |
| The reports of 50,000 arriving transactions were joined in one step | The benchmark | Commits of 10,000 ids. No batch overtakes them, so no other id decides which copy claims one. | 67 to 112 ms | 42 ms |
| The loop merged the local model's new rows if no task had | The benchmark | Only a task merges, also in an overload | 115 to 723 ms | None |
| After a pause, a batch got the last round's time until the settings were reloaded. After a day's pause its rows were in the future, and lost their cards. | The benchmark: half of its card rows were missing | 503 until a round has run | | |
| An unexpected exception silently ended the scrubber, and a replica's updates | Reading | Both log it and go on; the replica's status shows it | | |
| `doctor` counted neither the process nor a fit | The benchmark | Constants from `benchmarks/card_costs.py` | 0.0 GB for 0.36 | See below |

The tests are `tests/core/test_stored_sizes.py`, `tests/node/test_thread_failures.py`, `tests/node/test_large_uploads.py` and `tests/operations/test_disk_forecast.py`.

Searching the segments by interpolation while the filters load was rejected by estimate: 300 ids in 100 segments need about 90,000 reads.

## Threads

An exception in a write or in the maintenance thread ends the process, which recovers from disk. The threads of updates and of the model history report theirs to the loop.
Tasks get copies or immutable segments, and their results are applied on the loop. No segment is deleted while a bulk lookup, a fit or a load may read it. Reading found no further race.

## Measurements

`python -m benchmarks.ageing DIRECTORY --rate R`, single runs on four cores that also ran tests. The larger learner was aged on slightly earlier code, whose longest step was 75 ms, and measured on the final code.

| After 130 days | 0.2 rows/s | 2 rows/s | Target |
| --- | --- | --- | --- |
| Transactions | 2.2 million | 22 million | |
| First score; first acknowledgement | 1.0; 1.1 s | 2.2; 2.2 s | 3 s |
| Clean stop | 0.1 s | 0.7 s | 5 s |
| Longest step under a live feed, with a restart | 20 ms | 45 ms | 50 ms |
| Longest step with three batches of 50,000 unmatched reports | 69 ms | 66 ms | 50 ms |
| Skipped rows under the live feed | 0 of 138 | 0 of 131 | 0 |
| Peak memory; `doctor` | 0.40; 0.42 GB | 0.79; 0.70 GB | A fifth |
| Disk; `doctor` | 0.37; 0.31 GB | 3.31; 3.08 GB | A fifth |

## What still misses

- With 150,000 waiting reports, joining a batch of 50,000 takes up to 57 ms, and a checkpoint up to 66 ms. One step of 69 ms was not traced.
- At 0.2 rows/s the disk is a fifth above the forecast, which omits the logs and the model history.
- The first acknowledgement waits for the id filters. By extrapolation, that is 6 s at 1,500 transactions/s, and 47 s for a labelled feed with late reports.
- If 200,000 waiting reports expire on one day, that step takes 127 ms. Steps would let other ids decide whether a report still meets its transaction.
- A job that takes a new producer id each hour adds up to 650 MB a year to every checkpoint. Dropping digests sooner would break the promise on retries.
- Rates above 2 rows/s were not aged.
