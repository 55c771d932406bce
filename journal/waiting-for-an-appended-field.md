# The wait for an appended field erased its weights, or did not apply

**Found by** an independent tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A longer label delay set a learned logit gap of 1.7 to 0. | The wait's end was computed from the present delay. | It ends at the first time at which three of the delays then in force have passed. |
| So did an alliance's first reports. | The wait began to apply once most rows were transactions. | Only weights that are still all 0 are kept at 0. |
| So did a clock step to before the start time. | Weights were 0 before that time. | The same rule. |
| A member with reports shared the field at once among members with labelled rows. | The wait followed the alliance's majority. | It applies to each transaction and report. |
| A downtime shortened the wait. | It began at the last agreed time before the stop. | It begins at the first one after the start. |

The wait cannot depend on whether the member has sent transactions: one row would then change what all others add.
During the wait, a transaction or report gets the field's missing value, whose weight no sum trains. Random values, as for a local column,
would train the field toward one weight. They are still used while the field is untrained and most rows are transactions, which
[was measured](model-changes.md#the-missing-value).

**Cost.** An alliance that changes to reports within three delays of an append trains that field no further until they have passed.

**Tests.** In `tests/core/test_appended_fields.py`: `test_no_label_delay_erases_a_trained_field`, and the tests before and after it.
