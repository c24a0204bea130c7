# The lab passed a run with silent discards in a failover

Found by an independent model tester: `core-7`.

## Symptom

A firewall dropped the gateways' ICMP errors during a hub outage of 0.8 s. A call lost 7 to 14% of its datagrams
silently, and the verdict was `PASS`.

## Cause

Invariant 5 began 1 s and one RTT after a hub fault, when a failover is long over. It ignored all other faults, let
any loss on a link excuse a datagram, and did not know the time of a refusal.

## Fix

It now covers every datagram of the run, and limits a refusal to 2 s. Only a killed or frozen sender is excused. The
gateways needed no change. Four scenarios with a hub fault and TCP flows have gained a check of `flow_resets`.

Invariant 6 still checks denied links only from the shop, and only while other classes do not fill the permitted uplink.

## Cost

A run whose gateways wait seconds for a core now also violates invariant 5. Other stacks lose the excuse of a link's loss
during a hub fault. Histories have two new records, which an older `lab merge` cannot read.

## Tests

The case, and the `invariant_5_*` tests of `check/tests/invariants.rs`.
