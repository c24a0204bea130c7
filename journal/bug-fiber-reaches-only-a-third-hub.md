# Traffic stayed on a metered uplink although the fiber reached a third hub

Found by an independent model tester, in one run. It has no script.

## Cause

Both of the shop's hubs were healthy through LTE, so it dialled no other.

## Fix

While no hub answers on an unmetered uplink, the shop dials one further hub at a time, on those uplinks only: every 5 s at
first, and every 2 minutes in the end. The failover then treats a hub that answers like a standby.

A hub without a tunnel now gets TCP probes only on the uplinks that get its UDP handshakes, so the search costs no metered bytes.

## Cost

During an outage of the fiber, `status` briefly lists a third hub. A hub with a DNS name costs two lookups per attempt.

## Tests

`scenarios/field/fiber-reaches-only-a-third-hub.toml`: LTE carries 0.03 kbit/s instead of 13.
