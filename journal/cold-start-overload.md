# An overload at a cold start cost rows

**Found in** full-size runs of 0.4.0. With 1,000 learners on 32 cores, three runs shared 99.98%, 73% and 33% of their rows.

## Reproduction

`meshwell bench prepare --start-delay 12` and `bench host` on three cores of a shared machine, with six busy loops on those cores for the
first 30 s. One run per row. Rows are in millions, without those from before a learner's first start, which are fenced.

| Code | Learners | Share delay | Saturated after the loops end | Scheduled | Of those, neither shared nor waiting | Late |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 104 | 0.4 s | About 25 s | 5.81 | 0.12 | 2.57 |
| Now | 104 | 0.4 s | About 25 s | 11.56, in a longer run | 0 | 2.98 |
| Now | 104 | 60 s, a member's default | About 25 s | 8.05 | 0 | 0 |
| Now | 120 | 0.4 s | To the end | 1.61 | 0 | 11.3 |

## Causes

**Skipped rows.** A process that had not yet joined skipped rows as they fell due, and an overloaded join takes tens of seconds.
They [now wait](warm-up-restarts.md). Test: `test_overloaded_cold_start_skips_no_row`.

**Late rows** are most of the loss. The guess was a feedback in the learner, like the [handshakes](link-cpu.md) before, but none was found. Failed
dials had nearly ended 20 s after the loops. While saturated, 104 learners took 139% of the offered rows, and afterwards they needed about 75% of
the cores for 100%. So a row costs no more during the overload.

What lasts is the producers' backlog, which drains only through spare capacity. 120 learners have none: with a calm start and no loops, the
cores were under 4% idle, and 18% of the rows were late. Every row in a backlog of over a second or two is late under the benchmark's share delay of two rounds.

**Not done.** Holding the watermark back until a producer catches up would let one row change when others are shared, which the proof forbids.
A host without spare capacity needs more cores, or a longer share delay.

## A run of 600 learners that never recovered

On a host that others shared, acknowledgements took 350 s at the median, and 0.05% of the rows were shared. Only its summary remains. Runs on the idle host
shared 99.3% and 100.0%. The guess was again a feedback, so both kinds of overload were applied to 56 learners on three cores, the same density. One run per row:

| Cause | Acknowledged during it, of the offered rate | Then | Median latency once drained |
| --- | --- | --- | --- |
| Nine busy loops, until 28 s after genesis | 2 to 4% | 2.3 times that rate, for 24 s | 5 ms |
| 0.6 s per sync, until 60 s after genesis | About 20% | 2.9 times, for 25 s | 4 ms |

Neither outlasted its backlog. The failed run resembles the slow disk. Its learners used 13 of 32 cores, 94% of their rounds were on time, they wrote a third
of the usual bytes, and their start, which writes 3 GB, took 27 s instead of 12. The load generator sends one round per request and waits for its sync, so it
falls behind for as long as an acknowledgement takes over 0.2 s. That the disk was slow throughout is an inference, and was not measured.

Two things add load during an overload, and both ended with it:

- With slow syncs, all learners briefly reported `storage_failed` at once, about 36 s after genesis. The likely cause is the replacement of the renewals' file, which takes several syncs. Each
  looked for other neighbors, which opened 480 link ends and saturated the cores for 4 s.
- The load generator's cost per batch rises from 0.24 to 0.45 ms once its members are at different rounds, because they no longer share its caches.

The run's one snapshot that went back, by 0.003, was not reproduced. Rows that an overload delays beyond their share delay stay late, and
`test_row_that_an_overloaded_disk_delays_is_shared` is the expected failure.
