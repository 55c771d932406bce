# What a round costs without rows

## Problem

A learner without rows took half the CPU time of a loaded one. The aim was half of what release 0.5.0 takes, and 0.4 for a member with 2 rows/s.
**Both are missed.** The kept changes save 12%, which is about what muted links and campaign plans had added since that release. A [period of two cycles](#a-period-of-two-cycles-not-kept) saves
another quarter, but fails tests.

## Method

Variants ran at the same time on four cores of a shared Intel virtual machine, with 16 to 30 real learners each, for 112 to 200 rounds of a young alliance. Noise was scaled
to close as many windows as 1,000 members. A signal handler sampled the Python stack. Variants with the same protocol shared one alliance, and then differ by 1% through chance.
Separate alliances close different numbers of windows, and differ by up to 10%.

## Kept

Microseconds per round. Two pairs of whole processes had 1,739 and 1,610 for the first five rows, and 1,607 and 1,529 for the last four. Each row is its own stage in a profile.
In lockstep, 16 members published the same weights as before for 30 cycles, within 0.0001.

| Change | Before | After |
| --- | --- | --- |
| Links' correlations in a kernel. `np.median` and `np.pad` alone had taken 53. | 97 | 19 |
| The agreement on closings keeps sets, so most rounds call no NumPy function | 48 | 30 |
| Campaigns are planned in the plan's kernel | 54 | 41 |
| One pass finds both the due and the marginal windows, 64 at a time | 20 | 15 |
| The common errors' kernel also bounds the volume | 13 | 6 |
| The mean logit in a kernel; only young alliances and late labels need it | 35 | 9 |
| The served model compares first, and computes only on changed weights | 49 | 28 |
| It keeps its information, and does not decode it twice | 34 | 20 |
| Neighbors' votes on one weight share a cache line | 22 | 9 |
| A link's frame touches fewer objects | 36 | 25 |

Beside 0.5.0, in separate alliances, four runs had 1.00 to 1.09 of its time without rows, and 1.02 to 1.12 with 1,500 rows/s. Two had 1.11 and 1.21 with 2 rows/s.

## Why tuning ends there

After a sleep of 200 ms, a dependent load takes 80 to 220 ns here, against 6 to 45. With no jitter and one core, so that 18 learners ran back to back on warm code, a round was only 11% cheaper.
So most misses are for each process's own objects, and the cost follows the number of lines that a round executes. A NumPy call of a cycle's stage takes about 4 µs.

| What remains of about 1,650 µs, under the sampler | µs |
| --- | --- |
| System calls and TLS of six frames each way | 290 |
| Decoding, accepting and creating frames | 200 |
| The seven steps of an averaging | 80 |
| Once per cycle: closing, noise, update, vote, merge, plan and snapshot | 600 |
| Clock, overlay, ledger and the rest of the core | 190 |
| The wake-up and the driver | 110 |
| Writes of the snapshot and the ledger, and the poll of the settings | 160 |

| Tried and dropped | Ratio |
| --- | --- |
| `__slots__` for the two classes whose attribute loads CPython 3.11 does not specialize | 1.00 |
| Merge, snapshot and count in one wake-up; also the update and the background work in shared ones | 0.99; 0.98 |
| Four neighbors, in a separate alliance; accuracy not measured | 0.94 |
| The heap on huge pages, for 14 MB | 0.97 |
| Higher `malloc` thresholds; no AVX-512 in NumPy and glibc (both with rows) | 1.00; 1.02 |
| Codes decoded by a vector `sinh` instead of a table: a warm mixing step | 1.5 |
| Reading only the pending bytes of TLS. It was kept, since it allocates less. | Not resolved |

The wrong guess was that the passes over 20,000 parameters dominate. All of them together take about 130 µs.

## Terms of the rule

`experiments/idle-round/ablate_terms.py` runs variants on the same rows and the same noise, which resolves what [separate runs](constant-ablation.md) could not. Figures are mean changes in the share of the true model's
gain, in rounds 2,500 to 3,000, and in parentheses in round 273. Seeds are from 211 to 217.

| Without | Standard, 4 seeds | Card testing, 3 | 32 noisy members, 3 | Family, 6 |
| --- | --- | --- | --- | --- |
| The variance of refused steps | -0.0005 (-0.006) | -0.0033 (-0.006) | -0.0003 (-0.011) | +0.0021 |
| The estimates of the fields' priors | -0.0007 | -0.0018 | -0.0038 | -0.0032 |
| A plan in every second cycle | -0.0004 (-0.012) | 0.0000 (-0.010) | -0.0010 | +0.0006 (-0.015) |
| `MAX_VARIANCE_GROWTH` | 0.0000 | +0.0004 | +0.0001 | 0.0000 |
| The surplus of volume; its lack | -0.0001; 0.0000 | 0.0000; +0.0001 | +0.0001; +0.0001 | 0.0000; 0.0000 |

None was removed. The last two rows do nothing here, but they are for surprising sums and for sudden changes of volume, and these streams have no attacker, partition or backlog. Together they take about 10 µs.

## A period of two cycles (not kept)

Work that is done once per cycle is about half of a round, so the cycle's length is the one large lever. Gain shares are from `meshwell simulate --members 64 --epsilon 14`, one run each, of prototypes without slow links or migration.

| Design | Seed 201 | Seed 202 | Peak disagreement |
| --- | --- | --- | --- |
| Seven rounds; one cycle's update overlaps the next one's averaging | 0.9748 | 0.9637 | 0.039, 0.039 |
| The same with 14 rounds and 14 steps | 0.9720 | 0.9604 | 0.003, 0.004 |
| 11 rounds without overlap: seven steps, the update, and then rows at the updated model | 0.9770 | 0.9651 | 0.017, 0.023 |
| 14 rounds without overlap | 0.9748 | 0.9629 | 0.018, 0.006 |

A longer cycle changes the stored exposures and cycle numbers, and the interval of admissions in the privacy proof. `experiments/idle-round/period.patch` avoids all of that. The cycle stays the unit of
time and of admission. Windows close and are averaged in even cycles, and odd ones update, vote, merge, plan and publish. In one run, it took **0.76** of the same tree's time without rows, and **0.88** with them: 0.83 and 0.90
of 0.5.0's. In the simulation above it has 0.9743 and 0.9610, which is below the prototypes. Half of its rows are summed before the update, which may be the cause.

The main job ran with an early build of the patch, on four hosts of 8 cores, once per seed. No promise broke.

| Seeds 70, 71, 72 | With the period | Without, at `2816430a` |
| --- | --- | --- |
| Gain share | 0.9302, 0.9640, 0.9396 | 0.9357, 0.9592, 0.9412 |
| Peak disagreement | 0.21, 0.18, 0.13 | 0.32, 0.23, 0.10 |
| CPU per round, ms; the second column had other hosts and an older path for rows | 3.83, 3.94, 4.12 | 4.38, 4.37, 4.26 |

The patch adapts the tests that count closings, batches or updates per cycle. It ran against `tests/learning` without the test of undone steps on many seeds, 88% of `tests/core`, and 89% of the formats, attacks, accuracy, heals, floods,
minorities and false states. These still fail:

| Test | Cause |
| --- | --- |
| `test_campaign_at_a_popular_parameter_is_learned_within_three_cycles`, 3 of 5 | It needs two limited steps, and three cycles may have one. The test has no averaging delay. In the simulator, a large campaign was learned as fast. |
| `test_pulses_harm_neither_the_weights_nor_the_level`, 2 of 11 | A real loss where a day has 48 to 192 cycles. With a pulse of an hour at 48, the level's error is 0.24 to 0.40 against 0.09 to 0.16. Doubling `INTERCEPT_MAX_STEP` gives 0.23 to 0.30. The measured surplus also doubles, which is not traced. |
| `test_ended_campaign_lowers_its_own_weight_and_not_the_other_scores`, 1 of 3 | Probably chance: with and without the patch, four of six seeds reach the required weight. |
| `test_attack_succeeds_without_the_limits_and_mutes` | The unlimited attack reaches 2.8 instead of 3, probably because it has half as many updates. |

The second cycle's rounds carry no codes. They could give each step of the averaging two rounds on [slow links](link-latency.md).
