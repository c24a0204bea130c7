# `NestgatePathsDown` counted paths of tunnels, not uplinks

Scripts: `package-4`, `package-7`.

## Found by

An independent model tester.

## Symptom

The alert ended when hubs restarted during a carrier's outage, and fired for working uplinks after a hub was cut off.

## Cause

It summed `nestgate_paths`. A hub has no path for an uplink that never reached it, and keeps the silent paths of a shop
that has left without notice.

## Fix

The alert and the dashboard's panel use the maximum over hubs of `nestgate_shop_uplink_up`, which has every configured
uplink.

## Tests

`package-4` and `package-7`, with a real Prometheus.
