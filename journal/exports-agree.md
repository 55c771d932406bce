# Replicas and exports differed from the learner

Found by independent testers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A replica or `Scorer` refused a row that had a local column and omitted a null feature, so a failover failed. | Only the learner knew those column names. | The local model's response and file have `unused_keys`. |
| After a restore, exports kept the model that a pin had replaced: 0.167 for 0.003. | A learner without a round sends its pin with round 0. Only the replica substituted its own round. | `guard_replacement` keeps the file's round. |
| A replica that started from a copied file reported an age of 0. | The age came from the file's modification time. | The file has `time_s`. |
| `snapshot export --interval` exited at a token rotation. | It read its token once, and took 401 for permanent. | It creates its client for each export, and continues after any error once it has exported. |
| After the learner's certificate was renewed, a replica never updated again. The export exited, as it did at one failed write. | Each read the certificate once. | A replica creates its client again after any error. |
| `openapi-python-client` refused `/openapi.json`. | msgspec writes `"items": false` for a tuple. | That key is removed. `maxItems` says the same. |

An exported model does not read the local columns, so it still scores a row whose local value the learner refuses. Refusing that would fail
programs that pass a `Scorer` whole tables.

**Tests.** `tests/node/test_replicas.py` compares the three on 300 generated rows, and follows a pin, a copy, a rotated token and a renewed certificate. `tests/node/test_openapi.py` has the last one.

**Cost.** The local model's file has format 2, which a `Scorer` of 0.6.0 refuses. A replica rewrites an unchanged model every 30 s, and after a restart overstates its age by up to that.
