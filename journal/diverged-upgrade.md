# A snapshot that diverged under 0.2.0 is not served

Found by [a new user's check](new-user-check.md).

**Cause.** Release 0.2.0 scaled its steps by the declared rate, so a large file overshot. The upgrade continues from that snapshot,
and only shared rows repair it.

**Failed attempt: recognize it by its weights.** Three members of 0.2.0 ran for 60 s, at a declared base rate of 0.003 (logit -5.8).
The last column is the mean logit over uniformly drawn values, which needs no rows. Each is one run.

| Rows per member | Declared rate | Mean score | Intercept | Weights | Uniform logit |
| --- | --- | --- | --- | --- | --- |
| 1,000 per second | 1,000 | 0.029 | -5.74 | -0.87 to 1.57 | -5.58 |
| 3,000 at once | 10 | 0.013 | -5.75 | -0.18 to 0.91 | -5.66 |
| 20,000 at once | 10 | 0.865 | -5.17 | -0.69 to 2.53 | -3.94 |

The diverged snapshot scores a typical uniform row at 0.02. It is wrong only because its high weights are at the frequent values,
and 0.2.0 published no frequencies. A threshold between these rows would also discard the right model of an alliance that declared
too low a base rate.

**Why it cannot be discarded.** In run A the snapshot has diverged. In run B the same weights are right, because the values with high weights are
rare. The two differ only in un-noised rows, on which nothing that is published may depend.

| Answer | Result |
| --- | --- |
| Keep the snapshot | Wrong in A, until shared rows repair it. It is the answer that 0.2.0 was already giving. |
| Discard it | Rolls back a right model in B. |
| Refuse until shared rows confirm it | Gives no wrong score, but every member that upgrades from 0.2.0 would have no snapshot for over 26 hours, in which [its rows are fenced](fence-time.md). Models must carry over. Not built. |

**Fix: refuse it on the member's own evidence.** The table's third answer needs no wait, because only what is *published* must not depend on rows.
Release 0.2.0 also stored a filter that trained alone. Its precisions give each value's share of the member's expected frauds, and a mean logit is
linear in those shares. If the snapshot's mean is over log 4 above that filter's, the member's API refuses the snapshot until it is within that bound.
Nothing that peers receive changes. A member with fewer than ten frauds has no such evidence, so `test_diverged_snapshot_of_0_2_0_is_not_served`, which has no rows,
stays an expected failure.

Three real members of 0.2.0 with 3% fraud got one or four files of 20,000 rows. Their snapshots scored 0.44 and 0.999, and were refused. Three alliances
at the declared rate were accepted. Those runs also showed that **the local model had diverged too** (0.40 and 0.99), because its stored blend followed the snapshot.
A member whose snapshot is refused as diverged therefore inherits only the filter that trained alone. In a second pair of runs it scored 0.040 and 0.059.
