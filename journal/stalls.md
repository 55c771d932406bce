# A gap between rounds lost rows, although the process had lived through it

Independent tests found that members which were paused for up to 90 s never shared 12% of all rows, and that four SIGSTOPs of 2.8 s skipped 18,000 of 45,000.

## Short gaps

The gap was measured between two readings of the agreed time, and steady rounds read it once per cycle. So the limit was between 2.0 and 3.4 s. It is now measured from the last round.
That alone did not suffice: a watermark that was over 3.4 s behind skipped the overdue rows. It now lags and catches up.

## Long gaps

Every long gap [counted as a memory image](pause-as-image.md). An image differs from a stalled process in one way: nothing that is in the image ran during its gap.

| Evidence | Blocked loop | Wait for a core | SIGSTOP | Verdict |
| --- | --- | --- | --- | --- |
| The thread's CPU time, and its wait in `schedstat` | Only if it computes | Yes | No | Reasoned only. A hypervisor may also count an image's gap as either. |
| A second thread | Yes, if native | Yes | No | Reasoned only |
| A count of kernel timers, such as TCP keepalives on a loopback connection | Yes | Yes | Yes | Reasoned only. It has no times, so the timers' slack over a long gap hides a short image. |
| A helper process with a shared mapping | Yes | Yes | Yes | Reasoned only. An image of the learner alone could be attached to the original's helper. |
| **A process that shares the learner's address space** | Yes | Yes | Yes | Chosen. Its readings are part of every image. |

The heartbeat is made by `clone(CLONE_VM)`, runs no Python, and wakes twice a second. A gap that it covers is a **stall**. The watermarks lag, and the sums stay.
For 16 rounds afterwards, the learner acts as if it skipped rounds, because its neighbors have closed links that it still takes for open.

## What must still count as an image

Take a machine or container that is frozen for 30 s.

- Run A: it is thawed.
- Run B: an image is taken at the freeze. The original runs for 30 s, shares its due rows, closes windows and is destroyed. Then the image is resumed, with its clocks advanced.

Memory, disk, clocks and heartbeat are equal, and the neighbors can replay the frames of run A. Run B needs the gap's rows and the open sums dropped, so A drops them too.
The same holds for a SIGSTOP that reaches both processes, and for a jump of the wall clock alone.

## A standby during a stall

The heartbeat does not show that no second copy ran. That is as for an isolated learner, and the manual excludes both. But the earlier rule happened to cover a standby that replaced a stopped learner.
To keep that where it is possible, a stall becomes a pause once a neighbor returns the summary of a later process.
That did not suffice. An independent tester stopped a learner, ran a standby for 45 s, restarted the neighbors and continued the learner: 3,900 of 6,000 rows were shared twice, and none under 0.6.0.
No rule has both: a stall without a standby looks the same as one with a standby whose neighbors conceal it. Privacy comes first, so **a stall that outlasts the warm-up is a pause**.
In a shorter one, a standby shares nothing. Without that limit, stalls of 30 and 90 s lose no row; their tests are expected failures.

The limit was first a constant 15 s. An independent reviewer saw that a share delay under 17 s shortens the standby's warm-up, and that no test ran a standby.
`test_stalled_learner_repeats_no_row_of_a_standby` does. With the constant, 6 of its 20 cases shared rows twice, at delays of 3 to 10 s.
The cost: with a share delay under 5.4 s, as in the benchmark, every gap of over 3.4 s is a pause again.

An independent tester then ran one round between two stalls of 14 s, as a thrashing host does: 2,360 of 5,300 rows were shared twice, and none under 0.6.0.
No row enters in the 16 rounds after a stall, so the limit now counts from the first of the gaps that follow each other within those.
The first fix joined only stalls, and the tester repeated 1,146 of 5,900 rows with a pause and then a stall. The same test shows both.

A gap within a cycle and the clocks' tolerance is never examined. A standby's warm-up fits into one only with a share delay under 3.4 s, or rounds of over 2.1 s. That remains a case of two copies that never meet.

## Cost

One more process per learner, without memory of its own. It took 77 us per reading on a busy virtual machine, or 0.03 ms per round. Tools that add up the resident memory of processes count the learner's twice.

Four real learners at 1,500 rows/s lost no row and no sum to SIGSTOPs of 3.3 and 5 s (and 30 s, without the limit of 15 s), to 20 quick restarts, or to a stop of both processes for 3 s. A stop of both for 8 s counted as a pause.
The limit applies to the time between two rounds, so a freeze of 3.1 to 3.4 s can exceed it.

**Tests.** `tests/core/test_stalls.py` and `tests/node/test_heartbeat.py`. The simulator gives every second machine a heartbeat.

## An image from before the first neighbor

An expected failure showed that such an image shared rows twice if only wall clocks showed its gap. Jumps were detected only between agreed readings, so the gap moved the start, but by less than a warm-up.
A forward step of the later clock before the first agreed reading now counts as a pause. That includes a first neighbor whose clock is over 2 s ahead.
The cost: the repair of a slow clock in that time restarts the warm-up, and the uptime until then counts as downtime.
Test: `test_image_from_before_the_first_neighbor_with_a_frozen_uptime_repeats_no_row`.

## A resumed image had no warm-up

An independent tester showed that an image which had detected its gap shared rows at once. A quick start from its original's disk then shared them again, against lemma 6.
A pause or a jump now starts a new warm-up, in which rows wait. With four freezes of 4.5 s, that raised the skipped rows from 2,914 to 5,979 of 8,000; skipped and discarded ones together stayed equal (one run each). Test: `test_quick_start_repeats_no_row_of_an_image_that_detected_its_gap`.

## The phase under overload

These changes made `test_skipped_rounds_move_no_schedule` fail. On 24 seeds, the earlier code reached its limit of one round in 10, and the new code in 12.
The phase was held only while two attempts within 3 s were late, and rounds that are far apart miss that. It is now held until the skip is forgotten. The largest phase on those seeds is 0.4.
