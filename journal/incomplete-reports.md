# Incomplete fraud reports were accepted

**Found by** an independent tester of the clients.

**Symptom.** Reports without an id, a report time or any feature got status 200, and those without an id
counted again at each resend.

**Cause.** Keys were checked [per batch](absent-keys.md), and null passed as the value of a required column.

**Fix.** The id and time rules refuse a missing value if their column is required, in every format. A report
whose features are all missing is refused too.

**Test.** `test_report_without_a_required_value_is_refused`.
