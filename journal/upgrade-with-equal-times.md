# The upgrade cut local scores to an eighth if rows had only dates

**Found by** an independent tester of upgrades.

**Symptom.** After the upgrade from 0.4.0, the mean score was 0.12 times the fraud rate until the next batch.

**Cause.** 0.4.0 stored the frauds last among equal times. Only a merge sorted the sample again, so they looked like bursts.

**Fix.** The migration merges the sample.

**Test.** `test_upgrade_reorders_the_equal_times_of_version_3`.
