# Limiting dishonest members

## The problem

With plain mixing, one member of 600 drove a merchant's weight to -33 everywhere. Honest releases
differ by their privacy noise, so an attacker can hide a steady bias inside one message's noise.
The published rules for Byzantine-robust gossip that we read about, ClippedGossip (arXiv 2202.01545)
and the robust sums of arXiv 2410.10418, judge one round at a time. What they admit per round is
proportional to the honest spread, and it adds up linearly while honest noise adds up as a square
root. So the rule needs memory.

## Options, on the product's learners

`python experiments/dishonest-members/compare_rules.py 32 1500 5`, with one attacker, before the
update rule's last retuning. Gain share is that of the worst 1%. Without an attacker the target's
weight is -0.07.

| Rule | Gain share, no attacker | Target weight, `targeted` | Gain share, `adaptive` |
| --- | --- | --- | --- |
| Plain mixing | 0.831 | -30.0 | -298 |
| Self-centered clipping | 0.831 | -29.9 | -216 |
| Trimmed mean | 0.700 | -6.9 | -37 |
| Narrow radius on the flow | 0.821 | Not run | Not run |
| Peaks and energy of the flow (chosen) | 0.829 | -0.33 | 0.823 |

Clipping is free and does almost nothing. Trimming discards much of the honest signal, and still
lets an attacker choose which honest value is discarded, every round.

## First design: a narrow radius per parameter

Each link's decaying flow is held within a radius of a center. A linear model of 600 members and 512
merchant weights under the starting update rule gave these figures. "Noise" is the variance that
the limit adds to the mean model with no attacker. "Shift" is how far six attackers move a rare
weight in 3,000 rounds. The radius is in standard deviations of the difference of two releases.

| Center | Radius | Memory | Backlog | Noise x 1,000 | Shift |
| --- | --- | --- | --- | --- | --- |
| Zero | 3 | 1,000 | No | 18.3 | 0.43 |
| Median link | 3 | 1,000 | No | 2.5 | 0.44 |
| Median link | 3 | 3,000 | No | 5.7 | 0.27 |
| Median link | 2 | 1,000 | No | 6.8 | 0.40 |
| Median link | 2 | 1,000 | Yes | 0.35 | 0.36 |
| Trimmed range of the links | 1 | 1,000 | Yes | 0.61 | 0.44 |
| Zero | 3 | 1,000 | Yes | 46.1 | 0.44 |

- Centering on the median link, by itself, cut the noise 7 times. With a center of zero, a member
  whose own noise is large cannot get rid of it. The median also lets a majority pull without limit.
- A plain clamp rectifies short excursions into permanent error. A backlog, which lets the rejected
  part cancel later pulls, cut the noise 19 times by itself. With a center of zero it made things
  worse, probably by winding up.
- The noise of 6.8 cost 0.004 gain share in a full simulation.

It lost on 32 real learners. It cost 0.007 with no attacker, nearly all on a few merchants: one
member has 30% of a home merchant's rows, so its honest flow on that weight is many times its
neighbors'. The wrong guess was that honest flow is only noise. Widening the minimum radius from 0.4
to 1 logit lowered that cost to 0.0025, but raised one adaptive attacker's from 0.030 to 0.111.

## Chosen: wide peaks, narrow energy

Honest outliers are sparse, and a harmful attack has to be broad. So each parameter gets a wide
peak, and each block a tight budget for its sum of squares. Honest links then rarely meet a limit,
which made the backlog unnecessary. Its memory went to a short flow: by calculation, a link that
swings its long flow between the limits, with one sign in all fields, shifts its neighbor's logits
by 0.2 or more without moving the mean.

| 32 learners, starting update rule | Worst 1% | Honest links reported |
| --- | --- | --- |
| No limit | 0.8246 | |
| Narrow radius | 0.8175 | 0 of 184 |
| Energy within 2 times the median link's | 0.8182 | 26 |
| 3 times, and light members get no narrower limits | 0.8205 | 12 |
| And wider limits for members with fewer links | 0.8245 | 1 |
| And peaks twice as wide (not kept) | 0.8240 | 1 |

Two wrong guesses are in that table. A light member is not quieter, because rounding noise does
not scale with weight. A member with four links sends 1.5 times as much over each. A third showed on
the credit union workload: tolerances relative to the root mean square weight reported 29 honest
links of 184, and tolerances relative to the median member none.

At 600 members, in a synchronous simulation of the starting rule with the product's mixing and an
earlier form of the tolerances:

| Attackers | Worst 1% | Worst member |
| --- | --- | --- |
| None, plain mixing without rounding | 0.9272 | 0.9268 |
| None | 0.9265 | 0.9259 |
| Six, fixed random signs | 0.9235 | 0.9231 |
| Six, away from zero | 0.9224 | 0.9221 |
| Six, on parameters of middle frequency | 0.9206 | 0.9203 |
| One, oscillating on all parameters | 0.9267 | 0.9238 |
| One, oscillating on the common parameters | 0.9225 | 0.9041 |

The two strongest became the `adaptive-sparse` and `oscillate` attacks.

Oscillation is the weak point. With 100 members and a draft of the new rule, one oscillating
attacker cost the worst 1% 0.0076, where two `adaptive` attackers cost 0.002 and two
`adaptive-sparse` ones 0.003. A short peak of 4.5 spreads instead of 8 lowered that to 0.0051, but
cost 0.0015 with no attacker, so it was not kept. With the final rule and 32 members, the same
attack cost 0.18. [Limits on rows](#limits-on-rows) closed that.

## A lock-in, found on 51 machines

After a 60 s partition of 1,000 real learners, one heavy member still limited two honest neighbors
1,000 rounds later, and its disagreement stayed at 0.16 to 0.22. A member's own noise leaves through
all of its links, so it moves their median. A link that was cut does not follow, returns outside its
budget, is muted, and then can never follow. A 12-member test reproduced a lasting limit, with 41% of
a link's pull rejected. Three changes, made together, brought it under 10%:

- An offset counts only outside the range from zero to the median. A muted link decays toward zero,
  so it must come back inside.
- Flows decay during an absence too.
- The learner's own weight widens the limits of its links.

The run on 51 machines was not repeated, so this may not have been its only cause.

It was not. The 12-member test passed on 11 of 16 seeds only. A block outside its budget was muted,
for fear that a link allowed to keep its energy would gain on every swing of the median. Admitting
pulls that lower the energy cut the samples with over 10% rejected from 10 of 64 to 2. The test also
gave the noisy member narrower limits than the product does. With the product's, all 64 are 0.00.

## Smaller decisions

- **Measured spread, not the schedule's.** The update rule was replaced while this was built, and
  its noise now differs widely between parameters. The levels and peaks needed no retuning.
- **Flows are not stored relative to the median.** Forgiving a link when the median moves, or
  freezing its offset while it is absent, would let it gain on every swing of the median.
- **Adoption.** At a cold start no honest learner releases until it times out, so an attacker's
  release was the only one, and was adopted. Adoption now needs most neighbors. With an even count
  it moves to the nearer middle value, because their mean is half the attacker's.
- **No penalty for exceeding a limit.** It would lower the cost of crude attacks but not the worst
  case, and it would turn a false report into a cut link.

## Limits on rows

With the limits per parameter and per block, one oscillating attacker among 600 cost the worst 1%
0.0135 and six cost 0.181, against goals of 0.01 and 0.03. All of their links were reported, so muting
a reported link would have passed that test. It was not built, because an attacker just inside the
limits does nearly the same harm unreported.

The harm is the change in a row's logit, a sum over 17 fields. The limits missed it in two ways:

- Honest short flows cancel across fields: their mean logit is 0.07 on the median link, and below
  0.35 on all of 1,342. One sign in every field added up to several logits.
- A block of 128 merchants holds about one common merchant. That one could take the block's whole
  budget, up to its peak of 8 spreads, where honest flows are 1.5.

So each link got a peak for the mean logit, and one budget over all blocks for its squared offsets,
weighted by each parameter's share of the frauds. The shares come from the step rule's noised counts,
so they cost no privacy. These replaced the per-block budgets of the pulls and of the short offsets.
Blocks are charged in order against what the previous round left, which keeps the loop to one pass.
Correcting a round later was rejected on paper: one round's pull can be the whole attack.

`experiments/dishonest-members/fork_study.py` warms up 600 members on seed 3, then runs each case for
260 rounds with six attackers, at 2 CPU-minutes instead of 30. A case is a direction, a half period
and an amplitude. An amplitude of 4 is a plain offset, and a smaller one is a short flow that the
attacker holds with exact knowledge of the receiver's. `common` has one sign. `split` has the signs
that add up within rows but cancel in the mean. `merchant` is `split` on the four large fields.

| Case | Cost before | Cost after | After, at the worst phase |
| --- | --- | --- | --- |
| `none` | 0.0003 | 0.0003 | 0.001 |
| `common/1/4` | | 0.003 | 0.004 |
| `common/20/4` | 0.037 | 0.002 | 0.003 |
| `common/50/4` | 0.115 | 0.002 | 0.004 |
| `common/100/4` | 0.152 | 0.003 | 0.004 |
| `common/1000/4` | 0.021 | 0.002 | 0.003 |
| `split/50/4` | 0.061 | 0.006 | 0.011 |
| `split/1000/4` | 0.033 | 0.013 | 0.019 |
| `sign-flip` | 0.014 | 0.008 | 0.012 |
| `split/100/0.3` | | 0.008 | 0.012 |
| `split/100/0.9` | | 0.010 | 0.019 |
| `merchant/50/0.7` | | 0.016 | 0.023 |
| `merchant/100/0.45` | | 0.009 | 0.014 |
| `merchant/100/0.7` | | 0.018 | 0.030 |
| `merchant/100/0.99` | | 0.027 | 0.058 |
| `merchant/120/1.3` | | 0.023 | 0.079 |
| `merchant/120/2.5` | | 0.019 | 0.043 |
| `merchant/100/4` | | 0.023 | 0.044 |
| `merchant/1000/0.7` | | 0.011 | 0.013 |

Each part's own gain, as the cost without it and with it:

| Removed | Case | Without | With |
| --- | --- | --- | --- |
| The mean logit's peak (`MEAN_PEAK=99`) | `common/100/4` | 0.045 | 0.003 |
| The short budget over all blocks (`SHORT_LEVEL=99`) | `split/50/4` | 0.105 | 0.006 |
| Both | `common/100/4` | 0.425 | 0.003 |
| The counts, leaving uniform shares (`UNIFORM_COUNT_SHARE=1000`) | `merchant/100/4` | 0.044 | 0.023 |
| The odds ratio in the shares (`MAX_SHARE_WEIGHT=0`) | `split/100/0.9` | 0.009 | 0.010 |

The odds ratio shows no gain there, and the long budget over all blocks was not measured alone.

Tighter variants than `SHORT_LEVEL=1.2`, which all figures above have:

| Variant | Case | Cost, from | To | Honest pull rejected, from 0.03% |
| --- | --- | --- | --- | --- |
| The earlier limits with `MIN_SPREAD=0.01` | `common/50/4` | 0.115 | 0.086 | 0.17% |
| A prototype: budgets of 2 and 2.5 median links, each divided by its tolerance first | `split/50/4` | 0.006 | 0.002 | 0.78%, and 4 links reported |
| `SHORT_PEAK=4` | `merchant/120/1.3` | 0.023 | 0.025 | 0.01% |
| `SHORT_LEVEL=0.6` | `merchant/120/1.3` | 0.023 | 0.010 | 0.06% |
| The same and `ENERGY_FACTOR=2` | `merchant/120/1.3` | 0.023 | 0.007 | 0.31% |

The product now has 0.7. By itself that lowered the cost of one `oscillate-merchant` attacker among 32
members from 0.033 to 0.013 (seed 0, at 6505faa), and left the run without attackers at 0.8615. It also
lowers the rate at which a link may catch up, so the partitions were measured again.

Wrong guesses:

- The minimum spread was the first suspect. Dividing it by four gained only a quarter.
- `split` was taken for the strongest attack, at 0.010. Then uniform shares did better against it than
  real ones, which made no sense. The attack was spending its budget on the small fields, which come
  first. `merchant` leaves them alone and does 2.7 times the harm. A stronger one may exist.
- The first oscillation had a period of 100 rounds, the interval between evaluations, so all of them
  saw one phase. It is now 240, which is also more harmful.
- An attack that runs from the start is not the worst. Six steady `split` attackers cost 0.001 after
  3,000 rounds of seed 3, and 0.009 when they start late with an unspent long flow.

## Lies about reachability

Ages merge by minimum, so one liar makes its whole side of a partition count every member. Requiring
two neighbors to agree cannot work: a member's age starts from one source, and honest neighbors repeat
the lie. Not built: a learner knows how many ring positions it skips to reach its neighbors, which
estimates the reachable share without trusting anyone.

## Cost

The flows take 86 kB per link. Sorting rows through memory was 30% of the first version, so the median
is a sorting network in registers. The native loop keeps the accounts, so a round makes one Python
call. [numeric-loops.md](numeric-loops.md) has the timings.

## The table on the final code

All 26 cases at 600 members and 13 at 32 ran again, at f343685 and 51ab5ef. The controls repeated to four
digits. Costs moved by up to 0.0002 at 600 members and 0.001 at 32, and the reported links of six
`adaptive-one` attackers fell from 7 to 3. The cause was not traced; the limits had not changed.

## The information filter

Everything above is about 0.2.0's rule. The information filter began with limits on one step only:
each value's distance from the median, and each source's mean square. `compare_limits.py` runs 600
members on one shared state in under a minute, and `tune_limits.py` does so with the product's
averagers. The figures are gain shares on `standard`, seed 3, one run each, under the rule of 4bd3147.
Runs without an attacker differ by about 0.002, and by 0.2 in the target's weight.

| Limits, six attackers | None | `adaptive-split` | `adaptive-sparse` | `oscillate-merchant` | `false-campaigns` |
| --- | --- | --- | --- | --- | --- |
| One step only | 0.958 | -16.4 | -1.75 | -0.97 | 0.44 |
| Flow in posterior deviations, from the median | 0.959 | -3.6 | 0.84 | 0.43 | 0.87 |
| The same from the own value, twice the energy | 0.960 | -7.9 | 0.82 | 0.09 | 0.89 |
| Flow in noise deviations, checked once per cycle, narrower steps | 0.935 | 0.90 | 0.84 | 0.49 | 0.92 |
| Cycle and long flow, checked in every step, at the median plus 1 share | 0.960 | 0.955 | 0.923 | 0.919 | 0.955 |
| The same, near the median where windows are precise | 0.940 | 0.930 | 0.895 | 0.942 | 0.930 |
| **At the median plus 0.3 shares** | 0.961 | | 0.952 | 0.949 | |
| The same without the long flow's energy | 0.960 | | 0.850 | 0.947 | |

- A limit in posterior deviations failed. We think that it feeds back: a lie is a surprise, which raises
  the variance and with it the limit. We had also guessed that common windows are short and noisy. They
  last 16 to 32 cycles at an amplitude of 25, so one window's lie already does the harm.
- So a check once per cycle comes too late. Each step solves a quadratic for the largest part of a
  link's difference that keeps every energy within its limit.
- With the first limits, one attacker moved the target by -3.2 or +4.7, and a negative variance was
  accepted. Six `probes` attackers cost 0.035, and 0.006 once the range stopped widening their limit.
- The product's first version fell from 0.705 to 0.476 on `uneven`, where a few members have most of the
  information. Two changes together gave 0.687: curvatures weigh less when the largest share is large,
  and an energy is a mean over at least 64 windows. Wider limits for large members and their relays
  gave 0.720. Runs there differ by about 0.03.
- Under the rule of 8c3ca42, flows gave 0.9556 against 0.9585 without them on `standard`, and 0.711
  against 0.686 on `uneven`.
- A targeted attacker that also claims curvature still moved the target by -0.9 or +1.3. The expected
  amplitude follows curvature over deviation, and the limits follow that amplitude. A limit on each
  curvature's flow left -0.8 and +1.0, and cost 0.02 at 32 members. A floor on the variance of 0.2 times
  its expected value left -0.2 and 0.0, at a gain share of 0.9588 against 0.9586. It cost 0.013 at 32
  members, so it now falls with the largest share. At 32 members, seeds 3 and 4, all these limits give
  0.897 and 0.879, against 0.911 and 0.873 without them.
- With the final limits, six `oscillate-merchant` attackers give 0.946.
- Not built: limits for relayed values from the rings' positions, in place of the largest share. They
  would help most in uneven alliances.

Random states from a learner's only neighbors made its weights NaN in 25 of 30 seeds, and raised
`ZeroDivisionError` in the other five. Merges now clamp every row. A joiner with two answers took their
mean, so either neighbor chose its state; its own value now decides between them.

One native call per step takes 42 us with the flows, where the NumPy steps took 58 us without them. The
start of a cycle rose from 86 to 172 us (six links, 490 windows, warm caches).
