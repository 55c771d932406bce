# The pacer throttled a host that had time

## Problem

With 1,000 learners on 32 cores, the acknowledgement p99 was 7 to 99 s while 13 to 22% of the cores were idle. The main job, with half of the cores idle, had 9 s on a busy host.

## Cause

Each round that was 50 ms late cut the rate of batch writes by 30%, and each other round added 0.004 writes per round. So a spike of 2 s, such as the first two rounds after genesis,
left one write in 40 rounds, and the way back took 24 s however idle the host was. A lag of 60 ms counted as much as one of 1 s.

## Decision

The decrease is in proportion to the lag. The increase is 0.03, but only in a round that got a core within 2 ms, which happens about as often as the cores are idle.
A saturated host thus keeps the earlier equilibrium, and an idle one recovers in a few seconds.

Refits had a credit that was full at all learners by the time that their refits fell due. Each learner now has its own cycle in 300 rounds, which needs no credit.
