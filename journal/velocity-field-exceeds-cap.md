# Older alliances shared a field that exceeds the cap

**Found by** a reviewer of the proof ([proof-check-2](proof-check-2.md)).

**Symptom.** In alliances founded before 0.4.0, a cap of 4 was bounded only by 13.7 to 544.

**Cause.** One transaction changes `txn_count_1h` in its card's later rows, which the proof holds
fixed. An alliance's features cannot change, and `doctor` only warned.

**Fix.** Just before rows enter the sums, the gate overwrites each field with a velocity column, crosses
included, by a uniformly random parameter of that field. That covers rows that were waiting at the
upgrade. The log, the fingerprints and the local model keep the true value.

| Option | Result |
| --- | --- |
| A random value | Chosen. Every parameter keeps training, so stored weights should converge to one value. |
| The missing value | Not built. Scores would use stale parameters, offset from the only one that trains. |
| Refuse to share | Not built. The alliance would stop training. |

**Cost.** The shared model of such an alliance loses the field. That was not measured again; the earlier
estimate is 1.7% to 4.1% of the gain. The transition of a trained alliance was not measured either.
Synthetic workloads draw the count per row, so test members, the simulator and the benchmark
(`has_synthetic_rows`) still share it, and the standard workload is unchanged.

**Limits.** Columns are recognized by name. Sums that an older release stored in open windows still
contain the field, and are output once.

**Test.** `tests/core/test_withheld_fields.py`: two streams that differ in the field in every row give
identical releases and identical inputs to the mechanism.

## The member declares, and no name decides

Two rounds of name patterns ([velocity-names](velocity-names.md)) still shared `declines_on_card` and `v17`, and withheld
`pin_attempts`. The patterns are deleted. A column is shared if it is in the default specification, by its exact name, or if
the member file says `"shared"`.

| Option | Verdict |
| --- | --- |
| A flag in the feature specification | Rejected. Others write the alliance file, and one name can mean different things at two members. |
| Undecided columns are always local | Rejected for upgrades. A field that the earlier release shared would be withheld silently, which [deflates the snapshot](withheld-field-calibration.md). |
| Every undecided column pauses sharing | Rejected for new members, who would share nothing after following the guide with their own specification. |
| `init` writes `undecided_columns = "local"`, and a file without the key waits | Chosen. It needs no stored state, and a decision applies without a restart, so the waiting rows survive. |

A waiting learner releases nothing, as a suspended one does. Releasing noise while only the rows wait would have been one line,
but it would output the windows that the earlier release summed with the column.

The label was a second way in: an alliance file can name any column as `label_column`. No random value can replace a label, so
another name than `is_fraud` pauses sharing until it is declared.

**Limits.** Rows wait for half the drift horizon (12 hours by default), and then the oldest are skipped and counted. Choosing
`"local"` for a trained field still causes the transient in the entry above. A member whose neighbors all wait is `isolated`,
and its rows wait too.

**Tests.** `tests/core/test_withheld_fields.py`, `tests/features/test_default_privacy.py`.
