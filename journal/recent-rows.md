# Judge a feed by its recent rows

## Problem

The status page and the doctor compared totals since the start. A feed that lost its ids stayed green
for as long as it had been healthy, and stayed red after the fix. Seven causes shared the one count
`fenced`, so the advice was a guess, and `--local-only` raised an alarm.

## What is recent

These were compared by reasoning, not measured.

| Option | Flaw |
| --- | --- |
| The last minutes of wall time | A nightly feed has no rows for most of the day, so it is always green. |
| The last N rows | A time-ordered file ends with its only timely rows. |
| The last 30 s that had rows, and at least 100 rows (chosen) | A load that takes minutes is judged by its end. The alert's 15 minutes cover more of it. |

Arrivals and due rows have separate periods, because a row can fall due days after it arrived.

Duplicates warn above 90%, not above half: a daily export of the last week has 86%, and is healthy.

## Carrying the cause

The cause is known when a row gets its time, but a row counts only once it is durable and its id has
been looked up. A new column in the batch record would carry it. The fenced row's share time is
already a NaN, so its payload carries the cause instead, and the record keeps its layout. Nothing but
the counts reads the payload.

Microseconds to count one batch, the best of 5 times 500 calls on a shared machine:

| Rows | Scheduled, before | After | Late, before | After | Fenced, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.8 | 0.8 | 6.2 | 2.4 | 0.7 | 2.3 |
| 300 | 1.4 | 1.0 | 7.3 | 3.0 | 1.3 | 2.8 |
| 10,000 | 14.3 | 4.3 | 29.0 | 17.1 | 14.4 | 15.9 |

A first version also counted the four groups with `bytes.count`, which doubled the time of 10,000
fenced rows.

## A wrong guess

The first browser test stayed green without ids. Test members are unfenced, and an unfenced
producer's rows without ids are shared.
