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

## Attackers that know the tests

Each pushes the directions of `oscillate-split`, with a tenth of the members. They were tuned on the surrogate in `experiments/muted-links`,
which runs the product's filter and averagers on one state. It replaces no muted link and applies one learner's estimate, so it overstates
the harm of attacks that mute honest links. Without attackers it gave 0.854 with 64 members (0.836 to 0.861 on three other noise seeds), and 0.933 with 600.

| Attack | Against the first design | Change | After it |
| --- | --- | --- | --- |
| `withdraw`: a push that the last step takes back | 0.64 at 64. In the simulator it cost 0.036, and muted 10 honest links. The last step reversed the victim's own result, so its honest links correlated with it. | Correlate with the median of the values that the last step mixed | 0.85 at 64, and no honest link muted |
| The same | | Also test the flows after step 2, or after steps 1 and 4 | 0.58; 0.41. It was a wrong guess that the attacker's flow was hidden. |
| A strong push in one cycle of 8 | 0.870 at 600, with 24% of its links muted. Outliers pass the heavy-tailed prior, so they do more harm than their mean. | A positive correlation c adds c + c²/2 | 0.930, with 96% muted |
| `burst`: one cycle of 24 | | None | 0.915 at 600, with 4% muted |
| `quiet`: 0.35 deviations in every cycle | | None | 0.933 at 600; 0.927 with 0.2 deviations |
| Noise on top of a bias; shrinking the result in late steps to cancel the correlation | 0.835 to 0.841 at 64 | None | |
| `withdraw-late`: a push in step 3 that the last step takes back | | **Open** | **0.82 to 0.91 at 600**, with 7% to 9% of the honest links muted |

The convex evidence first muted one or two honest links after two of three heals. All of them belonged to a few learners, most of whose links correlated:
every flow contains the learner's own values. Subtracting the median link's positive correlation lowered the highest honest evidence on the
recorded runs from 37 to 12, with lower drifts. Subtracting a negative median too made `withdraw` accuse honest links more. The surrogate's figures at 600 are from before
the cap went from 5 to 4.6 and the threshold from 35 to 30.

**What is left.** The limits of a late step allow for the largest member's worst case, which is far above that step's honest noise. A victim
relays such a push, and its neighbors mute it as fast as they would the source. So the fix is a limit, not another test.
`late-step-limit.patch` bounds a link's energy from step 3 on to four times the median link's. The surrogate then gave 0.927 at 600, with 0.5% of the honest links muted.
It also limits honest members that have missed steps, and has not been measured with lost frames, slow links or restarts.

## The final design on fresh seeds

`experiments/muted-links/run_cases.py`, one run each, with the real learners. The manual has the attacks on seed 401. On seed 404, the heals of halves, islands and singles
muted no link, and neither did seed 401 without faults. Before the median was subtracted, seed 301 had costs of 0.017 (`oscillate`), 0.005 (`quiet`),
-0.005 (`burst`), 0.026 (`withdraw`) and 0.018 (`withdraw-late`). No run had 600 real learners.
