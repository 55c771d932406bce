# The information of a state from 0.3.0

Found by an independent tester of upgrades, after [new-user-check.md](new-user-check.md) had seen a mild form.

**Symptom.** A member that upgraded 3,000 rounds after the others kept its frozen model, at a gain share of -0.014
beside 0.776. Three such members pulled two earlier ones from 0.67 to 0.32. A restored 0.3.0 backup behaved alike.

**Cause.** A state without stored information got 10,000, which decayed only from each member's own upgrade.

**Fix.** The constant is now the residual, just above an empty state. By itself that errs the other way: two small
members that upgrade first outrank a model that the majority has trained since. So a state of 0.3.0 also gets a low
estimate from its exposure and age, dated at its last release. A restored one does not, because its ledger may be newer.

Its factor comes from three lockstep members with 17 or 3 fields, after 30, 200 and 1,000 cycles. Their
information per unit of exposure and retained cycle was 0.29 to 0.82 at 300 and 3,000 rows per cycle. At 30 rows it
was 0.14 or more from cycle 200. With 3 rows or none it was mostly 0, but the exposure is then at most 0.04. The factor is 1/8.
It is no strict bound: 30 cycles into an alliance whose true rate was 7 times the declared one, it gave 26 for a true 25.

The tester's three runs then gave 0.833 for all four members, a minimum of 0.636 after 0.631, and 0.682 beside 0.682.

**Test.** `tests/core/test_upgraded_states.py`.

## The low estimate erased the majority's model

Found by another independent tester of upgrades. Two members upgraded first, the others trained on, and then followed one at a time.
From 0.2.0, gain share fell from 0.6 to 0.06. From 0.3.0, a merchant's 115-fold score fell to 1.01.

- **0.3.0.** The pair gathered true gains, and the majority was credited with a fraction of its own. In eight simulated alliances of 2 to 5 members, after 200
  to 2,100 rounds, the information per exposure and cycle was 0.26 to 1.25, with a median of 0.56. The factor is now 1/2. A factor from the planned
  windows had a narrower range in old alliances (0.41 to 0.67), but a wider one in young ones (0.14 to 0.64), and was not used.
- **0.2.0.** All states had the same information, so the pair's two votes won. A state is now [dated](killed-member-of-0.2.0.md), at the medium half-life only. It
  so leads the states that stopped earlier, and still trails any that has learned since its upgrade. An estimate from the declared rates was rejected: an overstated rate
  would let a stale state lead for days.

With the tester's script for 0.2.0, all five members then ended at 0.62. The one for 0.3.0 stopped before the later upgrades in four runs, because 0.3.0 had not learned the merchant.

**Still open.** Two networks train, and only one model survives. In that run, the last two members fell from 0.66 to 0.62. A pair that learns anything after
`unfence` outranks every state of 0.2.0, which is an expected failure in the same test file.

## A restart dated the state again

Found by a third independent tester of upgrades. Two of five members upgraded from 0.3.0, paused for lack of a quorum, and were restarted 140 s later.
When the other three followed, the gain share fell from 0.78 to 0.03 at all five.

**Cause.** The estimate was stored only with a changed snapshot, and a paused member has none. So each start made a new one, dated at the ledger's last
release, which advances during a pause. A restored state had the same fault, once its recovery had ended.

**Fix.** The checkpoint that each start writes has the estimate, or the residual information of a restored state. It has no cost and changes no format.
A process that releases, and ends before any checkpoint is written, still leaves a later date.

**Test.** `test_restart_adds_no_information_to_an_upgraded_state`. Without the fix, a restart raised the information from 3.1 to 23, from 2 to 23 after a restore,
and from 39 to 94 for a state of 0.2.0. With it, a real pair had 249 before its restart and 248 after it.

## An idle period hides what a state of 0.3.0 has learned

With that fix, the tester's script kept the model in one run (0.79 at all five), and lost it at four members in another. Its control, without a restart, lost it too.
The script ends the feeds 8 s before the majority's upgrades. The estimate assumes that the stored exposure held throughout, but an exposure follows the
present traffic. In the traced run it fell from 7.1 to 0.21 within eight cycles, so the third member was credited with 503 and the last two with 16, beside the stale pair's 247.

**Failed attempt: a floor from the weights' variances,** which outlast an idle period (`experiments/upgraded-information`). It is the root of the retained cycles times
the precision that the weights have gained. On three members of 0.3.0 under traffic, with 100 to 4,000 skewed rows per cycle, it was 0.8 to 1.5 times the present estimate with the default features.
With three small fields it was 0.6 to 3.2 times, and up to 4.8 times at 30 rows. With uniform values at 300 rows or fewer it was 0. It hardly changed in 100 idle rounds.

In one run of the tester's script, the idle members got 635 beside the pair's 280, and all five kept the model. But the floor credited a state with 3.3 times its
true information in `test_estimate_is_near_the_information_that_a_state_gathered`, by which a stale pair could lead an active majority. The expected failure for the idle majority
still failed. Applying the floor only where it far exceeds the present estimate was not tried.

## Open, each with a test that is expected to fail

- **The first member to upgrade skips its due rows.** It has no agreed time until a second follows. No fix was tried.
- **A majority that upgrades from 0.3.0 while idle** loses its model to members that upgraded under traffic, as above.
- **[A diverged 0.2.0 snapshot survives.](diverged-upgrade.md)**
- **A row that 0.2.0 shared before its own time can be shared again**, if it is resent after the upgrade (the same
  tester). 0.2.0 stored neither ids nor times. Fencing the first 26 hours would cover date-only exports, at the cost of
  every row of that period. That was not built.
- **A restored copy that is superseded never scores** (a tester of the core). It leaves the network before it adopts a
  model, and knows that its own is old. No fix was tried.
