# A network that never forms again

## Problem

The first 600-member run behind fault proxies, on a machine that other jobs kept busy, never formed
a network: 615 bytes sent per learner per round instead of 66,000, a gain share of 0.00, and twice
the usual CPU time. The logs held only "no handshake within 5 s".

A learner without neighbors kept up to 48 dials in flight. Each costs both ends a TLS context and a
signature, whether or not it completes: handshakes and contexts were about two thirds of a profile.
Once learners that share a CPU need more than 5 s for their handshakes, all of them time out, and
their retries keep the CPU saturated. The cause of the overload can then go away without any effect.

The record's checker reported no violation for that run. Learners that all stay at the prior agree
perfectly, so a run must be judged by its gain share as well.

## Reproduction

200 idle learners and their proxies on 4 cores. Every learner is cut off from all others for 12 s,
then the network heals. Healthy, they use 1.3 to 1.8 ms of CPU per round; 3.4 ms is saturation.
One or two runs per row, on a shared machine.

| Option | After the heal |
| --- | --- |
| 48 dials in flight, redials by rank | 1 or 2 members reachable, still after 120 s |
| More proxy processes (32 instead of 2) | A cold start succeeds, but no recovery from the isolation |
| Timeouts lower the limit to 4, until the learner has four neighbors | 113, 171 and 187 of 200 reachable when the runs ended; the longest stayed at 187, saturated, for 150 s |
| Timeouts lower the limit to 4; it rises by 0.05 per round, or to 48 after a dial that took under 1 s | 153 reachable after 45 s and 192 after 60 s, when the run ended with the timeouts still falling |

The third row was a wrong guess: having neighbors is no evidence that the overload has ended. A
learner with four distant neighbors went back to 48 dials to its nearer ones. A fast dial is direct
evidence. The last row is the current rule. Without proxies, 200 learners on 4 cores that were paused
in turns stayed connected even under the first rule, but were saturated for 15 s in one run and over
30 s in another.

With few dials in flight, redialing by rank would never reach a distant member, so two survivors
could miss each other for good. Redials now go by elapsed time over their interval.

Not tried: limiting only TLS handshakes and leaving TCP connects wide. Paused peers accept
connections and would hold those few slots.

## What remains

Recovery from total isolation still takes a minute at 50 learners per core. Learners on separate
hosts are not affected: 48 handshakes take a fraction of a second of one core.

A cold start of 250 learners on 8 cores needs 745 links. Early learners also link to distant members
while the nearer ones do not listen yet: 1,250 to 1,940 such pairs, and ready after 16 to 18 s. With
the throttled start and delayed dials of [tail-latency.md](tail-latency.md), one run had 970 such
pairs and took 11.8 s. A barrier after the forks gave 3,220 handshakes and 17.6 s, and with a grace
period of 25 rounds 1,930 and 13.8 s. So dials that are only slow cause many of the extra links. The
grace period stays at 5 rounds, because it also sets how fast a search crosses a silent partition.
