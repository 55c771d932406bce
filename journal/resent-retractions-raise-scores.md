# Resending a history with retractions raised the local scores after an upgrade

**Found by** a retester of the local model.

**Symptom.** Release 0.3.0 had 226 true reports, and 150 wrong ones with their retractions. After the upgrade and the documented resend, the mean
score was 2.51 times the fraud rate.

**Cause.** The fit allows for the reports that 0.3.0 trained on and did not store, until they are resent. That release's count includes each retracted
report and its retraction, but only resent frauds were subtracted.

**Fix.** A resent retraction subtracts two, which gives 1.11. Subtracting one gave 1.89. Counting only the retractions that are sampled as controls gave 1.25.

**Test.** `test_resent_retractions_do_not_count_as_missing_reports`.
