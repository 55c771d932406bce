# A title line or a key blocked the event loop

**Found by** an independent tester of the core, as a lead: CSV title lines blocked the loop for 0.5 s.

**Symptom.** The search for the header already yields after each line, and ASCII titles took at most 0.06 s
per step. One line of 42,000 ligatures took 0.9 s. A body with 29 lines of 60,000 combining marks did not finish in
a minute. The unused keys of a JSON row had the same path.

**Cause.** Values are limited to 1,024 characters before they are normalized, but names were not. Python's NFKC
sorts a run of combining marks in quadratic time, and expands a character up to 18-fold.

**Fix.** A name over 1,024 characters is not normalized. A row's non-ASCII names may have 16,384 characters in
all, and each cell is normalized once instead of five times. The slowest step that could still be
constructed takes 0.06 s.

**Test.** `tests/features/test_long_names.py`.
