# A remainder of dropped reports lowered local scores

**Found by** an independent tester of local scores, as a lead.

**Symptom.** Reports with other ids than their transactions, at 4.5 times the declared rate, gave 0.08 times the fraud rate, which is
a third of the declared one. Our own probe also lost the ordinary reports of such a member during a flood.

**Cause.** Above three times the declared rate, reports that meet no transaction are dropped. But the first and last few had no
neighbors to judge them by, and stood for all of the fraud. A flood also counted toward that limit.

**Fix.** If no report has a transaction, and ten are known to lack one, all are dropped. The limit counts only ordinary merchants.

**Limit.** Such a member scores as if it had sent no reports: 0.2 times its rate in this case. Its rows equal those of a member that
sent one product's transactions and another's reports, for which counting them has no upper bound. So they are not used.

**Tests.** `test_too_many_reports_without_any_transaction_keep_the_declared_rate` and `test_reports_under_other_ids_count_beside_a_flood`.

## One matching report erased the others

An independent tester of the importer sent 335 disputes with case numbers, and then 8 with the transactions' ids. The level fell from
0.96 to 0.34, because one join anywhere ruled out other ids. Now they remain possible while one run without a join has most of
the reports. `test_first_reports_with_matching_ids_keep_those_with_other_ids` shows it.

Once no run has, the earlier reports are dropped. With a third to a half of the reports matching, the level was 0.54 to 0.99.

## A longer dispute file trained nothing

A tester of these fixes sent 35 days of transactions and 90 days of disputes with case numbers. The gain share was 0.01, because the
earlier reports made the rate implausible. Only reports in the period of the controls count now, which gives 0.64.
Open: if most reports lie in a gap between transactions, all are still dropped.
`test_reports_under_other_ids_count_in_the_period_of_the_transactions` has both cases.

## Older reports turned off the check for transactions

An independent tester of local scores sent 150 days of disputes with 30 days of transactions, which lacked one product. That product scored 0.99, and the
mean was 88 times the fraud rate. The older reports were the longest run without a join, but only the run's few reports within the transactions' period
were tested against the declared rate. So all reports passed for ones with other ids. The run is now chosen within that period, and the product scores 0.001.
The test is `test_reports_from_before_the_transactions_change_no_score`.

The same tester showed that one transaction without a time turned that restriction off, so a longer dispute file under case numbers trained nothing: a gain
share of 0.01, against 0.65 in 0.4.0. Reports from outside the timed period now count only if the untimed controls can explain them, which gives 0.65.
The test is `test_rows_without_times_do_not_let_older_reports_under_other_ids_erase_the_others`.
