# An exhausted member published a large step one cycle late

**Open.** Found by the project's own random fault runs, in seed 9600639: a disagreement of 0.168, against a bound of 0.15, 409 rounds after the last fault.

**Cause.** One of nine members was exhausted. It applied no sums, and took each update from its neighbors' votes. One update had a step of 0.41 in a common
weight, and enough gain to be a clear lead. The member therefore asked for whole states, and adopted one two rounds later. A running learner's adoption waits for the next
merge, so its snapshot lagged for seven rounds.

**Not fixed.** Such a member could merge leading votes, as [one that has just joined](minority-pause.md) does. But it does not know that cycle's gain, and so cannot
tell one large update from several missed ones, whose weights the votes omit. That change was not tried.

**Test.** `test_member_that_applies_no_sums_takes_a_large_update_in_the_same_cycle` is an expected failure.
