# One end of a connection between shops got no reset after a connector's exit

Found by an independent model tester: `connectors-5`.

## Symptom

Two shops used different connectors, and one connector was killed. The device in the other shop kept its connection, and
its writes vanished, until that connector ran again.

## Cause

The dead connector's reset needs its TUN device, which is gone. The surviving socket's keepalive probes would draw a
reset, but a lookup needs every connector's answer, and hubs told only shops about exits.

## Fix

Hubs announce an exit to the connectors too, with the run's identifier. For a packet between two shops, the exit of the
latest known run counts as that connector's answer that it has no socket. The identifier matters because a hub that the
next process cannot reach goes on announcing the old exit. Packets from the data centre still need real answers: the
dead connector's kernel has reset those connections itself.

## Cost

While a connector is down, each pool query gets one more small message per worker of it.

## Tests

The case, in which both resets take under 0.9 s, and `only_the_exit_of_the_known_run_counts`.
