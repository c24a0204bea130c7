# A shop's previous hub decided its health

Found by an independent model tester: `console-22`, `console-3`.

## Symptom

A metered shop moved to another hub, and its payments failed. `status --fleet` showed `healthy` for up to 150 s. If the
new hub did not answer the operator, a working shop was `offline` instead of `unknown`.

## Cause

The hub that a shop has left without notice keeps its entry: at first with the last health, and then as offline. The
status took the best level of the hubs that answered, as did the alert `ShopFailing`.

## Fix

Each hub reports the time since the shop's last packet, and the lowest counts, in the status and in the alert. With a
hub of an earlier release the best level still counts. While a hub does not answer, `offline` becomes `unknown`.

A lead of the same tester said that `PathsDown` ends when the hubs drop a shop, 20 minutes into its outage. A recording
rule now keeps those series while the shop is enrolled.

The first version made a staged push keep such `unknown` shops in its baseline. When the hub returned, they counted as
newly offline, which rolled back a harmless candidate or excused a failing canary (`review-1`, `review-4`). The baseline
now leaves out every shop that a hub lists as offline.

## Cost

One more series per shop. While a hub is down, shops that really are offline show as `unknown`, so `policy status
--skip-offline` waits for them.

## Tests

`console-22`, `console-3`, `review-1`, `review-4`, and `tests/test_alerts.py`.
