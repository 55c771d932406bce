# One member's wrong clock made another skip its rows

An independent tester of the core cut off a member with a right clock. Its last link led to the only member with a wrong clock,
and it skipped every row that fell due during the partition.

## Cause

`AgreedClock` took the median of the neighbors that were linked at that moment. With one left, its clock became the median and
stayed so in isolation. A clock that is ahead looked like a resumed memory image, which drops waiting rows. One that is behind
held the watermarks back, so that the rows were overdue at the heal. The first link of a heal had the same effect.

## Fix

Each absent neighbor votes for the last median. That alone would let a resumed memory image release until most of its neighbors
are back, where one used to stop it. So if the remaining neighbors show a time that is ahead, and that no neighbor showed while
all were linked, the learner neither releases nor drops rows. It waits for the others, or for the step's own length (15 s to 256
cycles), after which the remaining neighbors are the whole electorate.

An independent tester of this fix broke its first version: if most neighbors had a wrong clock and were then stopped, their median
outlived them, and the correct members skipped every row. A last median that differs from the own clock now ends at once if the remaining
neighbors agree with that clock, and otherwise after the same wait. Four further cases, which failed before, cover this.

## Tests and cost

`tests/core/test_absent_clocks.py` sets three errors before the partition, while one link remains, and during the isolation. All
nine cases failed before the fix. A learner whose few remaining neighbors step forward pauses its releases for up to 6 minutes.
It used to skip its rows for the whole step.
