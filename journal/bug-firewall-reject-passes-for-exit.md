# A firewall's `reject` passed for a connector's exit

Known from [false resets](false-resets.md), and reproduced by the cases `pool-3` and `pool-5`.

## Symptom

A connector's host rejected the hubs' packets and blocked its own for 5 s. The shop reset the connector's connections,
although the process ran.

## Cause

Port-unreachable errors and 0.75 s of silence are all that a hub sees of an exit, and such a firewall gives both.

## Fix

The first fix made a connector that cannot reach a hub tell the other connectors, which tell that hub. It left the
resets if the firewall also cut the connector off from them, or if there was none (`pool-5`).

Now each connector worker keeps an idle TLS connection to each hub's port 443, which hubs already serve. The kernel closes
it with a FIN however the process ends. Once a run has opened one, the hub reports its exit only after that FIN. A
reset or a timeout of the connection proves nothing, since a firewall causes those too.

| other proof | why not |
| --- | --- |
| a helper process that sends a last message | systemd, a container's exit and `killall` end it together with the connector |
| an nftables table that dies with the process, and suppresses the host's errors | it needs privileges, and misses a firewall on the way that answers from the connector's address |

## What remains

A connector that never reaches the hub's port 443, or a hub or connector of an older release, has no such connection.
The errors and the silence then decide as before, because the promise about exits rules out a wait of 30 s after every
crash.

## Cost

One idle TCP connection per connector worker and hub, with a keepalive every 10 s. If it has broken and the connector dies
before it is replaced, shops learn of the exit only from the restart or after 30 s.

## Tests

`pool-5` has one connector. `pool-8` has two, and `pool-3` also has hubs without a TCP listener. `connectors-5` shows that a
kill is still recognized.

## Three regressions

A hub that had lost the connection to a reset kept waiting for its FIN, and never reported the exit (`reopen-4`, found by
an independent model tester). A tunnel that works after the loss shows that the fault concerned only TCP, so the errors and
the silence then decide again.

That rule let a `reject` pass for an exit again if it paused for a second, because the tunnel then worked without a liveness
connection (`sockets-14`, found by an independent model tester). The tunnel must now have worked for 15 s, in which a connector
replaces its connection. So that an exit in that time is still reported, the connector probes the connection when a tunnel
recovers.

The FIN of a connector that was killed during a partition arrived only at its next retransmission: 10.7 s after a partition
of 16 s (`pool-10`). The socket now sets `TCP_RTO_MAX_MS` to 1 s, and the case measures 2.2 s. That option alone would make
the kernel abandon the closed socket within seconds, so `TCP_USER_TIMEOUT` keeps it for the 70 s for which the hub keeps its
end. Kernels before 6.15 lack the option, and keep the delay. The hub could instead send a byte, which a closed socket
answers with a reset, but so does a firewall.
