# Rows that missed their instant were never shared

## Problem

A row had one instant: its time plus the share delay. A producer that was 10 minutes behind shared nothing. On an overloaded host,
whose acknowledgements took tens of seconds against a delay of 0.4 s, 1,000 learners shared 12 to 76% of their rows.

The single instant is what protects a row after an undetected rollback. A new process cannot know which rows a lost one has shared,
so it gives up all times before its start.

## Options

| Option | Verdict |
| --- | --- |
| Admit a late row on arrival, if this process passed its time | The arrival depends on [batch boundaries](batch-boundaries.md), so one row moves others by a draw each. A logged row would have no time that a replay could use. |
| A random later time, chosen by the process that passed the row's time | Safe only while that process remembers its choice. A failed write that is recovered later, or a memory image, gives the row two live times. |
| A fixed series, for any process | After a rollback, a resent row takes its next instant and enters twice. `test_later_instant_for_a_time_that_another_process_passed` shows that the checker reports it. |
| A fixed series, if this process passed all earlier instants | Chosen. [The proof](../docs/proof/privacy.md) has the argument, in step 2. |

Four details were not obvious.

- **The series is added to the row's time, and is not a multiple of the delay.** Otherwise a changed delay would give a copy another series.
- **The instant is selected once the batch is durable,** because the write is what an overload delays. So the log cannot hold it. It holds the ranges
  that the process had passed on arrival. A replay selects the same instant, unless that instant [passed during the write](#a-crash-after-a-slow-write). At first the row thus survived a crash, which [leaked](#an-image-that-has-not-detected-its-gap).
- **A pause ends those ranges,** although that makes a lagging producer's whole backlog late. [Keeping them](#ranges-from-before-a-pause) leaked.
- **A quick clean restart keeps the ranges.** At first every restart made a lagging producer's backlog late. The checkpoint now has the ranges. In the ledger they
  would be unsafe, because a ledger can outlive the claims that justify them. Only a start after a clean stop reads them: rows decide when the other checkpoints
  are made, and when a batch is logged. A first version also kept them after a longer downtime, as a gap. A review showed that a lost id with an earlier time
  then entered again, which 0.5.0 prevented. Only a neighbor shows that a start was quick, so a backlog that arrives before the first one is late. `disk-rollback-stop` restores the image of a stop, and the checker reports a learner that ignores the downtime.

Gaps had another leak, which a tester found. A lost process shared a report before its transaction's later instant, and the restored image gave the id that instant
as a labelled row. Denying labelled rows the earlier ranges would have cost the main job its backlog. The stored transaction now has a one-byte bound of its instant, and its report waits for that.

The first version also derived the index of the instant from a logarithm alone. Rounding made 1 row of 9.6 million late on real processes.

## A crash after a slow write

If a row's instant passes during its write, the process selects a later one. After a crash before the next checkpoint, the replay selects the earlier one and finds the row late.
The row was then neither shared nor counted: 74 of 200 rows after a write of 15 s, and 30 after one of 8 s. The log lacked the watermark after the write, so a replay could not tell
these rows from those that were shared after a fast write.

| Option, compared by reasoning | Verdict |
| --- | --- |
| Count them all | It exceeds the stated overcount of 14 rounds. |
| Log the count when a row has moved | One row would cause a write, which delays other batches. A crash before that write still counts nothing. |
| Begin each write with the watermarks at which the previous one's batches were scheduled (chosen) | No row decides a write. The replay repeats the selection, and counts the rows whose instant the ledger had not passed. |

If that record is missing, the replay takes the ledger's watermarks, which counts all. A record that no write has carried within two cycles gets its own, so that overcount stays within 14 rounds.
The rows are not shared, because a batch is scheduled in steps, and the record only bounds the watermark of each. An instant that is too late could be a row's second.
Test: `test_crash_after_a_batch_write_counts_each_unshared_row`.

## Ranges from before a pause

A pause at first left only a gap in the ranges: a row was late if one of its instants was in it. That is safe for copies with one time. But the original of a memory image can
share an id in the gap, and a copy with an earlier time has another series, which may miss the gap. The image then shared it again, which 0.5.0 did not.

A stalled process and a resumed image have the same memory, disk and clocks. An open link does not tell them apart either, because a dishonest neighbor can keep both states of it.
An unknown id is new in the first run and may be lost in the second, so only `late` is safe in both. A pause now counts like a crash, also during a warm-up.

By the spacing of the series, a gap of 6 s already had an instant of every row that is up to 20 s late, so an overloaded host loses little more. A producer that is 10 minutes behind
loses those 10 minutes instead of about two, as it did under 0.5.0.

The cost of a pause of 4 s, in seconds of a feed that became late (20 rows/s, two learners in one process, one run each):

| The producer's lag beyond the share delay | 0 | 5 | 20 | 60 | 200 |
| --- | --- | --- | --- | --- | --- |
| With a gap in the ranges | 5 | 10 | 25 | 56 | 93 |
| With the ranges ended | 5 | 10 | 25 | 65 | 205 |

A report still waits for its transaction's instant on arrival. The proof needs that only while a raised delay stops the transactions' watermark, so that a pause ends no range. It also keeps a backlog's frauds behind its transactions.
Test: `test_resumed_memory_image_repeats_no_id_with_an_equal_or_earlier_time`.

## An image that has not detected its gap

An image whose own clocks continue from where they stopped detects the gap only through its neighbors. A row that arrived before then kept its later instant, so a lost id
with an earlier time was shared again if that instant followed the gap: about 120 of 200 rows that were 110 s late, after a gap of 8 s. Release 0.5.0 called them late.
The same held for a batch that was read before the overdue round of a pause.

No design closes this and lets every such row survive a crash. In one run, a learner acknowledges a late row, crashes at once, and starts 8 s later. In another, an image of it is taken just before
the row arrives, and the original runs for those 8 s and shares the id with a later time. The image is resumed, acknowledges the row, crashes, and starts at once with a repaired clock.
The two starts have the same disk and the same clocks. A neighbor's summary may differ, but a dishonest one withholds it. The row is new in the first run and a repeat in the second.

| Option | Verdict |
| --- | --- |
| No later instant while the learner is isolated | An image has open links for its first seconds, and a partition would make a lagging feed late. |
| Drop the waiting rows at a clock jump | A restart before the detection replays them. |
| A second buffer for these rows, discarded at a gap | Its segments' reads and writes may be in flight, and a replay needs the same decision. |
| Keep a row if neighbors confirmed the clock after its arrival | It loses the least. It needs each row's arrival, and a durable list of the unconfirmed periods. A frame that waited in a socket's buffer confirms nothing. Not built. |
| Check the first instant when the row enters (chosen) | The rule is that of a row without a later instant, so it needs no detection in time and no new record. |

The label's spare bits hold the number of missed instants, from which the first is computed, so a buffered row has the same size.
A crash, a pause, a clock jump or a long downtime now also skips the rows that wait for a later instant. They wait for an eighth of their lateness on average,
and the same event already made the whole backlog late. Seconds of a feed that a pause of 4 s left unshared (20 rows/s, two learners in one process, one run each):

| The producer's lag beyond the share delay | 0 | 20 | 60 |
| --- | --- | --- | --- |
| Without the check | 8.1 | 28.6 | 72.3 |
| With it | 8.1 | 28.6 | 76.1 |

Test: `test_memory_image_repeats_no_id_that_returns_before_it_detects_its_gap`.

## The density of the series

A backlog that arrives at once first enters at the usual rate times the number of instants within its length. A row waits for up to
`GROWTH - 1` times its lateness. A phase from the id spreads rows that have one time.

`experiments/later-instants/stall_study.py` stalls the producers of all 16 simulated members. These are the worst member's shares of the true model's
gain, 30, 100 and 300 rounds after the stall. Each is one run, with a first step of 2 s. Runs of one row differ by up to 0.14 without any order, so only the first column differs clearly.

| Stall | No later instant | Growth 1.1 | 1.25 | 1.5 | 2 |
| --- | --- | --- | --- | --- | --- |
| 60 s from round 10, seed 11 | 0.01, 0.01, 0.44 | 0.14, 0.22, 0.54 | | 0.01, 0.11, 0.55 | 0.01, 0.16, 0.55 |
| 60 s from round 300, seed 11 | 0.49, 0.50, 0.55 | 0.50, 0.54, 0.63 | | 0.50, 0.53, 0.61 | 0.49, 0.54, 0.63 |
| 60 s from round 600, labels 10 s late, seed 12 | 0.46, 0.46, 0.50 | 0.46, 0.47, 0.66 | 0.46, 0.45, 0.52 | 0.46, 0.45, 0.66 | |
| 300 s from round 600, seed 12 | 0.45, 0.62, 0.68 | 0.43, 0.72, 0.77 | 0.44, 0.72, 0.73 | 0.44, 0.72, 0.71 | |

I expected the dense series to overshoot, as [a backlog in one round](ingest-bursts.md) does. No snapshot fell by more than 0.02 below its value
at the end of the stall. The product has 1.25 and a first step of 4 s: a minute's backlog enters within 16 s, at up to 13 times the usual rate.
Stalls of hours were not measured. The series ends at 26 hours of lateness, so that a nightly file is shared whole or not at all.

## Results

Each is one run of the standard workload, with its share delay of 0.4 s, on cores of a busy shared host.

| Run | Rows shared, of those due | Gain share |
| --- | --- | --- |
| 100 simulated learners whose producers stall for 60 s (seed 22) | All | 0.83, 500 rounds later |
| 80 real learners on four cores, the same stall (seed 21) | All but the one above | 0.46, 50 rounds later |
| 100 real learners on two cores for 300 rounds, with 84% of the rounds on time and 1% of the acknowledgements over 3.6 s late (seed 23) | All | 0.69 |

The last run also has the rounds' priority under overload, so it does not show this change alone.

## Millions of rows with one time

5.4 million rows with one time blocked scores for 2 s, in one call.

| Option | Verdict |
| --- | --- |
| At most so many rows per round | A count would decide other rows' windows. |
| Spread every row by its id, over a part of the delay | A raised delay would move every row's instant, and repeat rows after a rollback. It bounds nothing if the delay is short. |
| Sum in steps of 50,000 rows, and finish them before any sum is read | Chosen. The windows are those of a single step. Requests run between the steps, and the next round waits. |

The longest score then took 0.25 s, four rounds were skipped, and the process had 470 MB instead of 830. Blocks are now also unpacked on the reading thread, and due rows are no longer joined into one array. Rounds still wait for the steps,
and the rows of one time are still in memory together.

## Why the series does not replace the deferral

While a learner cannot share, its due rows wait, and enter [in order](catch-up.md#old-rows-entered-last) soon after the cause ends. A downtime longer than the warm-up skips them.

Both cannot be had. Take an image of a learner with a backlog. In one run it starts a minute later. In another, a process started from it at
once, met a neighbor and shared the backlog, and then the image is started again. The two starts look the same. So rows survive a downtime only if no process
may share them during it, which means that they wait for fixed instants after a heal as well. The same argument covers a late start after a crash in the warm-up,
and a clock step or drift that looks like a downtime.

Moving waiting rows along the series would do that, and would lose only the rows with an instant in the downtime. It was not built. Old rows would enter beside and after new ones,
which cost 0.005 of gain share against a bound of 0.02, and each row would be rewritten at each of its instants.
A [hold on the backlog](long-waits.md#a-crash-skipped-the-whole-backlog) keeps the order. With a hold of a tenth of the wait, a reboot of a minute would keep most of a 5-hour backlog with
probability 0.97, and the catch-up would take up to twice as long.

What leaks nothing is done: rows also wait while the settings are unreadable, where they used to be skipped.

## Receipts that promised too much

Until its first neighbor, a restarted learner assumed that it had not been down. It called the rows of the downtime scheduled, and then skipped them. The
own clock alone cannot decide that: if it is ahead, live rows would be late. The ledger's round anchor can, because the monotonic clock confirms it. After a reboot
nothing does. A machine that was off for an hour looks like one that was off for a second and booted with its clock an hour ahead, until a repair. The same
row is skipped in the first run and shared in the second, so neither `scheduled` nor `late` is true in both. Only a refusal is, which would stop the ingestion of an isolated member.
The receipt stays `scheduled`, which loses no row. Rows that are due before genesis, or sent to a superseded copy, are fenced.
