# One schedule when neighbors share a clock error

## Problem

In 0.3.0 a learner took the median of its own and its neighbors' wall clocks. A group in which most of
each member's neighbors share one error is stable under that rule: it runs its own schedule and mixes with
nobody. And a forward step of all clocks was followed after five rounds, so ten seconds of a wrong date
stopped sharing until that date.

## Options

Only the first and the last were built. The others were rejected by analysis.

| Option | Verdict |
| --- | --- |
| Median of the neighborhood (0.3.0) | Fails, see below. Any rule that sees one hop has stable clusters. |
| Poll random members | Every vote is authenticated, but 45% against 55% needs hundreds of handshakes. |
| Total-variation consensus on the median | A liar weighs as much as its links, which outweighs the honest clocks of six members. |
| Flood a table of every member's clock | 8 kB per frame at 1,000 members, and a liar can overwrite entries. |
| Flood a bitmap of the own schedule's voters | Correct clocks that wrong ones separate are never added up. |
| Flood up to three tallies, only during a dispute | Chosen. A union cannot lose a member, so a false tally cannot outvote half the roster. |

## Measurements

`run_shared_error` in `tests/gossip/test_shared_clock_errors.py`, with 45% of the clocks wrong, placed at
random and as a greedy cluster. A run fails if a schedule is over 1.5 rounds off after 400 rounds.
The small sizes use seeds 3 to 5 and errors of 4 s, -4 s, minus an hour and a year; the large ones use seed 3
and omit -4 s. At 1,000 members only clusters were run.

| Members | Onset | Runs | Failed, 0.3.0 | Failed, tallies | Rounds to one schedule, at most |
| --- | --- | --- | --- | --- | --- |
| 11 | Start; step; heal | 24 each | 16; 10; 18 | 0 | 40; 0; 40 |
| 30 | Start; step; heal | 24 each | 16; 15; 18 | 0 | 80; 0; 80 |
| 240 | Start; step; heal | 6 each | not run | 0 | 120; 0; 120 |
| 1,000 | Heal | 3 | not run | 0 | 120 |

Without a dispute no tally is sent, and the vote runs once in seven rounds. `advance_round` then takes
about a sixth less CPU time than in 0.3.0, in a warm loop with six neighbors.

## Holding a forward step

A false step that is followed stops sharing for the step's length. A true step that is held delays rows for
the time of the hold. Holding a step for its own length thus costs at most twice the better choice in
hindsight. The limit of an hour bounds the wait after a real repair of a year.

The hold applies to the vote, not to the schedule. A suspended machine, which sees the same step, therefore
needs no special case: it is outvoted. If most machines were suspended, their schedule wins until the hold ends.

## Wrong guesses

- The phase correction could shift a schedule by twice the tolerance, and averaged the middle two of evenly
  split neighbors. With errors of 4 s, schedules did not settle. It now ignores schedules beyond the tolerance.
- Neighbors' raw clocks were candidates for the schedule. They arrive late by the link's delay, so clocks
  spread over 1.9 s on slow links did not stay aligned. Candidates are now schedules and the own clock.
- A cold start with 7 of 16 clocks 100 days ahead published rounds 100 days ahead before the ballot ended. A new
  process now stays `joining` while a ballot is open and its schedule has no majority, for at most eight epochs.

## Limits

Where less than half of the roster is connected, two lying neighbors can claim the absent members. A group
in which each member has at most one outside neighbor keeps its schedule; no run produced one.
