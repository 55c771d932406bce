# The update rule

Every figure here is from simulation, at epsilon 4 and 600 members unless stated. "Surrogate" is the
centralized model in `experiments/update-rule/`; "full" is the product's classes on a 600-member
graph, with quantization and the limits on neighbors. Constants were tuned on seeds 3 to 8. Seeds 0
to 2 were looked at a few times to see how far the target was, and seed 0 for one comparison below.
The surrogate changed between stages, and the committed one is the last, ported to the product's
workload, so compare figures within a table only.

## Problem

The starting rule gave a worst-1% gain share of 0.919, 0.905 and 0.849, against targets of 0.94 on
seed 0 and 0.92 on average. Its constants also assumed 1,500 rows a second and ten minutes of drift.

Splitting the loss by merchant showed where it goes (an intermediate rule, seed 4, in thousandths of
gain share against the pooled learner):

| Rows | Merchant rank to 300 | 300 to 3,000 | Beyond 3,000 | Campaign in its first 40 s | Older or just ended | Total |
| --- | --- | --- | --- | --- | --- | --- |
| `z` = 1.5 | 11 | 23 | 23 | 17 | 11 | 85 |
| `z` = 0.3 | 2 | 5 | 9 | 8 | 3 | 25 |

Rare merchants need long windows and campaigns short ones. One coupling per field cannot serve both.

## Headroom

`experiments/update-rule/headroom.py` bounds each parameter's Fisher information. It is an estimate
in the quadratic approximation, not a theorem, and it is generous: every field gets the whole
budget, nothing drifts, and campaigns are free.

| Noise | Epsilon | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- | --- |
| Gaussian | 4 | 0.985 | 0.986 | 0.982 |
| Gaussian | 1 | 0.961 | 0.967 | 0.954 |
| Laplace | 4 | 0.998 | 0.998 | 0.997 |
| Laplace | 1 | 0.989 | 0.990 | 0.988 |

Campaigns cost this rule about 0.03 and no method learns them at once, so a practical ceiling with
Gaussian noise is lower; the best variant below reached 0.954 on the tuning seeds. At delta 1e-9, one
Laplace release has a ninth of the variance of a Gaussian one at equal shares of 50%. A design with
disjoint windows and an L1 budget is therefore the largest idea left. It was not built: a draining
residual relies on costs adding in squares, and so do the accountant, the ledger and the audit.

## What each part gains

Surrogate, mean of seeds 3, 4 and 6, removing or changing one part of the final rule:

| Change | Gain share | Difference |
| --- | --- | --- |
| None | 0.934 | |
| Coupling independent of the signal | 0.896 | -0.038 |
| Full step whatever the count | 0.925 | -0.009 |
| No response to change | 0.924 | -0.010 |
| Change raises the step but not the coupling | 0.930 | -0.005 |
| Change raises the coupling but not the step | 0.930 | -0.004 |
| Signal without the parameter's own weight | 0.928 | -0.006 |
| Loop gain limit 0.15 a round instead of 0.36 | 0.930 | -0.004 |
| Snapshot does not follow jumps | 0.932 | -0.003 |
| No lead term | 0.932 | -0.002 |

The other constants were not retuned for each row, so each difference overstates its part a little.

The stages, with the surrogate's mean over seeds 3 to 8 and the full run on seed 0 (median member):

| Stage | Surrogate | Full |
| --- | --- | --- |
| Starting rule | | 0.920 |
| Coupling and step per parameter from one clipped curvature channel, no stability limit | 0.95 on five seeds, diverged on one | |
| A separate count channel, with the true curvature for the limit | 0.94 | 0.933 |
| The signal includes the parameter's own weight; change also raises the coupling; retuned | 0.945, now with a learner's own noise modelled | 0.942 |

## Tried and dropped

| Option | Result |
| --- | --- |
| Budget per parameter, with each row normalized | +0.001. A member's own count cannot tell a busy merchant from a local one, so it takes budget from the parameters that it knows best. |
| More budget for the largest field (shares 0.49 to 0.66), or exponents from 0.6 to 1 | +0.0004 to -0.003. The optimum is flat. |
| Larger steps or couplings after a cold start | -0.001 to 0 |
| Scaling the snapshot up, extrapolating it, or treating rises and falls differently | Within 0.001 |
| A heavy-tailed weight decay | The optimizer turned it off |
| Count weighted by the clipped predicted probability | 0 |
| A larger lead term, which would undo the drain exactly | -0.005 at 0.5, -0.05 at 0.7. The guess was local noise; removing that changed nothing. The lead adds loop gain, which the limit now counts. |
| Gradients at a blend of `x` and the snapshot | -0.006 |
| Subtracting a learner's own last step from its snapshot | +0.001 for the heaviest members, on top of the noise-adaptive average; not worth a pass per round |
| Loop gain in proportion to a member's weight | Full: the heaviest member fell to 0.87 with the limits on neighbors, as its own loop turns unstable when they refuse its steps. No member now exceeds the gain that is stable alone. |
| A fixed jump threshold in the snapshot | Worst member 0.914, against 0.931 with the threshold following measured noise |
| Tuning on the standard workload alone | The optimizer raised the loop gain until 100 times the volume diverged. It is now fixed by hand, and that case is in the objective. |

### Exchanging counts with the neighbors

Twelve of 600 members hold 30% of a merchant's rows. Weighting members by their rows would cut the
noise variance 5.4 times, but a member cannot tell from its own count whether it is one of the
twelve. With the neighbors' noised counts it can (`experiments/update-rule/count-exchange.patch`,
which applies to commit `345eb04`).

| Setting | Without | With |
| --- | --- | --- |
| Surrogate, loop limit scaled with the weight | 0.934 | 0.949 |
| Surrogate, same loop limit for all | 0.934 | 0.941 |
| Full, seed 0: median member | 0.942 | 0.940 |
| Full, seed 0: worst of 100 observed members | 0.940 | 0.715, disagreement 18 |

A member that carries a merchant alone looks like a targeted attacker, so its neighbors refuse its
steps and its own state runs away. It would also show neighbors each other's merchant volumes.

## Decay schedules

The starting rule decayed the coupling as `t^-0.5` and the step as `t^-0.6`, from round 600. Given a
free starting age, the optimizer removed the decay within the first 3,000 rounds altogether: a
signal-dependent coupling already does its work. What remains is dimensional analysis. Dividing
every rate by one time scale `T`, and measuring the signal per `T`, makes a day at 1/144 of the rate
the same problem as the standard ten minutes. `T = t` then gives the decay, and the horizon stops it.

The snapshot's smoothing is the exception. It stays fixed, or snapshots would need hours to agree
after a partition at the default horizon.

## Budgets per learner

Weighting by `rate / z^2` minimizes the noise of the sum, so a strict member can only add
information. Declared values are unverified, so `rate / z` is limited to 30 times the median and 3
times the root mean square, which is also what neighbors allow for. A heavy member's count passes
the threshold on more parameters, which made its noise 4.4 times a median member's at 2.9 times the
weight, and its disagreement 0.27. Scaling the threshold with the weight removed that (0.07).

## Graphs that change

The rule does not depend on the graph except through the set of reachable members, by which steps
are rescaled. The studies here use fixed rings. Partitions, crashes and repaired rings are measured
with the simulator in `docs/concepts/guarantees.md`.

## The textbook baselines

The Gaussian form keeps the constants of the starting design's grid at 600 members. A grid at 32
members, seed 3, as (step, coupling) and worst-1% gain share:

| Noise | Results |
| --- | --- |
| Gaussian | (0.06, 0.2): 0.51; (0.02, 0.2): 0.60 |
| Laplace | (0.04, 0.8): -0.96; (0.015, 0.8): 0.17; (0.006, 0.8): 0.33; (0.02, 0.2): -0.02 |

The best Gaussian step is a third of that at 600 members, so both forms scale their step by
`(members / 600 * (epsilon / 4)^2)^0.375`, up to 1. The Laplace step at 600 members is extrapolated that way, and its best
point lies at the grid's edge, so that baseline may be a little weaker than it could be.

## What the tuning missed

The objective was rounds 1,800 to 3,000 at 600 members, without faults. Three faults of the rule
lay outside it, and real processes found them: a slow start in small alliances
(`early-boost.md`), an overshoot after a backlog of rows (`ingest-bursts.md`), and heavy honest
members that their neighbors keep limiting (`dishonest-members.md`). The failed count exchange had
already shown the last two mechanisms, and they were wrongly put down to that variant alone.
