# A member without its disk, and without a contributing neighbor

The random fault runs found that such a member answered 503 for ever.

**If the others are exhausted,** they still hold the model. But a learner selected only contributors, so links among exhausted
members closed unused. A learner that finds no contributor now selects up to four members that release nothing, which give each other
states and clocks as they give them to a contributor. All six cases of `tests/simulation/test_no_contributor.py` failed before. The
cost is a header per round on those links.

**If the others are gone,** no fix exists. In one run they have left for good. In another they are behind a partition, and hold the
model and the rounds that this member served. The learner sees the same failed dials in both. Any snapshot that it can build from its
disk goes back in the second run, so 503 is the only answer that is safe in both.

**A start without a neighbor after a long outage** is the same case. In one run the learner was down for a day. In the other it ran for
that day, and an image from the day's start was then restored. Disk, clocks and network are equal. The stored snapshot is right in the
first run, and goes back in the second: in its round if it keeps the stored one, and otherwise in its content. The learner scores with its
local model meanwhile. For the same reason, the status and scores carry the disk's round until the first snapshot, and a round can recur
if a lost disk comes with a clock that is behind: that start equals an earlier, correct one in everything that the learner can read.

`tests/core/test_open_limits.py` has these limits as expected failures.
