# Snapshots of merged states

## Problem

On 9 of 400 random seeds, a snapshot returned toward earlier content or lost accuracy. Two rounds of
repairs at the join had not converged. This time all 12 failing seeds at hand were traced first, with
each update, merge, join and publication of the member.

| Cause | Seeds |
| --- | --- |
| The member served its own update. Most neighbors had missed it or computed another, and a merge undid it. | 20170, 20193, 20229, 20249, 20285, 20357, 7079 |
| An answer from the previous cycle had not decayed. An equal state passed for a newer one, which ended the wait for the real holder. | 501, 8082, 20374, 20376 |
| With late labels, a false state hid its offset behind the derived intercept. | 20345 |

## The invariant

**A running learner serves only a state on which most of its neighbors have voted.** The snapshot had
been taken between the update and the merge, so each one contained a step that nobody had confirmed.
It is now taken in one place, after a merge with a majority. That alone repaired the first seven seeds,
and 20374. Neighbors that never vote would freeze the snapshot, so the sixth update is served anyway.

Rejected without a run, from the traces:

- **Publish only if the information has not fallen.** On 20357 a state without the served update had
  more information (43.8 against 43.1). A sum does not order two branches.
- **Withhold a snapshot that is near an earlier one.** That is the checker's test, and would hide a
  state that did go back.

## Joins

These were measured together. Answers are compared at one cycle: on 8082 the "newer" state had 6.30
against 5.77, which is one cycle's decay. A joining neighbor is asked again, because it may still adopt.

Two more causes appeared on seeds 30000 to 30399:

- A liar's false lag completed the quorum, but left no majority to merge (30156). A joiner that merges
  nothing now takes the bounded step.
- A restart combined the snapshot's weights with an older checkpoint's exposures, and the derived
  intercept was 0.50 off (30179). Shifting the exposures by the weights' change left 0.40. Storing the
  common exposures with the snapshot leaves 0.02 there, and at most 0.15 in 12 restarts.

On 31207 a rolled-back majority refused its only holder, which had 2.4 times its information. The
gains had just begun, so their mean since genesis put the gap below a sixth. The estimate now uses the
recent gain if that is higher.

Of 2,000 more seeds, 17 then had a P5 report. These changes were measured together:

| Cause | Change | Seeds |
| --- | --- | --- |
| A running learner served an adoption that its neighbors then outvoted | It waits for the merge, like an update | 41901, 42209, 42544 |
| After a general rollback, the only holder's state needed more than 8 rounds for two hops | Wait 11 rounds, and mark a bounded step as newer | 40979, 41122, 41936, 42208 |
| The holder answered, and then stopped being a neighbor | Every answer can be the newest | 41632, 41940 |
| A bounded step gave a worse model than either state (0.10, from 0.17 and 0.19) | Move the exposures too. A deficient learner adopts, as it would for a claimed lead. | 41525 |

A bound per row instead of per weight would copy more honest cycles, but lets a liar move one merchant
17 times as far. It was not run.

Short runs with two to four overlapping restarts, rollbacks, pauses and partitions (5 to 9 members)
find such cases at a fifth of the cost of a random seed. Of the first 500, 5 failed.

| Cause | Change | Result |
| --- | --- | --- |
| After a general restart, an offer that was newer by 0.1% ended the wait one round before the holder's arrived | Only a clear lead shortens the wait by 6 rounds, and a marginal one by 3 | All 5 passed, and seed 50824. 2 of the next 500 failed. |
| A level quorum ended it after 4 rounds, while the holder was joining too | Without a lead, a joiner waits 7 rounds for a silent neighbor | Repaired one of those 2. One of the 5 again returns by 0.0007. |
| Two of three neighbors left during a cycle, so one vote confirmed its update. They returned and outvoted it. | The majority is of the neighbors that began the cycle | Seed 20285, which had begun to fail again |

## Unlearning or a rollback

On seed 30216 every member learns 0.28 on one weight, and takes it back 330 rounds later from new sums.
The checker reports that, because other weights moved half of the probes by 0.01 meanwhile.

| Change to the checker | Result |
| --- | --- |
| Half of the probes must take part in the return, and not in the move | Still reports 30216, and misses the real rollback of 20193 |
| The median probe must return too | Its ratio is 0.5 on 30216, and 0.02 to 0.79 in real rollbacks |

The logits alone do not separate them, so the simulator now records what each member's updates
changed. An inexact return is excused if they explain three quarters of it (30216, 40513, 42079). On the
learner of d6c9ac0, all 18 failing seeds are still reported. An update rule that itself unlearns the
model is left to the check of the gain share.

## What remains

States whose information differs by less than the margin of 1 have no order, so a majority can replace
one that a joiner has served (40669, at a gain share near 0). A join ends after a fixed time, so a
holder that is slower is missed. More information is not always a better model: on 33106 a returning
member adopts 9.8 for its 7.5 from all three neighbors, and its gain share falls from 0.19 to 0.01.

Of 600 seeds at bbb69c5, 3 failed, and 60442 passes since. On 60307 late labels are recognized only in
cycle 9, and the scale of weights that were already served falls from 1 to 0.06. On 60649 all members
unlearn noise, but one member's own updates do not explain its move. On 50829, before the changes above,
three equally informed sides met, and a member changed sides twice.

An empty learner still cannot tell a liar's plausible state from a survivor's ([false states](false-states.md)).
