# Limits that a declaration cannot widen

## The problem

At 75f0767 a declared rate over its noise multiplier counted up to 100 times the median. One member of
64 that declared as much got 99% of the nominal information, and drove the gain share to -13. The
largest share also set the limits of relayed values and the floor on variances, so an honest member's
large declaration helped every attacker. Apart from that, the limits cost honest members about 0.008,
and with four fields one member of 12 moved a rare weight by 1.3.

## Method

`experiments/declarations/options.patch` makes the options constants of the limits, at
75f0767. *Shared* figures come from a variant of `tune_limits.py`, over 3,000 rounds.
*Lockstep* figures come from 64 `SharedModel`s over 600 rounds on seed 3. Most are one or two runs. Runs
with other noise differ by about 0.005 (shared, 64 members), 0.02 (lockstep) and 0.03 (`uneven`), so many
differences below are only indications.

## Which declarations count

A multiple of the median cannot work: honest members of `uneven` declare up to 280 times the median.
The cap is now the second largest declaration. With 600 members six may collude, so it is also at most
twice the seventh largest.

| Cap | Result |
| --- | --- |
| Second largest | `uneven`, 64 members, seeds 3 to 5: 0.479 against 0.480 before |
| Third largest | 0.455 |
| Seventh largest of 600, without the factor | Seeds 3 and 4: 0.678, 0.639. With it: 0.681, 0.637. The factor is for seed 0, whose cap would fall from 100 medians to 55; that was not run. |
| Also the lowest cap that keeps 97% of the declared information | Attacks cost 0.01 to 0.04 in lockstep, but no attacker costs 0.011 (shared). Rejected. |

The cap alone was not enough. In the simulator, with the largest honest member's limits, attacks cost
up to 0.19 after 600 rounds. The wrong guess was that false scores reach the attacker's neighbors most.
The median member lost as much as the worst, and false curvatures and variances were the strongest.

## False curvatures and variances

Lockstep costs, for an attacker that declares 100 times the median:

| Change, each added to the one above | `masks` | `underconfident` |
| --- | --- | --- |
| A floor of 0.2 times the expected variance, at any largest share (not kept) | 0.13 | 0.09 |
| Their energies' weight four times as high | 0 | 0.07 |
| The weight at its maximum of 16 | 0 | 0.04, 0.05 |
| Their unit's minimum amplitude at 0.25 instead of 0.5 | | 0.04, 0.03 |
| At 0.15 | 0 | 0.02, 0.04 |

The minimum is 0.25. At 0.15, a backlog of 10,000 rows at a declared 20 per second left a share of -0.27,
against 0.28 at 0.2 and 0.34 at 0.3: honest variances were scaled down below their floor.

A rare parameter has almost no weight in an energy, and its unit was many times its honest variance. A false
variance there hid new campaigns. The weight is now 0.25 over the *square* of the largest share, which is 16 on
the standard workload and still low on `uneven`.

## Honest members

With 600 members a merchant's home members each have about 0.15 of its information, and the limit was 0.04.

| 600 members, seed 4, shared | Exact sums after `fit_own_sums` | With the averaging |
| --- | --- | --- |
| No limits | 0.943 | |
| 75f0767 | 0.930 | 0.932 |
| Curvatures and variances up to 0.17 (left) or 0.2 (right) | 0.939 | 0.934 |
| And the lower unit (chosen) | | 0.936 |
| Looser mean squares and energies for those two channels as well | 0.941 to 0.943 | 0.932 to 0.934 |

Exact sums misled us. What a member does not scale down itself, its neighbors' flow limits refuse, for the
whole link and in some steps only, which costs more. Wider limits on score flows were not tried.

## The target's shift

A trace showed a false curvature of 1.7 beside a variance of 0.02. It raised the expected amplitude, and so
its own next limit.

| Option | Largest shift | Cost with 12 members and the default fields |
| --- | --- | --- |
| Variances at least 0.2 times their expected value | 0.68 | Not separated |
| At least their expected value | 0.31 | 0.015 more |
| Half of it, and a long flow's peak of 1 | 0.26 | 0.03 more |
| Fields of over 64 values keep their prior with few fields (chosen) | 0.42; 0.36 with the lower unit | None: it changes nothing there |

A floor on variances mutes honest campaigns just as a false variance does. The prior acts at the cold start only.

## Result

In the simulator, with 64 members and seed 0, when slot 0 attacks:

| Declaration of 100 times the median | Attack | Cost after 600 rounds | After 3,000 |
| --- | --- | --- | --- |
| None | `oscillate` | 0.019 | |
| An honest member | `oscillate` | 0.000, against the run without that declaration | |
| The attacker | `oscillate` | 0.034 | 0.015 |
| The attacker | `oscillate-merchant` | 0.024 | 0.014 |
| The attacker | `underconfident` | 0.045 | -0.003 |
| The attacker | `masks`; `adaptive-split` | -0.012; not run | Not run; 0.014 |

The aims with 600 members are a cost of 0.01 for one attacker and 0.03 for six, and a shift of 0.5 for one. Here
the aim was 0.03, which is met after 3,000 rounds and missed after 600.

Without attackers (shared), 64 standard members lost 0.004 in the mean of four runs. With 600 members, `uneven`
changed by -0.003, +0.005 and -0.010 on seeds 0, 3 and 4, the last a mean of -0.025 and +0.005. Limits on the
*mean* of a link's curvatures and variances, not their mean square, might separate a large honest member's
sparse flows from a broad lie. They were not built.

## What the narrower prior costs

With one field of 1,000 values, 16 members, epsilon 8 and late labels (the stream of
`test_joining_helps_only_if_the_snapshot_has_information`), at 4db2ae2, one run each. The shift is that
of `test_one_member_barely_moves_a_rare_weight`, whose bound is 0.5.

| Prior variance of a large field | Snapshot's loss | Local model's | Alone | Shift |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.0829 | 0.0827 | 0.0844 | 1.3 |
| Not widened (shipped) | 0.0844 | 0.0823 | 0.0827 | 0.46 |
| Times the root of the field count's factor | 0.0832 | 0.0818 | 0.0827 | 0.61 |
| Times that factor | 0.0834 | 0.0819 | 0.0827 | 0.81 |

The base rate has 0.0855. The bound was kept, so the snapshot has under half of 0.3.0's gain here. Joining
then gains 0.47%, below the verdict's 0.5%, and that test's helpful case moved from epsilon 8 to 20.
Epsilon 8 is tested again: with prompt labels the verdict holds (0.82%). With late ones the gain of 0.48% must exceed its interval, and
the loss must be below 0.3.0's 0.0827. That release passed only because its training alone was 1.8% worse than today's.
The estimated field variance changed nothing, whatever its limits: it sets the drift, and not the
variance with which a weight starts. Letting it do so is the next thing to try.
