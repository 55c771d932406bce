# Error messages quoted cardholders

**Found by** an independent tester of the core.

**Symptom.** With columns mapped wrongly, the API's errors held a name, an email address or a spaced card number.

**Cause.** Messages quoted the value and masked some patterns of digits. No pattern recognizes a name.

**Fix.** The encoder's errors give the row, the column and the reason. Tests that expected the value now expect the
reason. The importer still shows a masked cell, to the operator who gave it the file.

**Test.** `test_no_error_quotes_a_value`.
