# A cap per card (built, not shipped)

**Not in the product.** The cap protects one transaction, so ten of one card have epsilon 62 at a cap of 4. `experiments/card-cap/card-unit.patch` adds the card as a second privacy unit, from
`alliance build --privacy-unit card` to the audit. Its privacy checks pass. It misses the two conditions on accuracy that were set for shipping it:

| Condition | Measured |
| --- | --- |
| At a cap of 4, real learners' snapshot has a gain share of at least 0.9, against pooled training with history | 0.80 with late reports, and 0.87 with prompt labels |
| Exhausted cards and truncated bursts do not bias the snapshot below the declared rate | Its mean score is 0.81 to 0.89 of that rate in the largest runs. With frequent fraud, its gain share falls to -0.10 in two years. |

```bash
git apply experiments/card-cap/card-unit.patch && make install && .venv/bin/pytest tests/cards
.venv/bin/pip install numba && .venv/bin/python experiments/card-cap/run_study.py --members 8 --rows 2e7 card,4
```

The patch has the promise and the proof in `docs/concepts/card-cap.md`. It adds 1,380 lines to `src/meshwell`, 300 of them in existing files, and 56 tests.

## The design

All that one card ever adds has a norm of at most 5.2 frauds, and the noise is `6z`. A card's shift is `P - N` with both parts nonnegative, so a side account pays for `P` and a fraud account for `N`.
An epoch ends once every window has been output in it, so rows that are two epochs apart are orthogonal. A row of norm `n` costs `n^2 + 2nS`, where `S` sums the account's norms in its epoch and the one before.

| Question | Choice | Why |
| --- | --- | --- |
| How does a report find its card? | The card's keyed hash and the transaction's time are eight more 16-bit columns after a row's indexes. | The buffer, the transaction store and the join then carry them unchanged. The price is that no field can be appended. |
| When is a charge durable? | Charged rows are staged outside the mechanism. Once per cycle, a ledger write first appends the changed accounts to `cards.log`, and the rows enter when it succeeds. | Blocking the release instead would let a slow disk stall the gossip. An earlier table in SQLite wrote 16 MB for 2,100 rows; the log writes 240 bytes per changed card. |
| In which order are rows charged? | By kind, instant and id | The buffer's order depends on other cards' rows. With it, the sensitivity test fails. |
| Which history is shared? | Six fields from exponentially decaying sums, in 168 bytes per card | `local_features` cannot serve: its 40-bit hashes collide far more often than delta allows, and what it indexes depends on other cards. |
| How are members weighted without counts? | By their declared share | A count would spend budget on every legitimate row. |
| How are inverted labels found? | Frauds exceed half of the declared rows in many windows. One window then keeps the state. | Without the second rule the check lapsed in half of the cycles, and the gain share fell from 0.79 to 0.60. With it, to 0.73. |

A card's spend is state, and a lost disk forgets it:

| Option after a known loss | Verdict |
| --- | --- |
| Reload the disputes, and close the cards that had fraud | The cap then rests on the operator's word that the file is complete. |
| Share only cards that were issued later | It needs a column that most feeds lack, and takes years to recover. |
| A budget per calendar period, which a loss forfeits | Ten years of quarters leave a norm of under 1 each, and a stolen card spends in one day. |
| **A budget per table:** 3/4 for the first, and half of the rest for each later one | Built. The ledger, the start marker and the summary count the losses. A later table scales all rows down, because lower limits would truncate more bursts. |

The second fault that exceeds the cap is a start marker that is lost together with the data directory. A cap of 4 is then at most 5.43 after one such loss.

## Privacy checks

| Check | Result |
| --- | --- |
| One card removed from 300 random transcripts of the real gate, with non-finite plans and late or failed writes | The largest shift is 0.90 of the limit, and other cards' terms are equal. With epochs that end early it exceeds 1.1. |
| `random_seeds --cards`, seeds 1000 to 1029: 212 crashes, 40 rollbacks, 24 wipes | No violation. The largest shift is about 0.8 of the cap. The checker forgets its totals when a marker is lost. |
| That checker with forgotten charges; with uncounted losses | It reports 1.09; 1.12. It missed the first until a few cards got bursts, because the bound is loose on random rows. |
| `meshwell leakage epsilon --card-rows 6`, one run | Epsilon is at least 2.03, against 4 recorded. |
| The transaction unit, with and without the patch, in 8 simulations, 5 with random faults | Equal trace checksums. Its CPU time was not compared. A ledger record has two more bytes, and a checkpoint one. |

A second model read the proof against the code, and confirmed the norms, epochs, staging and shares. It found three gaps. Each is fixed, but nobody has read the fixes, and the second has no test:

1. A resumed memory image overwrote a marker that was ahead of it, and spent the gap's budget again. Each write now reads the marker first.
2. The log was compacted by size, so one card could move a slow write to another cycle. It is now compacted by count.
3. Each replayed summary cost one more table. Now only the first of a process does.

## Accuracy

The workload has cards with habits, stolen cards with bursts, and compromised merchants. Real learners run in the simulator at a cap of 4, with 30 days of history loaded. Gain share is on the last sixth of the rows.
Constants were chosen on seed 0, and each row below is one run on another seed. The first has members of a realistic size, 2 rows/s for 120 days, and took 16 minutes on four shared cores. `results.txt` has the output.

| Members, rows, fraud | Labels | Card unit | Mean score over the true rate | Median member alone, without noise | Transaction unit, without history |
| --- | --- | --- | --- | --- | --- |
| 8, 166 million, 0.1% | Shared after 12 days | **0.80** | 0.81 | 0.93 | |
| 8, 160 million, 0.3% | Prompt | **0.87** | 0.89 | 0.95 | |
| 32, 40 million, 0.3% | Prompt | 0.73 | 1.06 | 0.87 | 0.32 |

One more run like the second had 0.90, on another seed and with a history prior of 1 instead of 0.3. The pooled model knows every label after 7 days, so it is stronger than any late feed. A prototype on exact sums gave 0.93
for 600 members of the first kind, which is 12 billion rows, or 75 times the largest run here.

Tuning used `lockstep.py`, which has the real accounts and rule without the learners, on 8 members with 20 million rows:

| Change | Gain share at a cap of 4 | At a cap of 20 |
| --- | --- | --- |
| None: the history fields have the usual prior variance, about 0.05 | 0.69 | 0.88 |
| **Their prior variance is 0.3** | 0.75 | |
| It is 1 | 0.75 | 0.90 |
| With 0.3, five times their allocation | 0.76 | 0.89 |
| With the usual prior, a norm limit of 3; of 8 | 0.66; 0.62 | |
| With 1, a probability clip of 0.03; of 0.01, so that bursts cost less | | 0.87; 0.66 |

A variance of 1 makes the first 30 cycles' snapshot as low as -1.05 if the history is uninformative. With 0.3 it is -0.29, and with 0.1 it is -0.06. That dip is still a defect.
With late reports, noise is not the only limit: on 40 million rows, a cap of 100 gave 0.85, and 0.86 with a norm limit of 20 that truncated nothing.

Frequent fraud, in `lockstep.py` with 4 members, 2 million rows, 5% fraud and a median burst of 10:

| | Rows that entered | Gain share at a cap of 4 | At 32 |
| --- | --- | --- | --- |
| One year, late reports | 26% at 4, 40% at 32 | 0.05 | 0.47 |
| Two years, late reports | 19% | **-0.10**, with a mean score of 0.35 of the rate | 0.29 |
| Two years, prompt labels | 6% | 0.06 | 0.20 |

## What is missing

1. **A remedy for the bias.** Of the fraud mass, 14 to 19% is truncated, from the ends of long bursts. Nothing stops the rule from following the few cards that remain open. Flooring the published rate at the declared one
   was not tried: it needs the mean score, and `estimate_mean_logit` assumes independent fields, which the history fields are not.
2. **Accuracy with late reports**, or a run large enough to show that it suffices.
3. **A status of exhaustion.** A row that its closed card refuses counts as shared, so an operator cannot see the case above.
4. **Scores without history.** Replicas and exports score with the missing value of all six fields. Their mean was 1.03 to 1.21 of the rate, and nothing warns of it. `?model=MODEL_ID` does not reproduce a score once the card has later rows.
5. **Rows out of order.** A row that is older than its card's latest gets no history, so a file must be sorted by time, and history must precede live rows.
6. **Appended fields, and `backtest` with peers' files,** are refused with this unit. Quick reports are off. `doctor` and its disk forecast do not know of `cards.log`.
7. **Checks:** a reading of the three fixes, faults on real processes under load, dishonest members, the full test suite, a stored sample of `cards.log`, and the cost of a write per cycle with a million cards.
   The privacy page and the README would need the second unit too.
