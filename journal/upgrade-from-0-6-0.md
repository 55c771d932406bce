# Four regressions at the upgrade from 0.6.0

**Found by** an independent tester, in the fixes for forks, withheld fields and replaced member files.

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| With mixed releases, an appended field's logit gap fell from 2.25 to 0.11 at all six members. | A peer without field digests counted as having no appended field. Upgraded members dropped its weights, then voted with zeros. | Without digests, all fields are mixed. A new peer without appended fields sends no such index. | Forks that append different fields still mix with a 0.6.0 neighbor. |
| A neighbor named 3 of 12 secret values of a column that was declared local in the stop for the upgrade. | Sums of 0.6.0 counted as depending only on retired fields. | They depend on every stored field: 0.6.0 did not store its policy with them. | A member that withholds any field, also by default, discards its open sums once. |
| After an image from before the upgrade returned, a member with a lowered cap shared 13,500 rows. | Only summaries of format 2 were read, and only those were written. | Both are read. Format 2 is written only if a column is declared local. | Up to two HMACs per key and hello |
| From the code: copies on different releases could miss each other in a key rotation. | `second_tag` began to cover the new `uptime_s`. | It covers the fields of 0.6.0 again, and `uptime_tag` covers the uptime. | That tag has only 5 bytes, because 0.6.0 accepts claims of up to 128. A neighbor that damages that tag makes wall clocks decide the order. |

A new wire version was the alternative. It splits the alliance during the upgrade, and the minority loses its updates.

**Not fixed.** An image that brings back 0.6.0 cannot read a summary with local columns. A 0.6.0 neighbor holds 96 bytes, and 0.6.0 needs all of them for format 1.
Sending both formats would need a second kind of frame. `test_image_with_release_0_6_0_can_read_a_summary` has a strict xfail.

**Tests.** `test_peers_that_send_no_digests_mix_their_appended_fields`, `test_sums_of_release_0_6_0_may_depend_on_every_field`,
`test_summary_of_release_0_6_0_is_read` and `test_second_tag_has_the_format_of_release_0_6_0`.
