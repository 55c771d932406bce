# What faults on real processes found

The figures of all runs are in test-bed-runs-0.2.0.md. P1 to P4 held in every run. Three failures appeared.

## A handshake storm that never ends

Fixed; see [handshake-storm.md](handshake-storm.md).

## One weight at -619

`meshwell bench --members 160 --faults partition-one-way` at `345eb04`, on a machine so slow that the
learners became ready 26 s after genesis and then ingested that backlog at once. The checker reported
one member's disagreement of 6.0 at round 2,500. The partition was the first suspect, and was not the
cause: the member's snapshot of round 1,500, before it, already differed from another member's.

| Round | 1,500 | 2,000 | 2,250 | 2,500 | 2,600 | 2,700 |
| --- | --- | --- | --- | --- | --- | --- |
| Difference in one `mcc` weight | -619 | -393 | -252 | -77 | -3.1 | -0.2 |

So a step could explode, and a value far outside the neighbors' range returned at a constant rate of
about 0.6 per round instead of geometrically. `gain_share_p1` was 0.924, as without faults: a figure
for the worst 1% hides one member in 160. [ingest-bursts.md](ingest-bursts.md) has the fix.

## A heavy member that stays apart

1,000 learners on 51 machines at `345eb04`, after a 60 s site partition that healed at round 1,975.
The fifth largest member (4,046 transactions/s) had a disagreement under 0.11 at rounds 1,000 and
1,500, and 0.16 to 0.22 at every evaluation from round 2,500 to 3,000. The median was 0.06, and the
next largest 0.12 to 0.14. Its differences were on merchants, and changed from one snapshot to the
next. At the end it still limited two honest neighbors, on 96% and 29% of the parameters. A link that had
been absent could never follow a heavy member's moving median. That was reproduced in a 12-member
mixing test and fixed in `1de3ba1`; that run had 6 violations, a gain share of 0.940 and 99.68% of
rounds on time. A repeat at `72425b1`, on 50 machines and without the power cut, had none: the same
member stayed at 0.067 to 0.079 and limited nobody. One run does not prove that this fix is the cause.

## A run that measured the machine

A default run at `345eb04`, confined to 20 cores that other jobs saturated, gave a gain share of
0.745. The median batch was acknowledged 332 s late, so the learners were scored on a stream of which
they had seen about half. It had no violation and 95.7% of rounds on time: learners put rounds before
ingest, as designed. Read `ack_p50_ms` before any accuracy figure.

On such a machine, short test runs also reported "no snapshot" as a violation, because the recorder
gave up 5 s after an evaluated round. Waiting 60 s instead was tried and reverted: a late snapshot
was then scored as if it had been on time, which flatters the run.

## The scenarios on a quiet host

An earlier table of all 15 scenarios mostly showed a contended host: `none` had an acknowledgement p99 of
15, 1,770 and 11,066 ms. At 8667d2a it had 13, 9 and 8 ms, alternately with 0.1.0 at 22,119, 150 and 109.
The host withheld 539 s of CPU time in that first run of 0.1.0, and 3 to 36 s in the other five. These runs
started the scenarios 3 s apart. None of the 90 had a violation.
