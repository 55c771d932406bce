# Detecting a restored disk

Replaced by [the watermark](watermark.md).

## Problem

A row that is resent after a restore may already have been released. A second release turns
epsilon 4 into 5.84 for that row. The starting design detects a restore when a neighbor echoes a
round past the ledger. Reading it against the reservation scheme showed a hole: rounds are reserved
50 ahead, so a disk image taken less than 50 rounds before the crash covers every echoed round. A
queue consumer that resumes from the restored cursor shows no sequence gap either. Up to 10 s of rows
would be released twice with no evidence at all.

## Options (reasoned, not built, except the last)

| Option | Verdict |
| --- | --- |
| Put the batch log position in the echo, encrypted | The frame would depend on data, so privacy would rest on a cipher. |
| Reserve one round at a time | Each send waits for a sync, and send times then reflect ingest load. |
| Detect a copied directory by inode and change time | Misses block-level snapshots, and fires on `chown`. |
| Admit rows to the residuals only after a later ledger record (an epoch) | Chosen. |

With epochs, any disk that lacks a released row lacks a ledger record that the frame carrying that
release names. The cost is a ledger sync every 2 s and a mean delay of 1 s before a row counts. The
gradient is computed at admission, so the delay is outside the feedback loop.
`test_producer_that_resumes_from_a_restored_log` covers images from 1 to 70 rounds old.

The epoch advances only while the learner releases. Otherwise a restored learner that ran isolated
would count past the evidence and hide it at its next start.

## Mistakes on the way

- The first version echoed the newest evidence on each frame. A restarted learner's own first frame
  could replace the evidence before the neighbor had echoed it. A link's echo is now fixed when the
  link opens.
- A fence in the batch log alone is not enough. Handling the evidence raises the ledger's epoch,
  which erases the evidence, so a crash between the two writes would lose the fence. The ledger
  record that raises the epoch carries a `rollback_id`, and the batch log stores which id each
  producer has answered.
- A backup was first going to copy the batch log and then the ledger. A ledger newer than its log
  breaks the invariant above. The ledger is copied first.
- "Charge the full limit" used the new process's noise multiplier. Random fault seed 191 raised the
  multiplier and then wiped the disk, and the recorded spend fell from 4.0 to 1.9. The evidence now
  carries the lost process's own limit and whether it was exhausted.
- A gap fence counted batches. A producer that resent the lost rows in smaller batches passed the
  fence early and released rows twice. The fence now also waits for the batch that showed the gap.
- Seeds 184, 255 and 267 wiped a disk while no neighbor with evidence was reachable. A marker beside
  the member file now reveals a wiped data directory without any neighbor.

## Evidence that neighbors cannot withhold

The adversary is all other members, so their echoes are no defense against it. With no marker, gap or
honest neighbor, a rollback released resent rows twice.

| Option | Verdict |
| --- | --- |
| Fence every producer that reads its cursor after a start | Closes it, but the learner cannot tell when the resend ends, so each crash would need an operator. |
| Share no rows until a former neighbor has answered | Helps in a partition only. A dishonest neighbor answers with old evidence. |
| Treat a long downtime as a rollback | An image can be restored within seconds, and outages are long. |
| Keep the sent position in the producer | Covers one producer, and the queue consumer's point is to keep nothing. |
| A copy of each ledger record beside the member file | Chosen: the witness. |

The witness costs one 256-byte write every 2 s. A sync would add a tenth to a learner's disk
operations, and would matter only for a power loss followed by the restore of an image under 30 s old.
It is written after the ledger's sync, so an old or torn witness can miss a rollback but cannot report
a false one. It also carries the epoch across a wipe, so a neighbor's late evidence no longer fences a
producer a second time.

## What stays open

After a rollback the learner cannot know how far a producer had got, unless the producer shows a gap.
Such producers stay fenced until they or the operator lift the fence. That loses contribution, never
privacy.

A whole machine image rolls the witness back too. Its files are exactly those of a crash at the time
of the image, so only state outside the machine can reveal it: a neighbor, a producer's sequence, a
hardware counter, or the operator's `meshwell restore`.
