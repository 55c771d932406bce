# Snapshots below the floor in the first cycles

`uneven` seed 2 was 0.064 gain share below the constant at the declared rate, where 0.02 is allowed. [Later fixes](intercept-evidence.md) reduced that.
The patches are in `experiments/field-priors/`.

## Causes

1. The intercept steps to its posterior mean, which lies between two modes. The next prior centers its narrow component
   there, so noise becomes certainty: -0.53 logits with a variance of 0.05 in cycle 6, at a right `base_rate`.
2. Only the intercept is shrunk toward the declared rate, and not the fields' means that offset it. The mean score reached
   1.57 times the fraud rate.
3. With late labels, noise can select the labelled intercept again. `compute_intercept` then reads the stored scale of
   stale weights as a log variance of -15, and publishes an intercept without rows as certain.

## Options

`experiments/group-alarms/harness.py` with exact sums. Prompt labels: `uneven` seeds 2 to 4, and family seeds 100 to 111 with 24
members, ten noise seeds each, to cycle 71. Late labels: family seeds 102 and 104 to 106 at 20 s, two noise seeds each.

| Patches | Prompt: runs of 150 below -0.02; lowest | `uneven` seed 2 | Late: lowest | Tests |
| --- | --- | --- | --- | --- |
| None | 16; -0.24 | -0.126 | -23.5 | |
| `published-rate` (causes 2 and 3) | 15; -0.24 | -0.127 | -0.27 | Pass |
| With `intercept-median` (cause 1) and `fewer-terms` | 8; -0.05 | -0.036 | -0.25 | Three fail |

The median leaves a wrong `base_rate` later. It fails the false state at a late cold start (-2.19 against -2), and the
recovery from a rate 100 times too high (0.27 against 0.29). Without any patch, the latter gives 0.20 to 0.35 by noise seed.
Its patch lacks the change to the NumPy twin.

In `intercept-steps`, a Gaussian prior left 14 of 90 runs below the floor, as without it, and a step to the mean rate 38.
Four times the shrinkage with cause 2 fixed left 10.

## Left

With late labels and all patches, family seeds 104 and 106 reach -0.25 and -0.23 at 20 s, and seed 109 reaches -0.31 at 200 s.
Those were not traced.
