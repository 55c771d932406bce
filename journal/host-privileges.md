# The host commands trusted the working directory and the member files

Found by independent testers.

**Causes.** `host each` ran `python -m meshwell`, which imports from the working directory first: a `click.py` there ran with access to every
member's key. As root, `host status` and `host restart` read any file that a member file named as a token, and sent it to that file's API address.

**Fix.** `host each` passes `-P`. The other two take the identity of the member directory's owner while they read its files.

**Tests.** `test_each_imports_no_module_of_the_working_directory` and `test_root_reads_no_token_that_the_owner_cannot` in `tests/cli/test_host.py`.

**Cost.** The member files are read one after another. The requests are still concurrent.
