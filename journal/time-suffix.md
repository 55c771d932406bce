# The API read a PM time as AM

**Found by** an independent tester of the clients.

**Symptom.** `03:21:55.539851 PM +0500` was 03:21, so its rows were fenced or late.

**Cause.** Python 3.11's `datetime.fromisoformat` skips text between a fraction of six digits and the offset.

**Fix.** Only a zone may follow a fraction.

**Test.** `test_text_before_the_zone_of_a_time_is_refused`.
