# Acknowledgement latency at 1,000 learners

## Problem

With 1,000 learners on 32 cores the acknowledgement p99 was 323 ms, set by the first 3 seconds. While
a tenth of the learners restarted it was 1,110 ms at the others, and every such run reported about
100 missing snapshots. The target for both latencies is 50 ms. The disk was the suspect.

`experiments/tail-latency/timeline.py` prints a run's latencies per window, beside the machine's
CPU, page faults and disk. It showed four causes, and the disk's limit was only the last.

| Cause | Evidence |
| --- | --- |
| The load generator waited for a core | Its send lag was about half of the p99 in most windows |
| First touches of memory after genesis | 1,300 page faults per learner, at about 10 µs each |
| Handshakes and process starts after a kill | Busy cores rose from 24 to 31, while disk writes fell |
| Every batch log grew at its first append | 190 to 230 MB/s in the first 1.5 s, against 70 later |

## Results

`timeline.py 1.5 --members 1000 --rounds 150 --seed 7 --faults kill-tenth`. The first two commits ran
alternately, then the last two. Cells list the three runs. Later commits also contain the work of
[cpu-per-round.md](cpu-per-round.md); only the last two differ by a single change.

| | `dee9a29` | `a0fdcb5` | `b6c9eff` | `518ec45` |
| --- | --- | --- | --- | --- |
| Adds | | Preallocation, resident arrays, orjson, fork barrier | P-256, canary search, no barrier | Sessions |
| Host's wait for CPU, s | 41, 17, 14 | 26, 69, 19 | 23, 11, 29 | 134, 59, 9 |
| Ack p99 in the first 1.5 s, ms | 2,052, 1,114, 1,180 | 216, 834, 165 | 87, 94, 97 | 539, 125, 76 |
| Ack p99 at the survivors, ms | 5,184, 1,743, 1,544 | 1,478, 2,169, 1,246 | 504, 304, 407 | 2,842, 190, 83 |
| Send lag p99 at the first kill, ms | 586, 798, 593 | 357, 25, 420 | 358, 239, 305 | 2, 5, 3 |
| Start, s | 13.2, 13.5, 14.3 | 13.0, 13.5, 13.1 | 12.2, 8.8, 9.8 | 9.5, 8.5, 8.7 |
| Violations | 100, 100, 93 | 14, 91, 3 | 56, 20, 6 | 34, 100, 57 |

No run met 50 ms at the survivors, and the last two columns include P-256, which was reverted. When
the host steals several cores, its disk can slow too: writes fall below the 17,000 per second that the
load needs, and acknowledgements take seconds on any commit.

## Kept

| Change | Own gain |
| --- | --- |
| A checkpoint's sync also covers the zeros for the next appends | Disk writes in the first 1.5 s: from 190 to 230 MB/s to under 70 |
| Seven fewer Python calls per append | With the row above, 407 to 318 µs per append (`log_cost.py`) |
| The draw's arrays are touched at start | Moves 900 of the 1,300 page faults before readiness |
| The fork server initializes `cryptography` | About 50 fewer page faults at the first draw |
| The load generator encodes arrays with orjson, to the same bytes | 172 to 55 µs per batch, with warm caches |
| A vectorized canary search in the recorder | 25 to 2 µs per frame; `memmem` alone took 12 |
| Load and scoring workers run in their own sessions | The last two columns above |

Sessions were rejected once ([test-bed.md](test-bed.md#scheduling)), when every worker had one and
other jobs shared the machine. Now only the workers that time requests do. They send the same
batches at the same due times, and their CPU time still comes out of the learners' cores.

## Tried and dropped

`append_cost.py` with 80 processes, each appending 4.5 kB five times per second:

| Append | CPU, µs | Median latency, µs |
| --- | --- | --- |
| `pwrite` and `fdatasync` over zeros (kept) | 280 | 817 |
| `O_DSYNC` | 281 | 791 |
| `O_DSYNC` and `O_DIRECT` | 257 | 782 |
| The same after `fallocate`, with no zeros written | 281 | 857 |

The wrong guess was that the second system call and the page cache are the cost. One call with
`RWF_DSYNC` in the real log (`write-durably.patch`) took 325 µs against 318. `O_DIRECT` would save
1% of a round, for aligned buffers and a second path on file systems without it. So a sync still
takes three disk operations and zeros still double the payload's bytes. The inode write is probably
the modification time, which ext4 without a journal writes even in `fdatasync`; the `lazytime` mount
option was not tried.

**A barrier after the forks** (`fork-barrier.patch`) again left the start time unchanged. It ended
the restarts sooner, but as one burst of 100 processes. Its effect on latency was not measured alone.

**Dialing with P-256.** This machine's OpenSSL configuration prefers P-384, and a handshake costs
5.0 ms for both ends against 1.1 ms with P-256. Python 3.11 can only restrict a context to one group.
That overrides the operator's policy, excludes post-quantum groups, and fails against a host that
omits P-256, so it was reverted. The group list in `openssl.cnf` is the place for this choice.

**A cheaper start.** A forked learner answers after 45 ms of CPU and 4,300 page faults. Parsing the
roster of 1,000 is about a fifth of that and no other part stands out, so nothing was changed. A TLS
context costs 0.9 to 1.3 ms per peer; one context for all would weaken the pinning.

## Fewer handshakes and throttled starts

After the changes above, 400-round runs still gave 147 to 215 ms at the survivors. The wrong guess
was that the handshakes were necessary and only needed a lower priority. Counting them showed that
killing 25 of 250 learners opened 270 to 340 links, where about 70 replace the lost ones.

`timeline.py 1 --members 1000 --rounds 400 --seed 7 --faults kill-tenth`, on 32 cores, alternately:

| | `ea6d47a` | With the five changes below |
| --- | --- | --- |
| Host's wait for CPU, s | 18, 16, 6 | 6, 24, 9 |
| Ack p99 at the survivors, ms | 204, 174, 264 | 33, 55, 45 |
| The same in the second of the first kill | 780, 721, 915 | 12, 15, 14 |
| The same in the worst second of the last restart | 154, 97, 88 | 67, 102, 90 |
| Links opened after the first kill | 1,258, 1,174, 1,484 | 314, 316, 318 |
| Scoring p99, ms | 24, 17, 19 | 7, 13, 8 |
| Late rounds per 100,000 | 200, 157, 214 | 1, 13, 7 |
| Start, s | 13.9, 9.9, 15.0 | 10.4, 11.4, 10.0 |
| Longest time from a restart to an acknowledgement, s | 1.9, 2.2, 1.9 | 2.4, 2.8, 2.8 |
| Ack p99 including the killed members, ms | 875, 666, 679 | 758, 1,331, 1,036 |

Two of three runs meet 50 ms, and none meets the goal of 20. The gain is at the kills. The last
restart is no better: about 600 links and the producers' backlogs still saturate the cores for 2 s.
The first two restarts look better partly because the scenario kills again as soon as the forks end,
and forks now end sooner while starts take longer, so fewer of those learners get as far as linking.

Each change's own gain comes from 250 learners on 8 cores of a shared machine, with seed 3. One
cluster ran cycles of killing 25, restarting them after 2 s and waiting 4 s, alternating the variants.
Most variants had two cycles, so small differences mean nothing. Each row includes those above it.

| Change | Own gain |
| --- | --- |
| The overlay forgets failures beyond its neighbors. A cold start had marked many live members as failed, and later searches skipped them and dialed eight at once | First kill: from 338 links to 119, and p99 from 1,006 to 326 ms |
| Further neighbors for the minimum degree are not dialed while a search is pending | Restart: from 221 to 245 links to 166 to 198 |
| With three links or more, a dial waits up to three rounds, and ends if the peer dials first | Kill: p99 from 44 and 59 ms to 18 and 21 (measured with 3.5 rounds, before the row above) |
| A start sleeps in proportion to its wait for a core, during its first 2 s | Restart: p99 from 95 and 87 ms to 36 and 38 |
| The peer port listens only after recovery, so that no redial waits in the backlog and duplicates a dial | Restart: from 204 and 209 links to 157 to 162, where 139 are needed |

With 64 simulated members, `experiments/partition-recovery/measure.py` (at commit 626a5fe)
gives the same recovery rounds
before and after the two overlay changes in all six scenarios, and no violation. The simulator does
not model the dial delay.

Rejected, as p99 over a whole cycle with the first change applied (73 to 134 ms without any of them):

| Option | p99, ms | Reason |
| --- | --- | --- |
| Handshakes and starts on threads with nice 19 | 48 to 65 | Slow dials pass the overlay's grace period and cause more: 294 and 336 links. A grace period of 15 rounds removed those links but not the latency |
| The same with `SCHED_IDLE` (`handshake-thread.patch` has the handshakes) | 24, 53 | On a saturated host the thread could starve while it holds the GIL, and an unprivileged process cannot raise its priority again |
| Threads with a 100 ms time slice, with or without `SCHED_BATCH` | 75 to 311 | No gain |
| Sleeps between handshake steps, added to the kept throttle | 44, 44, against 35, 37 | More dials again |

In a profile of the restart, a link cost about 14 ms in `libcrypto` for both ends, including the
contexts. The 5 ms above holds only with warm caches on an idle machine.

## Work that every survivor repeated

A profile of the restarts showed a cost outside the handshakes. While members fail or rejoin, the
reachable set changes in every round at every learner, and each then recomputed its member scale: a
median of 1,000 values, in Python. The scale is now computed only for a draw, with a cheaper median.
The simulator's output is unchanged, bit for bit.

| Ack p99 at the survivors, ms | `25ddc51` | `b163609` |
| --- | --- | --- |
| A shared machine, not alternately | 256, 602 | 142 |
| Alternately, on a contended host | 41,272, 1,778, 6,797 | 67, 5,433, 7,059 |
| That host's wait for CPU, s | 448, 164, 213 | 81, 110, 95 |

Neither resolves the change's own gain. On the contended host the disk was behind before any fault.

The start throttle was also cut from 2 s to 1 s. At 2 s it could by itself use all the time in which a
restarted learner must acknowledge.

With both changes (f343685), a quiet host gave 54, 43 and 37 ms, alternately with 0.1.0 at 4,702, 985 and
934. On another day, c1138c7 had given 85 to 119 ms beside 1,311 to 2,670. Release 0.1.0 was also faster
this time, so part of the difference is the host.

## The missing snapshots

In 11 of the 12 runs above, the violation count equals the number of members without a snapshot at
round 125 (the other has 91 and 86). The check was right: restarted members had not rejoined.
`kill-tenth` should end at two thirds of the run, which is 20 s here. But each of its three cycles
takes 2 s of downtime, and 0.6 to 2.9 s to kill and fork 100 processes, so the last restart ended at
25 to 28 s. A learner then needs about 3 s to link, adopt its neighbors' state and average ten
samples. Round 125 is at 25 s, and its snapshot is due by 30 s.

Neither the schedule nor the check was changed. With 100 to 120 learners the restarts end at about
24 s and nothing is missing. With 90 rounds even those runs fail, because the last restart comes 1 s
before the end. At 300 rounds the restarts should end about 5 s before the first evaluated round.

## Overload

One producer has one batch in flight, so ten times the declared rate never filled a queue.
`tests/node/test_overload.py` sends 20,000-row batches without pause for 6 s. In one run:

| Limit | Producers | Accepted | Refused with 429 and `Retry-After` | Rounds on time |
| --- | --- | --- | --- | --- |
| The core | 128 | 127 | 451 | 66 of 66 |
| Syncs of 500 ms | 24 | 41 | 71 | 67 of 67 |
