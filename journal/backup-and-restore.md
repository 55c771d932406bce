# Restoring a backup without lowering the spend

## Problem

A restore moves a learner back in time. Copying the files back would lower the recorded spend, reuse
round numbers, overwrite a newer ledger, and let producers resend rows that were already released.

## Options

The first two were rejected on paper.

| Option | Outcome |
| --- | --- |
| Replace both logs, then mark the ledger as restored | Loses a newer ledger. A crash between the two steps leaves an unfenced old disk. |
| Keep whichever ledger has more records | Wrong when the learner ran on an empty disk before the restore: the shorter ledger can hold the larger spend or round. |
| Keep the existing ledger unless it is damaged or a prefix of the backup's, and append the maximum of both | Chosen |

The new ledger is completed in a staging directory and renamed into place before the older batch
log. A test fails each sync in turn and checks that the directory is either unchanged or fenced. The
charge covers the settings of both ledgers and of the member file, since the lost process may have
run with any of them. Replaced logs are kept as hard links.

## Mistakes

- **Copy order.** The first version copied the batch log and then the ledger, so that the spend
  would be as new as possible. That is backwards. Neighbors prove a rollback by a ledger epoch that
  the disk lacks, so a ledger newer than its batch log would hide lost rows.
- **Damaged ledgers.** The first version took the last record before the damage, or the tail if the
  ledger still opened. A test with one flipped bit restored `mu^2` 0.45 where intact later records
  showed 0.90, and round 280 where they showed 440. Restore now scans every frame with a valid
  checksum.

## Cost

A synthetic ledger of one day (43,200 records, 6.9 MB), CPU seconds, three runs on a heavily loaded
AMD EPYC:

| Operation | CPU, s |
| --- | --- |
| `audit` | 0.7, 0.7, 0.8 |
| `backup` | 1.2, 1.3, 1.3 |
| `restore`, six passes over a ledger | 4.2, 4.3, 4.6 |
| `restore`, four passes (rename the staged ledger, scan only the other one) | 2.3, 2.6, 2.7 |

All three are linear in the ledger's age. Extrapolated to one year (2.5 GB), an audit takes about
4 minutes, a backup 8 and a restore 15. Sealed ledger segments would make backups incremental; they
are not built.

## What the audit recomputes

It converts the recorded `mu^2` to epsilon, and checks it against the bound `1 / z^2` that holds for
any schedule. Recomputing `mu^2` draw by draw would need each round's coupling in the ledger. The
bound gives the same verdict under calibrated noise, so the records were not enlarged.

A hash chain does not reveal a removed tail or a complete rewrite. The report therefore prints an
anchor, the record count and a hash of all records, which a later audit verifies.

## With the watermark

Rows no longer need a restore to be detected, so fences per producer, the witness and the evidence key
went, and the copy order was reversed again: the ledger is copied last, so that it reserves every
round in the batch log. Two faults remained.

**A lowered cap came back.** A member lowered its cap to 1, lost its machine, restored the member file
with the rest, and sent again under a cap of 4. No surviving file knows the true cap. Taking the
minimum of all files fails in exactly this case, and so does a prompt with a default. Guessing from
the member file's change time was rejected, because an image rollback defeats it. `restore` now
always asks, even in a script, which breaks 0.2.0's scripts until they pass `--epsilon`. It refuses a
value above the cap of a surviving ledger.

**The audit reported tampering after an honest restore,** because the anchor's newest records were
gone. Excusing any ledger with a restore record would make every later anchor uncheckable. Comparing
times fails with a wrong clock. The anchor now ends with the id of the last restore, and is excused
only if the ledger has another id at that index. Whoever can rewrite a ledger can also append a
restore record, so the report says that the anchor was not checked, and gives the restore's date.

Round numbers no longer jump to the Unix time in milliseconds at a restore. With a clock one hour
behind, a second restore had lowered them by 3.5 million.

**A restore kept the wrong ledger.** The service manager restarts a learner on the empty disk before the
operator restores. That learner's few records were "not a prefix of the backup's", so they were kept,
and no earlier anchor verified again. The second option above is now the rule: it was rejected for
losing the larger spend, but the appended maximum of both ledgers already prevents that. The shorter
ledger stays in `replaced-*`, where `audit --directory` verifies its anchors.
