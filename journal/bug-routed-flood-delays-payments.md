# A flood of routed UDP delays new and passed payments

Found by an independent model tester: `journey-6` and `journey-8`. Both are fixed by [taps of the device](routed-fast-path.md#queues).

## Symptom

A gateway with a tenth of a core gets 250 Mbit/s of routed UDP. At a shop, 42 of 50 new payments take over 1 s, and 9 over 10 s.
At a connector, a payment whose segments it passes to another stalls for 7 to 16 s.

## Cause

By reading. SYNs, and segments without a local socket, reach a worker through its TUN device. That has one queue for all classes,
which overflows, and the sender's TCP backs off.

## Rejected fixes

One was coded: after its budget of 64 packets, a worker read up to 1,024 more from the TUN device, dispatched all but UDP, and
discarded the UDP. In one run each, `journey-6` passed with a stall of 0.56 s, and `journey-8` failed with 8 of 50 payments over 1 s
and none over 10 s. It was not kept: it discards routed UDP of every class in any burst of over 64 packets, also on an idle host.
It would need a test for a standing backlog, the packet's class and a drop counter, and it does not fix `journey-8`.

TCP needs a TUN device or queue of its own, which changes the routes, their restoration and the handover.
A fixed rate limit in the kernel's rules would drop routed packets on hosts that can carry them.

## Tests

Both cases.
