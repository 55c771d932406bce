# An idle connection was closed after 30 s

**Found by** an independent tester of the core.

**Symptom.** After a response that filled the socket's buffer, the idle timeout was 30 s in place of 120 s.

**Cause.** The write timeout overwrote the connection's only deadline.

**Fix.** Reading and writing each have a deadline, and the second applies only while writing is paused.

**Test.** `test_write_timeout_ends_once_the_response_is_read`.
