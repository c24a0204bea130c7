# A drained connector discarded routed datagrams at its exit

An independent model tester saw one SIP datagram vanish in two of four drains. `pool-7` reproduces it.

## Symptom

At 250 datagrams a second, about one per exit was neither delivered nor refused.

## Cause

The routes led to the TUN device until the process closed it, some milliseconds after the worker's last read. The worker
also exited with the packets that it had queued, held or sent without a confirmation.

## Fix

The main thread deletes the routes before it stops the workers, so the kernel refuses later packets. Each worker then
empties its TUN device, and refuses all that is unconfirmed. Deleting the routes alone left one loss in eight exits.

Real-time datagrams were lost in the same way, between the last read of their socket and its close: one in ten exits
(`pool-15`). The worker now connects each datagram socket to itself, so that the kernel refuses later ones, and then refuses
those in its queue. No datagram was lost in 30 exits.

## Cost

The routed datagrams of a gateway's last round trip are refused even if they arrive.

## Tests

The two cases. They depend on the kernel's rate limit for ICMP errors, so they need an idle machine.
