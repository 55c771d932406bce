# An agreed stride sheds rounds, but is not safe yet

## Problem

[Pacing](pacing-recovery.md) sheds batches and refits. A host that lacks the CPU time for the rounds alone skips them at different times in each learner, and [learns nothing](skipping-costs.md#at-full-size).

## Design

`experiments/round-stride/round-stride.patch`, about 250 lines. With a stride of 2 or 4, only every second or fourth round runs. An averaging keeps its seven steps, lasts as many cycles, and closes all windows that fell due in them.
The watermarks advance in each round that runs, and due rows wait in memory for the admission step. The stride changes only every 28 rounds. A committee of 32, drawn per epoch,
votes from its mean wait for a core, and all learners flood the votes. A quarter doubles the stride, and three quarters halve it.

## Results

Each pair is without; with the patch, from one run each of 300 rounds at the same time. The small runs used tmpfs on a busy machine, and their p99s without the patch are lower bounds.

| Learners, cores | Gain share | Batches acknowledged 15 to 20 s after the load, % | Ack p99, s | Peak disagreement |
| --- | --- | --- | --- | --- |
| 132, 2 | 0.45; 0.69 | 53; 100 | 50; 11 | 0.32; 0.26 |
| 136, 2 | 0.00; 0.78 | 42; 100 | 59; 18 | 0.16; 0.34 |

With 1,125 learners on 24 cores, one after the other, the gain shares were 0.72; 0.74, the p99s 22; 6.8 s, and the peak disagreements 1.03; 0.57. The patch's lowest snapshot had -0.18.

Under faults, with `simulate_stride.py STRIDE simulate --members 16 --epsilon 40 --rounds 900 --seed 202 --faults NAME`. Each pair is a stride of 1; 4.

| Faults | Gain share | Rows shared, % | Violations |
| --- | --- | --- | --- |
| `partition-half` | 0.971; 0.943 | 100; 100 | 0; **1**: 0.044 behind, 500 rounds after the heal |
| `crashes` | 0.975; 0.938 | 97.7; 97.5 | 0; 0 |
| The same with `--share-delay 20` | 0.934; 0.912 | 99.2; **97.1** | 0; 0 |
| `kill-all` | 0.947; 0.899 | 96.1; 94.6 | 0; 0 |
| `shutdown` | 0.968; 0.954 | 91.0; 90.5 | 0; 0 |
| `pause` | 0.970; 0.958 | 97.1; 96.9 | 0; 0 |
| `clock-step` | 0.970; 0.955 | 96.9; 96.6 | 0; 0 |

## Decision

It is the better design beyond the limit, and stays an experiment for these reasons:

1. The votes are unsigned, so one member can force a stride of 4, and with it the costs above. A fix needs signed votes, as for the clocks.
2. The vote is a new output that depends on the load, and the rows that wait in memory are a new step between the watermark and the mechanism. Neither is in the proof. A stop does not store or count those rows.
3. The votes change the frames, so 0.6.0 could not link with it.
4. Timeouts count the rounds that run, so joins and heals take up to four times as long.
5. With waits of up to 1 s, `test_skipped_rounds_move_no_schedule` fails. Seven other cases of its file assume that rounds are skipped, or that all run.
6. A host with under a quarter of the members gets no stride. No attack was run.

A longer `round_interval_s` sheds the same rounds without a vote, but holds for the whole alliance and at all times.

## Other options

| Idea | Outcome |
| --- | --- |
| Without agreement, a learner that skips rounds rests in every second cycle | Not built. A cycle can stretch by only 0.8 s, so it gains at most 57%, and it needs the same changes to the windows. |
| Skip a whole cycle once the lag passes a limit | Not built. Lags differ by about as much as they grow in a cycle, so the learners would decide differently. |
| Unlimited lag | The lag grew to 35 s, and the start took 157 s instead of 22. |
| Also lengthen the windows fourfold | Rounds were 20% cheaper, and the gain share 0.34 instead of 0.56. |
| Halve the stride unless members vote against it | Learners that skip rounds miss the vote, so it fell during a collapse. |

A stride of 2 was expected to halve the rounds' CPU time. It saves about a quarter, because much of the work is per window.
