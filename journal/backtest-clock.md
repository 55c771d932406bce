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

## The dependence that remained

On the merchant files 2x was never better than 1x, and up to 2.1% worse. At epsilon 30 it turned "Joining helps" into "no gain".
The first guess was the first horizon, whose time scale starts lower with more rounds. That was wrong: an alliance that starts
one horizon old closes as many windows at any count, and the dependence stayed.

The cause was in the update rule, and real time has far more cycles still. Two tests judged a member by one *cycle's* windows: the
mean square of its own sums, and the ratio of frauds that means wrong labels. With few windows per cycle, one fraudulent merchant
failed both, so the most informative windows were shrunk or dropped. Both now spread over at least 32 windows, as the limits
of flows already did. The snapshot's loss on 200 merchants, with 3 members at epsilon 20, for seeds 3 and 4:

| Variant | 6,000 rounds | 24,000 rounds |
| --- | --- | --- |
| Before | 0.0805, 0.0803 | 0.0807, 0.0813 |
| Before, one horizon old | 0.0803, 0.0803 | 0.0818, 0.0818 |
| That, with only the mean square changed | 0.0800 | 0.0813 |
| That, with only the test of labels removed | 0.0803 | 0.0809 |
| That, with both | 0.0800, 0.0802 | 0.0800, 0.0802 |
| The product, a new alliance | 0.0800, 0.0800 | 0.0799, 0.0803 |

The price: in a cycle of one window, labels count as wrong only from 160 times the expected frauds, instead of 6.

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
