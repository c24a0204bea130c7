# No TCP fallback behind a firewall that passes the first packets of each UDP flow

Found by an independent model tester: `uplinks-9`.

## Symptom

A firewall passed 6 to 10 packets per flow. The shop changed its source port for ever, and carried nothing.

## Cause

Each new port's first ping was answered, so the path was up almost all the time. The switch to TCP needs 300 ms in which
it is down.

## Fix

A path counts as down for the choice of transport after two successive source ports have each worked for under 2 s plus
six RTTs.

## Cost

A link that fails three times at such intervals also moves to TCP, until the hold-down of 2 s ends.

## Tests

`tcp_fallback::tests::udp_counts_as_blocked_only_if_successive_ports_work_briefly`, and the script.
