# Reports of a product without transactions saturated its scores

| Feed | Found by | Mean score over the fraud rate, before; after |
| --- | --- | --- |
| The credit export stops, and the disputes have case numbers as ids. | An independent tester of the importer | 40; 1.0 for credit |
| A product with 31 reports is never sent, and the ids match. | Our own probe | 30; 0.97 |
| Release 0.4.0 stored the reports of five such products. | A tester of upgrades, rebuilt | 141; 0.97 |

## Causes and fixes

- **Only ids could show that a product was absent.** `absences.py` now drops ten or more reports that span an eighth of the controls
  without one that has their value.
- **With under nine reports known to lack a transaction, each one's merchant passed for a flood,** and was exempt. A merchant now needs ten reports.
- **The upgrade marked every stored report as joined.** It no longer does if the exact counts have no transaction with one of its values,
  or if its period has no such control.

The first attempt counted every unjoined report as evidence. It dropped an amount that only frauds have, which failed `test_card_features.py`.
A tester of this fix showed that it also dropped joined reports of a value that had once been common. A run with mostly joined reports now stays.

## Limits

Without matching ids, products that begin late and then have over a fifth of the rows look like a newly filled column. Their
earlier reports count for the other products, which gave a level of 1.9. Release 0.4.0 stored no joins, so its reports of a retired
value that only frauds still have are dropped like those of a stopped product. No rule on its state can do better. In one run, the later
swipes were sent and all reported, so the reports replaced them. In another, they were never sent, and as many more of the earlier swipes were
legitimate and not sampled. The sample and the exact counts are equal, and the first needs high scores, the second the earlier ones. Resending the
transactions tells them apart, and repairs the first.

## Test

`tests/local_model/test_absent_products.py`, where both limits are expected to fail.

## Older reports hid an absence

A retester sent 90 days of disputes, the newest under case numbers, with 18 days of transactions that lacked one product. The level was 92 to 106.
The older reports all precede the first control, so the product's reports seemed to span no controls. Only reports within the controls' period now
decide, which gives 1.0 to 1.3. The test is `test_older_reports_do_not_hide_the_absence_of_a_product_under_other_ids`.
