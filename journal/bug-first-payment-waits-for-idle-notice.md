# The first payment of an idle shop waited 161 ms for a hub's failed leg

Found in the simulator: `failover/firewalls` with `--store etcd`, on seeds 9103 (161 ms) and 9122 (106 ms). The limit is 100 ms.

## Cause

Only the connector notices a failed leg early. It tells an idle session 150 ms later, so that a pause of a hub does not wake
thousands of shops. A payment that left the shop in that time was lost, and the connector still took the session for idle.

## Fix

A shop whose stream bytes end an idle period expects a report at once. After one RTT and 45 ms without an answer, it sends
copies through the standby, for at most 1 s. A metered uplink is excluded, because its radio's wake-up would cause a copy of each
payment. Seeds 9100 to 9139 pass.

## Tests

`first_payment_after_an_idle_period_crosses_the_standby_if_it_has_no_answer` and `scenarios_pass_on_the_seeds_of_earlier_failures`.
