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
