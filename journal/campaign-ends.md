# The intercept explained a campaign's end

[Earlier attempts](floor-limits.md) took the snapshots below the declared rate for an unavoidable lag. Traces of four simulated members showed that the filter had the evidence, and misread it.
One merchant had 2% of the rows, and 60% of them were fraud for 250 rounds.

| Cause | Fix |
| --- | --- |
| The campaign had most of the frauds, so at its end the intercept fell by 2.5 logits. That error was removed from the merchant's window, and counted as its noise. The weight stayed, and all other scores were ten times too low. | A campaign takes norm from its rows' other fields, until it has at most 5% of the total exposure in their sums. |
| A well measured weight has a long window. The coupling for campaigns covered only their start. | A campaign's window lasts until its expected SNR is 3. |
| The members that had the campaign saw too few frauds, and withheld their sums. In one run, the exposure then fell a hundredfold, and the next window took 48 cycles. | They still contribute to campaigns' windows, as they do to the intercept. |

The first two apply to grouped fields with prompt labels. A lasting effect in a small field would otherwise take the norm of most frauds.

## Measurements

The merchant's weight on three seeds, from about 4.5. The test is `tests/learning/test_campaign_end.py`.

| Rounds after the end | 50 | 100 | 200 |
| --- | --- | --- | --- |
| Before | 4.4, 4.0, 4.6 | 4.4, 2.1, 2.5 | 2.5, 0.2, 1.7 |
| The first two fixes | 2.2, 0.5, 1.3 | 1.7, 0.0, 0.4 | 1.6, -0.3, 0.4 |
| All three | 1.7, 1.9, 0.9 | 0.9, 0.9, 0.5 | 0.5, 0.0, 0.3 |

`experiments/retained-sums/family.py` runs twelve members on exact sums, with 20 snapshots per run. Seeds 3000 to 3079 were not tuned on.

| | Runs over 0.02 below the declared rate | Such snapshots | Median final gain share |
| --- | --- | --- | --- |
| Before | 12 | 23 | 0.388 |
| After | **12** | 24 | 0.389 |
| After, with the hedge below | 10 | 22 | 0.387 |

**So the fixes do not lower that count.** Ten of the twelve runs are at most 0.11 below. On seed 3079 the pooled model gains almost nothing, so its shares are in the thousands.
The fixes matter where a campaign has most of the frauds: on two tuning seeds, the lowest shares rose from -0.72 and -0.35 to above -0.02.

With reports after 20 s, 15 of the 80 runs are below, seven of them by over 0.2.

With 600 members, the surrogate's gain share is unchanged, at 0.932 over four streams.

## Not kept

- **A hedge in the snapshot** (`hedge.py`) lowers each campaign's weight, by at most a factor of four in the odds, until its end would cost a twentieth of the other weights' gain. The snapshot would then differ from the
  state, from which restarts and joins recover it.
- A limit on the fall of a campaign's exposure did nothing beside the three fixes.
- Publishing half of a small change of the level moved failures between seeds.

## What remains

On the tuning seeds, the remaining failures were snapshots within a few cycles of an end, and alliances with one or two frauds per cycle whose rate had doubled. No sum shows either in time.

A flood at one of four members, with seven times that member's other frauds, was not learned within 250 rounds. That exceeds the ratio at which a member withholds its sums, which is the probable cause.
