# A young alliance's windows could stay open for minutes

Three new members with one strong effect reached a gain share of 0.03 to 0.12 after 110 s, against 0.41 to 0.53 under 0.5.0. Bisection
named the commit that declared the default specification's codes. That commit only moved the parameter's index.

## Cause

A window of length `n` closes when `n` divides the cycle plus the parameter's index. In a young alliance, the coupling was 0.5 over the age, so each length
was planned for only a third of itself, and then doubled. Whether a parameter closed any window in its first 100 cycles depended on its index, and on the cycle of the
first rows. Until its first window closes, a parameter also keeps its initial exposure, here a tenth of the true one, so nothing else shortened the window.

Three members in lockstep, on the same rows. Each cell is the gain share 62 cycles after the first rows, on three noise seeds.

| Idle cycles | 0 | 16 | 22 | 32 | 50 |
| --- | --- | --- | --- | --- | --- |
| The specification of 0.5.0 | 0.47 to 0.54 | 0.53 to 0.54 | 0.51 to 0.52 | 0.50 to 0.57 | 0.50 to 0.57 |
| The present one | 0.56 to 0.58 | 0.53 to 0.55 | **0.06 to 0.09** | 0.51 to 0.56 | 0.49 to 0.54 |

## Options

From a coupling of 1.5 over the age, each length is planned for a whole window, so every parameter closes one per doubling of the age.

| Coupling | Lowest of 22 idle periods from 0 to 63 cycles | Cost |
| --- | --- | --- |
| 0.5 over the age | 0.05 | |
| 1.5 for all fields | 0.49 | 30% more windows in a run of 3,000 rounds |
| The same, from a length of 16 | 0.47 | 19% more. Windows are too short for groups until cycle 71, so early floods were missed (19 of 80 learned, where 50 are required). |
| 1.5 for the fields without groups | 0.49 | With reports in hourly pulses, the weights' error rose from 0.21 to 0.28 (ten seeds). |
| **That, unless labels are late** | 0.49 | |

Real processes then reached 0.51 in one run. A popular value of a grouped field can still wait for up to 128 cycles, unless it raises an alarm. After an idle start, the age rises up to three times as fast as the clock, so a length
can still be skipped, but not the first. The test is `test_every_parameter_without_alarms_closes_a_window_soon_after_the_first_rows`.

The shorter windows exposed a second fault: while no rows arrive, the total exposure is that of noise, and a window of up to 64 times the intercept's length mistook it for rows. The threshold for known rows is now 16 deviations instead of 5 while the alliance is idle. One threshold of 6.5 for both was too low, and 8 failed a test of report pulses, whose limit is missed on one to four of eight seeds at any of those values.
A first fix measured no relative exposure while the intercept showed no rows. But neighbors limit a busy member's sums until they look idle, and a backlog's gain share fell from 0.30 to 0.11 (one seed).

A clean stop loses the windows that fall due during the restart. With lengths of 16 cycles, those had 27% of the open rows. A stop now holds each long window for at least four cycles.

## Wrong guess

That the larger fields of the declared codes had narrower priors or lower initial exposures. They do, but both specifications learn alike at most start times.
