# A full disk kept obsolete segments

**Found by** reading the code. A test with a limited disk confirmed it.

**Symptom.** Every checkpoint failed for lack of space, while expired or merged id segments occupied more than it needed.

**Cause.** A segment was removed only after a checkpoint that no longer names it.

**Fix.** If a checkpoint finds the disk full, the learner removes the obsolete files that no recovery needs, and writes
it again. These are expired id segments, and the parity files of merged segments whose other files the merge could read.
A reserve file was rejected: every learner would pay for it, and another writer could take the space once it is freed.

**Cost and limits.** After a crash before that checkpoint, the start logs those files as `segment_damaged`, and loses no
id. Parity is at least a fifth of a segment, so merged segments of under five checkpoints in size can still stay, as do
segments of rows that were shared since the last checkpoint.

**Test.** `tests/core/test_full_disk.py`.
