# Isolated starts and quick restarts

Both problems come from one fact: a new process cannot see what a process with another disk did.

## The round of an isolated start

At d6c9ac0, a learner that reached nobody followed its clock within 250 rounds of its stored round, and
its disk beyond that. An image over 250 rounds old thus lowered the snapshot's round, by a single fault.
The checker excused it.

The start sees a disk from time `D` and a clock that says `C`. If the disk went back, rounds up to `C` may
have been served. If the clock is ahead, only rounds up to `D` plus the uptime have surely begun.

| Option | Old image | Clock ahead | Clock ahead, later an old image |
| --- | --- | --- | --- |
| Follow the clock, and store an offset after a repair (0.3.0) | Rises | Rises | Falls, however much later |
| Follow the disk beyond 250 rounds (d6c9ac0) | **Falls** | Rises | Falls only within 250 rounds |
| Publish nothing without a neighbor | Rises | Rises | Rises, but no isolated start has a snapshot |
| Begin after `C`, and advance to `D` + uptime + 250 (chosen) | Rises | Rises | Falls only within 250 rounds |

The last is the watermark's rule. The earlier entry said that no rule is right in both cases; it had
assumed that the learner must publish at once. It now waits for the difference less 250 rounds, or for a
neighbor. An isolated snapshot does not change, so the wait withholds nothing new. Scores go on
meanwhile, under the stored round, which after a rollback is lower than an earlier score's. The first start on
a ledger of an earlier release follows the clock, or an upgraded member would have no snapshot until its
neighbors had upgraded. Nothing is reserved during the wait, or each restart would add another 250 rounds.

The 250 rounds let a short outage publish at once. Any allowance leaves the last column, because a
number that is ahead of the true time can be reached again after a rollback.

The ledger's offset stays. It arises when the alliance's schedule was wrong, and without it a wrong
year would stop all snapshots for a year. Ledgers of 0.3.0 have offsets too.

## A clean restart

A clean restart skipped its downtime, up to a cycle, and 2 s. Of 100 reports with one time, 86 were shared
on a loaded machine. It also discarded every window whose hold ended in that time.

| Option | Verdict |
| --- | --- |
| Sum the next seconds' rows at the stop, into held windows | Unsafe. An older image shares them, and the stop's image is then restored before the hold. |
| Drop the 2 s after a clean stop | Unsafe. They separate this process from one that the disk does not show. |
| Extend the holds at the stop | Unsafe. An earlier checkpoint has the same sums with the shorter hold. |
| A warm-up in every process (chosen) | If no process acts in its first `W` seconds, a start within `W` of a clean stop knows that none has acted since. |

Only the last was built. `W` is 15 s, or the shortest share delay less 2 s, so that the warm-up ends before
any row from after the start is due. With a delay of 10 s, `test_quick_restart.py` loses none of 1,000 rows in a
downtime of 4 s, or in three restarts of 1 s. With a delay of 120 s and a downtime of 5 s, all 1,000 reports with
one time are shared; a crash still loses its share.

The first version caught up at 1.5 times real time, and `W` was the whole delay. That delayed rows for 3 `W`
after every start: on real processes, 5,000 rows with a delay of 10 s had not entered after 13 s, and a
crash 5 s after a restart left 840 of 2,000 rows shared, where a test needs 1,000. The watermarks now advance 2 s in each round.

The cost: the rows that are due in the warm-up enter together, and a crash in it loses them. A stored window
that is due in it closes one window later. The founders need no warm-up, because no stop can precede them.

A longer downtime still loses its rows, and the windows whose hold it covers. For a grouped window that
is the group's next alarm. This cannot be kept safely: a process from the last periodic checkpoint may
have run at that instant and closed the window, and only the neighbors, who may lie, could deny it.

## Found on the way

The first round after a pause read the clock votes of frames that had waited, and so put the neighbors'
median back by the length of the pause. A learner that then had to join kept that median, and its
watermarks stood behind until the join ended. That round now ignores the votes.

Random seed 41985 started an old image with a clock 60 s behind, which was repaired during the join. The
round followed the schedule, which no isolated process corrects. It now follows the wall clock's present reading.

Two liveness reports were errors of the checker. In seed 41947 a common clock error lasted 18 s from the
boot, and the checker counted only the 10 s from round 0. In seed 41871 it expected a member with a delay of
80 s to share 65 s after a wipe, although earlier rows are fenced. That wait now counts from the wipe, as from a first start.

A process that had heard no member also followed a step of its clock while it ran, by up to 250 rounds,
and published nothing for that long after the repair. That was 6 of the failing random seeds, such as 33002.
Only a start needs the clock, so the round now advances by the uptime from its first number on.
