# Two spellings of one id were shared twice

**Found by** an independent tester of the core.

**Symptom.** A UUID of decimal digits with a leading zero, with and without hyphens, and `ÜBERWEISUNG-1` in
two cases, were each shared twice.

**Cause.** Python removed leading zeros from integers, and C removed a UUID's hyphens afterwards, so the
hyphenated form kept its zeros. C folded only ASCII letters.

**Fix.** `IdRule.parse_value` decides both: a decimal UUID becomes its integer, and a non-ASCII id in lower
case becomes its upper case (so `straße` equals `STRASSE`). The native path defers both.

**A regression.** One spelling of each pair needs a new hash, and ids are stored only as hashes. An independent tester of
upgrades showed that such an id, if 0.4.0 had stored it, was shared and counted again, and that its retry got 409. Changing the
rarer spelling instead only moved the bug.

The encoder now also returns the other hash that 0.4.0 gave to such an id. Before the batch is logged, the learner looks up both, and
keeps the one with more claims. So the id memory, the waiting rows, the retractions and the local model go on with the stored hash for as
long as it is remembered. A retry is compared with the digest of the spellings as sent. A tester of this fix showed that
`POST /v1/check-reports` needs both hashes too.

A reviewer's lead showed one more case. If 0.4.0 had stored a transaction under one spelling and its report under the other, the report's
hash always won, so the resent transaction was shared again. A hash with the row's own claim now comes first.

**Cost.** Two more lookups for a non-ASCII id in one case, or a decimal UUID with a leading zero. No format changes. An id with
several lower cases (`straße` and `strasse`) is recognized across the upgrade only in the one that was sent.

**Tests.** `test_spellings_of_any_uuid_have_one_hash`, `test_upper_and_lower_case_of_any_alphabet_have_one_hash` and
`tests/core/test_earlier_id_hashes.py`.
