# Feeds whose first transactions have no time

**Found by** an independent tester of the local model. Both feeds need `--allow-differences` or the API.

| Feed | Mean score over the fraud rate | Likely cause, from the code |
| --- | --- | --- |
| The first 10 of 45 days have no times, and 90 days of disputes have none | 1.6 to 2.1. 0.4.0 gave 5.7. | One early report that met an untimed transaction admits all early reports. |
| The older half lacks the time and a column that the disputes have | 210 to 270, as on 0.4.0 | Those reports move to untimed controls, which have only the missing value. |

The first feed gave 0.7 to 0.9 before the [fix for files that gain times](local-untimed-product.md). That fix stays, because it removed an error of up to 20 times.

[The join](local-joined-reports.md) removed both. The tests are in `tests/local_model/test_untimed_starts.py`.
