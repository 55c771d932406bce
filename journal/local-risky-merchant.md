# A merchant with most of the frauds multiplied local scores

An independent tester of local scores found both bugs, without a fault. The figures below are from rebuilt feeds, in
`tests/local_model/test_risky_merchant.py`. A level is the mean score over the fraud rate.

## Its reports counted in a gap of the transactions

Disputes came for a period whose transactions were never sent. The tester measured a level of 29, and the rebuilt feeds gave up to 24.

A merchant with many reports that lack a transaction was taken for a flood, and exempt from the rule for gaps. Now its share of
those reports is also compared with its share of the joined ones. And where other merchants' reports show a gap, its own are
dropped too. The feed that gave 24 gives 1.2.

**Cost.** A flood inside a gap raises its merchant's score only once its transactions come.

## It counted as a flood

90% of the rows lacked `merchant_id` and were the riskier ones. The tester measured 3.7. The rebuilt feeds gave 2.9 to 6.7 under a
trained snapshot without a weight for that value.

A flood was any merchant with over three times the others' rate, however long it had lasted. So nearly all frauds counted as 20.
The floor for incomplete reports leaves floods out, found too few frauds among the other rows, and raised every score.

A merchant's limit is now at least three times its own rate in the median of nine periods. That rate counts only up to odds of 0.03,
because a flood without times is spread over all periods too. This alone gave levels of 0.31 under an untrained snapshot: `_bound_level`
counted the merchant as 1% of the rows, so the other rows, whose scores the ridge penalty keeps too high, lowered all. It now keeps its
share of the older rows. The levels are 1.02 to 1.05.

Our own probe then added one old burst at that merchant, or gave it odds above 0.09. It was a flood again, and the level 4 to 24.
The floor's bias is measured without flooded merchants, so it now raises each only to its own floor. Those levels are 1.6 to 2.0.

**Limits.** If the other rows have almost no fraud, they score several times their own tiny rate.
[local-missing-merchant.md](local-missing-merchant.md) has floods among rows without `merchant_id`.
