# A metered uplink carried a query every second beside a working fiber

Found by an independent model tester: `uplinks-12`.

## Symptom

The fiber did not reach the standby hub. The metered uplink then took 650 to 790 MB a month instead of 20.

## Cause

It was that tunnel's only working path, so it carried the queries and counted as used.

## Fix

While an unmetered uplink reaches the active hub, such a standby gets only the keepalives of an unused path, and a query
every 15 minutes. The keepalive
toward the active hub grew from 60 to 72 s, because a simulated hour without any fault already came to 21 MB a month.

A standby keepalive of 15 minutes raised the total, because the hub then pings the path itself. A tunnel to a third
hub, for a failover without the metered uplink, raised it to 23 MB.

## Cost

The death of such a standby shows only after 5 minutes, or when it is needed.

## Tests

The case, and the simulated hour of `scenarios/field/standby-only-on-metered.toml`, which asserts the 20 MB.
