# A strict encoder: one rule per column, one parser per format

## Problem

The encoder of [feature-encoding.md](feature-encoding.md) had 3,500 lines. A CSV row could take three
paths and a JSON row two, and the decimal mark came from other rows. `USA`, `09:00` and `="0742"`
silently took other parameters than `US`, `9` and `742`. A 32 MB body of nested arrays took 14 s and
1.5 GB, because a library built every value before the first was checked. The duplicate-key scan
compared bytes while the library compared decoded keys, so `"is_\u0066raud"` overrode the label. Rows
also needed ids and times, within about 1 ms per round for the whole learner.

## Parsers

Microseconds per body of the standard workload with integer ids and Unix times: the range over three
alternating runs, each the best of seven, on a machine shared with other work. 0.2.0 skips the id and
the time. The libraries only parse, so conversion would add to their figures.

| Body | 0.2.0 | Chosen | msgspec or `csv` |
| --- | --- | --- | --- |
| 300 rows, JSON columns | 57 to 69 | 95 to 149 | 264 to 268 |
| 300 rows, JSON rows | 98 to 111 | 207 to 225 | 493 to 836 |
| 300 rows, CSV | 103 to 108 | 244 to 247 | 417 to 679 |
| 1 row, JSON | 4 | 12 to 15 | 1 to 3 |
| 50,000 rows, JSON columns | 58,000 to 67,000 | 14,000 to 20,000 | 23,000 to 37,000 |
| 50,000 rows, JSON rows | 36,000 to 42,000 | 21,000 to 22,000 | 77,000 to 136,000 |
| 50,000 rows, CSV | 17,000 to 18,000 | 23,000 to 33,000 | 76,000 to 85,000 |

UUIDs and ISO 8601 times add about 100 us to 300 rows. Converting parsed lists costs 130 us, so
libraries alone would take 400 us for the cheapest body. Keeping them beside a native path is what
caused the escaped-key fault. So each format has one complete native scanner, tested against `json` and
`csv`, which passes any value that is not plain to the column's rule in Python. The nested body is now
refused in 0.3 ms. The price is twice 0.2.0's time for a small body.

Reading short integers as one word, which had helped 0.2.0, showed no gain here (85 to 124 us against
81 to 127) and was removed. Charging a step a fixed cost per callback was wrong: text that NFKC expands
gave steps of 138 ms. With a cost per byte the worst is 10 ms, and ordinary irregular values stay under
1.5 ms. A body of 32 MB of spaces still takes one step of 30 ms.

## Version 2

- **The standard workload must not change.** An edge at 0 for refunds would renumber the buckets and so
  rehash `mcc*amount`. Refunds take a code after the missing one instead, and their parameter comes from
  `merchant_country`. On 50,000 rows, every field groups the rows exactly as in 0.2.0.
- **Countries.** The ISO number modulo 127 would put Haiti and Pakistan with the United States. So 64
  countries, chosen by judgment and not from data, have a parameter each. Unassigned numbers stay valid,
  which the workload's 0 to 59 need. The codes and names come from Debian's iso-codes. Norway's `NO` is
  also a boolean, and Namibia's `NA` a missing marker.
- **`0.385` as an hour** is refused: 0.5 could be 00:30 or noon, and 0.333 would floor to 7.
- **Version 1.** On 60,000 random values in each of a number, a category and a label, all that 0.2.0
  accepted keep their parameter, except those behind `'` or `="`.

## Ids

Folding case merges base-62 ids, which drops rows as duplicates. Not folding makes an upper-cased export
a new set of ids. Only an id without lower-case letters is folded. A float32 that was widened and
printed in full cannot be recognized from one value, so that check needs the column's type.

## Inference

The data follows the description of the Fraud Detection Handbook's simulator: 60 days, 5,000 customers,
10,000 terminals. The figure is the average precision over the second half of a plain AdaGrad logistic
regression, with prompt labels and no noise. It compares features, not Meshwell's learner.

| Inferred by | Fields | Seeds 1 to 3 |
| --- | --- | --- |
| 0.2.0, with the scenario column excluded by hand | Customer, terminal (8,191), amount (top edge 168 or 169), two counters | 0.60, 0.57, 0.55 |
| Now | Terminal (15,014, no collision), amount (top edge 220), hour | 0.78, 0.77, 0.77 |

The parts were not measured separately. The edge at 220 comes from a likelihood-ratio split. A list of
names cannot find every cardholder column, so inference also reverses the burden: a column with over 100
categories is used only if its name says that it describes the merchant.
