# The format of the ledger and the batch log

The batch log [later](disk-writes.md#the-log) got a format of its own.

## Problem

A torn tail must be discarded, and damage to confirmed data must be an error. The usual rule, "a bad
checksum in the last record is a torn write", fails exactly where it costs most: one flipped bit in
the last record would silently drop acknowledged rows, or lower the recorded spend. The logs also
need cheap syncs (1,000 processes on one disk), a copy that is consistent beside a running writer,
and an error when a file is missing.

## Telling a torn write from damage

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A commit marker after each sync | A second write per append. Unless it is synced too, a power loss removes it, and the last record is unprotected again |
| A checksum per 512-byte sector | Works, but splits every payload and relies on the sector size |
| Torn means "has a zero sector" | Labels are almost all zeros, so intact records have such sectors |
| Store the count of nonzero bytes | A lost sector that held one fraud label equals one flipped bit |
| Recycled segments | A torn write then leaves old frames, not zeros, and looks like damage |
| **Write over durable zeros, and XOR every word with a constant** | Chosen |

With the mask no word of a complete frame is zero, so an invalid last frame is torn if and only if it
has a zero word. Zeros are synced before a frame is written over them, which costs one more sync per
256 KiB, and makes a truncated file detectable too. A test flips every bit and cuts at every byte.

It cannot detect a device that zeroes the last confirmed frames: that is the same as never writing
them. Garbage written inside the last frame by a power loss is reported as damage. That error is on
the safe side.

## One file per log

The first plan had numbered segments and a separate checkpoint file. That needs a manifest to notice
a missing last segment, and a retry loop for a backup that races with a checkpoint. Instead the
checkpoint is the first frame of the batch log, and a new checkpoint renames a new file over the old.
A reader's open descriptor is then a consistent view. The ledger is one file whose header checksums
include their offset, so opening can find a frame boundary in the last 128 KiB. The price: a flipped
bit in older ledger records is found by `meshwell audit`, not at start. It cannot lower the spend,
because every record restates it.

## Failed syncs

After a failed sync Linux keeps the pages cached and marks them clean. A restarted process can
therefore read a frame that no later sync will write. Opening rewrites the last frame and the zeros
after it, and an append after a failure first erases the failed frame and syncs. The simulated disk
has this behavior. Each measure is needed: of 80 seeded fault sequences, 6 fail without the rewrite at
opening, 33 without the erasure, and 2 without repeating a failed directory sync before an append.

## Measurements

`python experiments/log-format/measure.py DIRECTORY`, ext4 on a virtual disk, AMD EPYC, while other
jobs kept the load average above 100. Three alternating runs:

| Operation | CPU, microseconds | Median latency, microseconds |
| --- | --- | --- |
| 10 kB `write` to a growing file and `fdatasync`, no checksum | 317, 279, 260 | 1,774, 1,360, 716 |
| 10 kB batch log append, zeroing included | 235, 210, 173 | 1,088, 728, 326 |
| Ledger append | 104, 119, 116 | 229, 237, 247 |
| Opening a ledger of 2,000, 4,000 and 6,000 records | 11,200, 8,600, 11,600 | 18,000, 9,500, 12,200 |

Reading and verifying an 8 MB log took 38 ms. Appends of 1.5 MB took 12.7 ms, or 118 MB/s. Zeroing
doubles the bytes written.

## Zeros inside the last acknowledged frame

The zero-word rule has a hole. Zeroing 8 bytes inside the last frame made it look torn, and a learner
started with 100 of 200 acknowledged rows and no warning. A lost sector reads as zeros, so this is
the likeliest kind of damage. Something written after the sync has to say that the sync happened.

| Option | Outcome |
| --- | --- |
| A commit marker and a second sync | Doubles the latency of every acknowledgement |
| An unsynced marker after the frame | Free, but the zeroed sector that damages the frame's end erases it too |
| Accept only zero runs that end on a sector boundary | Misses exactly the lost sector |
| The offset in a separate file | Not atomic with a checkpoint's rename, so it needs file generations |
| **The confirmed offset in the file header, written after the sync and not synced** | Chosen: container version 2 |

The first table rejected an unsynced marker because a power loss can remove it. That was too strict.
The next append or the kernel's writeback makes it durable, and until then the zero-word rule still
applies. What remains needs two faults: a power loss within seconds of the last append, and zeros in
that frame. The learner then logs `torn_write_discarded`, as it does for every partial frame.

A test zeroes 8, 16 and 512 bytes at every fourth offset of both logs. The second dirty page did not
show in `measure.py`: a 10 kB append took 120 to 201 us of CPU before, and 115 to 219 after (six runs
each, alternating, load average 17). The native mask went in the same change. It took 0.4 us per
10 kB against NumPy's 1.4, under 1% of an append.

`Path.exists()` returns False on any `OSError` from Python 3.14, so one EIO replaced a log with an empty
one. `meshwell.paths` has strict versions. Ruff's banned-API rule cannot see a method of an instance,
so a test walks the syntax trees instead.
