# Group alarms

## The problem

Card testing floods a quiet merchant, whose window is the longest: 900 rounds in the benchmark, and days
with late labels in production. Until it closes, the alliance sees nothing. After it closes, it often saw
little: members weight a window by the frauds that they expect, so the averaged variance of a quiet one was
far below the floor that guards against false variances, and a sum of 5 deviations read as 0.3.

## Method

`experiments/group-alarms/harness.py` runs the product's filter and alarms on one shared state, with each of
600 members' own sums and the limits that they apply to themselves. Figures are gain shares from round 2,500.
*Card testing* is the mean of seeds 3 to 5. *Local* is seed 6 with half of the floods at new merchants, and 60%
at two to seven members. Runs with other noise differ by about 0.005 on card testing, 0.002 on standard and 0.03
on `uneven`, so many differences below are only indications.

## Result

Means of two noise seeds, at commit c6779c5:

| | Card testing | Local | Reports after 20 s, seed 3 | Standard, seeds 3; 4 | `uneven`, seeds 3; 4 | Windows per cycle |
| --- | --- | --- | --- | --- | --- | --- |
| Without alarms or the floor on weights | 0.897 | 0.772 | 0.853 | 0.962; 0.931 | 0.740; 0.647 | 339 |
| With both | 0.914 | 0.867 | 0.866 | 0.962; 0.940 | 0.693; 0.672 | 350 |

`uneven` seed 3 gave 0.686 to 0.730 with alarms, and 0.676 to 0.744 without, in five runs each of this and an
earlier build. A loss of 0.02 there cannot be excluded: nearly all of its rows pay the groups' share.

With the product's averaging and all its limits (`NETWORK=1`), one run each, 600 members reach 0.922 and 0.904 on
card testing seeds 3 and 4, and 0.960 on standard seed 3. Local falls to 0.789, so the limits take back most of the gain
on floods at a few members. Which limit does so was not separated.

| 64 members, seed 3, the product's averaging | Card testing | Standard | Windows per cycle |
| --- | --- | --- | --- |
| Without alarms or the floor on weights | 0.854 | 0.899 | 287 |
| With both | 0.865 | 0.910 | 299 |
| One member sends `false-alarms` | 0.862 | 0.911 | 398 |
| One member sends `no-alarms`, which hides them all | 0.856 | 0.914 | 287 |

## Options

One run each, on an earlier build in which every field of over 64 values had groups, each with the whole share,
and every window had the floor on weights.

| Groups' share; floor on weights; other changes | Card testing | Local | Standard, seed 3 |
| --- | --- | --- | --- |
| None; none | 0.895 | 0.760 | 0.964 |
| 0.05; none | 0.906 | 0.881 | 0.962 |
| 0.05; 0.1 | 0.909 | 0.875 | 0.959 |
| 0.15; 0.1 | 0.912 | 0.889 | 0.963 |
| 0.3; 0.1 | 0.918 | 0.887 | 0.960 |
| 0.6; 0.1 | 0.903 | 0.883 | 0.958 |
| 0.3; none | 0.900 | 0.828 | 0.962 |
| 0.3; 0.2 | 0.914 | 0.887 | 0.960 |
| 0.3; 0.1; also windows half as long are grouped | 0.903 | 0.881 | 0.960 |
| 0.3; 0.1; groups' windows twice as long | 0.915 | 0.861 | 0.960 |
| 0.3; 0.1; alarms from a level of 1.5 | 0.912 | 0.887 | 0.959 |

The share is 0.1, because in a small alliance nearly every merchant is grouped. With 8 members and a wrong base
rate, 0.2 lowered round 300 from 0.136 to 0.114 of the true model's gain (five seeds). A share that falls
with the part of the rows that is grouped would have both gains. It was not built.

With the floor on all windows, 8 members with a 200 s delay fell to -0.026 in round 400, against 0.004. It now applies
to long windows, weights above 1 and the intercept. That gave -0.009 to 0.002 on three seeds.

## Agreement and dishonest members

Every member has slightly different sums, so separate cumulative sums would drift apart. Each member adds its
own level to its score before the averaging, which makes the levels equal again, and gives them to a joiner. A
group near the threshold is relayed, like a window that is nearly due. Levels travel beside the probes in 30
bytes per frame, with no indexes.

A limit on one member's value cannot stop false alarms in a small alliance, and a tight one would cut off floods at
a few members. So each batch of 30 groups raises one alarm at most, which bounds both the windows lost and the bytes.

Other noise exposed an older weakness. A false score raised a weight, hence its expected amplitude, hence the
liar's next limit: 6 to 7 logits in one of nine seeds, with 12 members. Lower limits on scores did not help. The
floor on a variance now rises when the curvature is far below its expected value: at most 2.4 logits in nine seeds.

## Holds

An alarm cannot close a held window, so a grouped window's hold ends at its group's next boundary. A hold cannot be
extended before it passes. A restart therefore loses the long windows of the groups whose boundary it spans: with
the defaults, all of them after 24 minutes, or 6 hours with late labels. Splitting each sum into an old part with
a long hold and a recent part that alarms release would avoid that, but the plan would need both parts' sums.

## Wrong guesses

- **That repeated alarms waste a small flood's evidence.** They do split it into sums of 2 to 3 deviations, and two of
  eight such floods stayed unlearned for 50 s. But closing only windows older than 12 cycles gave 0.912 against 0.914,
  and raising an alarmed window's probability of a campaign by 0.005 gave 0.913.
- **That large floods are the remaining loss.** They are learned in about 20 s. Most of it is floods of about 10 frauds per
  second, which add less than the drift to a level, and weights that stay near 3 when the truth is 6.
