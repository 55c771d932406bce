# Appending the code `unknown` changed earlier indexes

**Found by** an independent tester.

**Symptom.** After a version appended `unknown` to a closed list, 95 of 400 pinned scores changed, and a retry got 409.

**Cause.** The word had been the missing value. It now had a code of its own, which each cross hashed.

**Fix.** Only the refinement that appends a code reads it. All other fields get the code that the value had before.
The first attempt missed earlier refinements of the same column, which the test showed. Refusing such codes at `build` would have left the versions that exist.

**Cost.** One copy of a batch's codes, only in an alliance with such a code. Rows with it that 0.6.0 stored keep the other cross parameter.

**Test.** `tests/config/test_model_changes.py::test_appended_code_changes_no_earlier_index`.
