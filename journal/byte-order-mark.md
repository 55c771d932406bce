# A byte order mark hid the first column

**Found by** an independent tester of the clients.

**Symptom.** A file saved as "CSV UTF-8" and sent with `charset=windows-1252` lost its ids, so a resend counted twice.

**Cause.** The mark was decoded into the first column's name.

**Fix.** A UTF-8 mark overrides the declared charset.

**Test.** `test_byte_order_mark_overrides_the_declared_charset`.
