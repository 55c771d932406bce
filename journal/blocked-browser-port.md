# A test of the status page failed on one port

**Found by** a full test run: the browser's page had no element `token`.

**Cause.** The learner had got the port 10080, which Chromium refuses with `ERR_UNSAFE_PORT`.

**Fix.** The browser of `tests/node/test_status_page.py` allows that port.
