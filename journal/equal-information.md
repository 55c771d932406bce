# A majority with as much information outvotes the only holder of a weight

**Open.** Found by the project's own fault runs: 2 of seeds 12 to 149 of `test_rollbacks.py` failed, and one of them, seed 36, was traced.
None does since the fixes of [closings](agreed-closings.md) and [adoptions](catch-up.md), but the merge is unchanged.

After a short partition, members closed different windows, so one cycle's states had equal information but different weights. The next merge
spread a step of 0.57 to all. Six of seven disks then went back to the cycle before that merge. The seventh member still had the step,
but no lead, so the others outvoted it. A member without its disk then served less than it had served before.

The holder's vote is exactly that of a member who lies about one weight. A merge by each weight's precision would keep the step, and
would give that liar control of any weight. It was tried for [partitions](minority-pause.md), where merges still removed over 0.1 RMS logits
in 18 of 54 runs, against 24. [A vote on the windows to close](agreed-closings.md) would prevent most such differences.

The test is `test_only_holder_of_a_weight_is_not_outvoted`, an expected failure.

**A failed attempt.** With `experiments/equal-information/precise-columns.patch`, a joining learner that lacks information takes each weight from the plausible state
with the lowest variance. Seed 36 then passed on the build on which it had failed. But a campaign raises its weight's variance, so an old state looks more precise.
After 30 cycles of isolation, a member's first snapshot had 28 to 40 weights that were over 1 from its neighbor's, against none without the patch (three seeds).
