# A full uplink with a queue per flow blames idle hubs (open)

Found by an independent model tester: `reroute-6`.

## Symptom

A downlink with a queue for each remote address falls from 10 to 1 Mbit/s during a download, and ten calls overload it. The shop reports
one or two idle hubs as lossy within 35 s, and changes its hub each time. The case failed in 3 of 3 runs of the tester, and in 2 of 4
later ones. Before [the test of a hub behind a queue](bug-shop-keeps-hub-behind-a-queue.md), it failed in 1 of 6, so this is mostly a
regression of that change. The calls were no worse than before it.

## Cause

From reading: `is_queue_at_hub` assumes that the uplink has one queue. With a queue per flow, the shop's own traffic delays only the
path to the active hub, which looks the same as a queue at that hub.

## Why it is open

No fix was tried. Removing the comparison would restore `journey-3` and `journey-7`, in which calls fail although a working hub exists.
A queue that follows the shop to the next hub is the uplink's. That rule would end the repeated changes, but not the first finding.

## Tests

The case, marked as intermittent.
