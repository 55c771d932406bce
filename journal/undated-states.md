# A state of 0.3.0 outranked newer ones

**Found by** an independent tester of the operator's tools.

**Symptoms.** A member that upgraded 3,000 rounds after the others stayed at a gain share of -0.01, against 0.78.
Three late members pulled two early ones from 0.67 to 0.32. A restored backup of 0.3.0 served its old model and
called the rollback resolved. With a smaller gap, votes were refused for 34 s.

**Cause.** 0.3.0 stored no information, so its states got 10,000 at their first start. That decayed from each
member's own upgrade, so the latest upgrade had the most.

**Fix.** Such a state gets the residual information, which never decays. It beats an empty state, ties with other
states of 0.3.0, and loses to any that has learned since. A common date for the 10,000 would not work, because
the decay over one gap is capped and continuous decay is not. On real processes, the three cases now end at 0.759
for all four members, at least 0.692 after 0.674, and 0.704 like the neighbors (one run each).

**Cost.** Members that upgrade late give up what their network learned since the first upgrade. New members that
train from nothing before any old member has upgraded would outrank the old model, so old members upgrade first.

That cost proved too high, and [an estimate](upgraded-information.md) now raises the residual.

**Test.** `tests/core/test_undated_states.py`.
