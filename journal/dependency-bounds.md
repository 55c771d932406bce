# Lower bounds of the dependencies

The declared bounds had never been tested, and the tests failed at them. Each was raised to a version
that passes, because a workaround is code that every member has to audit. `make test-lowest` repeats
the check.

| Dependency | Fails | Passes | Cause |
| --- | --- | --- | --- |
| httptools | 0.6.0, 0.6.1 | 0.6.4 | Four parser tests: valid requests got a 400, and an ambiguous one a 200 |
| rich | 13.0.0, 13.9.4, 14.2.0 | 14.3.0 | A disabled progress bar printed a blank line |

Matplotlib's bound is 3.8.4, the lowest version that was tested with NumPy 2.0.
