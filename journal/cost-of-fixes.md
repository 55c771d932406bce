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

## Release 0.5.0

The same method, in two series. bea400f differs from the release in one condition of the local model.

| | 666423e | 3129fd4 | 666423e | bea400f |
| --- | --- | --- | --- | --- |
| Gain share of the worst 1% | 0.875, 0.866, 0.867 | 0.880, 0.878, 0.883 | 0.868, 0.869, 0.872 | 0.872, 0.877, 0.880 |
| Peak disagreement | 0.128, 0.147, 0.124 | **0.162, 0.176, 0.184** | 0.119, 0.109, 0.127 | **0.163, 0.172, 0.172** |
| CPU per round, ms | 3.36, 3.15, 3.09 | 3.60, 3.51, 3.80 | 3.18, 3.03, 2.95 | 3.59, 3.52, 3.47 |
| Acknowledgement p99, ms | 38, 11, 10 | 20, 12, 32 | 20, 10, 10 | 11, 11, 12 |
| PSS, MB | 28.5, 28.4, 28.3 | 30.5 in each | 28.6, 28.2, 28.4 | 30.6, 30.6, 30.5 |

Every run shared all rows, and had no violation. A sample of disagreement spans four rounds, so it can mix two cycles. That would explain the peaks: in a simulation
of 600 members, snapshots of one round differed by at most 0.029, and consecutive ones by 0.20 to 0.29. 666423e was not measured in that way.

The full benchmark ran twice on a virtual machine that shares its host:

| | Gain share | Peak disagreement | Rows shared | Acknowledgement p99, s | CPU per round, ms | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 79efb7e | 0.943 | 0.123 | 99.3% | 0.97 | 3.4 | 0 |
| 17dc257, the release's source | 0.939 | 0.115 | **77.6%** | 6.9 | 5.0 | 0 |

In the second run, the start and every step of the cycle were slower alike, which suggests a busy host. It was not repeated.

## One learner

The commands of `docs/reference/throughput.md` on a fresh 32-core AMD EPYC virtual machine, alternately, three runs each.
Figures are medians (ranges).

| | 666423e | ede7348 |
| --- | --- | --- |
| JSON columns, 1 row, thousand rows/s | 2.39 (2.23-2.45) | 2.43 (2.20-2.65) |
| JSON columns, 300 rows | 348 (344-474) | 434 (387-493) |
| JSON columns, 10,000 rows | 544 (519-548) | 594 (479-611) |
| JSON rows, 1 row | 2.24 (2.21-2.47) | 2.15 (1.89-2.17) |
| JSON rows, 300 rows | 355 (315-370) | 339 (335-357) |
| JSON rows, 10,000 rows | 290 (195-314) | 305 (281-313) |
| CSV, 1 row | 2.15 (2.11-2.29) | 2.51 (2.04-2.60) |
| CSV, 300 rows | 256 (230-340) | 344 (304-362) |
| CSV, 10,000 rows | 430 (426-468) | 400 (317-434) |
| `meshwell ingest`, CSV, thousand rows/s | 157 (115-168) | 121 (115-151) |
| The same file again | 66.7 (63.2-70.9) | 63.6 (61.9-63.9) |
| `meshwell ingest`, Parquet | 155 (142-160) | 127 (113-140) |
| The same file again | 59.9 (57.8-68.1) | 60.0 (53.7-67.0) |
| `meshwell ingest`, JSON Lines | 50.0 (47.8-53.6) | 50.4 (44.6-50.6) |
| The same file again | 40.8 (37.1-40.8) | 42.9 (38.5-47.0) |
| Acknowledgement, JSON columns, 1 row, ms | 1.11 (0.96-1.33) | 0.98 (0.97-1.09) |
| 300 rows | 1.36 (1.35-1.61) | 1.24 (1.07-1.39) |
| 10,000 rows | 16.0 (14.8-16.1) | 15.9 (13.7-17.2) |
| `POST /v1/score`, JSON columns, 1 row, ms | 0.70 (0.60-0.82) | 0.58 (0.55-0.58) |
| 300 rows | 0.80 (0.73-0.96) | 0.65 (0.64-0.77) |
| 10,000 rows | 5.6 (5.3-6.2) | 5.6 (5.0-5.8) |
| `Scorer`, 1 row, ms | 0.0175 (0.0172-0.0178) | 0.0180 (0.0176-0.0181) |
| 300 rows | 0.179 | 0.178 (0.178-0.180) |
| 10,000 rows | 8.0 (7.8-8.0) | 9.9 (8.8-13.6) |
| `Scorer`, NumPy columns, 1 row, ms | 0.0347 (0.0346-0.0357) | 0.0369 (0.0365-0.0376) |
| 300 rows | 0.083 (0.082-0.084) | 0.085 (0.084-0.085) |
| 10,000 rows | 1.48 (1.47-1.48) | 1.51 (1.49-1.52) |
| CPU per single-row score, 20/s, µs | 285 (282-287) | 297 (261-333) |
| At 1,000/s | 157 (141-159) | 164 (148-168) |
| SIGKILL to first acknowledgement, s | 0.47 (0.41-0.54) | 0.50 (0.44-0.80) |
| Largest private memory, MB | 43.9 (43.8-44.6) | 47.5 (47.2-47.9) |
| After the restart | 56.8 (45.6-57.1) | 59.0 (58.1-59.7) |

Every run of ede7348 is worse than every run of 666423e in private memory (+3.6 MB, and +2.2 MB after the restart),
`meshwell ingest` from Parquet (-18%), `Scorer` on 10,000 rows (+24%), `Scorer` on NumPy columns of 1 row (+6%) and
10,000 rows (+2%), and single-row JSON rows (-4%). It is better in every run for a single-row `POST /v1/score` (-17%).
The other ranges overlap. With three runs each, chance alone separates about three of these 32 pairs of ranges.
No difference is traced.
