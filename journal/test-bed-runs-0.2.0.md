# The test bed's runs on 0.2.0

These figures are for the earlier update rule and the dense exchange.

## Fault scenarios

`meshwell bench --members 64 --rounds 1500 --faults NAME`, three runs each. All 15 scenarios ran at once,
started 3 s apart, on the machine of [performance.md](../docs/reference/performance.md). Gain share is the median and the range, latencies
are the median and the worst, and the other columns the worst. The acknowledgement column is
`survivor_ack_p99_ms` where that exists, and `ack_p99_ms` otherwise.

| Faults | `gain_share_p1` | Recovery, rounds | On time | Ack p99, ms | Score p99, ms | PSS growth, MB | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 0.903 (0.902 to 0.904) | 0 | 100% | 9 (13) | 4.3 (4.6) | 0.7 | 0 |
| `crashes` | 0.905 (0.900 to 0.905) | 0 | 100% | 8 (10) | 4.3 (4.6) | 0.8 | 0 |
| `kill-tenth` | 0.896 (0.894 to 0.902) | 0 | 100% | 10 (10) | 4.3 (4.3) | 1.5 | 0 |
| `kill-all` | 0.868 (0.867 to 0.875) | 50 | 99.964% | 422 (1,165) | 4.6 (4.9) | 2.9 | 0 |
| `pauses` | 0.901 (0.896 to 0.904) | 50 | 99.999% | 11 (208) | 4.2 (4.2) | 0.9 | 0 |
| `partition` | 0.901 (0.900 to 0.905) | 25 | 100% | 12 (188) | 4.2 (4.8) | 1.7 | 0 |
| `partition-tenth` | 0.906 (0.903 to 0.908) | 50 | 99.999% | 13 (178) | 4.5 (4.8) | 3.3 | 0 |
| `partition-one-way` | 0.898 (0.897 to 0.899) | 25 | 99.994% | 15 (199) | 4.2 (4.7) | 1.9 | 0 |
| `partition-flapping` | 0.903 (0.901 to 0.904) | 0 | 99.965% | 58 (258) | 4.7 (4.9) | 1.7 | 0 |
| `combined` | 0.897 (0.889 to 0.897) | 50 | 100% | 12 (188) | 4.4 (4.5) | 3.3 | 0 |
| `slow-links` | 0.905 (0.901 to 0.906) | 0 | 100% | 10 (18) | 4.3 (4.3) | 0.7 | 0 |
| `delayed-links` | 0.903 (0.903 to 0.906) | 0 | 100% | 10 (18) | 4.3 (4.3) | 0.7 | 0 |
| `stalled-reader` | 0.900 (0.900 to 0.903) | 0 | 99.999% | 9 (17) | 4.4 (4.5) | 0.8 | 0 |
| `overload` | 0.936 (0.935 to 0.937) | 0 | 100% | 10 (19) | 4.2 (4.4) | 1.7 | 0 |
| `slow-syncs` | 0.903 (0.898 to 0.907) | 0 | 100% | 105 (106) | 4.3 (4.3) | 1.0 | 0 |

- The scenarios share their cores and disk, so a latency also shows the other scenarios' faults. The
  worst acknowledgement figures are all from one run.
- A restarted learner acknowledges again after at most 0.5 s alone, and 2.1 s when all restart.
- `kill-all` returns the shared model to its checkpoints, and has not caught up by the end of these runs.

## Several hosts

`bench prepare --members 1000 --rounds 1500 --seed SEED` at commit `ca3d5ce`, on 50 virtual machines
with 2 AMD EPYC cores each, in three sites with round trips of 30, 55 and 80 ms. Their traffic passes
through tunnels that use the same cores, and their speeds differ by up to a factor of 2. In each run,
one machine was destroyed after 60 to 90 s, and a site of 16 machines was cut off. All four runs are
listed; only the first two had the intended 60 s partition.

| | A | B | C | D |
| --- | --- | --- | --- | --- |
| Seed | 0 | 1 | 2 | 1 |
| Site cut off, rounds | 425 to 725 | 425 to 725 | Starts at 570 | 575 to the end |
| Learners evaluated | 980 | 960 | 980 | 980 |
| Rows acknowledged, millions | 441 | 434 | 443 | 442 |
| Releases checked, millions | 8.8 | 8.6 | 7.8 | 8.8 |
| `gain_share_p1` | 0.937 | 0.898 | 0.897 | 0.874 |
| `disagreement_max` | 0.119 | 0.105 | 0.107 | 0.223 |
| `cpu_ms_per_round` | 3.18 | 3.21 | 3.22 | 3.18 |
| `rounds_on_time` | 99.16% | 99.49% | 99.44% | 99.80% |
| `ack_p99_ms` | 79 | 20 | 112,296 | 27 |
| `score_p99_ms` | 51 | Not measured | 97 | 220 |
| `violations` | 0 | 40 | 0 | 1,922 |

- In B, one further host ran no load, probably because a file server held one of its ports. Its 20
  members have no snapshot and no final count, which are the 40 violations.
- In C, the late site sent its backlog with the original due times, which is the acknowledgement figure.
- In D, the violations are the disagreement of the site that was still cut off. P5 does not bound that.
- With these faults, at 10 learners per core, the targets for one machine are missed: 2.0 ms per round
  (median 3.20), 99.9% of rounds on time (median 99.47%), and 10 ms for scoring. The 50 ms for
  acknowledgements is missed in A and C. All scoring load is on the first host.
- No run has a counterpart without faults, so P5's gain share bound is not checked here.

Cost per learner stays nearly flat. These are the first 250 rounds on the same 50 machines, with 20
learners each: ten alliances of 100 at once, against runs A, B and D. Figures are the median and the
range, from `python experiments/promise-check/early_cost.py RUN/record` at commit 626a5fe.
They include the recording
of releases.

| Members | CPU per round, ms | Sent per round, kB | PSS, MB |
| --- | --- | --- | --- |
| 100 | 2.94 (2.74 to 3.15) | 62.7 (61.3 to 63.4) | 21.2 (21.1 to 21.3) |
| 1,000 | 3.01 (2.99 to 3.10) | 69.2 (69.1 to 69.2) | 24.8 (24.6 to 24.8) |

[The promise check](promise-check.md#outcome-on-several-machines-with-per-link-send-times) has the runs with power cuts.
