# The snapshot is not just the state

## Problem

At a06f38d, 48 of 10,000 random seeds broke P5 in content. All were traced first, with each update, merge, join
and publication of the member. Several have two causes, so the counts are approximate.

| Cause | Seeds | Example |
| --- | --- | --- |
| Most disks went back. The member published before the only holder's state arrived, or never got it. | 17 | 102708 |
| A stored or merged weight scale came from an earlier cycle of its rise | 9 | 101517 |
| Two merges without new sums moved weights and moved them back, mostly by about 0.001 | 8 | 104034 |
| A majority that had missed an update outvoted it, typically one large step | 7 | 105416 |
| The other side of a split had as much information or more, but lacked a weight | 4 | 103036 |
| All members unlearned noise, but one member's own steps explained too little of it | 2 | 103683 |
| After a restart, the mean volume began at one low sample, so two cycles moved the rate by 0.7 logits | 1 | 109341 |

## Decision

The state must follow the majority, or a dishonest minority could steer it. The snapshot need not.
`learning/served_model.py` compares each candidate with the stored snapshot, so its rules survive a restart
without a new format.

| Change, alone | Failures among the 48 |
| --- | --- |
| Weights that merges move toward 0 keep their served values, if the state gained less elsewhere | 30 |
| Only a state with newer information replaces the snapshot | 28 |
| A process's first snapshot waits for a merged update, for up to 28 rounds | 18 |
| The scale is at least what its cycle implies | 32 |
| All four | 4 |

Every row includes a running mean of the first volumes. These seeds were used for tuning, and the changes reshuffle
some of their runs. Of 560 fresh seeds from 300000 at 85d8414, none failed in content, where the old rate predicts 2.7.
Three agreed late, of which two also do without the changes. Of 60 short runs of `test_rollbacks.py`, 2 failed before
and 1 after. `simulate --members 32 --rounds 800 --seed 3` has the same gain shares and disagreement to four digits.

The cost is the wait. A restarted learner releases meanwhile. At b6b6fc7 it reports `active`, although it still
answers 503 for its snapshot.

## Retention against agreement

| Option | Result |
| --- | --- |
| No retention if the state is clearly ahead | Three more of the 48 fail. A lead of a fifth can lack the main weight. |
| Retain every lost weight for 48 cycles | A healed partition with idle feeds stays 0.25 apart after 150 rounds, against a limit of 0.1 |
| Only if the losses exceed the gains | Two halves stay 0.13 apart |
| That, for 14 cycles | The halves agree, but the 60 s partition misses its limit by 8% |
| That, for one cycle per 0.04 logits lost | Both pass. On 300039, members whose own step was smaller than the merged one kept the difference, and disagreed by 0.17. |
| **That, but a merge may extend the member's own step to four times its size** | 300039 passes |

Not built: a history of snapshots with the checker's own distance. It needs more stored data, and a new step on one
weight would hide the loss of another.

## A join that lost its links

On seed 8602629, a new machine had two trained states, and was still waiting for a third when its links closed. Being isolated, it served its empty model.
It now finishes the join from the answers that it has, as if their senders were its neighbors. Answers expire after 25 rounds of isolation, because their age is then unknown.

## What remains

This is no proof. If the alliance never relearns a weight, a member must either drop it or disagree for good.

- Retention ends before the weight is relearned (106228, 103549). It lasts at most 67 s at the default interval, and
  a production window can last for days. Only a merge that keeps the better informed value of each weight would fix that.
- Among 5,000 real learners, one snapshot returned by 0.74 to its content of 166 rounds earlier. That was not traced. Retention keeps a lost step of one logit for 23 cycles, or 161 rounds,
  so it fits a step that one region took and a merge undid.
- A merge that restores an older, larger weight is not opposed.
- A member without its disk has nothing to compare with. On 102215 it takes the median of an empty, a nearly empty and
  a trained state. On seed 36 of `test_rollbacks.py` it adopts a state with the holder's information, but not its weights.
- On 103683 all members unlearn noise and gain accuracy, which the checker reports.
- With weights that last four label delays, the measured scale swings between 0 and 0.85 without a fault. A backtest with
  `--report-feed live` reports that as a return.
