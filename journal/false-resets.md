# Resets that hub faults caused

## Fuzz seeds 11539 and 17764

The first guesses were the 30 s connector timeout and state lost in an upgrade. Logging each reset's reason showed one other cause for both.
A held SYN moves to another connector when its own is silent, and got three attempts. A lossy hub finds each connector silent in turn,
and an upgraded shop starts again at its preferred one, so the third move refused the client. No established flow was affected.
Only a gateway's refusal now counts as an attempt.

## `reject` between all hubs and a connector

ICMP port-unreachable errors were the only evidence of an exit.

| option | result |
| --- | --- |
| reset only when a new run answers, or after the timeout | `connector-faults.toml` kills a connector for good, and expects payments to resume in 3 s. They would wait 30 s. |
| a helper process that outlives the connector, and reveals a token of its run | That is a proof, but systemd's `KillMode=mixed` and a container's exit kill the helper too. Not built. |
| a TCP connection to each hub, whose FIN is the proof | It needs another open port on every hub. Not built. |
| **require two more facts** | Chosen. |

The error must come from the connector's own address, which excludes a firewall on the hub or on the way. And the connector must have stopped sending for 0.75 s,
which excludes an input rule on its host. A killed connector's streams are therefore reset up to 1.25 s after the first error. New flows and calls do not wait for that.

This is still no proof. A firewall that answers from the connector's address and also blocks its packets, for every hub, resets flows.

## A stall after two connector cuts

One soak had a slowly read upload stall for 6.4 s after both connectors were cut, 3 s apart. Another upload of that session ran, so the bytes waited
between the connector and the server. The times fit the backoff of the kernel's zero-window probes, whose answers each cut loses; no packets were captured.
`TCP_RTO_MAX_MS` would bound it, but also shortens the time after which the kernel gives up on a connection. It was not tried.

## Fuzz seed 6635

A connector that was upgraded while the store was down kept a policy that denied bulk, so a download never ended. The fault was the simulator's:
its new watch did not start with the present version, as the real store client's does.

## Fuzz seed 9188

A connector was upgraded every 0.5 s. The shop saw a process's instance only after its successor's, took it for the newer one and retired the successor,
which then reset its flows. An instance that precedes the present one is now ignored.
