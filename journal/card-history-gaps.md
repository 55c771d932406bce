# Gaps in the feed, and rows that card history should ignore

An independent tester found each of these.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a gap of 13 days, scores were 3.5 to 4.5 times too high. | Days that the feed lacked counted as idle days of every card. | `compute_row` omits the days that are not covered from each age. The level is now 1.05. |
| In a gap of 35 days, scoring 30 rows of one card gave every card a term. Stolen cards scored 0.02 of their base score. | One row covered its day. | A day is covered by a tenth of the usual number of cards. |
| 100 resent rows of a day's 900 changed their cards' odds by up to 162,000 times, until a restart. | `add_batch` indexed every resent row. Only a fit applied `select_copies`. | `add_batch` applies it too. |
| One row from a clock 200 days ahead lowered a scored burst's odds 11 times. | `newest_time_s` only rose, and scored rows expire behind it. | The present time limits it. Such a row also replaces no scored row of its card. |
| A start with a clock three days behind stored a batch without its cards. | Rows over a day after the own clock lose their time. | The ledger's agreed time is a lower bound of that clock. Scores use the alliance's time. |
| Appending a field ended the term until the next fit. | The fit's layout no longer equalled the learner's. | The trees read the fields of their own layout. |

## What covers a day

| Rule | Why not |
| --- | --- |
| Only ingested days | While a feed lags and all cards are scored, those days are known. Omitting them would make cards look busier. |
| A share of the usual number of rows | One placeholder card can have most of the rows. |
| A share of the median day | A long gap with a few late rows sets the median. It also depends on later rows. |
| A share of the busiest earlier day | One day with a default date would end the term for good. |
| **A tenth of the median cards of the previous 30 covered days** | Chosen. If a feed shrinks over ten times for good, its rows get no term until the earlier days expire. |

These rules were compared by argument, not by measurement. A card's own rows always keep their days in its history, so a late row in a gap cannot overlap with another day.

Right after a gap, a card's last day is unknown, and the day before the gap stands in for it. Where fraud depends only on a card's idle time, the term then adds noise: a gain share of 0.76,
against 0.81 without the term and 0.91 without the gap.

**Tests.** `test_coverage.py`, `test_clocks.py` and `test_appended_fields.py` in `tests/local_features`. The twin in `twin.py` states the ages.

Ignoring resent rows until a fit broke a resend that adds a member's first cards: its history stayed empty for seconds. Without original rows every resent day is whole, so those rows are indexed at once.
