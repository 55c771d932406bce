# A recorded history against the promises, for 0.5.0

An independent tester recorded clients' requests under load and faults, and checked them with a checker of their own. The faults included kills, pauses, cuts, slow links,
disk errors, malformed frames, restores, images, wrong clocks, changed caps and rolling upgrades from all three releases.

**At 79efb7e,** 12 histories with 505 faults and 249,605 batch requests lost no acknowledged row and released no round twice. They led to four bugs, which have their own entries.
An old snapshot was served after 3 of 37 rollbacks. The tester relaxed seven of the checker's own conditions after tracing their reports; five of those contradicted the manual.
Without a fault, two young local models lost gain share at a refit, one from 0.83 to 0.44 for 12 s. That is not traced.

**At bea400f,** whose source differs from the release's in one condition of the local model, ten of the eleven scenarios had no violation. In the other, five of seven members were
paused for 27 s, and one's links then stalled for 4 s. Its schedule was behind by the pause for 5 s, in the state `joining`, where the checker allows 3 s. The manual allows a ballot 25 s.

The checker covers neither the distribution of the noise nor the bound on the loss after a heal, which need paired runs.
