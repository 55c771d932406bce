# A resent file blocked the event loop

An independent tester resent 200,000 labelled rows. Scores waited for 0.7 s, and rounds were skipped.

Any repeated label 0 might correct a fraud, so none was sampled. Over 8 MB of them forced a merge on the event loop.
`drop_unsampled_labels` now keeps only those below the sampling rate, and those whose key may belong to a stored fraud or
retraction. The case then gave a highest latency of 0.058 s and no skipped round.

Test: `test_resent_file_is_not_merged_on_the_calling_thread` in `tests/local_model/test_ordinary_feeds.py`.
