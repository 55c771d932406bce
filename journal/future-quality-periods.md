# Rows ahead of the clock evicted the present from the quality report

Found by an independent tester: after 100 rows that were 5 to 7 hours ahead, `period=minute` had none of the last minutes' 3,000 rows.

**Cause.** The report kept the 60 latest starts, whatever the clock said. With prompt labels, it also took future periods for mature, and so for `recent`.

**Fix.** Periods after a batch's logged arrival time have their own limit, and are not mature.

**Test.** `test_rows_ahead_of_the_clock_displace_no_present_period` in `tests/core/test_quality.py`.

**Cost.** Up to 85 more periods of 4 kB.
