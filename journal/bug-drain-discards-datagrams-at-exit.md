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

## Cost

The routed datagrams of a gateway's last round trip are refused even if they arrive. A real-time datagram that reaches its
socket between the last read and the close is still lost without an error; that was not measured.

## Tests

The case. It depends on the kernel's rate limit for ICMP errors, so it needs an idle machine.
