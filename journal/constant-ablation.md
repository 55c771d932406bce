# Which terms of the rule matter

The aim was to halve the rule's constants, keeping a term only if a scenario loses 0.003 without it. None was removed, so that is missed.

## Method

`experiments/group-alarms/harness.py` with exact sums, and noise seeded by cycle and parameter, at a06f38d with the
[intercept's median](early-floor.md). Gain shares are from round 1,800, one run each. Seeds are 3, and 4 for card testing with 200
members. The family has 24 members. Each row sets one constant to the value that disables its term.

| Change | Standard | Card testing | Uneven | 32 members | The same at epsilon 1 | The same with a 20 s delay | Family 105 | Family 107 | Standard, round 273 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 0.960 | 0.893 | 0.688 | 0.918 | 0.785 | 0.886 | 0.334 | 0.724 | 0.822 |
| None, other noise | 0.963 | 0.875 | 0.693 | 0.910 | 0.794 | 0.884 | 0.341 | 0.682 | 0.823 |
| `MAX_VARIANCE_GROWTH=1e6` | 0.960 | 0.893 | 0.688 | 0.918 | 0.785 | 0.886 | 0.334 | 0.724 | 0.822 |
| `MIN_OBSERVATION_VARIANCE=0` | 0.958 | 0.893 | 0.688 | 0.917 | 0.782 | 0.886 | 0.335 | 0.725 | 0.824 |
| `RELIABILITY=1e12` | 0.959 | 0.892 | 0.701 | 0.916 | 0.777 | 0.881 | 0.412 | 0.722 | 0.821 |
| `INTERCEPT_ALLOCATION_SHARE=0` | 0.961 | 0.893 | 0.688 | 0.918 | 0.784 | 0.886 | 0.334 | 0.724 | 0.822 |
| `CURVATURE_CLIP_PER_SNR=0` | 0.959 | 0.896 | 0.685 | 0.917 | 0.795 | 0.888 | 0.343 | 0.723 | 0.821 |
| `YOUNG_COUPLING=0` | 0.959 | 0.895 | 0.686 | 0.917 | 0.791 | 0.882 | 0.349 | 0.732 | 0.756 |
| `REFUSED_STEP_VARIANCE=0` | 0.960 | 0.892 | 0.685 | 0.918 | 0.784 | 0.886 | 0.334 | 0.717 | 0.822 |
| `EXPOSURE_SMOOTHING=1` | 0.960 | 0.893 | 0.700 | 0.922 | 0.778 | 0.886 | 0.350 | 0.723 | 0.824 |
| `MATURE_EXPOSURE_MARGIN=0` | 0.960 | 0.893 | 0.688 | 0.918 | 0.785 | 0.885 | 0.334 | 0.724 | 0.822 |
| `WEIGHT_DECAY=0` | 0.960 | 0.893 | 0.689 | 0.919 | 0.786 | 0.884 | 0.333 | 0.722 | 0.823 |
| `ALLOCATION_EXPONENT=1` | 0.960 | 0.894 | 0.693 | 0.919 | 0.802 | 0.887 | 0.350 | 0.700 | 0.820 |
| `COUNT_SHRINKAGE=0` | 0.959 | 0.896 | 0.683 | 0.919 | 0.785 | 0.884 | 0.330 | 0.725 | 0.823 |
| `COUNT_RETENTION=0` | 0.959 | 0.892 | 0.690 | 0.918 | 0.798 | 0.887 | 0.342 | 0.702 | 0.822 |
| `MAX_CAMPAIGN_SHARE=1` | 0.960 | 0.893 | 0.687 | 0.917 | 0.783 | 0.886 | 0.335 | 0.698 | 0.822 |
| `INTERCEPT_JUMP_RATE=0` | 0.960 | 0.894 | 0.692 | 0.918 | 0.784 | 0.887 | 0.302 | 0.699 | 0.820 |
| `COMMON_ERROR_FACTOR=0` | 0.959 | 0.895 | 0.683 | 0.919 | 0.787 | 0.886 | 0.317 | 0.725 | 0.823 |
| `MAX_STEP_DEVIATIONS=0` | 0.793 | 0.689 | 0.458 | 0.695 | 0.577 | 0.670 | 0.110 | 0.375 | 0.577 |
| `CAMPAIGN_END_RATE=0` | 0.957 | 0.887 | 0.689 | 0.912 | 0.780 | 0.882 | 0.332 | 0.717 | 0.822 |
| `HYPERPRIOR_WEIGHT_COUNT=1e9` | 0.960 | 0.893 | 0.687 | 0.916 | 0.784 | 0.885 | 0.329 | 0.723 | 0.822 |
| `INTERCEPT_ALLOCATION_PER_VARIANCE=0` | 0.960 | 0.895 | 0.680 | 0.918 | 0.800 | 0.885 | 0.272 | 0.725 | 0.821 |

Other noise moves card testing and the family by 0.02 to 0.04, so one run cannot show a loss of 0.003 there.

## Three terms together (not kept)

`experiments/field-priors/fewer-terms.patch` fails two tests: a small alliance with late labels publishes no progress in
`test_rollback.py`, and the recovery from a wrong `base_rate` reaches 0.22 against 0.30. It removes
`MAX_VARIANCE_GROWTH`, `CURVATURE_CLIP_PER_SNR` and `ALLOCATION_EXPONENT`. Means of three noise seeds, in which
`MATURE_EXPOSURE_MARGIN` was also 0.

| | Standard | At epsilon 1 | Card testing | Uneven | 32 members | At epsilon 1 | A 20 s delay | Family 105 | Family 107 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| With | 0.961 | 0.913 | 0.879 | 0.686 | 0.914 | 0.785 | 0.884 | 0.255 | 0.697 |
| Without | 0.961 | 0.911 | 0.880 | 0.688 | 0.914 | 0.793 | 0.882 | 0.263 | 0.694 |

## Left

`WEIGHT_DECAY` and `INTERCEPT_ALLOCATION_SHARE` lose nothing here, but they act over many time scales, and these runs last
one. The members' count estimate, the exposure's smoothing and `MAX_CAMPAIGN_SHARE` are the next candidates.

## The limits on a variance

`MAX_VARIANCE_GROWTH` changed no figure of the first table, but it does act in the family. These are seeds 7000 to 7079 of `experiments/common-errors/surrogate.py`. Pairs are prompt labels; reports after 20 s.

| | Runs below the floor | Median final gain share |
| --- | --- | --- |
| Unchanged | 16; 21 | 0.442; 0.293 |
| Without `MAX_VARIANCE_GROWTH` | 16; 21 | 0.429; 0.293 |
| And with a refused step's whole square, instead of `REFUSED_STEP_VARIANCE` | 16; 23 | 0.398; 0.292 |

Both stay. The first also bounds what one false sum does to a variance, which these runs do not measure.
