# Two overloads of the data centre move bulk to LTE

Found by an independent model tester: `journey-2` and `journey-4`. Both are open, and `23df9d0` has them too.

## Symptom

Downloads fill a connector that has a CPU quota: fiber carries 11 of 100 Mbit/s, and unmetered LTE 8.6 of 10. Or a hub's link toward the shops is
full at 8 Mbit/s: LTE carries 3 of those, and the shop keeps the hub.

## Cause

By reading. Bulk stays on one uplink only under a rate limit, and limits follow from a leg's queue or from the wait of tunnel packets
for a worker. Downloads wait in the servers' sockets instead, and a queue on the hub's link passes for each uplink's own.

## Rejected fixes

None was coded.

- One uplink whenever the worker is nearly always busy. A worker that batches is that busy well below its capacity, so shops
  could lose their second uplink without an overload. That needs the fleet's benchmarks.
- The [comparison with the standby](bug-shop-keeps-hub-behind-a-queue.md). The shops' own senders keep this queue at a few
  milliseconds, and all shops would leave at once. The hub must find that its paths share the queue, and report itself as full.

## Tests

Both cases, which are marked as open.
