# Running `ingest` again erased label corrections

**Found by** an independent tester of the clients.

**Symptom.** An export, a file that corrected 300 labels, and the appended export again: `fraud_count` fell from 470 to 191,
and the category's score from 0.268 to 0.003. The output called the rows duplicates.

**Cause.** `ingest` resent every row with an id. A label has no date, so the stale one was the newest statement.

| Option | Verdict |
| --- | --- |
| A label 0 never replaces a 1 | It removes a documented correction, and a stale 1 would still return. |
| Remember the sent rows in `ingest-history.sqlite` | Another host lacks it, and it does not know what a restore has lost. |
| One cursor for the whole file | A mismatch shows only at its end, and standard input cannot be read twice. |
| An empty batch that stores the cursor after the rows | A restore between the two would keep the cursor and lose the rows. |
| A producer for each block of 100,000 rows, whose cursor goes with the rows | Chosen. |

**Fix.** `importer/label_blocks.py`. The producer's id is a hash of the block's first encoded row and of `--local-only` and
`--unfence`, because a run in another mode must reach the scheduler. Neither it nor the digest covers a card.

**Still open.** An edited block, or an export that starts at another row, states its labels again. It has the bytes of a
correction, so only a date for each label could tell them apart.

**Cost.** A rerun holds up to one block in memory. Each labelled file takes one of the learner's 100,000 producer entries per
block, as a file without ids does. A file that an earlier release sent has no such cursor, so it is sent whole once more.

**Test.** `tests/importer/test_label_corrections.py`. `test_files_share_one_producer` now covers files without labels.
