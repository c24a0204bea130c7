# A NAT expired the only uplink that payments could use

Found by an independent model tester: `uplinks-7`.

## Symptom

A link rule kept payments off a satellite, and the LTE carrier's NAT expired mappings after 20 s. A payment from the data
centre stalled for 33 s.

## Cause

A metered path counted as unused whenever an unmetered one worked, and was pinged once a minute.

## Fix

It is unused only if an unmetered path can carry each class that it permits. If payments depend on it, it is pinged like
an idle shop's only uplink. For another class, such as voice beside a satellite, it is pinged every 18 s.

## Cost

By arithmetic, about 0.25 GB a month in the first case, and five times the 20 MB of a standby in the second.

## Tests

The script.
