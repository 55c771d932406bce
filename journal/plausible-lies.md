# Two lies that look like honest data

**Both are open.** The project's own attack runs found them.

## One liar replaces the model of a wiped majority

With four of six members wiped, one member offers negated weights with a false lead. The lowest honest gain share is -1.2.

To a wiped learner, two runs look the same. In one, a neighbor holds the best model and another an older one. In the other, the first
neighbor lies, and the second holds the best model. The learner may not test either on its rows, because what it publishes must depend on
rows only through noised values. Following neither would roll back the model of an honest sole survivor.

That argument covers the adoption, but not the time after it. The next cycles' noised sums do refute a false state, so a learner could
answer 503 until they have confirmed a state from a single source. This was not built. The test is
`test_one_liar_does_not_replace_the_model_of_a_wiped_majority`.

**A failed attempt.** With `experiments/plausible-lies/conflicting-leads.patch`, a recovering learner adopts neither of two opposed leads, and a running one
checks the weights of a lead that several neighbors share. The member that kept its disk then ends at a gain share of 0.33 instead of -0.15. The wiped ones still reach -1.2:
one has the liar as its only trained neighbor, adopts from it, and then confirms the lie to the others. The alliance ends split, so the patch was not kept.
A fix must also keep a learner from relaying a state that its sums have not confirmed.

## One member moves a rare weight

Among 12 members, `false-campaign` moved five targets by 0.00, 0.39, 0.78, 0.80 and 0.80. The old test used only the second.

In the traces, the limits leave the attacker an excess of about 0.6 at a large false curvature. That is what an honest member sends if it
alone has a merchant's rows, and the merchant has twice the usual fraud rate. The curvature raises the exposure, so the windows shorten, and
a dozen small steps add up. A bound of 0.5 for this attacker would also keep the alliance from learning that merchant.
The test is `test_one_member_barely_moves_any_rare_weight`. The cost of a false declaration was not measured again.

**With [muted links](muted-links.md) the test passes,** because that attacker asks for more than its limits and is muted: on seed 1, six targets moved by at most 0.20.
The argument above still holds for `quiet-campaign`, which stays within them. It was not muted, and moved three of eight targets by 0.41 to 0.47, also with twice its values.

**Two attempts met the bound, but cost honest members.** Both are in `experiments/floor-limits/switches.patch`.

| Attempt | Largest shift of 13 targets | Cost without an attacker |
| --- | --- | --- |
| None | 0.82 | |
| A window shows at most 1.5 times a large field's expected exposure | 0.20 | On exact sums, the lowest gain of 32 members in round 300 fell from 0.34 to 0.30. Runs that learn under five of eight floods rose from 3 to 11 of 98. |
| A long flow of 3 deviations instead of 7 | 0.34 | `meshwell simulate --members 32` fell from 0.885 to 0.853. |

## Six attackers of 64

Fixed by [muted links](muted-links.md), which has the cause.
