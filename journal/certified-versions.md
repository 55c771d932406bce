# Certified versions

**Rejected.** `experiments/certified-versions/certified-versions.patch` replaces the merge, with its tests and its manual, whose `algorithm.md` has the design and the invariants.
[Why the merge won](#why-the-merge-won) has the last comparison.

Members still average noised sums. Every three cycles, a drawn member proposes its state, a drawn committee signs it if it is near their own, and all serve the highest certified version.
[first-version.md](first-version.md) covers the upgrade, and [roster-certificates.md](roster-certificates.md) roster changes. The patch adds signed votes on the time to [small-ballots.md](small-ballots.md).

## The problem

Members update separately, and repair the differences by merging. A state has no version and no proof, so a merge can remove learned weights, and a
sole survivor looks like a liar. One or two random fault runs in 1,000 break P5, one liar can replace the model of a wiped majority, and links of 400 ms halve the gain share.

A hash-chained log needs bit-exact arithmetic, and blocks that are slower than a flood. Push-sum orders no states. Both were rejected without a run.

## Why the merge won

A redesign must keep the old promises and win on fresh seeds. Certified versions win on slow links and against colluders, and lose on the main job and on random faults.

| Fresh seeds | Merge | Certified |
| --- | --- | --- |
| 600 real learners on four hosts, seeds 70; 71; 72: gain share | 0.936; 0.959; 0.941 | **0.926; 0.955; 0.934** |
| Their CPU ms per round | 4.38; 4.37; 4.26 | **4.52; 4.76; 4.30** |
| Their kB per round | 12.8; 13.0; 13.1 | 11.0; 11.4; 11.6 |
| Their final disagreement | 0.038; 0.029; 0.024 | 0.007; 0.009; 0.013 |
| Their peak disagreement | 0.32; 0.23; 0.10 | 0.07; 0.25; 0.08 |
| Failed random fault seeds: 100 from 42000000, 60 from 42200000, and 105 from 42100000 with `--attacker` | 0 | **3** |
| 24 simulated members, 600 rounds, seeds 4201; 4202 | 0.770; 0.715 | 0.774; **0.663** |
| With links of 400 ms | 0.42; 0.36 | 0.72; 0.65 |
| With three `false-lead` attackers | 0.756; 0.698 | **0.732; 0.691** |
| Their peak disagreement | 0.29; 0.28 | 0; 0 |

The hosts had disk stalls of up to 58 s, and the merge broke P5 on seed 70 with a disagreement of 0.161 in round 3,000. Three members, all on one host, were far above the others, whose 99th percentile was 0.055.
That fits a stalled disk, which delays a snapshot in both designs, but the members' logs were not kept.

- **A certificate takes time.** The snapshot is about 15 rounds older, which costs 0.007 where 0.005 is allowed. Shorter epochs cost more signatures.
- **Signatures take 0.2 ms per round,** however fast the rest becomes. libsodium verified one in 104 us, and OpenSSL in 203.
- **A total order discards one side.** Seed 42200047 has flapping halves that each had a quorum in turn. Two snapshots went back by 0.12 when the higher version arrived.
  Fetching at once while the own version is old passes it too, but only narrows the window.

Of the two other seeds, 42000039 is fixed below. In 42000060 all disks went back, and by the trace nobody held the lost version, so the checker seems to be wrong.
The patch has had no passing CI run. The last one had 13 failures among 8,289 tests, of which 4 were not the patch's. Two of the failing modules were fixed afterwards, and the samples of format 5 need `make samples`.

## Earlier comparisons

Gain share of the worst 1%. The simulator's figures are from `experiments/muted-links/run_cases.py`, and the others from `meshwell bench` on loaded hosts. Each is one run,
and runs vary by about 0.015. The design changed meanwhile, and * marks a build with epochs of four cycles. Seeds 601 to 606 were also used for tuning.

| Members, rounds, seeds | Merge | Certified |
| --- | --- | --- |
| 600 real, 3,000, seeds 60; 61; 62 | 0.947; 0.945; 0.950 | **0.934; 0.947; 0.944** |
| Their kB per round | 14.1; 14.7; 12.8 | 11.9; 11.8; 11.4 |
| Their CPU ms per round | 4.6; 4.5; 4.1 | **5.2; 5.1; 5.2** |
| Their final disagreement | 0.027; 0.032; 0.025 | 0.008; 0.014; 0.010 |
| Their peak disagreement | 0.43; 0.29; 0.23 | 0.27; 0.30; 0.33 |
| 1,000 real, 300, seed 51 | 0.763 | **0.681*** |
| 100 real on three cores, 700, seed 7 | 0.769 | **0.718*** |
| 32, 1,000, mean of seeds 601 to 606 | 0.822 | 0.825* |
| With 10% of frames lost, seeds 601; 602; 603 | 0.832; 0.851; 0.759 | **0.828; 0.830; 0.747*** |
| With links of 400 ms, seed 601 (0.84 without) | 0.453 | 0.828* |
| With links of 1 s | Not run | 0.794* |
| Seeds 7301; 7302: no latency, 400 ms, 1 s | Not run | 0.800; 0.763, 0.792; 0.758, 0.801; 0.718 |
| A backlog of two busy members among six idle ones, seeds 0 to 3 | 0.29; 0.38; 0.41; 0.06 | **0.27; 0.61; 0.16; 0.05** |

The snapshot is about 17 rounds older than the merge's. That costs most while the model still improves quickly, and in a loaded host's first minutes.

The loss 500 rounds after a split of 32 members in rounds 100 to 1,000, on fresh seeds:

| Seed | 7101 | 7102 | 7103 | 7104 | 7105 |
| --- | --- | --- | --- | --- | --- |
| Halves | -0.002 | 0.012 | -0.001 | 0.008 | -0.003 |
| Eight islands | -0.001 | 0.010 | -0.010 | -0.014 | 0.007 |
| 24 alone | 0.006 | **0.034** | -0.015 | -0.012 | 0.010 |

Halves on seed 7103 also broke P5, by a cause that is fixed below. These runs preceded that fix, and that one passes with it.

Eight members in halves lost at most 0.015 on ten seeds, on which the merge's test is an expected failure. Where only a paused quarter had traffic, seed 7101 reached 0.862, against 0.856 without the split.

| Six attackers of 64, seed 7201 (0.860 without) | Cost | Honest links muted |
| --- | --- | --- |
| `oscillate`; `state`; `equivocate-proposals` | -0.007; -0.003; -0.002 | 4; 0; 0 |
| `targeted`; `quiet-proposals` | 0.006; 0.006 | 10; 0 |
| `withdraw-late`; `quiet` | 0.021; 0.026 | 3; 0 |

No attack has run at 600 members.

Fresh random fault seeds ran on six successive builds. None failed of 60 from 100000, 150 from 200000 and 100 from 400000, nor with `--attacker` of 140 from 300000 and 73 from 500000.
**Two of 129 from 600000 failed,** with `--attacker` and the latest protocol. Only the last two series had a forger that works after its own restart. Five of the six seeds that broke P5 with the merge pass.
Seed 8600889 still fails, by the update rule: a backlog with late labels raises the published intercept by 0.8.

## What each change fixed

| Symptom | Cause | Change |
| --- | --- | --- |
| A prototype's snapshot lagged by 36 rounds | Every averaging step took three rounds, to tolerate slow links | The version certifies the rounds per step, from 1 to 7. Step 0 waits four, for a few slow members. |
| Links of 1 s trained nothing | An unselected link closed after 10 rounds, and the round trip takes 12. The clock took every frame for queued. The send window was one round trip. | All three limits cover that round trip. |
| There, snapshots went back by 0.002 to 0.011 | A version without an update outranked its parent's sibling | `Header.origin` orders siblings first. |
| One of 15 heals went back by 0.011 | One proposer got its content certified under two headers, around another's | One proposal per proposer, and one update per epoch |
| A split in the cold start cost 0.07 to 0.22 | After a general pause, windows got the ages of members who had trained, though none had. No exposure was then measured for 64 cycles. | They age only if a version shows missed updates: 0.724 to 0.846 on seed 601. |
| A bare majority certified nothing | It needed every signature | A reduced committee starts at a quarter absent. |
| After a heal of halves, each refused the other's proposals: 0.64 against 0.81 | Their backlogs and window ages differ | Wider tolerances after a heal or a failed epoch |
| An idle majority outranked a busy minority | The height counted every update | It weights updates by measured rows. |
| Two liars of 12 could forge any version | Over a tenth of the roster proved a height | A running member needs over a third of a small roster, or to have seen the signers absent. |
| Two busy members were muted during their backlog | They stay at their limits, and the overlay's far side estimated a lower exposure | A surge continues at a ratio of 2, and the limited share mutes nobody after a heal: 0.11 to 0.19 on seed 0 by the latter. |
| A member with 15 kB/s never caught up | Each whole version took longer than an epoch | Compressed differences: a proposal has a third of the bytes, and the first one a hundredth. |
| Signatures took 7% of the CPU time | Everybody verified 37 per epoch | The first 21 ranks sign first: 19 per epoch at 600 members. That paid for epochs of three cycles instead of four. |
| A proposer could add up small changes of any weight, or set the weights' scale to 0 | Tolerances applied to each epoch alone, and to unscaled weights | Only closed windows may change, the calibration does not follow small differences, and distances are of served logits. |
| Two of twelve could forge any content after a general outage, and a tenth that trained alone lost its model | No certificate tells the two cases apart | A version without a provably honest signer must be plausible against the last one with such a signer. The limits are those that the merge applied to one neighbor, times `sqrt(1 + cycles / 8)`. The merge let two neighbors pass any possible state. |
| Seed 600060 with `--attacker`: two of four certified an intercept of 8 | A liar can give its only neighbor any sums, and the lowest slot wins a tie | That certificate must be plausible too, and nobody signs an impossible rate. The intercept stays at -5.81. Requiring three signers let it reach -1.25 by a reduced committee, and stopped a fast pair beside two members with 2 s links. |
| A backup could take any epoch in which it was drawn | Signers did not check whose turn it was | They wait for that turn, so a dishonest member proposes a quarter as often. |
| An idle alliance's snapshots alternated between two models | Small differences of the calibration are not followed, so each proposer had its own intercept: -1.92462 and -1.92476 in a simulated pair | A proposal without rows keeps its parent's intercept and calibration if they are near. The real run was not repeated. |
| Seed 42000039: a disagreement of 0.25 for one round | A backup's version was served on arrival | The round from which it is served depends on the proposer's rank. |

The check of closed windows first refused half of the honest proposals. Codes were rounded to even, so adding an odd change moved a tie by one code more.

## CPU time

Microseconds per learner and round, from 50 and then 65 real learners beside as many with the merge. Each is one run on a loaded host, with timers that add about 2 us per call.

| Stage | Before | After | Change |
| --- | --- | --- | --- |
| Storing a version | 70 | 22 | The log's difference is not compressed, and is not applied again after its write. |
| Receiving a proposal | 63 | 32 | It is hashed once, and relayed without a second compression. |
| Following, serving and copying the state | 117 | 59 | Only changed codes are added, and the snapshot needs no whole state. |
| Ballots and the draw | 63 | 26 | One AES call replaces a hash per member, and a finished ballot is not examined again. |
| Gossip | 87 | 66 | Equal messages are decoded once. |
| Signatures | 176 | 229 | None. A smaller committee needs fewer. |
| Whole learner, over the merge's | 1.09 | 0.98 | |

The second alliance also sent fewer bytes than the first, so a part of that gain may be from closing fewer windows.

## What was rejected

- **Wide tolerances throughout** let three false proposers of 32 cost 0.034. **Ordering by epoch** froze the model after all clocks went back.
- **Taking a recent certificate as the sign that neighbors train.** Members that restarted together waited for one. Gossip says whether its sender has a quorum.
- **Serving a version as soon as it is certified.** Members then differ by one version for a few rounds, by up to 0.25 on slow links.
- **Idleness as the failure of expected rows.** A new process expects none, so a restarted idle majority still erased a minority's model.
- **Wrong guesses for the cold-start split:** the discarded cycles in flight, and a constant age share. Both were real, and small.

- **Epochs of one cycle in a young alliance.** At 48 members and 300 rounds on seed 901, epochs of 3, 2 and 1 cycles gave 0.729, 0.728 and 0.743, and the merge 0.746. That gain lasts for an alliance's first minutes.
  Most fault tests run in those minutes, so they would no longer test the epochs that members use.
- **A tolerance per weight.** Honest states differ by up to 2 deviations in single weights, so it would be no tighter than the one on their norm.

These were not run:

- **Self-timed steps.** Members would apply a cycle in different rounds, and so plan different windows.
- **Verifying a random sample of signatures.** A forger with 18 real ones of 33 passes a sample of eight once in 250 tries.
- **Nine steps at 5,000 members.** They cut the mixing error from 0.24 to 0.08 deviations in a surrogate, worth about 0.003. They add a cycle of lag, which cost 0.005 there, and 29% of the bytes.
- **Storing a version before signing its child.** A learner stores what it serves, so a version that nobody stored was never served. The wait would let a few slow disks stop the alliance.

| Rejected seed of the draw | Why |
| --- | --- |
| The slot alone | Slots follow the sorted ids and the order of joining, so members can choose them. |
| The roster's fingerprint | The last applicant can try keys, and each roster replaces the whole committee. |
| The previous version | Its proposer can try the low bits, and a joiner would need the whole chain. |
| Unlimited committees | A forger tries 2^39 epochs. Refusing future ones would freeze the model after all clocks go back. |

## Tests whose limits came from the merge

- **The attack comparison ran for 60 rounds,** and required that the target's weight falls. It fell by 4.67 because two of eight members could replace it in a merge. With false sums alone,
  it falls by 0 in both designs, also with epochs of one cycle. The patch runs it for 75 rounds. `targeted` proposes as low a weight as signers accept, which gave -0.74 in one draw.
- **A pair that upgrades first and gets rows at another fraud rate** had to leave the majority's model within a fifth of its progress. The merge met that by discarding the pair's rows. When the same rows wait in
  a partition, it moves by 0.45 and 0.41. They now wait in an upgrade too. The limit holds until the first version, and throughout for rows at the majority's rate. Other rows must move the model toward themselves.
- **A scorer's test waited for 100 distinct scores** from weights of about 0.001, which are now multiples of 2^-11. It waits for 20.

## What is left

- The snapshot is older than the merge's. Epochs of two cycles would recover an estimated 0.001 of the main job, for half as much CPU time again.
- One proposer can move one weight by 1.5 deviations when its window closes. The merge's median removed one member's state entirely, but not that of two neighbors.
- A ballot that takes longer than usual is served on arrival, so members can differ by one version for a few rounds.
- Neighbors throttle a few busy members whose backlog far exceeds their declarations, and a proposer from the far side has less of it.
- An idle majority yields to a side that trained on rows, and so does one that has just returned from a stop. After a partition of over six minutes, a majority with any rows wins, however many more the minority had.
- Members without a model that certify before they meet a holder erase its model. Joiners cannot verify signers that are at most a tenth of the new roster.
- Seed 600095 with `--attacker` loses gain share in both designs: from 0.35 to 0.19, and with the merge from 0.33 to 0.11.

**Not measured:** 10,000 random seeds; attacks at 600 members, and most named ones at 64.

**A tester's untested leads:** two founders with three new members, or undecided columns, during an upgrade; a key rotation while stopped;
`snapshot verify` counts lost keys, and does not cover `round`; members with different rosters certify two chains; silent partitions and slow links on real processes; a replica's file from another alliance.
