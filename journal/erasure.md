# Erasing a card or a transaction

A row is in up to nine places, most of them immutable segments or bit-packed tables. Old batches also stay in the log's free pages.

| Option | Why not, or why |
| --- | --- |
| A tombstone in the log, applied by merges | Final segments never merge, so the bytes would stay for 120 days. |
| Erase in the running learner | Flushes, merges, refits and reads on five queues hold copies of rows. Each would need a filter, on the path that auditors read. |
| Encrypt each card under its own key | The join and the sample do not know cards, and every row would pay. |
| **Transform a stopped learner's checkpoint** | It adds no line to `privacy`, and replicas cover the stop. |

Only the last was built. New segments get new ids. The commit is the single-file form of the log, which restores already use: one rename replaces
the checkpoint, the records and the free pages. The next opening removes the old files, whoever does it.

The id memory is untouched, including its flag that an id was reported as fraud: that flag is what keeps a report from being shared twice.
Which rows are removed depends on the request and on each row's own id and card, so the releases of two neighboring inputs still differ by at most one row.

A search of the raw files proves little, because checkpoints and waiting rows are bit-packed. The test also decodes every nested record and packed table, and first shows that it finds each value.
Reading the code found two copies that the list of stores lacked: the trees keep the features of 200 rows as probes, and a record after the checkpoint counts the deferred rows.

The model history cannot be searched by id. Deleting the records that contain a row's parameters would make other cardholders' decisions irreproducible, so it is listed as remaining.

Erasing one card of 12,000 from 693,000 rows (120 MB) took 3.1 s, with the start of Python. Omitting the erasure from any one of nine stores made the search test fail.
