# The fence was at the wrong time

Both were found by independent testers on real processes. `tests/core/test_fence_and_expiry.py` has the tests.

## A restart before the first neighbor moved it

A member ran alone and was restarted. Rows from between the two starts were fenced. The fence is stored once a neighbor has
confirmed the clock, and until then each process took its own start.

Storing the unconfirmed time would be unsafe: after a wipe with a slow clock, reports of rows that the lost disk had shared would pass.
The ledger keeps the first start's wall and monotonic times instead. The fence is the confirmed start minus the smaller of the two
elapsed times. On one machine the monotonic difference never exceeds the true one, even across a reboot.

A reboot restarts the monotonic clock, and still moved the fence to the new start. The ledger now also keeps the uptime since the
first start, renewed every 6 s until a neighbor is heard. The fence moves only by the reboot's downtime. That must remain: a machine that was off for an hour and one whose clock was repaired by an hour look
the same, and the later fence is safe in both.

A tester of that fix found that a pause of 5 s moved the fence too, because it counts as a new start. It now dates the fence back like one.

## Rows of 0.2.0 were shared again

Release 0.2.0 shared a row on arrival, and stored neither its id nor its time. Rows with a time after the upgrade, such as today's
rows of an export with only dates, were shared again when resent.

A new row and such a copy look the same, so the fence is now 26 hours after the last ledger record of 0.2.0, or after the restore of its
backup. That is how far ahead a row's time may be.

**Cost.** A member that upgrades from 0.2.0 shares no row of the next 26 hours, unless it declares its live producers with `meshwell unfence`.
The resent rows still count twice in the local model, which has no ids for them.
