# A replaced token stayed valid while another token's file was absent

Found by an independent tester.

**Cause.** A reload took all three tokens or none, so a failure of one scope kept the previous tokens of all.

**Fix.** `reload_tokens` reads each scope by itself. Only a scope whose token is unreadable, invalid or equal to another keeps its previous one.

**Test.** `test_failure_of_one_scope_keeps_no_replaced_token_of_another_valid` in `tests/cli/test_external_tokens.py` tries all 343 combinations.

**Cost.** None.
