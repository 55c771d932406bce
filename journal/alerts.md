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
