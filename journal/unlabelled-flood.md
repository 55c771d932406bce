# A flood without labels raised all other scores

**Found by** `tests.local_model.irregular_feeds`, seed 5,000,056: 5.5 times the rate.

**Cause.** Most recent rows were one merchant's flood, whose labels had not come. The fit rightly scored them low, and the floor then raised every score until their mean was the snapshot's.

**Fix.** In the floor, no merchant counts as more than a tenth of the other merchants' rows. The feed now scores 1.08 times its rate.

**Still open.** A feed whose reports are nearly all from one burst scores twice its rate. One with 27 ordinary frauds and a burst in its last rows scores 32 times its rate, as it did before. A minimum share of rows for the newest period of the level bounds did not change that.

**Test.** `test_flood_without_labels_does_not_raise_the_floor`.
