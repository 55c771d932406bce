# Four faults of `forget` and `restore` in plain use

**Found by** independent testers.

| Symptom | Cause | Fix | Test in `tests/operations/` |
| --- | --- | --- | --- |
| A restore kept a pin that its backup lacked, so the documented ledger repair brought a removed pin back. | It only overwrote files. | The pin follows the backup, and the command says so. | `test_restore_installs_or_removes_the_pin` |
| On a volume of root and the learner's group, `forget` refused the learner's user. As root, it and `restore` left files that the learner could not read. | They took the directory's owner for the learner's user. | `check_user` takes the owner of the logs. Without logs it refuses root on another user's paths and on a group's volume. | `test_user_layouts.py` |
| UTF-16 ids gave a traceback. A UTF-8 byte order mark became part of the first id. | Ids were hashed before their validation, and decoded with the locale's codec. | Standard input must be UTF-8, with or without the mark. | `test_command_erases_from_a_killed_learner` |
| Erasing 5,000 cards from 1.5 million rows took 82 to 109 s. | `np.isin` sorted all ids for each part of 128 KiB. | They are sorted once. | `test_ids_are_not_sorted_again_for_each_part` |

None of the fixes has a cost.
