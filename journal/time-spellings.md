# Times and ids with more than one reading

## Problem

Small files showed four silent misreads. `1215091500` (month to second) became July 2008. A date
written with midnight hid its `Time` column. Spark's INT96 moved by six hours under
`--time-zone America/Chicago`. And one instant had the derived hour 9 in CSV with an offset, but 15 in
Parquet or as Unix time. Separately, files of under 300 kB exhausted 1.5 GB.

The constraint is the privacy proof's: one row may make a file be refused, but may not change how
another row is read. The options below were compared by argument; only the chosen ones were built.

## Ten digits

| Option | Result |
| --- | --- |
| Refuse each value that fits a date layout | 14% of the Unix times from late January to June 2027 can fit `YYMMDDhhmm` (24/100 hours times 60/100 minutes, on a valid day), so correct feeds would lose rows |
| Let the column choose a layout | `2612150915` fits two, and one row could change the choice |
| **Refuse a column of which 90% fits one layout, and take `--time-digits`** | Chosen |

At most 60% of Unix times end in a valid minute, so 29 of 32 fit by chance about once in 7,000 even
when all other fields fit. Below 32 distinct values the count says little. There, times within a year
of today stay Unix time unless `--date-order` is given, or a live feed's small files would stop at
random. That is the one remaining assumption, and `data check` prints the reading.

## The derived hour without `--time-zone`

| Option | Result |
| --- | --- |
| As written (0.3.0) | Depends on the exporter: `09:15-06:00`, `15:15Z` and Parquet disagree |
| Keep Parquet's zone | Unix time and `Z` still disagree with an offset |
| Require `--time-zone` | Stops every feed in UTC that works today |
| **UTC, with a note** | Chosen: the hour is a function of the instant and the option |

## Rounded ids

Text such as `9007199254740992.0` is refused if it is a float's value. Integers that passed through a
float show only as a column: all are floats. That test alone would refuse Snowflake ids with an idle
counter, and microseconds times 1,000, so some id must also use the last bit, and some the 17th digit.

## Memory

Reading only the used Parquet columns was the first idea. It would change the name and the digest by
which a file without ids is recognized, so rows that 0.3.0 sent would be sent again. Instead Parquet is
read 250 rows at a time into chunks of about 32 MiB, and JSON rows stay sparse. Removing every blank CSV
line before parsing changed quoted cells, so they are removed only from a block that would exceed
4 million cells.
