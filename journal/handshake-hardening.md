# Floods, clones and dropped ports in the outer tunnel

## Floods of initiations

A 26-byte packet made with the hub's public key took a 1 ms slot, and a shop needed 5 to 8 s to connect during a flood.

- A length check alone only makes the packets longer.
- A limit per source alone fails against forged addresses.
- Cookies for everyone would add a round trip to each start, 600 ms on a satellite.

The hub now queues 256 initiations without a cookie, then requires cookies, and gives each address 64 entries. With
20,000 initiations a second, from forged addresses or from one with a valid cookie, a newly enrolled shop connects
within 1 s (state machines in virtual time). Senders at 64 real addresses can still fill the queue.

Handshakes stay on the forwarding thread, against the design review. They are spaced 1 ms apart and take 0.3 ms, so no
packet waits longer than that. A thread would put a channel into a sans-I/O state machine. The cost is that a flood from
a real address takes a third of that worker's core.

## A copy of a shop's disk

The connector retired the real shop's instance when the copy connected, and then ignored it in silence, while QUIC kept
acknowledging its pings. Accepting a retired instance again would replay its flows. Resetting the connector's side
instead would let a late packet of a dead process reset its successor. So the connector answers `Retired`, and only a
live process reacts.

That alone recovered in 2.9 s (namespaces, three runs), nearly all of it the timeout after which a shop replaces a silent
subflow. The hub sees the conflict sooner, as a run that returns after it was replaced, and the shop now reconnects on
that: 0.004 to 0.52 s in 24 runs. The slower path remains when the copy reaches other hubs than the shop; the conflict then shows only
in the shop's log.

## A dropped pair of addresses

A shop takes a new source port when no hub has answered on an uplink for 2 s. With all its pairs dropped, a stream
stalled 2.1 to 2.5 s (namespaces, 24 runs). Changing the port for one silent hub was rejected: it loses the packets in flight from the
others, at every hub outage. Connectors keep their ports, because a closed port is how a hub recognizes an exit.

One run in ten took 5.2 to 8.5 s. The first guess, QUIC's probe backoff, was wrong: more pings changed nothing. The shop
had dialled worker 0 from its configuration, and its policy named worker 1. The handshake after the outage went there,
while the connector kept sending through worker 0. A shop now moves as soon as its worker changes, and attaches again
whenever another worker or run of its active hub answers.

## `reject` between a hub and a connector

A shop now believes an exit only if its other hubs report it too, or have not reached the connector for 1 s. A real exit
costs one more round trip to the standby. A firewall that rejects every hub still looks like an exit; [false-resets](false-resets.md) narrows that.
