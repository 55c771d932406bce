# A member without its disk, and without a contributing neighbor

The random fault runs found that such a member answered 503 for ever.

**If the others are exhausted,** they still hold the model. But a learner selected only contributors, so links among exhausted
members closed unused. A learner that finds no contributor now selects up to four members that release nothing, which give each other
states and clocks as they give them to a contributor. All six cases of `tests/simulation/test_no_contributor.py` failed before. The
cost is a header per round on those links.

## Limits without a fix

In each case, the learner reads the same disk, clocks and network in runs A and B. An image of a block device also keeps inode numbers
and file times, and can be made after a clean stop, so neither tells the runs apart. `tests/core/test_open_limits.py` has each case as
an expected failure.

**A member that lost its disk answers 503 until it reaches another.** In A, the others have left for good. In B, they are behind a
partition, and hold the model that this member served. Any model that it can build from its disk goes back in B, and scores use that
model too. Refusing is the only answer that is safe in both, and B can outlast any timeout. The runs differ once the roster
lists no other member, and the learner then answers: `test_member_answers_once_the_roster_shows_that_all_others_have_left`.

**A start without a neighbor, after an outage of over 50 s, delays its snapshot.** In A, the learner was down for a day. In B, it ran
for that day, and an image from the day's start was then restored. The stored snapshot is right in A. In B, its stored round falls, and
the clock's round would make an export replace a newer model with an older one. In a third run, the learner was down for a second and its
clock is a day ahead, so the clock's round uses up a day of numbers. Refusing is again the safe answer. Local scores continue.
The [monotonic clock](start-round.md) can rule out the third run, but not B, so it cannot shorten this wait.

**If the disk and the clock both go back, rounds recur until a neighbor is reached.** A is a start at some earlier time. B is the same
start, repeated later from an image with that time. Any round that the learner ever serves in A, it serves again in B. Refusing both would
deny a snapshot to every isolated restart, which the promises require.
