# Without a fault, a member refused all its neighbors

Found while tracing the benchmark's [higher peak of disagreement](cost-of-fixes.md). Of 600 shared models in lockstep on the standard
workload, one published nothing for four cycles, and ended 0.44 from the others. Release 0.4.0 did so for five cycles, and reached 0.53.

## Cause and fix

Each member estimates a cycle's gain from its own 24 probes. In a young alliance one gain is most of the information, so that member had 34
where its neighbors had 42, from the same sums. That is a clear lead. It then distrusted all five leading votes, and dropped the next sums too.

A vote now leads only if it also would after half of the learner's unmerged gain is added to the learner's information. Otherwise it is merged as a
level vote, which any member can already claim to be. The same run now peaks at 0.13 in those cycles. The test is `tests/learning/test_gain_errors.py`.

A member that overestimates a gain, and so finds its neighbors behind, skips one merge but [keeps the next sums](catch-up.md).

## The benchmark's peak

Both builds had this defect, so it need not explain the rise from 0.13 to between 0.15 and 0.19. The benchmark was not run again.

- In the simulator, with 600 members up to round 134, snapshots of the same cycle differed by at most 0.081 in release 0.4.0, and 0.024 at 580859c.
- The benchmark spreads its requests over four rounds, so several of its samples mix two cycles' snapshots. With `--rounds 500`, those include rounds 33, 133 and
  166, where one cycle moves the model by 0.1 to 0.2. In the lockstep run, that sampling turned 0.027 into 0.111 in round 133, and 0.039 into 0.145 in release 0.4.0.

A later simulation of 600 members applied the benchmark's request times to its sampled rounds up to 166. The peak is in round 33, in which all members publish:

| Seed 0 | Highest disagreement within one round | Step in round 33 | Sampled as in the benchmark |
| --- | --- | --- | --- |
| 666423e | 0.048 | 0.27 | 0.170 |
| cb94ddf | 0.029 | 0.24 | 0.152 |

So the peak measures that step, and not a split. Why real processes rank the two builds the other way was not traced. The sampling was not changed.
