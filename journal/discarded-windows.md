# Counting the rows that a crash takes from open windows

**Problem.** A row counts as shared when it enters the sums. A crash loses the sums since the last checkpoint, about a minute of
rows, and no count showed it. A row is in one window per field, so it is rarely lost whole.

| Option, compared by reasoning | Verdict |
| --- | --- |
| The rows since the last checkpoint | Too many for short windows, and none for a stop that outlasts the holds. |
| Derive it from the count channel | That is weighted by each row's shares. |
| Count the rows of each window, and report the lost ones divided by the number of fields (chosen) | Exact, also for pauses and for windows that the update rule discards. |

The total of the open windows goes to the batch log after each ledger record, with the next write that happens anyway. The next process
subtracts what it keeps. An idle learner's count can be older, and the ledger still has no exact count.

**Cost.** 53 µs per cycle of 2,100 rows, by `timeit` of the `bincount` alone. **Test.** `tests/core/test_discarded_rows.py`.
