# The operator's commands hid damage, or failed on it

**Found by** independent testers. The tests are in `tests/operations/test_damage.py` and `test_forget.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `forget` rewrote damaged segments silently. 5,120 lost transactions were never reported, and 512 waiting rows were neither waiting nor skipped. | It passed no `on_damage`, and dropped the buffer's count. | It warns of each file and of the lost rows before the commit, and the next start counts the waiting ones as skipped. |
| With two card history files lost, `forget --card` left rows and reported success. | Only the card history links a row to its card. | It erases what it finds, and exits with status 1 and the remedy. Erasing every row without a history would lose other cards' rows. |
| `doctor` missed damage that `backup` found, and nothing repaired it. A second fault then lost 1,024 transactions. | Only lookups and merges read segments. A copy used the parity only for failed reads. | `doctor` reads all segments. The learner does so an hour after its start and then daily, which starts its existing repair. A copy is repaired. |
| Two damaged files lost all four data blocks of a stripe. | `_repair_stripe` dropped the intact blocks too. | It keeps them. |
| One damaged byte in the pin stopped all backups, while `doctor` passed. An empty file counted as no pin. | `copy_pin` raised, and `doctor` did not read the pin. | `read_pin` treats an empty file as damaged. `doctor` fails, and a backup omits the pin with a warning. |
| After `forget` on a nearly full disk, neither a start nor `forget` succeeded. | The conversion of the new log wrote a third checkpoint before anything was removed. | It first removes the obsolete segments and empties the obsolete checkpoint. The segments alone are not enough: an erasure may replace none. |

**Cost.** One read of all segments a day, and one in each `doctor`. Two more syncs when a log is converted.

A scrub at the start was rejected, because a start already reads the card history and must end within the warm-up.

**Limit.** If the stop stored a backlog, the lost waiting rows are in the warning but not in `skipped_row_count`.
