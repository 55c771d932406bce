# Two spellings of one id were shared twice

**Found by** an independent tester of the core.

**Symptom.** A UUID of decimal digits with a leading zero, with and without hyphens, and `ÜBERWEISUNG-1` in
two cases, were each shared twice.

**Cause.** Python removed leading zeros from integers, and C removed a UUID's hyphens afterwards, so the
hyphenated form kept its zeros. C folded only ASCII letters.

**Fix.** `IdRule.parse_value` decides both: a decimal UUID becomes its integer, and a non-ASCII id in lower
case becomes its upper case (so `straße` equals `STRASSE`). The native path defers both.

**Cost.** One spelling of each pair needs a new hash, and ids are stored only as hashes. A hyphenated decimal
UUID with a leading zero, and a lower-case id with a non-ASCII letter, are not recognized if they
were first sent before the upgrade. A resend of one that still waits is then shared twice. Other ids keep their
hashes. The first version changed the more common upper-case ids instead, on which an independent tester showed this.
Looking up both hashes for 60 days would close the gap, and is not built: `test_id_keeps_the_hash_that_0_4_0_stored`
has the expected failures.

**Test.** `test_spellings_of_any_uuid_have_one_hash` and
`test_upper_and_lower_case_of_any_alphabet_have_one_hash`.
