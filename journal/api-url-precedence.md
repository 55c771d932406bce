# `MESHWELL_API_URL` overrode an explicit `--config`

An independent tester of the operator's tools noted it. With the variable set, a command that named a
member file went to the variable's learner, so rows or an `unfence` could reach the wrong member. The
commands only asked whether a URL was set, and not where it came from.

`--config` on the command line now overrides the variable, also for the path of the ingest history.
The test is `test_config_option_overrides_the_url_in_the_environment`.
