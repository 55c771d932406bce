# Where the time goes

The question for a separate machine: what does the main job spend its time on when nothing else uses the 32 cores, and what limits it when the load grows?

`python benchmarks/time_profile.py DIRECTORY --seed 50` ran it at `28f6460c`, on a 32-core AMD EPYC virtual machine with 62 GB and ext4. The last two columns add
`--members N --rounds 300 --seed 51`. That machine's host was busy, and took 5 to 17% of the cores' time. The first column repeats the main job at `22a27040`, on another machine
of that size whose host was quiet. Each is one run. In the table, a learner takes the role of a machine.

## The limit

The job is paced: 3,000 rounds take 600 s on any hardware. So the useful limit is the time that the cores need for the work that no design of a round avoids.
`python benchmarks/floor.py 600` does that work, which is six TLS frames each way, one request and one sync, in 0.63 ms on the busy host's machine. It parses no row and has no model, so it is a lower bound.
Machine time is CPU per round × learners × rounds / 32. The floor acknowledges in 0.45 ms, with a p99 of 1.0 ms, and still has 1.2 ms with 1,500 processes. With 2,000 it has 45 ms.

## The table

Three values are the times at which half, 90% and all of the learners had finished, in seconds from the command's start.

| | Main job: 600 learners, quiet host | 600, busy host | 1,000 | 1,300 |
| --- | --- | --- | --- | --- |
| The command; its paced rounds, s | 897; 600 | 839; 600 | 260; 60 | 437; 60 |
| Machine time of the rounds; its limit, s | **190; 36** | 222; 36 | 38; 5.9 | 49; 7.7 |
| Started | 8.5, 10.7, 11.4 | 8.2, 11.0, 11.9 | 19.7, 25.4, 26.8 | 27.1, 34.6, 36.8 |
| First link | 8.5, 10.8, 11.5 | 8.5, 11.3, 12.1 | 20.0, 25.6, 27.0 | 27.2, 34.8, 36.9 |
| Active, after waiting for genesis | 57.4, 57.4, 57.5 | 56.6, 56.7, 56.8 | 95.0, 95.1, 95.7 | 121.5, 121.7, 122.8 |
| Last batch acknowledged | 657.0, 657.1, 657.1 | 656.2, 656.3, 656.3 | 155.0, 155.0, 155.1 | 228, 242, **262** |
| Snapshots collected, and stopped | 692, 692, 693 | 694, 695, 696 | 217, 218, 220 | 368, 369, 371 |
| Acknowledgement: median; slowest 1%, ms | 2.6; 8.0 | 5.1; **760** | 385; 7,870 | 38,400; 80,100 |
| Score: median; slowest 1%, ms | 1.2; 2.7 | 1.5; 24 | 1.8; 140 | 87; 6,840 |
| The median learner's time in the rounds: on a core | 1.7% | 2.0% | 2.1% | 2.2% |
| Its threads' wait for a core | 0.1% | 4.1% | 14% | 63% |
| The mean learner: a thread is blocked in the kernel, as in a sync | 0.3% | **11%** | **50%** | 73% |
| It waits for its timer or a request, and nothing else | 98% | 85% | 42% | 12% |
| Its CPU time: interpreter; NumPy; own native code; other libraries | 45; 12; 11; 11% | 36; 10; 11; 10% | 33; 16; 13; 11% | 35; 8; 7; 12% |
| Sending: TLS; the kernel's network code | 2; 4% | 2; 4% | 3; 3% | **24**; 5% |
| The kernel's disk code; page faults; wake-ups and other | 6; 3; 5% | 12; 4; 10% | 9; 7; 5% | 2; 3; 5% |
| All cores: learners; test bed and kernel threads; idle | 31; 7; 62% | 44; 9; 47% | 66; 12; 22% | 89; 7; 4% |
| Taken by the host, which is part of those | 0.5% | 17% | 5% | 10% |
| Disk: writes/s; MB/s | 15,300; 91 | 14,400; 87 | 15,900; 101 | 3,400; 53 |
| Links opened per learner | Not counted | 14 | 16 | **55** |
| Rounds on time; rows shared | 99.999%; 100% | 99.9%; 100% | 96%; 99.98% | 80%; 99.90% |
| Gain share | 0.935 | 0.939 | 0.763 | **0.019** |

Time on a core and waiting for one come from `schedstat`, blocked and idle time from samples of the threads' states, and CPU shares from `perf`.
A learner has several threads, so its shares can overlap.

## Why the last ones were last

- **The main job has no tail of learners.** No phase has over a second from 90% to the last. On the busy host, the 239 s outside the rounds are the test bed's: 56 s until genesis, of which 44 are a margin for slow disks,
  40 s to drain and collect, and 143 s to check and evaluate.
- **Its slow requests wait for the disk, all at once.** The slowest 1% of the acknowledgements are spread evenly: 5% of the learners have 7 to 9% of them. On the busy host, 98% fall in 28 seconds,
  in which 86% of the learners are blocked, against 9% otherwise. A wrong guess: that 14,400 writes/s were the device's limit, and that the learners' merges coincided. The quiet host
  took more writes with a p99 of 8 ms, so most of that tail was the host's. There, 69% of the slowest fall in 30 seconds, with nine times the usual blocking, and the worst 10 s, at 449 s, have a p99 of 62 ms.
  The likely cause is [the ledgers' files](row-path-costs.md#why-all-learners-blocked-at-once).
- **With 1,000 learners, the tail moves to a few of them.** 5% of the learners have nearly all of the slowest acknowledgements. Why those is not traced.
- **With 1,300, the overlay collapses.** Learners open four times as many links, and a quarter of their CPU time goes to TLS. The guess was that late frames close links, but [slow syncs](overlay-collapse.md) reproduce it, and a lack of CPU time does not.
  No promise broke, but the snapshot learned nothing.

## What follows

1. Less code per round. On the quiet host, learners wait for nothing but their schedule, and a round costs 3.4 ms, over five times the floor. Four fifths of it are outside the kernel and TLS, and 45% are the interpreter.
   [cycle-kernels.md](cycle-kernels.md) and [request-path.md](request-path.md) divide it further. At that cost and with the test bed's share, 32 cores are full at about 1,550 learners, by calculation.
2. A link that is late is not replaced by a handshake while the host is overloaded.
3. Fewer disk requests. A learner causes five per round, so a contended disk delays acknowledgements while half of the cores are idle.

Not run: 1,500 or 2,000 learners, since 1,300 already used 51 GB, and 5,000 on many machines.

## After the work on the round, the row path and the refit

The same command with `--seed 0` at `c97f49d7`, one run on another machine of that size, whose host took 2% of the cores' time. The machines differ, so the columns do not show a gain by themselves.

| Main job | `22a27040` | `c97f49d7` |
| --- | --- | --- |
| The command; its paced rounds, s | 897; 600 | 818; 600 |
| CPU per round, ms | 3.38 | 3.13 |
| Machine time of the rounds; its limit, s | 190; 36 | **176; 36** |
| Started | 8.5, 10.7, 11.4 | 9.2, 13.1, 14.0 |
| Active | 57.4, 57.4, 57.5 | 55.9, 56.0, 56.1 |
| Last batch acknowledged | 657.0, 657.1, 657.1 | 655.5, 655.6, 655.6 |
| Stopped | 692, 692, 693 | 691, 692, 692 |
| Acknowledgement: median; slowest 1%, ms | 2.6; 8.0 | 2.7; **38** |
| Score: median; slowest 1%, ms | 1.2; 2.7 | 1.4; 3.9 |
| A learner is on a core; waits for one; is blocked; is idle | 1.7; 0.1; 0.3; 98% | 1.6; 0.2; 0.7; 98% |
| Its CPU time: interpreter; NumPy; own native code; other libraries | 45; 12; 11; 11% | 48; 7; 11; 11% |
| TLS; the kernel's network code; disk code; page faults; other | 2; 4; 6; 3; 5% | 3; 4; 7; 3; 6% |
| All cores: learners; test bed and kernel threads; idle | 31; 7; 62% | 30; 6; 64% |
| Disk: writes/s; MB/s | 15,300; 91 | 15,300; 82 |

There is still no tail of learners. 99% of the slowest acknowledgements fall in 29 seconds, in which 10% of the learners are blocked, against 0.3% otherwise. Whether the host or the learners' own writes cause those is not traced.

Alternately with 0.5.0 on one machine, `--members 1000 --rounds 300 --seed 73`:

| Three runs each | 0.5.0 | `60eab0c0` |
| --- | --- | --- |
| CPU per round, ms | 5.18; 4.36; 4.08 | 4.60; 4.63; 4.48 |
| Rows shared | 42; 78; 10% | 100; 100; 99.98% |
| Gain share | 0.02; 0.74; 0.34 | 0.76; 0.73; 0.78 |
| Rounds on time | 62; 99; 99% | 96; 96; 97% |
| Acknowledgement p99, s | 24; 1.8; 12 | 7.7; 12; 4.1 |
| Score p99, ms | 22,123; 26; 31 | 702; 703; 224 |
| Sent per round, kB | 25; 23; 20 | 28; 27; 29 |
| Peak disagreement | 0.52; 0.17; 0.24 | 0.34; 0.37; 0.19 |

**The round is no cheaper than 0.5.0's:** the ratio of the medians is 1.05. 0.5.0 skips the sums of the rows that it loses, which favors it somewhat. The savings paid for the join, the later instants, the mutes and the quality report.

At `86fa2d39` with `--seed 74`, 1,500 learners still collapse: gain shares of 0.27 and -0.01, 100% and 75% of the rows shared, and 0 and 43 violations. The first was a snapshot that went back by 0.11.
That record was not kept, and the cause is not traced. 2,000 learners took 96 GiB and reached round 300, but the run was ended before its evaluation.

## Release 0.6.0

The same command with `--seed 0`, one run on a third machine of that size, whose host took 2% of the cores' time. The source was that of `3fd90d81` with the fix of the warm-up.

| Main job | |
| --- | --- |
| The command; its paced rounds, s | 829; 600 |
| CPU per round, ms | 3.26 |
| Machine time of the rounds; its limit, s | **184; 36** |
| Started | 12.4, 17.6, 18.7 |
| Active | 57.4, 57.5, 57.6 |
| Last batch acknowledged | 657.1, 657.1, 657.2 |
| Stopped | 692, 693, 694 |
| Acknowledgement: median; slowest 1%, ms | 2.8; 11.6 |
| Score: median; slowest 1%, ms | 1.4; 3.5 |
| A learner is on a core; waits for one; is blocked; is idle | 1.6; 0.1; 0.4; 98% |
| Its CPU time: interpreter; NumPy; own native code; other libraries | 48; 7; 11; 11% |
| TLS; the kernel's network code; disk code; page faults; other | 3; 5; 6; 3; 6% |
| All cores: learners; test bed and kernel threads; idle | 31; 7; 63% |
| Disk: writes/s; MB/s | 15,300; 82 |
| Gain share; rows shared | 0.945; 100% |

A fresh seed, 85, gave 0.928 with 3.45 ms and an acknowledgement p99 of 41 ms.

The shares have not moved, and there is no tail of learners. 78% of the slowest acknowledgements fall in 30 seconds, in which ten times as many learners are blocked as otherwise.

## What stands between a round and half of release 0.5.0's

[Side by side](idle-round.md) at `6c6d6e3e`, a round with 1,500 rows/s took 3.2 ms, and 0.5.0's took 3.1 to 3.2. Half is therefore 1.6 ms, and a learner without any rows already takes 1.7.

| Part | ms | What could lower it |
| --- | --- | --- |
| Requests, the log, the gate and the local model | 1.5 | [Their own path](request-path.md) |
| Stages that run once per cycle, with the snapshot's write | 0.7 | A [period of two cycles](idle-round.md#a-period-of-two-cycles-not-kept) saves 0.4 with its fewer steps of averaging, but still fails tests |
| Python of the frames and the core | 0.4 | Only native links and a native round, which would move the protocol out of Python |
| The averaging, the settings' poll and the ledger's writes | 0.2 | Little |
| System calls, TLS and the wake-up | 0.4 | Fewer links: four save 0.1, and weaken the limits on dishonest members |

The cost is that of each process's own objects, which are cold after 200 ms, so changes that leave the number of executed lines equal gain nothing. By calculation, the period and a halved path for rows
give 0.65 of 0.5.0's time. Half also needs the third row to be native.

## Comparing designs at full size

One run on a shared machine cannot separate two designs that differ by 0.005. The question for more machines: over three seeds, each on four hosts of 8 cores, how far are certified versions from the merge? [certified-versions.md](certified-versions.md) has the answer. The question is asked again for each revision of that design, on new seeds.

The same runs answer whether a longer period between updates keeps the gain share at 600 members, which 64 simulated ones cannot show.

## Overload and the disk, before and after

The development machine is shared, so it cannot answer these questions for one otherwise idle machine of 32 cores. How do the main job, 1,000 learners and 1,500 learners run at `85ff0c8a`,
and after the changes to overload, the writes and the round? In which seconds do the slowest acknowledgements fall, and what does the disk do in them? What does each change gain by itself at those sizes?

### Before, on a busy host

`benchmarks/time_profile.py` at `85ff0c8a`, one run each, on a virtual machine with 32 AMD EPYC cores, 62 GB, and ext4 without a journal. Its floor was 0.81 ms per round, with an acknowledgement p99 of 3.1 ms.

| | Main job, seed 141 | 1,000 learners, 300 rounds, seed 142 |
| --- | --- | --- |
| Share of the cores that the host took | 20%: 40% until 150 s, none after 400 s | 15% |
| The command; its paced rounds, s | 825; 600 | 265; 60 |
| CPU per round, ms | 3.71 | 4.00 |
| Machine time; its limit, s | 209; 45 | 38; 7.6 |
| Started | 18, 24, 25 | 18, 27, 29 |
| Active | 64, 64, 64 | 91, 91, 92 |
| Last batch acknowledged | 663, 663, 663 | 151, 151, 152 |
| Stopped | 695, 695, 696 | 217, 219, 220 |
| Acknowledgement: median; slowest 1% | 6.2 ms; **9.0 s** | 1.3 s; **7.1 s** |
| Score: median; slowest 1%, ms | 1.8; 57 | 2.9; 96 |
| A learner has a blocked thread | 15% | **86%** |
| Its CPU time: interpreter; TLS and network; disk code; page faults | 37; 6; 13; 5% | 34; 6; 9; 7% |
| Cores idle | 48% | 22% |
| Disk: writes/s; MB/s | 12,900; 76 | 9,800; 80 |
| Gain share; peak disagreement | 0.931; 0.21 | 0.768; 0.42 |
| Rows shared; violations | 100%; 0 | 100%; 0 |

The profile then counted each learner's heartbeat process as a learner. The blocked shares are therefore twice what it printed, and its times on a core were discarded.

**The last were last because the kernel throttled their syncs.** In both runs, 84 to 87% of the sampled blocked threads were in `wbt_wait`, and 60 to 70% were syncing the batch log. In the worst seconds, the device was only about half busy.
The main job's slowest acknowledgements fall between 15 and 80 s, while the host took the most. After 400 s, only one second has a p99 over 60 ms.

1,500 learners do not fit in 62 GB: a run at `07dad86d` was ended for lack of memory 46 s after genesis. Its substitute is 1,125 learners pinned to 24 cores, which is the same 47 per core.

### After, on a quiet host

The same command on a second machine of that kind, one run each. Its floor was 0.76 ms per round, with an acknowledgement p99 of 1.5 ms. Its host took at most 1.2% of the cores,
so the table above is no baseline for the first two columns. The last two columns are comparable, and so are the alternating runs below.

| | Main job, seed 141 | 1,000, 300 rounds, seed 142 | 1,125 on 24 cores, 300 rounds, seed 145 | The same before |
| --- | --- | --- | --- | --- |
| Commit | `0f473c35` | `0f473c35` | `0f473c35` | `85ff0c8a` |
| The command; its paced rounds, s | 814; 600 | 233; 60 | 266; 60 | 399; 60 |
| CPU per round, ms | 3.18 | 3.78 | 3.67 | 4.01 |
| Machine time; its limit, s | **179; 43** | 35; 7.1 | 52; 11 | 56; 11 |
| Started | 9, 12, 13 | 13, 17, 19 | 17, 23, 29 | 19, 29, 32 |
| Active | 58, 58, 58 | 90, 90, 90 | 111, 111, 112 | 112, 112, 113 |
| Last batch acknowledged | 657, 658, 658 | 149, 149, 149 | 171, 173, 179 | 279, 292, 305 |
| Stopped | 689, 689, 689 | 196, 197, 198 | 227, 228, 228 | 358, 360, 360 |
| Acknowledgement: median; slowest 1% | 2.9; 8.0 ms | 4.6 ms; **1.7 s** | 4.6; **26 s** | 70; 140 s |
| Its p99 in the worst 10 s | 38 ms | 2.4 s | 29 s | 146 s |
| Score: median; slowest 1%, ms | 1.4; 2.8 | 1.6; 80 | 41; 1,980 | 185; 3,310 |
| A learner is on a core; its threads wait for one; one is blocked, % | 1.6; 0.05; 0.3 | 1.9; 7.4; 0.6 | 1.8; **40**; 0.1 | 2.5; **73**; 0.1 |
| Its CPU time: interpreter; TLS and network; disk code; page faults, % | 48; 7; 5; 2 | 44; 7; 4; 5 | 40; 8; 2; 5 | 44; 17; 1; 3 |
| Idle share of the run's cores | 64% | 30% | 4% | 0% |
| Disk: writes/s; MB/s | 15,300; 81 | 24,100; 115 | 10,800; 92 | 5,300; 38 |
| Rounds on time | 99.9998% | 97% | 63% | 34% |
| Gain share; its lowest value in any snapshot | 0.926; 0.00 | 0.801; 0.00 | 0.730; **-1.54** | -0.01; -0.26 |
| Peak disagreement | 0.13 | 0.19 | **1.52** | 0.45 |
| Rows shared; violations | 100%; 0 | 100%; 0 | 100%; 0 | 100%; 9 |

**Why the last were last.** The main job has no tail: its slowest acknowledgement took 158 ms, and the slowest 1% are spread over learners and seconds. With 1,000 learners, all of the slowest 1% fall in the first 10 s,
while hundreds of threads wait for a core and few for the disk. From 23 s on, no second has a p99 over 102 ms. With 1,125 on 24 cores, the cores are full throughout, and 5% of the learners have 95% of the slowest.

`--members 600 --rounds 600 --seed 146 --faults kill-tenth` at `0f473c35` had no violation. The survivors' acknowledgement p99 was 85 ms during the faults, and **101 ms** in the worst 10 s. At `111035a9`, those were 163 and 253 ms.
That tail is in the seconds in which the 60 killed learners restart and fill the cores. 98.8% of the rows were shared, and the others were late.

### Alternately with 0.6.0

`meshwell bench --members 1000 --rounds 300 --seed 158` on a third machine, with 32 cores and 128 GiB. All six runs shared every row and had no violation.

| Three runs each | `2b609fcf` | `0f473c35` | Target |
| --- | --- | --- | --- |
| Acknowledgement p99, s | 7.95; 2.22; 4.76 | **1.82; 1.61; 1.86** | Under 1: missed |
| Acknowledgement median, ms | 1,224; 396; 402 | 61; 11; 96 | |
| Gain share | 0.814; 0.832; 0.834 | 0.823; 0.822; 0.817 | 0.75: met by both |
| Peak disagreement | 0.19; 0.21; 0.16 | **0.26**; 0.14; 0.12 | Under 0.25: missed once |
| CPU per round, ms | 4.00; 4.34; 4.33 | 4.26; 4.08; 4.41 | No difference is resolved |
| Score p99, ms | 1,033; 76; 99 | 119; 263; 358 | |
| Rounds on time, % | 92; 99; 97 | 96; 96; 94 | |
| Written per round, kB | 16; 19; 19 | 22; 22; 21 | |
| PSS, MB | 33; 33; 33 | 35; 35; 35 | |

### Other runs on the second machine

| One run each | Gain share; lowest | Peak disagreement | Rows shared; violations | Acknowledgement p99 | Note |
| --- | --- | --- | --- | --- | --- |
| **1,000 learners** | | | | | |
| Direct writes and the first new pacer | 0.773; 0.00 | 0.27 | 100%; 0 | 3.2 s | The host took 6% |
| `7e351a0d` with pacing by the wait for a core | 0.781; 0.00 | 0.20 | 100%; 0 | 1.1 s | |
| **1,125 on 24 cores** | | | | | |
| `111035a9` | **0.01**; -0.20 | 0.62 | 99.8%; **2** | 97 s | Two members served no snapshot |
| `6218625c` | 0.723; -0.39 | 1.03 | 100%; 0 | 22 s | 1,400 threads blocked, mostly in `wbt_wait` |
| The same, refusing sums that cover few members | 0.722; -0.03 | 0.62 | 100%; 0 | 18 s | 1,300 blocked likewise; reverted in `0f473c35` |
| [The agreed stride](round-stride.md) | 0.735; -0.18 | 0.57 | 100%; 0 | 6.8 s | |
| **The main job** at `6218625c` | 0.931; 0.00 | 0.18 | 100%; **1** | 16 ms; 136 in the worst 10 s | 3.37 ms per round |

The main job's violation was of P5, without any fault: a disagreement of 0.176 in round 2,800. Its record was not kept. In that round of the run at `0f473c35`, a tenth of the snapshots were at least
3.5 times as far from the median model as the median snapshot, and 100 rounds earlier and later they were closer. A further run showed that the sample spans [one large step](campaign-step.md).

### What stands in the way

- **1,000 learners: the first 10 to 20 s.** All learners start their load together, and [young rounds cost more](young-rounds.md). The backlog takes that long to clear, although 30% of the cores' time is idle over the whole run.
- **47 learners per core: CPU time.** 3.7 ms per round fill 86% of the cores, and the test bed takes the rest. The final gain share exceeds the target of 0.5, but single snapshots on the way are far worse than the base rate, and worse than before.
  [Writeback throttling](disk-tail.md) engaged in two of six runs. 1,500 learners themselves, and alternating runs at this load, were not measured.
- **The main job is at 4.2 times its limit,** and half of its CPU time is the interpreter's. It was not run alternately with 0.6.0. Single runs of seed 141 had gain shares of 0.927 at `2b609fcf`, 0.931 at `85ff0c8a` and `6218625c`,
  and 0.926 at `0f473c35`, so a change of 0.005 is not resolved.
