# A scorer ignored a file after one read error

**Found by** an independent tester of the clients.

**Symptom.** With no free descriptor during one call, a `Scorer` kept its old model until the next export.

**Cause.** It stored the file's stamp before it had read the file.

**Fix.** A failed read leaves the stamp, so the next check reads again. An invalid file is still read once.

**Test.** `test_replacement_is_loaded_after_a_failed_read`.
