# The deterministic simulator

## Problem

The promises have to hold under faults that real processes hit rarely and never twice in the same
way. The same tool has to run 600 members for 3,000 rounds, which is 1.8 million learner rounds of
about 1.1 ms each, and a small fault seed in seconds.

## Lockstep instead of an event queue

One global event queue gives finer time, but it runs on one core: over half an hour for the main job.
A release is first mixed in the round after it was sent, so a whole round of lookahead is free. Each
machine has its own generators and sorts its own input, and workers exchange messages once per tick.
A test compares one worker with three. The event queue was not built.

The price is that no frame arrives in the round in which it was sent. `--ticks-per-round` restores
that case. Lockstep also suffers on a shared machine, because every tick waits for the slowest worker.

Noise comes from one stream per machine, process and tick, not one per process. An isolated learner
draws nothing, and with a single stream it would come back out of step with its control run.

## The simulator's own cost

A 600-member run cost 55 CPU-minutes, too much for a table of attacks. In a py-spy profile, about
40% of a member's round was outside the product. The host's speed varied by a factor of two within
minutes, so the versions ran at the same time on the same four cores, and their CPU times were
compared: 200 members, 220 rounds, four workers, seed 5, three runs.

| Version | CPU seconds | Against the first |
| --- | --- | --- |
| dee9a29 | 80.8, 64.6, 73.3 | |
| Rows for 16 members per call, native noise, no fault lookups without faults | 70.3, 56.0, 61.1 | -13%, -13%, -17% |
| And messages as msgpack structs in shared memory, not pickled tuples in files | 64.5, 52.3, 62.3 | -20%, -19%, -15% |

In the profile, generating and encoding rows fell from 12.7% to 5.6%: for 300 rows, NumPy's fixed
costs exceeded the work. Noise fell from 8.3% to 0.9%, and half of that had been seeding a new SFC64
in every tick. It is now SplitMix64 of (seed, tick, draw, word), which needs no seeding.

**Wrong guess: TLB misses.** The first run with `glibc.malloc.hugetlb=1` was 30% faster. That was
the host. Sharing a core with its control, it gained 3 to 5%, and `PYTHONMALLOC=malloc` added nothing.
That does not pay for an allocator hook, so the simulator sets neither.

What remains outside the product is flat: rows 8%, checkers 10%, network and shards 10%, disk 2%. The
baselines take another 160 CPU seconds per seed at 600 members, which `benchmarks/attacks.py` pays once.

`bench` and `simulate` still name similar faults differently. Both sets of names are in released
commands, and aliases would be code for old programs only.

## What the checkers can see

Frames and snapshots are not enough for P1 and P4: whether a row entered the residuals twice is
exactly what the noise hides. The simulator therefore wraps six methods. Labels carry a tag that
survives slicing, so replayed rows have none. The local model carries a sum of batch checksums through
its checkpoints. P2 reads the ledger bytes on the simulated device, not the learner's belief.

## Wrong turns

- The first P1, P2, P3 and P5 checkers demanded continuity after every lost disk. Three of the first
  240 seeds lost a disk while no neighbor with evidence could be heard. No learner can pass that, so
  the promise needed a stated condition. Excusing every loss that overlaps another fault would have
  hidden most of the interesting runs. The checker instead watches for an echo of recent evidence, and
  counts the runs without one. The single-fault tests require that count to be zero.
- Four of those 240 seeds showed a learner stuck in `joining`. That was the simulator: two power
  losses in one round reset its monotonic clock twice.
- The first long run showed memory growing from 4 to 13 MB per learner. Those were crashed learners
  that waited for the garbage collector, which a real crash does not leave behind.

## Bugs found

| Found by | Bug | Fix |
| --- | --- | --- |
| Seed 191 of the first 240 | A raised noise multiplier and then a wipe lowered the recorded spend from 4.0 to 1.9 | The evidence carries the lost process's limit |
| Seeds 184 and 267 | A wiped learner with no informed neighbor did not notice | A start marker outside the data directory |
| 3 of 400 seeds drawn from disk faults, on 2 to 5 members | A second loss during a resend: the second gap understated what had been sent, and the rest was released twice | Only the producer knows. The client resends as local-only; for other producers it is a stated duty. The simulated producer follows it after a second gap only, so that the learner's fence is still tested |
| 6 of 214 seeds, after the spend began to reach its limit quickly | `epsilon_spent` fell by 2e-15, because the bisection is not monotonic in the last bits | `mu` is rounded up to 34 bits first |
| Fuzzing stored records behind valid checksums | A negative spend, an index outside the model and a noise multiplier whose square underflows each raised a bare exception | Refused with a message |

Seed numbers refer to the scenario list of the time. Adding a scenario changes what a seed draws.

The simulator missed one failure that real processes showed: handshakes that cost CPU can keep an
overloaded network from ever re-forming. Computation takes no time here.

Two more came from real processes only. A step exploded when a long ingest backlog arrived at once,
which the simulated producer never sent; `ingest-burst` was added for it. And one large member kept
limiting honest neighbors after a partition between distant sites; no scenario here has lasting delays.

## Which code was measured

The rule changed while the long runs were going. The 1,000 seeds and the ten-period run are from
831b111, before `ingest-burst` existed; 64 further seeds at 04648d7 also passed. The textbook row is
from 67decc0, and the partitions at round 10,000,000 from bba40bc.

At 64 members on seed 5, partitions at round 300 recovered in at most 175 rounds under the first rule.
Under the per-parameter rule of e8653b9, before its last tuning and the early boost, one member took
75, halves 175 and three sides 300: the sides lose learning time, and that rule learns fastest then.

On a machine with a load average of several hundred, five lockstep workers together got half a core
and a single process got a whole one. The partitions therefore ran as one process each, with a
checkpoint every 1 MiB to save memory. The one-hour partitions ran at 3c49ca5 with two workers each, and
took about 25 minutes. A day at 200 ms rounds was started and stopped unfinished for lack of CPU time.
