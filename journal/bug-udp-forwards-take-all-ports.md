# Flows through UDP forwards took all ports of a connector

Found by an independent model tester: `clients-3`.

## Symptom

After one device's 2,100 DNS queries, with 2,000 ephemeral ports on the connector, another shop's call got 0 of 50 echoes.
The second connector was idle, and nothing was logged.

## Cause

Each such flow has a connected socket for 2 minutes. The budget counted descriptors and not ports, and a failed `connect`
was reported as the destination's refusal, so the shop tried no other connector.

## Fix

Ports have the shares and the reserve of the other resources, and an eighth is left to the host. A refusal, also one from
the kernel, is `LimitReached`: it is logged, and the shop's next flows use the next connector.

## Cost

One device's bulk flows get 31% of the ports, about 8,600 by default, on each connector.

## Tests

The case.
