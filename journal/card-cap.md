# A cap per card (open)

**Not in the product.** The cap protects one transaction, so ten of one card have epsilon 62 at a cap of 4. `experiments/card-cap` has the part that an earlier prototype of the mechanism lacked: accounts that
survive faults. It is not connected to a learner, and no accuracy was measured with it.

## The accounts

Noise has the deviation `6z`, and all that one card ever adds has a norm of at most 6. A card's shift is `P - N` with both parts nonnegative, so its square is at most `|P|^2 + |N|^2`. A side account pays for `P`, and a fraud account for `N`.
An epoch ends once every window has been output in it, so rows that are two epochs apart are orthogonal. A row of norm `n` therefore costs `n^2 + 2nS`, where `S` sums the account's norms in its epoch and the one before.
A row is scaled by what either label would cost. The first row that a card cannot afford closes it, and only reports of earlier transactions still enter.

## Faults

A row's instant is a function of the row, which is why today's unit survives a lost disk. A card's spend is state, and a lost disk forgets it.

| Option after a known loss | Verdict |
| --- | --- |
| Reload the disputes, and close the cards that had fraud | It costs nothing in advance, but the cap then rests on the operator's word that the file is complete. |
| Share only cards that were issued later | It needs a column that most feeds lack, and takes years to recover. |
| A budget per calendar period, which a loss forfeits | It needs no counter. But ten years of quarters leave a norm of under 1 each, and a stolen card spends in one day. |
| **A budget per table:** 3/4 for the first, and half of the rest for each later one | Built. It needs only a count of losses, and holds for any number of them. |

The price is a norm of 5.2 instead of 6 from the start, and 2.1 after one loss. A loss discards the open windows, so the tables' shifts are orthogonal.
Charges are synced before any output. A crash then only wastes charges, and lengthens an epoch.

`pytest experiments/card-cap -s` runs one card's rows as vectors through crashes, backups, restores and wipes:

| Largest shift over the limit | |
| --- | --- |
| 1,000 seeds | 0.90 |
| Charges synced after the output, 200 seeds | 1.02 |
| Epochs that end while windows are open | 1.17 |
| Losses that the ledger does not count | 1.96 |

The last row is the second fault that exceeds the cap: a disk that goes back while neither the start marker nor a neighbor reveals it. Each such loss can repeat one table's budget.

## Cost

`measure_cost.py`, one run each on a busy host: 3 rows per cycle among 100,000 cards take 0.17 ms and write 16 kB. 2,100 rows among a million take 56 ms and write **16 MB**, because each card dirties its own page.
A card takes 84 bytes. SQLite thus suits a real credit union, but not 1,500 rows/s. That needs the table in memory, with an append-only journal of changed cards.

## What is missing

1. **The row path.** A waiting row, and a stored transaction for its report, need the card's keyed hash. Rows without one are fenced. The proof must assume that no two cards share a transaction id.
2. **The kernel** must return each row's norms before it adds the row, drop the count, and clip the weight of a likely fraud.
3. **The gate** must output nothing until the cycle's charges are durable. The ledger, the start marker and the summary need the count of losses.
4. **The rule.** Without counts, members are weighted by their declared rates, and the check on inverted labels has no input. Exhausted cards and truncated bursts bias the snapshot: a prototype fell to -1.45 on a stream with frequent fraud.
5. **Card history in the shared model.** Without it the unit only costs accuracy: in that prototype, 0.79 against 0.97 on the standard workload.
6. `--privacy-unit`, `budget`, `backtest`, `audit`, `leakage`, the simulator's check of a card's cap, and a second reader of the proof.
