# Where the main job's gain share goes

**The aim of 0.955 is missed, and nothing on this page is in the product.** Constants give at most 0.003. Releasing each row over several windows gives
about 0.009, but changes the mechanism and its proof.

## Method

`experiments/retained-sums/surrogate.py` runs the product's filter, alarms and own limits for 600 members, on exact sums of the benchmark's rows with the legitimate ones thinned.
Figures are gain shares over rounds 1,800 to 3,000, one run each. Other noise moves one by about 0.001. Seeds 203 to 208 were used for tuning, so none is a reporting figure.

| Standard seed | 0 | 203 | 204 | 206 | 208 | Card testing: 205 | 207 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Surrogate | 0.948 | 0.952 | 0.928 | 0.935 | 0.931 | 0.914 | 0.935 |

Real processes had 0.945 on seed 0. With 32 members on seed 210, the simulator had 0.911 and the surrogate 0.909. Seed 0 is easier than most: the other four average 0.937.

## The loss, by the merchant of a row

Means of standard seeds 0, 203, 204 and 206, against the pooled model. A campaign that neither model has found counts under its merchant's share.

| Share of all rows | Over 0.2% | 0.03% | 0.01% | 0.004% | Less | A weight over 1.9 |
| --- | --- | --- | --- | --- | --- | --- |
| Loss | 0.003 | 0.008 | 0.008 | 0.012 | 0.021 | 0.008 |

Two thirds are at merchants too quiet for their windows' noise. The members' own limits cost 0.002. Longer windows would raise the information in proportion, but miss campaigns for longer.

## Constants

128 runs changed 44 constants at once, in opposite pairs from a Hadamard matrix, most by a factor of 1.6. No constant moved the gain share by over 0.002, with a standard error of 0.0005.

| Change | Standard | Card testing | Why it is not kept |
| --- | --- | --- | --- |
| Longer windows for `mcc` and the crosses, more norm for small fields, less drift | +0.003 | +0.001 | Tuned to this workload's fields |
| A coupling of at most 1.2 in ungrouped fields, without `ALLOCATION_EXPONENT`, `CURVATURE_CLIP_PER_SNR`, `MAX_VARIANCE_GROWTH` and `REFUSED_STEP_VARIANCE` | +0.003 | -0.002 | Not tested with late labels or attackers. It is the next deletion to try. |
| Also without `RELIABILITY` and `MIN_RELIABILITY`, and with shorter campaign windows | +0.002 | -0.003 | |
| A member gives more norm to the merchants at which its own noised count is high (`BOOST=0.4:0.35:3`) | +0.004 | 0.000 | 32 members lost 0.012, and `uneven` 0.009. |
| Wider own limits | +0.001 | +0.001 | [They lose with the product's averaging](cold-start.md). |
| A higher variance after a jump, a wider prior for campaigns, or earlier alarms | 0.000 | +0.002 | |

## Retained sums

Independent noise per window is the worst choice for a filter that needs long sums: its variance grows with the number of windows. Instead, a closing window can release
`sqrt(1 - r²)` times its sum, and keep `r` times it. A row's squared norms over all releases still add up to 1. A lasting error then has `(1 + r) / (1 - r)` times the information, and
a new campaign `1 - r²` times as much in its first window. The filter was left as it is, and treats each release as one observation of a longer window.

| Seeds | 203 | 204 | 206 | Card testing 205 | Windows per cycle |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 0.952 | 0.928 | 0.935 | 0.914 | 400 |
| `r` = 0.5 | 0.955 | 0.936 | 0.944 | 0.912 | 394 |
| And 1.5 times the merchants' couplings | 0.957 | 0.939 | 0.946 | 0.915 | 537 |
| And `BOOST`, with longer windows for the crosses | 0.958 | 0.942 | 0.949 | 0.912 | 543 |
| `r` = 0.7, with 1.5 times the couplings | 0.951 | 0.934 | 0.943 | 0.908 | 534 |

```bash
python surrogate.py STREAMS/* -- PATCH=field_factors,RETENTION=0.5,MAX_RETAINED_STEP=9,MC=1.5,MS=1.5,MINC=5,CAMPAIGN_COUPLING=45,MAX_GROUPED_COUPLING=13,MAX_CLOSING_COUNT=700
```

On seed 0, that command gives 0.955 against 0.947.

It needs a new proof, because the present one has a row in one release per parameter, and a stored window's hold must cover what remains of it. The audits must also look for a canary in several windows.

## Wrong guesses

- **That campaigns leak into the collinear fields.** An oracle that kept their rows out of all other fields gained 0.000.
- **A first surrogate spread the predicted frauds of thinned rows over all members**, but left the frauds with their owners. Members' weights then biased every sum: 0.879 on seed 0, and the oracle seemed to gain 0.05.
