# `ingest` failed although the upgrade steps were followed

**Found by** an independent tester of upgrades from 0.5.0.

- **JSON Lines with an unused key were refused.** The step said to list the key in `unused_keys`, which only the API read.
  `ingest` and `data check` now take that list from the member file. With `--api-url`, `--ignore-column` is still needed.
- **The new `ingest` got a bare 404 from the old learner**, and `snapshot export` a 400, between the installation and the restart.
  No code serves the old learner. The manual's steps now exclude both commands from that interval, and `ingest` names the cause.

**Cost.** None measured. **Test.** `tests/importer/test_learner_refusals.py`.
