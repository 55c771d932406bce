# Pacing starved the members with the most rows

## Problem

In the run of 1,000 learners in [time-profile.md](time-profile.md), all of the slowest 1% of acknowledgements were at 5% of the members. `WritePacer` gave every learner the same
rate of writes, and a write has at most 3,900 rows. At an interval of 10 rounds, a member with over 1,950 rows/s falls further behind, while the others keep up.

## Options

| Weight of a member's rate of writes | Verdict |
| --- | --- |
| Its declared rate over the roster's median | Measured first. Rejected, because members that declare little would raise the others' limit. |
| Its measured rate | Not built. A backlog or a file would raise it without bound. |
| **Its declared rate over 1,500 rows/s, and at least 1** | Chosen. In the benchmark, whose median is 1,385, it is nearly the first. |

## Results

Each pair is without; with the median's weight, from one run each, at the same time on different cores of a busy machine. The last also has an expiry of the refit credit.

| Learners, cores, rounds | Acknowledgement p99, s | Rows shared, % | Gain share | Correlation of a member's rate and worst latency |
| --- | --- | --- | --- | --- |
| 56, 1, 450 | 48; 7.8 | 89; 100 | 0.88; 0.92 | |
| 112, 2, 300 | 29; 10 | 94; 100 | 0.81; 0.86 | |
| 84, 2, 300 | 10.7; 5.9 | 100; 100 | 0.80; 0.85 | 0.54; -0.56 |

**Cost.** At the longest interval, the benchmark's learners together make 16% more writes, so a host sheds less.

**Test.** `test_rate_of_writes_follows_only_the_own_declaration`.
