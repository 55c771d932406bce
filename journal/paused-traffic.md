# Reports that continue after a value's transactions end

Family seed 119, with 12 members and a label delay of 20 s, had mean scores of up to 18.6 times the fraud rate.
`experiments/paused-traffic/discount-reports.patch` has the partial fix below. [A later one](reports-after-a-decline.md) is in the product.

## Cause

Wrong guess: an overshoot after a flood. One hour's transactions ended while its reports continued. Its windows
had frauds without predicted frauds, as a flood's have, so its weight rose to 3.9 before that hour recurred.
`update_maturities` corrects for rising traffic only.

## Options

The patch keeps each parameter's measured peak exposure, which decays over two label delays. The share of a positive
excess that the decline from this peak can explain counts as noise. Each figure is from one simulator run, rounds 750
to 1,500, at 85d8414. Gain is a share of the true model's.

| | Before | With the patch |
| --- | --- | --- |
| Seed 119: mean score over the fraud rate | 0.75 to 18.6 | 0.93 to 1.37 |
| Seed 119: gain | -0.80 | 0.64 |
| Seeds 100 to 115 and standard seed 3: mean gain | 0.058 | 0.058 |

The patch's test, run on a later commit, pauses a value with a quarter of the rows for 80 s. Its failing case has a ratio
of 11.5 before and 1.50 after, where 1.2 is required. Also subtracting that share from the excess gave 1.61.

## A second cause in small alliances

With or without the patch, each of seeds 100 to 115 is more than 20% off at some round. Seed 100 declares a fifth of
its fraud rate, and stays at 0.18 to 0.41. Its intercept's variance falls from 1 to 0.1 in 16 windows, although each has
a noise deviation of at least 2.7. Later evidence then barely moves the intercept. No fix was tried.
