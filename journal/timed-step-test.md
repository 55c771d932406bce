# The test of the largest batch's steps depended on the load

**Found by** two failures of `test_no_step_of_the_largest_batch_holds_the_event_loop` on a busy machine.

**Cause.** It required each step's CPU time to be under 2 ms, in the best of three runs. Other programs slow a thread through shared cores and caches.

| Measure | Verdict |
| --- | --- |
| Allocated bytes | A poor proxy: work in place allocates nothing. |
| Rows that a step reports, or traced Python lines | Both miss a native pass over the whole batch. |
| The processor's instruction counter | The virtual machine has none. |
| Instructions under Callgrind | Chosen. It includes native code, and the load does not change it. |

**The limit.** The workload is unchanged. The slowest steps took up to 0.98 ms, at 3.5 million instructions per ms, and other long steps ran at up to 12 million.
The limit is 2 ms at the slowest rate: 7 million. The largest step has 5.8 million, and the median one 2.9.

| Mutation | The old test | Instructions, in millions |
| --- | --- | --- |
| None | Passed | Under 7 |
| Ten times the rows per step | Failed, at 2.8 ms | 25.1 |
| A Python loop of two items per row, when the batch is submitted | Failed, at 2.04 ms | 25.1 |
| A stable sort of the batch's ids | Passed | 14.9 |
| Six copies of the batch's indexes | Passed | 11.2 |

**Cost.** The test needs `valgrind`, and takes 100 s. It does not count the kernel's time or cache misses.
An independent tester showed that a step of 200 ms of page faults passed. So a second test allows 900 faults per step, which take 2 ms at the measured 2.2 us. The largest step has 671.
