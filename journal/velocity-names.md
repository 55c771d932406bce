# Most velocity columns were still shared

**Found by** an independent tester of the operator's tools, after [the first fix](velocity-field-exceeds-cap.md).

**Symptom.** `data infer` proposed `txn_count_1hr`, and learners shared its true values, so the cap did not hold. The same
held for `amount_sum_24h`, `seconds_since_last` and the manual's own `amount_ratio`.

**Cause.** The pattern required a word for a count and one of a few time units at the end of the name.

**Fix.** One sign suffices: a duration, the name of a statistic, a reference to earlier rows, or a count of transactions. A
wrong match costs the shared model one field, which `doctor` names; a missed one exceeds the cap. A second tester found
that the first version read `CVV2_MATCH` as two minutes, and missed names such as `daily_spend`.

**What no fix covers.** A learner gets no card key. A column `v7` that counts a card's earlier rows, and one that counts a
purchase's items, can be the same bytes. Withholding every custom column would cover both, and end custom features.

**Test.** `test_aggregates_and_references_to_earlier_rows_are_velocity_columns`.
