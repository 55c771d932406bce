# `ingest --unfence` covered later runs, and put a row's hash in the ledger

## How it showed

- An independent tester of the importer ingested a file without ids with `--unfence`, appended 200
  rows, and ran again without the option. All 200 were scheduled for sharing.
- The [second check of the proof](proof-check-2.md) noted that the ledger, which goes to auditors,
  recorded the unfenced producer's id. That is a hash of the file's first row, so it confirms a guess.
- Found during the fix: if the learner restarted in such a run, the declaration lapsed and the other
  rows were fenced. Without ids the cursor passed them, so they could never be shared.
- A tester saw a report that was over 60 days late get the advice to pass `--unfence`, which it had.
  The summary did not know the option, and did not name that cause.

## Cause

One id had two jobs. It named the cursor, so it had to be the same in each run and follow from the
rows. It also named the declaration, which must be neither.

## Fix

A run unfences a random id, and each of its batches names that id in the new query parameter
`declaration`. The file's producer is never unfenced. The learner refuses a batch whose declaration
is not in force, so the run stops at a restart. The scheduler and the ledger are unchanged: they get
the declaration's id in place of the producer's.

Considered and not built: fencing the producer again after the run fails if the run is killed, and
covers a concurrent run. A random producer id loses the cursor, so a second run would share rows
twice. Declaring again after a restart would be false if that restart was a restore.

## Cost

A query parameter and an error code. A 0.4.0 learner refuses the new `ingest --unfence`, so upgrade
the learner first. Existing ledger records keep their hashes, because anchors cover them.

## Test

`tests/importer/test_unfenced_runs.py`. All seven cases fail without the fix.
