# Batch boundaries

## Problem

The proof compares two streams whose other rows are durable in the same rounds. `meshwell ingest`
and `Producer.send_records` cut every 2,000 and 1,000 rows, so one added row pushed a row across
every later boundary.

That matters. A row that enters one draw later adds `sum_f 2 b_f gamma_f / z^2` to `mu^2`, and one
boundary per draw, so one per second, separates two draws. The table is computed from the default
schedule, for moved rows that share no parameter, at the lowest couplings. Frequent parameters have
couplings up to 170 times as large.

| Alliance | Epsilon, 7 s of ingest | 7 minutes (50 million rows) |
| --- | --- | --- |
| New | 4.09 | 7.9 |
| Older than a day | 4.00 | 4.04 |

## Options (reasoned, not built, except the last)

| Option | Verdict |
| --- | --- |
| Cut at rows chosen by a hash of their content | If the hash is public, an added row can be a cut. With a key it equals the last option, but identical rows are all cuts or none, and sizes need a limit. |
| Cut by time | Right for a live stream. In a backlog, a fixed speed is a fixed count. |
| Send each row at a time given by a keyed hash | Exact, but it shuffles the file, so no cursor describes a prefix. |
| Admit a whole file in one round | Bounded by memory, and a backlog overshoots ([ingest-bursts.md](ingest-bursts.md)). |
| A random delay per row in the learner | It lowers each moved row's cost, but the sum still grows with the file. |
| Sizes drawn from a secret normal distribution | Chosen. |

`docs/proof/privacy.md` at commit 626a5fe has the argument. An earlier note dismissed keyed
cuts because an added row can be a cut. That is true, but it concerns one boundary with a small
probability, where fixed sizes concern every boundary with certainty.

The size is an HMAC of the producer id and the sequence under the ingest token, not a fresh random
number. A resend after a restore thus cuts the same batches, which is what lifts a fence. Cursors
never depended on the sizes, so stored ones resume. The deviation is 1/16 of the maximum, so no size
is ever clipped; the price is that batches have half of the maximum.

## Found on the way

- The file reader ends a chunk after its 2,000-row preview. That would have left one fixed boundary,
  so a batch is now a list of chunks.
- The overlap check saw one batch at a time. An overlap that began in a batch's last 40 or so rows
  often had no sampled window there, and those rows were sent twice. It now looks one batch ahead.
