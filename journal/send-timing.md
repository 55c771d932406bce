# Send times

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
the previous round's frames first, which costs a round of delay (-0.007 gain share in the design).

## Mistakes on the way

- The lateness was first read after the sends. A saturated learner loses the processor just after a
  send, so it measured 0.75 ms too much and cancelled that too. The replay of a real learner gave
  0.58, and 0.513 once the clock was read before the system calls (one core, 400 frames per condition).
- The audit had one neighbor. With two, the gap between their frames had an AUC of 0.82 for **one**
  frame: it was the time to encrypt a frame, with cold or warm caches. All frames are now encrypted
  first and sent back to back, in a random direction. What is left is the `send` call itself.
- The observers woke on the learner's core and delayed its second send by 0.5 ms. They now run under
  `SCHED_BATCH`, and take the kernel's timestamps.
- The earlier 0.91 to 0.98 came from ten windows per condition, where chance alone reaches 0.83. No
  run of minutes can show 0.55 directly, which is why the audit also replays the measured lateness.
- The wall clock in a frame is the round's nominal start, so its age equals the delay. It adds nothing.

## What stays open

- The gap between two links. It was expected to vanish under 0.1 ms of network noise, and did not: a
  minute still gives an AUC of 1.0 on one core. There, about a tenth of a saturated learner's gaps
  were 0.8 ms or more, against 0.1 ms at most when idle, presumably through preemption between two
  sends. With four cores the AUC of 5 s fell from 0.9 to 0.7. Padding the gap means spinning, an
  estimated 0.7 ms of CPU per round, and would not stop preemption. An independent send time per link
  would close it, for one wake-up per link.
- Active probes. A handshake is answered at once. A neighbor can also time its frames so that the
  acknowledgement shows when the sockets were read, and the time from there to the send is the round's
  CPU time. Neither was measured. Closing them needs the peer sockets in a process of their own.
