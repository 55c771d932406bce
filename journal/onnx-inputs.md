# An ONNX export differed from the learner under one model id

Found by independent testers.

- `010` as an entry mode scored 0.0098 for 0.056 with the manual's steps. Only the example had the step for entry modes.
- 28 of 28 rows with `NaN`, `#REF!`, `####` or `1.23457E+14` in an open category got a probability, although the learner refuses them.
- The example raised an error for an empty numeric cell of `csv.DictReader`, its documented source.

**Fix.** The graph refuses the codes of spreadsheet errors. It sees only a hash of lower-case text, so it cannot recognize the others: `NAN` is a valid
code and `NaN` is not, and rounded ids are a pattern. The file's metadata has that pattern, from the learner's own constants, and the manual's first step applies it.
The manual also has the step for entry modes.

**Test.** `test_each_value_gets_the_learner_s_score_or_nan_if_it_is_refused` in `tests/client/test_onnx_export.py` has these values for every column of five specifications.

**Cost.** One more lookup per categorical column. A program that has its own conversion needs the two steps.
