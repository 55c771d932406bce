# The demo and the backtest

Figures are from a 32-core AMD EPYC virtual machine that was running other jobs, with the first
version of the update rule (the `baseline` tag).

## How large is the demo?

A demo in which the network loses to training alone misleads, and so does one that overloads the
machine. After 550 rounds, with the crash and the partition:

| Members | Cores | Seed | Snapshot, median | Median member alone | Wall time |
| --- | --- | --- | --- | --- | --- |
| 24 | not pinned | 5 | 0.70 | 0.62 | not measured |
| 32 | 2 | 0 | 0.72 | 0.66 | 123 s |
| 200 | 5.4 in use | 0 | 0.82 | 0.59 | 130 s |

A member costs about 0.03 cores with its load and its proxy, so the demo takes 16 per core, up to 200.

The first version counted all cores. Started beside other jobs (load average 150), its 200 learners
never formed a network: gain share 0, and a summary that blamed "too few members". With a larger share
of the CPU the same command worked. The likely mechanism is that a proxy process serves 100 members
and needs ten times a learner's CPU time, so fair scheduling starves it first. The demo now counts idle
cores, and its summary names overload when rounds were late or members unreachable.

The demo's plot also exposed a defect that the end-of-run figures hid. A restarted learner published
its checkpoint's old snapshot (gain share 0.07, against 0.28 before the crash) and took 80 rounds to
catch up.

## What does the backtest compare?

- **The real learner, through the simulator,** rather than a vectorized copy of the rule, which would
  be faster and would drift from the product. Two million rows among 10 members take 38 s on six cores.
- **Scoring before training, in 20 blocks,** rather than one split into training and test rows. A frozen
  model would be judged on drift that the product would have followed.
- **A paired interval.** A user's file has labels only, and few frauds. On 30,000 standard rows the
  test period has 21 frauds, and pooled beats alone by 0.0006 +- 0.0011. A table without the interval
  would present that as a finding. The verdict claims a gain only outside the interval.
- **Baselines tuned on the test period,** so that any bias is against joining.

On the two million rows the verdict was negative: local model 0.02013, alone 0.01990, pooled 0.01906,
base rate 0.02232. That is reported as it is. Splitting one file among N members makes each of them N
times smaller than the user, which is the unfavorable case for noise that does not shrink with volume.

## Release 0.3.0

0.2.0's backtest said "Joining helps" at epsilon 0.01 and on shuffled labels, because its "alone" was a
weaker learner than its "joined". Now "alone", "local model" and "pooled" are one class, and the verdict
also requires beating the best constant. On the terminals file at epsilon 0.01, the local model differs
from "alone" by +0.00017 +- 0.00061. Intervals come from ten consecutive blocks, since fraud is bursty.

Three more faults were found in the new version:

- Feature inference chose numeric edges from labels that included the test period's. The file is now
  read first, and the features are inferred again with those labels hidden.
- The test period began shortly before midnight, and that sliver counted as a whole day. A constant score
  got a card precision of 0.020 at a fraud rate of 0.0105. Days now count from the start of the period.
- A test's merchants and the split's members came from the same random seed, so each merchant had one
  member and "alone" equalled "pooled". The split now uses a child stream.

The demo sends transactions and fraud reports. The shared model overtook training alone at round 160
with 64 members and at round 200 with 96 (one run each, on slightly different update rules).
