# A history that was resent beside a live feed waited for its terms

**Found by** an independent tester. Beside 10 rows/s, a member resent 366,000 rows with `card_id` in two files. No row got a term for 245 s after the second, against 77 s before [fits had a share of the CPU](fit-costs.md).

**Cause.** Resent rows enter the card index only when a fit has found their day to be whole. A fit had started after the first file, and the second did not quadruple the rows. So the next fit waited 200 times that one's CPU time.
A history that is not resent had the same wait for its trees.

**Fix.** Rows that are resent, or over a day behind the feed's newest, are counted. Once they are 3% of all rows, the fit is urgent, and waits a sixth as long.

**Test.** `test_history_beside_a_live_feed_does_not_wait_for_that_share`.
