# Alerts and the status page

## Which conditions are trouble

The obvious alert, spend above 90% of the cap, would fire on every healthy learner within its first
minute and never resolve. The rule is on the `exhausted` state instead. Three more obvious rules were
rejected for the same reason, on paper:

| Obvious rule | Healthy case that fires it | Rule used |
| --- | --- | --- |
| No rows for an hour | A small member at night, or an idle one | No rows in an hour that had over 100 a week earlier |
| Log loss above a threshold | A rise in the fraud rate | The snapshot's loss against the local model's |
| Any member unreachable | In a large alliance some member is always down | At most half reachable, for 15 minutes |

Once a round waited for fresh settings, a blocked read of the member file could stop all rounds while
the API still answered. `MeshwellRoundsStopped` was added for that.

The thresholds are judgments and have not been tried in production.

## Testing

Written by hand, promtool's input series can name a metric that the learner does not export, and the
test still passes. So the tests render the learner's own metrics once per simulated minute and give
those series to promtool. Each fault must fire its alert and no other, and seven harmless scenarios
must fire none.

## The status page's token

A browser cannot attach a bearer token to a navigation. A token in the URL ends up in history and
logs, and a cookie would be sent to every other port on the host. So the page is static and public,
and its script sends the token that the user types. The cost is typing it again after a reload.

## What a new member misread in 0.2.0

**`MeshwellIngestStopped` fired at night.** It compared an hour with the same hour a week earlier, so
any shift of the day's edge fired it: an earlier closing, daylight saving, an export that ran later.
The old test had only a member that was always idle. The rule now leaves 3 hours on each side, and its
test plays two weeks of opening hours. The price: a live feed that stops within 3 hours of closing is
reported the next morning, and a missing nightly export after 30 hours. A public holiday still fires it.

**The page could not say whether sharing helps.** It showed the local model beside the snapshot, but
the local model contains the snapshot, so the snapshot always looked worse. `MeshwellSnapshotInaccurate`
had the same flaw, and now compares with the base rate. The verdict compares the local model with
training alone. Its margin, `0.35 / sqrt(frauds)`, is a judgment: two standard errors if a fraud costs
about 6 nats and two models differ by about 1 nat per fraud. It is not an interval from the rows.

**Spend was a full progress bar**, which reads as used up. It is now a sentence. **Green meant
`active`**, whatever else was wrong. It now means no warning, and the tab's title repeats it.

`MeshwellRowsNotShared` compares late, fenced and skipped rows with the larger of those shared and
those newly scheduled. Against shared rows alone it would fire at every nightly export, whose rows
wait for days; against scheduled rows alone, at every daytime restart of such a member. Duplicates
are left out, since overlapping exports are normal.
