# Wrong labels passed in cycles of few windows

Found by a model that [reviewed changed tests](loosened-tests.md). `_compute_reporting_factor` judged single cycles, and discounted
those with few windows, because one fraudulent merchant can dominate them. A lasting excess was discounted in every cycle.
The guard now also sums the last 32 windows, and withholds a cycle's sums if both are excessive.

| Windows per cycle | 1 | 4 | 8 |
| --- | --- | --- | --- |
| Multiple of the expected frauds that passed | 165 | 43 | 22 |
| Now | 6 | 6 | 6 |

The sums restart with the process. The test is `test_lasting_excess_is_judged_alike_in_cycles_of_any_size`.
