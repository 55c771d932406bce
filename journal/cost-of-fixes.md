# What the fixes after 0.4.0 cost

`meshwell bench --rounds 500` (600 learners, seed 0) on a fresh 32-core AMD EPYC virtual machine, alternately, three
runs each. The first and third run of 666423e had the longest waits for the host's CPUs. 22af33e predates the fixes of
slow links.

| | 666423e | 22af33e |
| --- | --- | --- |
| Gain share of the worst 1% | 0.867, 0.867, 0.869 | 0.880, 0.883, 0.879 |
| Peak disagreement | 0.125, 0.133, 0.126 | **0.154, 0.166, 0.190** |
| CPU per round, ms | 3.41, 2.94, 3.26 | 3.24, 3.34, 3.32 |
| Acknowledgement p99, ms | 65, 9.6, 247 | 10.4, 12.4, 14.7 |
| PSS, MB | 28.3, 28.5, 28.4 | 29.8, 29.9, 29.8 |
| Rows shared | 99.99%, 100%, 99.98% | 100% in each |
| Violations | 0 | 0 |

The higher peak of disagreement is not traced. Over the scored rounds, disagreement was at most 0.026 in both.

One run of the full `meshwell bench` at 2cc45f8, on a machine with other load, had a gain share of 0.945, a peak
disagreement of 0.100, all rows shared and no violation.
