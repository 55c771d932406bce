# Honest neighbors were reported as limited

Found when [longer intercept windows](intercept-evidence.md) failed an attack test. The test had passed only on its own seed: honest
links were reported on 5 of 8 others under the `underconfident` attack. With the longer windows, one of seven seeds reported them
without any attacker.

A link's `limited_share` counts what was refused in units of what was left. In a cycle of one or two windows, a limit can leave a
difference of exactly 0. One such step then counted as a million, and the link was reported for about 400 rounds. The unit is now at least
the energy that any link may have. What is admitted does not change.

On seeds 0 to 6, the highest share of an honest link fell from 1.0 to 0.14, and all of the attacker's links still have 1.0.
The test is `test_no_honest_link_is_reported_in_cycles_of_few_windows`.
