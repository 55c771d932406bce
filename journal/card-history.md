# Card history and local columns

## The problem

The local score lost to LightGBM on a member's own data, mostly for lack of card history, and the logistic form lost the rest. On the
benchmark's stolen cards its average precision was 0.18 against 0.73.

## A second stage, not wider rows

Wider index rows would have reused the whole estimator. They were rejected without a trial, for three reasons:

- The codes would be fixed at arrival. A file in reverse order, or with its frauds first, would teach "no history is fraud".
- An export, a replica or a row without a card would need a second model, or would score an unknown history as an empty one.
- The stored transactions, which feed the releases, would hold the local values.

So the weight vector stays as it is, and trees add a term. They have their own store, a second `TransactionStore` whose key starts with the card's hash. A merge
of its segments yields whole cards, so one pass computes all features in bounded memory, as a function of the set of rows.

The trees need the local logit as an offset, but a row's logit from before its label was known does not exist after a bulk load. Today's weights
contain the row's own label, above all in the merchant's term. The offset therefore has today's weights without the merchant, a term for each of 32 periods, which
also absorbs the reports that are yet to come, and terms for the merchant's frauds that were known at the row's time.

## What each part gains

Seed 0, with one fit before the last fifth. Average precision:

| | Stolen cards | Terminals |
| --- | --- | --- |
| The local model alone | 0.199 | 0.430 |
| With trees: 3 folds, ridge 5, half of the features per split | 0.710 | 0.645 |
| The same, with the merchant's frauds in the offset only | 0.710 | 0.635 |
| 5 folds, which take 1.4 times as long | 0.713 | 0.646 |
| Ridge 1; ridge 20 | 0.712; 0.711 | 0.646; 0.646 |
| A quarter of the features | 0.712 | 0.643 |
| Tuned LightGBM | 0.722 | 0.662 |

The settings hardly matter, so the ridge is 2. Logistic crosses were not measured.

## What failed

- **The level.** With 300 cards, the mean score fell to about half of the local model's: trees rate new frauds lower than their own. A constant from all rows that were
  held out restored 0.74 to 0.79 of it. Taking the held-out logits for frauds and the ensemble's for other rows gives 0.85 to 0.97. With shuffled cards, whose history says nothing,
  the loss is 0.97 to 1.02 times that without trees, also under a trained snapshot.
- **Letting the last copy stand.** It let a resend add `card_id`. But labels often come from another export. Skipping only the copies that change a label then gave frauds and
  legitimate rows different sources, and new legitimate rows scored 0.996. Replacing all copies fails likewise if only disputed rows are resent. Any rule that reads copies can
  leak which rows get one, so the first stands unless the producer declares a resend.
- **One watermark for scored rows.** They were dropped once any ingested row was as late. One analyst's label then erased every burst of a nightly feed: 0.987 became 0.049. It is now per card.
- **24 bits of the id in the key** lost 3 of 159,018 rows as false copies. The store now compares whole ids, and the memory has 16 more bits.
- **All rows on one card** left a fold empty, which would have ended the learner at each start. Each fold now needs both labels.
- **BLAKE2 per row** in Python made a request of 50,000 rows miss rounds. One call of AES hashes them all. Importing it costs 6 MB, so only a learner with a key does.
- **Turning it on by the column alone.** The standard workload has `card_id`, and so may an existing member at 1,500 rows/s. A table in the member file is the switch, and it keeps
  the key outside the data directory.
