# A restore merges both ledgers

Found by an independent tester of the operator's tools.

| Symptom | Cause |
| --- | --- |
| One damaged byte in `renewals.log` made `restore` discard an intact `ledger.log`, with its unfence records | Any damage counted as 0 records |
| After a wipe and a long run, `restore` discarded the backup's ledger | It compared record counts |
| An unreadable sector in the ledger stopped `restore` | Only checksum errors were caught |
| A backup from before the first release, under a higher cap, exhausted the member | Its settings were charged although the newer ledger showed that they were never used |

**Fix.** Choosing one ledger is wrong whenever they diverge, so `restore` no longer chooses. It starts from the
backup's chain, and appends each readable record that continues it. That also repairs damage in the part that
the backup has. Other records are embedded with their original links, so the audit checks them, lists their
events and verifies their anchors. Unreadable sectors read as zeros. Earlier settings are charged unless the
existing ledger continues the backup's without a gap. The start marker alone is no such proof: a member that
started without its marker writes a new one.

Appending the other records as ordinary ones was rejected: their rounds and watermarks may be lower than the
backup's, and their anchors would not verify.

**Cost.** A new kind of record, 41 bytes more for each embedded one. `audit` and `restore` hold the ledger in
memory.

**Test.** `tests/operations/test_ledger_merge.py` runs random sequences of wipes, backups and restores, and
damages each file.
