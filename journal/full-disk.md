# A full disk kept obsolete segments

**Found by** reading the code. A test with a limited disk confirmed it.

**Symptom.** Every checkpoint failed for lack of space, while expired or merged id segments occupied more than it needed.

**Cause.** A segment was removed only after a checkpoint that no longer names it.

**Fix.** If a checkpoint finds the disk full, the learner removes the obsolete files that no recovery needs, and writes
it again. These are expired id segments, and the parity files of merged segments whose other files the merge could read.
A reserve file was rejected: every learner would pay for it, and another writer could take the space once it is freed.

**Cost and limits.** A crash before that checkpoint loses no id. Parity is at least a fifth of a segment, so merged segments of under five checkpoints in size can still stay, as do
segments of rows that were shared since the last checkpoint.

**Test.** `tests/core/test_full_disk.py`.

## False damage

If the second attempt failed too, the stored checkpoint named files that were gone, and the next start and every backup
reported damage. The removal has to be recorded on a disk that accepts no data. Truncating the file would hide a real
truncation, and ignoring absent parity would hide its real loss. An empty file `removed-NAME` needs no block, so that is
the record. Its segment still counts as faulty, and is written again. If even an empty file cannot be created, the false
report remains.
