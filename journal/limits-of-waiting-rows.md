# Which losses of waiting rows remain, and why

`tests/core/test_open_sharing_bugs.py` has expected failures for most of them. [Stalls](stalls.md) and [short faults in a long wait](deferred-watermarks.md#a-crash-without-a-neighbor) no longer lose rows.

In each pair of runs the learner has the same disk, clocks and input, and the other members replay the frames of run A. Run B is within the proof's assumptions,
or is a memory image that the learner promises to detect. `W` is the warm-up.

| Loss | Run A, which needs the rows shared | Run B, in which that shares them twice |
| --- | --- | --- |
| A clean stop of over `W` skips the waiting rows. | The machine was off. | A process started at once from a copy of the disk, met a neighbor, and began to share after `W`. Then the copy was restored. |
| So does a crash in a warm-up, if the next start is over `W` after the previous one. | The process crashed. | It finished its warm-up and shared. Then an image from the moment of A's crash was restored. |
| So does a crash in the first 15 s without a neighbor. | The same | A neighbor returned just after that moment. |
| So does a step of the only neighbor's clock by over `W` while the link is down, or an own clock that loses as much. | A clock is wrong. | A memory image was resumed with its own clocks frozen. Its original shared during the gap. |
| A new member's reboot before its first neighbor fences the rows of that downtime. | The machine was off for a minute. | It was off for a second, and its clock was a minute behind at the first start. A process on a lost disk shared that minute's rows. |
| A restart skips the waiting rows of a member that has never agreed on a time. | The downtime was short. | Both own clocks missed a minute, in which another process shared. No stored time shows that. |
| After a crash or a pause, a late producer's backlog is not shared. | The ids are new. | The disk is an image from 5 s earlier. Its original shared those ids, with [later times](later-instants.md#ranges-from-before-a-pause). |

The first four hold for any learner that shares within `W` of a heal. A longer wait would move the limit, and not remove it.
But as a tester pointed out, they force only a part of the loss: the downtime's rows, and the oldest that run B's watermarks can reach, at ten times the downtime. **Skipping the rest of a longer backlog is an open bug.**
It needs a gap in the middle of a catch-up. [The best lead](long-waits.md#a-crash-skipped-the-whole-backlog) for that was not built.

One case is no impossibility. If the last agreed time is under 4 s after genesis, a restart skips all waiting rows, although only those until the end of the first downtime are at risk.
It needs a fault in an alliance's first 7 s, and is not fixed.

## Counts

| Error | Run A | Run B |
| --- | --- | --- |
| After a reboot, a receipt calls rows scheduled that are then skipped. | The machine was off for an hour. | It booted at once with its clock an hour ahead, and the rows are [shared](later-instants.md#receipts-that-promised-too-much). |
| After a crash, the skipped count can include shared rows. | The crash came just before an admission. | It came just after it, before the next write. |

A write per admission would shorten the second error from 14 rounds to 7, at twice the ledger's syncs. It was not built.

## A disk image that takes back a lowered delay

Run A is a downtime of length `D`. In run B, a process lowered its delay in that time, and an image was then restored. The manual promises that A skips only the rows of the downtime, and that a lower delay applies at once.
B needs one whole delay of rows skipped. So the leak follows from those two promises, and each of [the three fixes](limits-after-a-lost-disk.md#open) withdraws one or both.

The mildest is a notice period of a day, or of the delay if that is longer. Lowering a delay would take that long, and only a longer downtime would skip one more delay of rows.
It was not built, because a member that corrects a mistyped delay would have to wait for it. This is a choice between two goals, and no impossibility.

A second independent reader narrowed three more arguments. That of the late producer's backlog depends on the proof's exception for earlier times, so it is a choice, and it omits reports
that were already due. That of the new member's reboot holds only if an absent median counts as a right clock. That of the receipt rules out only an exact one.
