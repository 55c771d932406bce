# Certified versions

**Not in the product yet.** `experiments/certified-versions/certified-versions.patch` runs with real signatures, in the simulator and in real processes.
[What is left](#what-is-left) lists the work before it can replace the merge.

## The problem

Members update separately and repair the differences by merging. A state has no version and no proof, so a merge can remove learned weights, and a
sole survivor looks like a liar. One or two random fault runs in 1,000 break P5, one liar can replace the model of a wiped majority, and links of 400 ms halve the gain share.

## The design

Members still average noised sums with their neighbors. Step `k` of cycle `c` is sent in round `7c + 3k`, so three cycles are in flight and codes may take three rounds.
Each learner applies its own estimate to a private *working state*. It never merges, and it serves only certified versions.

1. Every four cycles (an *epoch*), each learner copies its working state as its *candidate*.
2. A drawn proposer floods its candidate as a difference from its version. Three backups follow, seven rounds apart, or 14 rounds later if they have seen an acceptable proposal.
3. A committee of 64, or everybody, signs each proposal that is near its own candidate in weights, variances, exposures and calibration. A majority certifies it.
4. Each learner keeps the highest header, `(height, reduced_height, sequence, ...)`, adds `version - candidate` to its working state, and serves the version from the epoch's round 14.
5. After three uncertified epochs, it returns to its version and defers its rows. A version without an update then ends the pause.
6. A learner that hears a higher header fetches that version from the announcer.

This is not consensus. Two versions of one height can be certified, and the header orders them.

### Absent members

`Quorum` still decides whether a side trains, so stopped, exhausted, silent and unstarted members pause it as they do with the merge, and for up to two epochs longer. If a learner has a quorum but most of
the committee is unreachable, it draws a *reduced* committee and the proposers from the reachable members. Such versions count in `reduced_height`, which the next full update resets.
Each carries an *anchor*, the full certificate that proves its `height`. A learner refuses them while a full committee trains. Otherwise it accepts one with:

| Signers | Needed for |
| --- | --- |
| A majority, and at least two, of the committee among the members that it reaches | Ordinary progress |
| Over a tenth of the roster and at least two, or 56 of the first 192 ranks | A majority that returns after the others have trained |
| Two, if its own version is reduced and it has had a quorum but no version for six epochs | Small islands that trained apart, and cannot verify each other |

If a tenth or fewer trained alone and all others return at once, the others' older model wins. They cannot tell those members from liars.

### The draw

A priority is `SHA-256(alliance id, draw, slot, ticket)`. `meshwell alliance build --draw-seed` derives the tickets of new slots from text that is chosen after the cards are final, so
builds stay reproducible. A slot keeps its ticket when its member leaves or changes keys. Only 4,096 committees exist, and they repeat.

| Rejected | Why |
| --- | --- |
| A hash of the slot alone | Slots follow the sorted ids and the order of joining, so members can choose them. |
| A seed from the roster's fingerprint | The last applicant can try keys, and each new roster replaces the whole committee, so learners with two rosters stall. |
| A seed from the previous version | Its proposer can try the low bits, and a joiner would need the whole chain. |
| Unlimited committees, with a refusal of future epochs | A forger tries 2^39 epochs at 6e-16 each. The refusal would freeze the model after all clocks go back. |

### Bounded work

A learner opens one ballot per proposer and epoch, and verifies each signer once, up to four beyond the majority. Those four let a learner whose roster differs accept the certificate.
Per link and epoch, it tolerates eight invalid signatures or digests, and one refused version, which costs at most 128 signatures. Then it ignores that link's. It does not close the link for
a signature, because an honest neighbor with another roster relays such ones.

### Storage and upgrade

The log stores the certificate and the changed columns, and a checkpoint has the whole version. A learner without a version loads its stored state as before, serves it, and defers its rows.
Members stop the old release at different times, so for the first version the tolerances double with each stalled epoch, and a member signs no state over eight cycles older than its own.

## Invariants

They are argued, not proved. `tests/learning/test_agreement.py` has cases of the second and third, and the simulator's checker covers the first.

- With an intact disk, a learner's served header never falls, and equal digests give equal parameters.
- No reduced version outranks a version that a full committee certified with an update later in the same history, or claims a `height` that no full committee signed.
- Connected learners reach the highest header that they can verify.
- An honest member checked each full version, unless a tenth of the members holds half of a committee: about 3e-12 over all committees.

## Measurements

Gain share of the worst 1%, one run per cell, from `experiments/muted-links/run_cases.py`. Both columns have muted links. Single runs vary by about 0.015.
The patch changed while these ran, and * marks a build that served each version at once.

| Members, rounds, seed | Merge | Certified |
| --- | --- | --- |
| 32, 1,500, seeds 404; 502; 503 | 0.892; 0.863; 0.838 | 0.895*; 0.858*; 0.848* |
| Their kB per round | 11.6; 12.1; 11.4 | 10.7*; 11.1*; 10.6* |
| 32, 1,000, seed 505 | 0.832 | **0.805*** |
| The same with 10% of frames lost | 0.811 | **0.782*** |
| The same with links of 400 ms | 0.414 | 0.793* |
| The same with links of 1 s | Not run | **-0.01, and P5 is broken** |
| 64, 1,000, seed 401 | 0.792 | 0.793 |
| The same with `oscillate:6`; `equivocate-proposals:6` | 0.795; - | 0.773; 0.802 |
| 32, 1,500, seed 404, split in rounds 300 to 1,000: islands; singles | 0.889; not run | 0.883; 0.880 |
| The same, split in rounds 100 to 1,000: halves; islands; singles | 0.880; 0.882; 0.880 | 0.873; **0.764; 0.676** |

- None of 400 random fault seeds failed: 90 from 9300000, 100 from 9400000, 150 from 9500000 and 60 from 9600000, the last 210 with the final design. That cannot show a rate below 1 in 1,000.
- One liar no longer moves the model of a wiped majority, with inverted, erased or perturbed weights.
- With 2 of 4, 3 of 5, 6 of 9 and 50 of 80 members stopped, the others train, and the stopped ones return to their version.
- `experiments/rolling-upgrade/run.py` upgraded five real learners from 0.5.0, one at a time. No row was skipped, and all five served one model with what both releases had learned.

## What failed

- **The first prototype** had a simulated signer, froze with half of the roster absent, and wrote 120 kB per version. Its own failures: wide tolerances let three false proposers of 32 cost 0.034, and narrow ones stalled a heal;
  counting versions without an update as height let a wiped majority win; ordering by epoch froze the model after all clocks went back.
- **Taking a recent certificate as the sign that neighbors train.** Members that restarted together waited for one, which the others could not make without them. Gossip now says whether its sender has a quorum.
- **Serving a version as soon as it is certified.** Members then differ by one version for a few rounds, by up to 0.16 in a young alliance.
- **A split during the cold start** still costs 0.13 to 0.22, although every epoch after the heal is certified. From round 300, the same split costs 0.012 to 0.015. With one round per step (`STEP_ROUND_COUNT=1`) the islands reach 0.871.
  The likely cause is that round 100 has three fewer applied cycles, and the pause discards those in flight, which are the first estimates of most weights. Two other guesses were real defects, but not the cause:
  a constant age share of 0.89 after a heal (0.733; 0.772 with a share from the height), and applying cycles that began in the pause, whose lack of rows cut the total exposure from 10 to 0.25 (0.764 without). `trace_heal.py` shows the latter.
- **Links of 1 s** train nothing, also with six rounds per step and a higher limit on the delay. The checker also found snapshots that went back by 0.002 to 0.011. Neither is traced.

## Clocks

Two liars can move a schedule while most members are absent, because a tally is an unsigned bitmap. A schedule that is behind takes 46 rounds to correct, because a tally may be false. No small fix exists:
only a signature tells a relayed vote from an invented one. This design needs the patch's keys, and **is not built**.

- A vote is a signature over the alliance id and the voter's clock, in units of the ballot's epoch. It is sent only during a ballot, relayed once, and verified within the same budget per link.
- The voters are a fixed sample of 64 among the reachable members, drawn from the tickets without an epoch, because the time is what is disputed.
- A tally counts only verified votes, and a learner moves as soon as one has a majority of them. That removes the wait of two ballot epochs.
- Liars can replay old votes, but only for a past time. So a vote counts for a backward move only if its signer's newest vote is no later, or it comes directly from that neighbor. That rule is the untested part.

## What is left

In this order:

1. **Port the tests.** These modules import deleted code: `tests/core/test_{information,label_changes,undated_states,upgraded_states}.py`, `tests/learning/test_{adoptions,assessment_count,known_issues,missing_answers,plausibility,publication,restarts,served_model,state_exchange,step_holds,untrusted_input}.py`
   and `tests/simulation/test_broken_learners.py`. `tests/gossip/test_{link,wire,reachability}.py` have 13 failures from the frame's new field and `receive_version`. Most other modules have not run. Have someone else check the one changed test,
   `test_only_a_majority_trains_during_a_partition`, which now reads the snapshot, because a paused learner resets its working state.
2. **Fix the three failures above:** links of 1 s and their P5 violation, the split during the cold start, and the lag. Sums arrive two cycles later and are served about four cycles later, which costs most in a young alliance.
   Use one round per step while links are fast, chosen in the certified content; payloads must then name their cycle and step. That alone did not help seed 505 (0.790), so also try shorter epochs.
3. **Run 10,000 random seeds,** five seeds of each heal, a heal where only the minority had traffic, and every attack at 64 and 600 members. `height` counts updates without rows too, so an idle majority outranks a busy minority.
4. **Share the link flows** among the three averagers. Each has its own long flows and limited share, and the status shows only the first. Honest links are muted more often than with the merge: 6 under `oscillate:6`, and on random seed 9400098 a member with nine times its usual rows.
5. **Make `--draw-seed` required** once a roster exceeds 64, and document it. Without it, a slot has no ticket. Earlier releases refuse a file with tickets.
6. **Export and verify.** `GET /v1/snapshot` has `model_id`. The clients, the exported file's certificate, an offline command and the checker's test of equal ids are missing. The parameters follow from the codes, so the export needs those too.
7. **Upgrades.** An alliance whose upgraded majority has no stored model certifies an empty one. An upgraded alliance starts at height 0, so its age share after a heal is too low. Only five members have been upgraded.
8. **Roster changes.** An anchor whose signers have since left or changed keys cannot be verified by a member with a lower height. A neighbor that claims absent members as reachable shrinks a reduced committee to the neighborhood.
9. **Store a version before signing its child,** and scale the proposal interval with latency. Use nine averaging steps at 5,000 members.
10. **Delete** what only the merge used: `Information` except its date, `native/_states.c`, the state parts in `Payload`, `Link.is_answer_pending`, and the working state in checkpoints. Move the frame's `agreement` into `native/_wire.c`, and raise the wire version if 4 has been released.
    Update `docs/algorithm.md`, `architecture.md`, `formats.md`, `dishonest-members.md`, `guarantees.md` and `privacy.md`. Candidates depend only on noised sums, but `agreement` is a new message outside the release.
