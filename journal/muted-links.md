# Muted links

## The problem

Six `oscillate` attackers of 64 made the snapshot worse than the base rate: gain shares of -0.62, -0.91 and 0.35 on seeds 101
to 103, against 0.856, 0.897 and 0.842 without them. All of their links were reported as limited, and were still mixed.

The limits compare a link's energy with the median link's, over all windows. Spent on the common weights alone, that energy is 4.5 times an
honest flow. Colluders' flows add up, to 2 to 7 deviations with one sign in all fields. A learner with three attackers among six
neighbors has no limit. Disagreement is not the cause: a surrogate with one exactly shared state also fell to -0.71.

## The design

Tighter limits would bias honest members, whose flows are as large. What distinguishes an attack is that it moves the result.
So each learner correlates each link's flow with the cycle's result, keeps a one-sided cumulative sum of the correlations, and mutes
the link at a threshold. The overlay skips a muted member, because unreplaced links raise the mixing error (at 5,000 members
with a tenth muted: 0.56 deviations without replacements, and 0.23 with them).

## What was tried

Runs have 1,000 rounds with 64 members, or 1,500 with 32 and a partition in rounds 100 to 1,000. Seed 104 was used for tuning.

| Option | Result |
| --- | --- |
| Mute at a limited share of 0.5 | Cut 18 honest links after a heal, where shares reach 0.78. Alone, it misses attackers below the limits (cost 0.107). The threshold is 0.9. |
| Uncapped correlations | Muted 10% of the honest links, which relayed an attack. |
| Mutes with any number of links | Isolated a learner. |
| Influence = scores less the part that **variances** explain | Stopped `oscillate:6` (0.859 and 0.884 on seeds 101 and 102). But after the heals of islands and singles, it muted 6 and 5 honest links, most of them those of one large member. Without faults, evidence reached 6.7 of 10 in 1,000 rounds. |
| Less the part that **curvatures** explain | A large member lowers its weights by a factor f to stay within its limits. Its curvature, and its part of a true error, fall by f, but its variance by f squared. On recorded flows of the same heals, its mean correlation fell from 0.3-0.6 to 0.1-0.2, and the highest evidence from 22.7 to 7.4. |
| The lower of both correlations | 7.2, for twice the work. |
| Also divide by the link's own deviation, if above the nominal one (**chosen**) | 3.5. The remaining evidence had come from single windows. A lie about one weight is now left to the limits. Attackers that add noise to hide their bias were still muted on 81% to 88% of their links. |
| Test only the links of the last step | An attacker that omits its last codes is never tested. All links of the cycle are. |
| Count only neighbors as reachable | A muted member that releases looked absent, which affects the quorum. Its neighbors now add its own bit, and ignore its bitmap. |
