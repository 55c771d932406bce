# The backtest's clock

0.3.0 spread a file's rows evenly over `--rounds` rounds, with the whole file as the drift horizon and no
share delay. The verdict depended on that option. The cause: the update rule's time scale is at least 3,000
rounds, so 200 rounds assumed a fifteenth of the file's drift, and more rounds assumed more.

## Options

- **A larger default.** The horizon would still be the whole file, and not the alliance's.
- **Real rounds of 0.2 s.** 90 days are 39 million rounds, at about 1 ms per member and round.
- **A lower minimum time scale.** The backtest would no longer run the shipped rule.
- **Compress time until the horizon is 3,000 rounds** (chosen). Every delay keeps its proportion. `--rounds`
  can only raise the count. 90 days at a 12-day horizon are 22,500 rounds, against 1,000 before.

Only the last was built. The local models follow the rows, so "alone" and "pooled" do not depend on the rounds.

## Do more rounds change anything?

The snapshot's log loss, one run per cell, with the local model of 0.3.0. 1x is the chosen count.

| File | Seed | 200 rounds | About 1,000 | 1x | 2x | 4x |
| --- | --- | --- | --- | --- | --- | --- |
| 200 merchants, 2 days, prompt labels, 10 members, epsilon 8; 1x = 6,001 | 3 | 0.0833 | 0.0828 | 0.0845 | 0.0849 | 0.0848 |
| | 4 | | | 0.0844 | 0.0845 | |
| The same at epsilon 30 | 3 | | | 0.0794 | 0.0811 | |
| | 4 | | | 0.0802 | 0.0812 | |
| 200 merchants, 21 days, 2-day delay, 6 members; 1x = 9,001 | 3 | 0.0825 | 0.0815 | 0.0825 | 0.0828 | 0.0829 |
| | 4 | | 0.0813 | 0.0824 | 0.0827 | |
| | 5 | | | 0.0826 | 0.0826 | |
| Terminals, 48 days, 7-day delay, 4 members; 1x = 12,000 | 3 | 0.0498 | 0.0501 | 0.0500 | 0.0455 | 0.0493 |
| | 4 | | | 0.0504 | 0.0502 | |
| | 5 | | | 0.0431 | | |

From 1x on, each file has one verdict: "Joining helps" at epsilon 30, and otherwise "no gain". The first file
said "Joining helps" at 200 and 1,000 rounds: too few rounds flatter a stationary file.

A dependence remains. On the merchant files 2x is never better than 1x: up to 0.4% worse at epsilon 4 and 8,
and 1.3% and 2.1% at epsilon 30. So a close verdict leans toward joining. The untested explanation is the first
horizon: these files span two or three, and a real alliance's time scale starts at ten minutes, where 1x starts
at a whole horizon.

## A wrong guess

On the terminals file the snapshot's average precision was 0.015 at 1x and 0.224 at 2x, which looked like too
few rounds. Other seeds gave 0.227 at 1x and 0.017 at 2x. One weight decides it: amounts above 220, with 877
frauds in 881 rows. Members weight its window by the frauds that they *expect*, so the averaged sum has a
variance of about 0.00004, which the limits on dishonest members raise to 0.0075. A sum of five deviations then
reads as 0.3, and the weight stays at zero until a lucky draw. That is the update rule's behavior, and the
backtest reports it. The verdict's interval covers the test rows, not this variation between noise draws.

## An example

At commit 3a5e72c, before the refitted local model and the [field priors](field-priors.md), on 897,258 synthetic rows with compromised terminals
(`tests/importer/simulated_terminals.py`, 90 days) and the defaults, the verdict was "no gain":

| Model | Log loss | AUC | Average precision | Top 100 cards |
| --- | --- | --- | --- | --- |
| alone | 0.0355 | 0.774 | 0.345 | 0.356 |
| snapshot | 0.0495 | 0.618 | 0.018 | 0.059 |
| local model | 0.0358 | 0.777 | 0.326 | 0.363 |
| pooled | 0.0264 | 0.860 | 0.567 | 0.494 |
