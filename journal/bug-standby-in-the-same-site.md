# After a hub's failure, a shop's standby could be in the active hub's site

Found by an independent model tester: `core-6`.

## Symptom

With two of six hubs down, up to 5 of 16 shops had tunnels with one site only.

## Cause

Sites ordered only the first two hubs. Their replacements followed the hash.

## Fix

While its two healthy hubs share a site, a shop also keeps the first working one of up to three hubs of other sites, and
prefers it as the standby. Replacing the second hub instead would leave no standby while a whole site is down.

## Cost

A third tunnel for those shops, and initiations to three dead hubs while the other site is down.

## Tests

The script.
