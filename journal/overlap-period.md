# The audit named the wrong rows as shared twice

Found by an independent tester of the operator's tools.

**Symptom.** Two copies shared fraud reports twice. The superseded copy's audit named a period that had none of
them.

**Cause.** A report is postponed by up to a quarter of its share delay, and the period ignored that. It also began
at the copy's last start, so it missed an earlier process of the same copy, and it used only the last delays.

**Fix.** Each record has its process's start, and the overlap record has the other copy's. The period begins at
the first process that started after the other copy did, less the largest delay and spread. If the other copy
restarted too, an earlier overlap looks like common history, and the audit says from when it knows.

**Cost.** 9 bytes per ledger record.

**Test.** `tests/operations/test_overlap_period.py`.
