# Two spellings of one id were shared twice

**Found by** an independent tester of the core.

**Symptom.** A UUID of decimal digits with a leading zero, with and without hyphens, and `ÜBERWEISUNG-1` in
two cases, were each shared twice.

**Cause.** Python removed leading zeros from integers, and C removed a UUID's hyphens afterwards, so the
hyphenated form kept its zeros. C folded only ASCII letters.

**Fix.** `IdRule.parse_value` decides both: a decimal UUID becomes its integer, and a non-ASCII id in one
case becomes the lower case of its upper case (so `straße` equals `STRASSE`). The native path defers
such UUIDs, and changes no letter of a non-ASCII id.

**Cost.** One spelling of each pair needs a new hash, and ids are stored only as hashes. A hyphenated decimal
UUID with a leading zero, and a non-ASCII id that differs from its normal form, are not recognized if they
were first sent before the upgrade. Other ids keep their hashes.

**Test.** `test_spellings_of_any_uuid_have_one_hash` and
`test_upper_and_lower_case_of_any_alphabet_have_one_hash`.
