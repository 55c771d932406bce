# Uploads that progressed timed out

Found by an independent tester. At 64 kB/s, a merged backlog of 1.3 MB never got a receipt. `AsyncClient` never finished 12 MB at 700 kB/s.

**Causes.** The timeout of the response starts when the kernel has taken the last byte, and its buffer takes megabytes. The asynchronous
transport applies its write timeout to each chunk, and the body was one chunk.

**Fix.** Bodies go in chunks of 64 kB, and `TCP_NOTSENT_LOWAT` keeps the unsent bytes to that size. Unlike a small `SO_SNDBUF`, it does not limit the
bytes in flight. With the default timeout, a link then needs about 13 kB/s. A proxy that buffers a whole body still hides its progress.

**Test.** `test_upload_that_progresses_outlasts_the_timeout` in `tests/client/test_cursors.py`.

**Cost.** One copy of the body, and one system call per 64 kB.
