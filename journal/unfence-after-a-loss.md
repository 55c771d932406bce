# An unfence shared the reports of lost labelled rows

**Found by** an independent reader of the privacy proof, on real processes.

## Fixed: one row unfenced its batch

**Symptom.** After a proved loss, an unfenced producer's 1,000 reports about the lost period were fenced. With one older report in the
batch, all were shared. So one row changed whether others were shared, which the proof forbids.

**Cause.** The declaration is applied only to a batch in which `mask_times` has fenced a row. The reports of the lost period were
fenced between that count and the declaration.

**Fix.** They are fenced after the declaration, so they always stay fenced. The declaration again changes only rows that the count includes.

**Test.** `test_unfence_covers_no_report_of_a_lost_time_in_any_batch`.

## Fixed by the join: a true declaration about reports

After a wipe, the operator unfences a dispute feed whose rows were never submitted. If their transactions were shared as labelled rows,
each now costs twice. The reverse holds for labelled history whose transactions were streamed. The learner has lost the ids, so both look like
history that it has never seen.

| Option, reasoned but not built | Why not |
| --- | --- |
| After a loss, share an old report only if this disk has its transaction's claim | History whose reports come first, or have other ids, would be shared without its frauds. The reverse case remains. |
| After a loss, let no declaration cover old rows | Safe, but a member that has ever been restored could never share its history. |

Once reports waited for their stored transaction, the first option cost nothing, and
[it is built](limits-after-a-lost-disk.md#fixed-a-lost-row-that-returns-as-another-kind). Declaring labelled rows or transactions new, whose
ids were submitted as the other kind, is a false declaration.
