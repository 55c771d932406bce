# The quorum took stopped members for a partition, and a restart for a quorum

Two reviewers and an independent tester found the first of these regressions of [the pause](minority-pause.md), and the random fault
runs the other two.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After half of the members stopped or became exhausted, the others shared nothing for 6 minutes. The liveness check had been changed to excuse that. | Every unreachable member counted as the other side of a partition. | A member whose host refuses connections, or who answers and releases nothing, does not count. A paused learner dials the missing members (`gossip/probes.py`). |
| Wiped members on a small side trained from nothing, and later outvoted the only holder of the model (seed 9400036). | A new process expected only the members that it had seen. | It expects the roster. |
| A paused member beside a restarted one that trained was `joining` without end (seed 9400320). | The same. Also, each member of one side decided alone. | The same. A learner also resumes if most neighbors vote: for nine cycles, or for one in a new process. |

The liveness check and `test_absent_majority_adopts_the_model_of_two_members` are those of release 0.4.0 again. The new tests are in
`tests/simulation/test_minorities.py`, `tests/core/test_pauses.py` and `tests/node/test_refused_dials.py`. `test_heals.py` requires a
disagreement of over 0.1 to halve with the pause too. Where no side trains, it must stay under 0.01.

## No rule serves silent hosts

Take two runs that are equal up to round t, from which a third of the members hear nothing from the others.

- In the first, the other hosts have lost power for good. Liveness requires the third to share its rows by round t + 500.
- In the second, they train behind a partition that drops packets, and that heals long after t + 500.

The third gets the same input in both, so it shares in both or in neither. A row is shared once, and a merge that limits each minority's
influence must limit this one's, so in the second run the rows that it shares are lost to the model. Islands that trained for 900 rounds ended up to 0.07 behind,
against a bound of 0.02. To wait costs only time, so the learner waits, for as long as its rows fit in memory.

The argument assumes that what a minority learned can return only through a merge. Each member could instead keep its own noised sums,
and add them to the averaging again after the heal. That was not built. Those sums are gradients at another model, like those of windows
that were held open through a partition, which left islands 0.05 to 0.17 behind.

`test_survivors_share_again_within_500_rounds[Crash]` stays an expected failure.

## Cost

- A partition by a firewall that refuses connections looks like stopped members. Both sides train, as in release 0.4.0.
- If most of the roster is silent, and most running members start at once after genesis, they wait for 6 minutes.
- A paused learner makes one more dial per 25 rounds, and up to 48 once it finds inactive members. No format or protocol changed.

## A regression: restarted members paused beside one that trained

An independent tester ran three of seven members beside silent hosts, and restarted two. Those expected the roster and paused, while the
third kept its quorum and trained alone. They disagreed by 0.43 until the timeout.

Each had the vote of one of its two neighbors, and needed most. One neighbor's votes now suffice. That gives a liar no new power, because it
could already end a pause by [claiming members](claimed-members.md). A new process no longer takes its first vote as final: if the neighbor
had only not yet noticed a split, that process would now make the whole side train. Two that start in those seconds, and are neighbors, still can.

`test_learners_that_restart_together_resume_beside_one_that_trains` failed in all four cases with a clean stop, and in none with a crash.
On real processes, the first such restart paused before the fix, and none of eight did after it.

## No rule serves a partition that refuses connections

A firewall that rejects packets gives a dialer the same error as a host whose learner has stopped. So the argument for silent hosts applies,
with the choice reversed: stopped learners are far more common, and the survivors share.
`test_minority_keeps_its_rows_behind_a_firewall_that_refuses_connections` is an expected failure.
