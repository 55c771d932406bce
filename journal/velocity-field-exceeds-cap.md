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
