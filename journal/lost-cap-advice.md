# The doctor blamed a cap that was high enough

**Found by** an independent tester of the ledger's summaries.

**Symptom.** After an image was restored and a lost lower cap had returned, the doctor said "epsilon 4.000 under a cap of 4; it reached
epsilon_cap". Only the audit named the cause.

**Cause.** The status has the member file's cap, and the text for `exhausted` assumed that this cap applies.

**Fix.** If that cap covers the spend and a release, only a lost cap can exhaust the learner. The status then has a warning, which the doctor
and the page show, with the edit that ends the pause.

**Test.** `test_lost_lower_cap_is_named_until_the_advice_is_followed`.
