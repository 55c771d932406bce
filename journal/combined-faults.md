# Wrong clocks and damaged files together with lost disks

Five of [10,000 random runs](runs-0.4.0.md) broke P2, P4, the round of P5, or liveness. To find related failures,
shorter runs drew 5 to 10 scenarios of clocks, disks, settings, resends and isolation into 60 or 160 rounds, for
2 to 4 members. At a06f38d, 14 of 600 such runs failed, four of them on P2. Each change has a scripted test that
fails without it.

| Failure | Cause | Change |
| --- | --- | --- |
| The spend fell (105602) | A flipped bit ruined the start marker, and the data directory was lost before the next ledger write. | The marker has its record twice. |
| The spend fell (short runs) | A process ended between the writes of the ledger and the marker. | Every start rewrites the marker. |
| Resent rows trained twice (107740) | Under a clock a year behind, rows were fenced as future ones, and their ids expired a year early. | Until the clock is confirmed, such an id lasts from its row's time. |
| The round fell (100004); releases reused rounds (short runs) | One clock against one neighbor's is a tie, so a new process numbered rounds by its own. | It numbers none while most neighbors have another schedule, and remembers theirs in isolation. |
| No snapshot for 29 s (101521) | An isolated process kept the lead of a repaired clock, and waited it out after the heal. | It waits during the isolation. |
| No sharing for an hour (102112) | A step of 8 s counted as lasting, because an isolated learner's schedule kept it. | A step lasts only while a wall clock shows it. |
| A repaired clock was held for an hour (short runs) | The repair had two steps, or the ledger was empty. | No step is held below the confirmed time, or if it takes a joining learner onto the schedule of all neighbors. |
| The only contributor kept a wrong schedule (short runs) | Exhausted members had no vote. | They vote if there is no neighbor. |

Rejected: remembering all of a batch's ids from its latest row, because one row would then affect others; and
remembering every future row from its own time, because a feed with a wrong unit would fill the disk.

## What remains

- An isolated start with a clock that is ahead uses up to 250 future rounds. If the clock is repaired only at the
  heal, the learner waits for them, which is within P5's 500 rounds but not the simulator's 150. Any number that it
  used meanwhile would extend the time in which a rollback lowers its round.
- Exhausted members have no links among themselves. If no member contributes, one that lost its disk never answers.
- After several steps of their clocks, an alliance of two can keep a wrong schedule.
- An isolated new machine whose clock steps back before its first snapshot lowers its round.

Of 600 further short runs, 8 failed, none on P1 to P4. Six were of the last three kinds, and one was a return of
content. In the other, the wait for a disputed schedule let a new machine score untrained. Scores now await the ballot.
- An id without a time, which arrives under a clock and a ledger that are both far behind, still expires early.

## The snapshot after a long isolated outage

It stays delayed. After a long outage, a learner has the same disk and clock as after the return of an old image.
Serving the stored snapshot under its stored round would lower the round of the second, and serving it under the
clock's round would replace a trained model by an older one. Proof that the clock has not stepped, such as an
unchanged offset from the monotonic clock, would save the round, but not the content.

## The checker's exemptions

The simulated operator no longer empties a damaged marker, which had excused a lower spend. A start that a damaged
marker stops is now a violation. The three exemptions for a wrong clock with a lost disk were turned off one at a
time, and each is still needed: rounds fell or recurred after an isolated start, and after errors of 30 s and 80 s
that all members shared.

## Release 0.6.0

Of the seeds 61000000 to 61000999, only 61000753 fails: 104 rounds after a heal, one snapshot goes back by 0.17 to its content from before a power loss. It fails alike at `34805daf`, and is not traced.
It has no expected failure of its own, because a replay is exact only on the same processor type.
