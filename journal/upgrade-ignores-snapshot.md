# After an upgrade from 0.3.0, local scores ignored the snapshot

**Found by** an independent tester of upgrades.

**Symptom.** Other members' frauds raised a merchant 146-fold in the snapshot. The upgraded member's default score rose 1.2-fold.

**Cause.** The inherited weights contained the snapshot of the day of the upgrade, and replaced the current one in proportion to
their share. A change at one merchant was too small to make them fade.

**Fix.** They get the snapshot's later change, less at values with many inherited frauds. The part of a change that only moves
the snapshot toward the inherited weight is left out, because the member already knew it. Only a refit applies it. A first version also followed the snapshot between
refits, and a second tester showed that it then counted a known merchant twice, with a score of 0.77 for 0.2.

**Test.** `test_scores_follow_what_only_the_snapshot_has_learned`.
