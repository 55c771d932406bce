# False states, and starts on a wrong date

## Problem

A learner that is empty, or has missed a sixth of its information, adopts from one neighbor, because a
sole survivor must spread. On seeds 5238 and 3200 one member used that to add 4 to every weight, and
the gain share of all members fell from 0.25 to -190 for good.

Requiring two sources was rejected without a run. A majority that was rolled back beside one holder
looks exactly like a general outage with one liar, so only the state's content can separate them.

## Options

Six members, `small-dense`, seed 5, one run each. All are down from round 150 to 250, at a gain share
of 0.27, and one then claims three times its information. The table has the lowest honest gain share.

| The false state | Limits on rate and spread | With the slope too (chosen) |
| --- | --- | --- |
| 4 is added to every value | No loss | No loss |
| The weights are negated | -0.74 | No loss |
| The weights are 0 | not run | No loss |
| 0.4 and -0.55 are added alternately | not run | -0.24, and 0.27 again after about 200 rounds |

- **Spread.** In 101 honest adoptions of random seeds, the excess loss was at most 1.3 times what the
  learner's variances predict, and in six on the standard workload 0.08 times. The limit is 4. The
  variances are so wide that a negated model is within it, hence the slope.
- **The slope** must also be two deviations off. Without that, a side that had learned mostly noise refused
  a better informed majority for all 24 cycles after a heal (seeds 33109 and 52109). Those refusals were
  within 0.9 deviations; the erased and negated states were at 2.9 to 12.
- **An empty learner** checks only the mean rate. Its priors would refuse a true model of data with
  strong fields, and nobody would then adopt from the survivor.
- **A timeout** of 24 cycles keeps a true, sudden change from splitting the alliance.

## Two liars (open)

The checks lapse as soon as two neighbors lead a learner that has missed cycles. After an outage of six members, two of them can so negate everyone's weights.
With `experiments/false-states/separation_bound.patch`, a leading minority must also be plausible against the state from before the recovery, so that several plausible steps do not add up. An honest pair
that has trained alone must still pass, so the limits on the rate and the spread grow by `sqrt(1 + cycles / 8)` with the separation, and that on the slope by `sqrt(1 + cycles / time scale)`.
The 8 was not tuned. After a separation of hours, only the limit on impossible states remains, as before. The bound comes from [certified versions](certified-versions.md).

It stopped the liars, and **broke an ordinary fault, so it was removed.** Five of seven real learners stopped for 80 s, while fraud moved to another entry mode. They then refused the model of the two that had stayed
for about 50 s, and took back 22% of what those had learned. Without the bound they adopt it within 10 s. By its state, an honest pair that has seen a reversal looks like two liars that negate the weights, so no limit on the distance serves both.
Only the returning members' own rows could tell them apart, and the next section has the attempt at that.

## Wrong guess: test the adopted state with the next sums

`experiments/false-states/adoption_trial.patch` (for afa9dde) keeps the previous state, accumulates the likelihood
ratio of the two over the averaged sums, and returns at four deviations. With the alternating state
it changed none of five runs with 6 members, nor two with 24. The ratio stayed below two deviations
in the traces that were read. Evidence arrives only when a window closes, and the update rule uses it at
once, so the false state is unlearned before it is refuted.

## What remains

With four of six members wiped, the empty ones cannot tell the liar from the survivor, and then outvote
the survivor: negated weights cost 0.35 to -0.87, for about 200 rounds. Closing that needs a vote to
show whether its lead was adopted from one source, so that such votes count once.

## Starts during a step of every clock

Running learners hold a forward step, but new processes agreed with each other, outvoted them, and
reserved a date 100 days ahead (seeds 5121, 5203, 2093, 3220, 3249). The limit is now in the agreed time,
which alone reaches the watermarks: a leap of over ten minutes must last 15 s.

Holding the schedule or the join instead was rejected without a run, because a returning member would
not score meanwhile. So was an exemption for members whose neighbors already run at that time: it needs
a flag in each frame, to save 15 s of an outage of at least ten minutes.

## Smaller causes

| Cause | Change | Seed |
| --- | --- | --- |
| A wiped learner crashed before its first snapshot, and then scored at once | Without a stored snapshot, only a directory from genesis is current | 5057 |
| The repair of a clock that started a year behind was held for an hour | No hold after a start behind the ledger | 3240 |
| Information taken on a schedule a year ahead never decayed | A future date counts as an age at the shorter half-lives | 7029 |
| An integer time changed the local model's encoding, and the checker lost its digest | Log a float | 3220 |

Seeds 599 and 639 resend rows whose ids were in a damaged segment. Some count twice in the local model
(10 of 754, and 89 of 449), which the checker allows. On 639 a restart rebuilds those ids from the
log and counts the rows once, which is the difference after replay. No acknowledged row is lost.
