# Send times

The first part hides the load from one neighbor. [The second](#a-send-time-per-link) is about several.

## Problem

With a uniform jitter of 140 ms, one frame told an idle learner from a saturated one with an AUC of
0.52, and 60 s of frames with 0.91 to 0.98. The goal is 0.55. A trace of the time from the deadline
to the send (about 200 rounds per condition) showed two causes:

| Load | Mean | Deviation | Maximum | Cause |
| --- | --- | --- | --- | --- |
| Idle | 3.75 ms | 0.7 ms | 7 ms | The timer fired 2 ms late by design, and the caches were cold |
| Batches of 300 rows | 1.82 ms | 0.9 ms | 5 ms | Requests start a due round before the timer does |
| Batches of 50,000 rows | 4.05 ms | 5.7 ms | 45 ms | Up to 200,000 rows were trained in one callback |

The first guess, that load delays the sends, was wrong: it usually advances them. The earliest of
300 uniform times locates the window to 0.5 ms, so the extremes showed more than the mean did.

## Options

`python experiments/send-timing/compare_jitters.py` replays such lateness through each jitter, in
3,000 windows of 60 s per condition. The best of ten statistics is shown; chance gives about 0.51.

| Jitter | 300 rows | 50,000 rows | 50,000 rows, with short steps and a precise timer |
| --- | --- | --- | --- |
| Uniform | 0.975 | 0.997 | 0.769 |
| Tapered ends | 0.791 | 0.976 | 0.580 |
| Tapered ends that drift at six time scales | 0.693 | 0.925 | 0.531 |
| Feedback: each deadline is advanced by the average lateness | 0.618 | 0.997 | 0.705 |
| Feedback and tapered ends | 0.519 | 0.985 | 0.527 |
| **All three** | **0.511** | 0.939 | **0.508** |

- Slow secret components were the first idea, and are not enough. The window is bounded, so their
  variance is too, and it is split among the time scales. Twice the drift still gave 0.62.
- Feedback removes the signal instead of masking it. The learner knows its own lateness, and the
  errors of consecutive sends then sum to nearly zero over any length of time.
- No jitter hides a heavy tail, which lands outside the window. That needed a change in ingest:
  training runs in short steps, and a large batch waits for a round that is about to start.
- The taper and drift narrow the window from 140 ms to an effective 112 ms, so the peak rate of sends
  on a machine with many learners is a quarter higher. The latest send is still 144 ms into the round.
- A draw and its feedback take 2.4 microseconds with warm caches, and no wake-up.

Not built: preparing frames early and sending them on a second timer, which costs a wake-up; sending
the previous round's frames first, which costs a round of delay (-0.007 gain share in a prototype).

## Mistakes on the way

- The lateness was first read after the sends. A saturated learner loses the processor just after a
  send, so it measured 0.75 ms too much and cancelled that too. The replay of a real learner gave
  0.58, and 0.513 once the clock was read before the system calls (one core, 400 frames per condition).
- The audit had one neighbor. With two, the gap between their frames had an AUC of 0.82 for **one**
  frame: it was the time to encrypt a frame, with cold or warm caches. All frames were then encrypted
  first and sent back to back, in a random direction. What was left was the `send` call itself.
- The observers woke on the learner's core and delayed its second send by 0.5 ms. They now run under
  `SCHED_BATCH`, and take the kernel's timestamps.
- The earlier 0.91 to 0.98 came from ten windows per condition, where chance alone reaches 0.83. No
  run of minutes can show 0.55 directly, which is why the audit also replays the measured lateness.
- The wall clock in a frame is the round's nominal start, so its age equals the delay. It adds nothing.

## A send time per link

The gap between two back-to-back sends was expected to vanish under 0.1 ms of network noise, and did
not: a minute gave an AUC of 1.0 on one core. About a tenth of a saturated learner's gaps were 0.8 ms
or more, against 0.1 ms at most when idle.

### CPU

`experiments/ingest-path-cpu/compare_trees.py` ran three clusters of 56 at once on six cores of a busy
machine, three times:

| Sends | CPU per round, ms | Added | Context switches |
| --- | --- | --- | --- |
| Back to back | 3.08, 3.10, 2.98 | | 7 |
| **The first on the event loop, the others on a native thread** | 3.49, 3.53, 3.37 | 0.39 to 0.43 | 12 |
| An event loop timer per link (`loop-timer.patch`) | 3.58, 3.80, 3.48 | 0.49 to 0.70 | 11 |

The guess was 30 microseconds per wake-up; it is 40 to 80, depending on the machine's load. Of the
thread's samples, 87% are in the kernel, 27% in `finish_task_switch` alone, and the rest is spread over
a cold TCP stack. The first prototype added 0.21 to 0.34 ms to 2.4 to 2.8 ms. With all of its offsets
at zero, which is one wake-up, it added 0.02: the cost is the separate times, not the thread. A window
of 6 ms instead of 24 saved nothing reliably.

The loop's timer also fails at the task. A saturated loop fired it a median of 1.1 ms late, and over
38 ms late in a tenth of the cases. The thread's median was 0.1 ms.

### The distribution

The figures are AUCs of a replayed minute for two neighbors, from short runs on a busy machine. They
guided the design.

| Design | Finding |
| --- | --- |
| Independent uniform offsets in 24 ms (simulated) | 0.82 to 0.92 on loopback. Two offsets nearly coincide about once a minute, and that gap is the duration of a send |
| One stratum of the window per link (`absolute-strata.patch`) | 0.58 to 0.85. Frames that become due during a stall leave back to back, and a stall extends past the window's end |
| Gamma gaps, each from the previous actual send | 0.56 to 0.60. The latency now adds to each gap: 150 microseconds idle, 90 saturated. The first send needs no wake-up |
| The same, minus a running median of the latency | Leaks in the shortest gap of a round: its first percentile was 0.14 to 0.18 ms idle and 0.24 to 0.33 saturated |
| The same, scaled by feedback instead | 0.56 to 0.57 over pooled runs, still in the shortest gap |
| **The same, with a minimum of a fifth of the mean gap** | 0.53, replaying the same runs. Gaps half as long again gave 0.54 to 0.55 without the minimum |

The wrong assumption was that the latency does not depend on the sleep. On an idle core the median
error of a gap is 10 microseconds after 0.4 ms, and 180 after 5 ms. On a saturated core the mean goes
the other way, from 270 to 100. The replay made the same assumption at first, and now gives each gap
the error of a similar one.

The thread asks for a time slice of 0.1 ms, so that it preempts the event loop on waking. That by itself
cut the deviation of a saturated learner's gap error from 0.62 to 0.25 ms, and from 1.19 to 0.38 ms with
batches of 50,000 rows. The replay of that version fell from 0.68 to 0.53, and from 0.82 to 0.61. No CPU
cost was resolved. Kernels before 6.12 ignore the request.

A frame leaves 10 ms later on average. A release is mixed in the neighbor's next round anyway, so this
shortens the time for transit. Its effect on gain share was not measured, and the simulator omits it.

The audit now has six observers, because two links would share the 20 ms as a single gap.

## What stays open

- Long stalls. In the first full runs on one core the machine was overloaded, frames were up to 30 to 205 ms
  late, and the replayed minute gave 0.56 to 0.67 for two neighbors. The idle halves differed as much,
  so the replay cannot resolve 0.55 there. Part of it is probably real: with batches of 300 rows the idle
  learner's lateness had the larger deviation in every run (1.6 to 2.2 ms against 0.8 to 1.0), and six
  neighbors reached 0.85 to 0.95 without a replay. A busy host may be slow to resume an idle virtual
  core. At a load average of 15 to 30 instead of 130, the same design gave 0.52 to 0.55 for two neighbors
  and 0.56 to 0.61 for six.
- Active probes. A handshake is answered at once. A neighbor can also time its frames so that the
  acknowledgement shows when the sockets were read, and the time from there to the send is the round's
  CPU time. Neither was measured. Closing them needs the peer sockets in a process of their own.

## The gaps were removed

The gaps hid a load that the content shows. `experiments/send-timing/frame_content.py` alternates one
learner between no rows and 1,500 per second. The mean curvature code of one frame, with no training,
tells them apart with an AUC of 0.89 (124 cycles); the frame's size gives 0.48. Frames now leave back to
back, and the [audit](../docs/proof/privacy-audit.md#traffic) looks for one transaction.

That audit passed for three wrong reasons before it was right:

- Trials had three rounds, but rows enter the mechanism once in seven. A trial is now one cycle long.
- Sizes vary between cycles by much more than a planted byte. They are now also compared within a cycle.
- The observers echoed the learner's round. Its phase correction could follow that echo, so that frames
  were counted in the wrong trial. A full run gave 0.495 idle and 0.489 saturated, while a planted delay
  of 2 ms per link went undetected. Observers now use their own clock, and the audit refuses frames that
  are out of alignment.
