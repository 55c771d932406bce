# A backtest that answers the member's question

## Problem

`backtest` split one file among simulated members, so it could not show a member's own gain, or what the snapshot adds to its present score.
It took 13 to 23 minutes for under two million rows, and printed nothing unless it ran in a terminal. The aim was three minutes on eight cores.

## Peers and the present score

Each file is one member, and only the first is scored. Ids are made distinct by member, or the pooled model would merge equal row numbers.

The snapshot could join the present score as a plain sum of logits, but that counts shared evidence twice and needs a probability. A logistic
regression on the score's rank was built instead, once without the snapshot as the control. Two kinds of look-ahead had to be kept out:
a row's input is the snapshot of its own time, because a later one has trained on that row, and its label is the one known before the step.

## Speed

The file has 1,826,354 rows over 183 days (`tests/importer/simulated_terminals.py`), which are 45,750 rounds of ten members. All figures are single runs on three cores of a busy Intel machine.

| Change | Gain |
| --- | --- |
| One batch per cycle instead of per round, and no refits in the simulated learners | 2.24 to 1.33 ms per member and round, timed together, early in a run |
| The checker of snapshots keeps each one's farthest successor, instead of searching for it | It was 30% of a late round. On random walks it took 54 s instead of 196, with the same 4,290 findings |
| `np.take` copied all local codes at each step | It was 40% of a local model's 16 s |
| A worker for as few as one member, instead of four | Five workers on eight cores, instead of two |
| The local models in a pool. Those without a snapshot run during the simulation | Not timed apart |

A row now waits up to six rounds longer, which is 0.2% of the horizon. A test shows that neither the refits nor the number of cores change any score.

Without the second and third change, the whole run took 475 s: 10 s to read, 393 s to simulate, and 63 s for the remaining local models. It used 1,190 s of CPU time,
of which the simulation had about 780. With them, while other programs shared the cores, the simulation still took 1.7 ms per member and round, and the run was stopped at 80%.

Rounds are in lockstep, so on eight cores the critical path is two members per round: 122 s at 1.33 ms, and 156 s at 1.7. Reading and two waves of local models add about 35 s.
So the estimate was 160 to 190 s. Measured once on eight cores of a busy host, the file took **256 s**, so the aim is missed. That run, too, reports snapshots that go back.
Each peer's file is one member, so up to eight files need half of the simulation's time.

Not built: a simulation without the recorder and the checkers, which would save about a third but hide violations, and fewer rounds, which [change the answer](backtest-clock.md).
The complete run ended with violations of P5, as other files with compromised terminals do.
