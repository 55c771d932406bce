# Checking the promises across lost disks

The checker of 0.3.0 passed learners that erased a trained model or lowered their spend. There were
three causes: it forgot a member's history at each disk loss, it compared a snapshot only with the
one before it, and the small workload learns almost nothing (a gain share of 0.04 after 450 rounds),
so there was nothing to lose.

## What counts as going back

| Option | Result |
| --- | --- |
| An exact return, if the last step moved a logit by 0.005 | The old rule. It misses a gradual return. |
| An exact return from any distance | False alarms: merges round a weight back and forth by one step of 1/2048. Up to 0.001 is now ignored. |
| A return to within a quarter of the farthest distance, from 0.1 RMS on | Kept. It needs no labels, so it also runs on real processes. Half of the probes must have moved: in one run all members learned 0.27 on one weight, and unlearned it in the next cycle. |
| A fall of the gain share on a holdout | Kept for the small workloads. It also sees the intercept, and a state that was never served. |
| The same, below zero | Dropped. An untrained member at -0.19 has a bad first step, but has lost nothing. |

On 28 runs of 800 rounds without faults, with 4 to 9 members, neither rule fired. The gain share
found a fault that nobody had looked for: with a label delay, a restarted learner published one ruined
snapshot (0.37, 0.21, 0.37), on 5 of 84 seeds.

## Who could have kept the model

Deriving every copy of a model from the faults would repeat the protocol inside the checker. Instead
each member's served content is recorded, and the faults give only reachability. A regression after a
disk loss is a violation if a member that was reachable throughout held the lost content. The first
version took the later recovery for a second return; a return across the loss is now ignored.

## Wrong clocks with lost disks

The random faults used to leave this pair out. It is now included. An isolated start cannot tell a
clock that is ahead from an old image, so one of the two must cost the snapshot's round. The image
does, since its content has gone back anyway. Release rounds stay checked.

## Tests that had been loosened

| Commit | Now |
| --- | --- |
| f308674 | The spend survives a loss unless the start marker is lost too |
| 9e806ff, 68105b4 | The rules above |
| 95da56c | Both limits are restored, and pass: 0.77 of the undisturbed share against 0.75, and -0.023 against -0.002 for the control |
| ad30638 | Not restored. Its original case has a worst share of -0.0029 against -0.002. |

The test of the replay command failed its run by an exception in its own patch, and not by the falling
round that it meant to cause. It now asserts the message.

## Cost

A seed runs 500 rounds past its last fault instead of 150, and takes about 8 core-seconds instead of
4.5. The profile is flat, and about two thirds of it is the learner and its store. Noise from SHAKE
would be cheaper, but changes every test's draws, and was taken back.
