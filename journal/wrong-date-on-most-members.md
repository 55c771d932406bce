# A wrong date on most members erased their stored transactions

**Found by** review of the [fix for a minority](wrong-date-at-start.md). A small alliance often has most members on one host.

**Symptom.** With all clocks 200 days ahead for two minutes, every stored transaction, waiting report and card row expired.

**Cause.** They expired by the watermarks. Such a date looks like a long outage, so no quorum can refuse it.

**Fix.** One answer serves both cases: delete later. `StoreExpiry` follows the watermarks at up to 24 times the monotonic clock, and never passes the agreed clock. Checkpoints store it.
A wrong date now costs the oldest day for each hour that it lasts, and nothing after its repair. Ids expire as before, so the effect on sharing is that of a longer `dispute_horizon_days`.

| Option | Verdict |
| --- | --- |
| Delete one day per hour from the oldest stored day, without state | That day depends on other rows, which would decide whether a report is shared. |
| Hold the expiry after each gap, as for a slow clock | Each real outage would keep rows too long for 61 days. |

**Test.** `tests/core/test_wrong_date.py`.

**Cost.** After an outage of 30 days, the last expired rows are deleted within 32 hours instead of at once. Sharing still stops until the wrong date.
