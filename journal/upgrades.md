# Upgrading without a reset

## Problem

A restart of a shop or a connector reset every connection. Tills keep theirs for days, so a drain could not help.

## Options

| Option | Result |
| --- | --- |
| the old process serves its flows to their end, beside the new one | It would run for days, and two processes would share one key and one uplink's rate. |
| `exec` in place, or systemd's descriptor store | The process ID stays, but nothing can continue if the new program crashes at its start. |
| transfer everything, with tunnel keys and QUIC state | No handshakes, but quinn cannot export a connection, and every internal field would become a format. |
| **transfer flows and sockets to a second process, which connects again** | Chosen. Flows already outlive subflows. It costs about five round trips. |

The state is MessagePack with field names, since the two processes are different releases. The peer must drop the old subflows
and keep the flows, so the lowest 8 bits of the instance now count processes. The tunnel socket is inherited too: a closed port
tells a hub that the connector has exited, and shops would reset its flows.

## What failed

| Observation | Cause | Fix |
| --- | --- | --- |
| Under systemd 252, `systemctl stop` sent `SIGKILL` at once after a reload, and left the rules. | The new main process was the old one's child when it was announced, so systemd did not wait for it. | A shell starts it in the background, which makes it systemd's child. |
| A routed datagram was lost after a connector's upgrade under ECMP. | The other connector kept its pool tunnel to the same address. | A handshake from a new process makes it dial again. |
| Two voice datagrams were reordered 3 s after an upgrade. | It coincided with the installation of the unchanged nftables table. | The table's text is inherited. |
| The pause was 88 to 111 ms with 5,000 flows. | A profile showed the TLS library's entropy collection, which ran after the old workers had stopped, and field names. | Workers finish their setup first, and default values are omitted: 34 to 48 ms together. |

The figures are from release builds in namespaces, with the whole lab on two cores of a busy machine. With six shops, those cores were
saturated before any upgrade (voice 56 to 73 ms above its base), and stalls reached 400 to 1,000 ms. `docs/upgrades.md` has the runs with two.
In an earlier set of three runs, before the controller was rebuilt, the connector with 5,000 flows stalled for 226 to 236 ms, and its two shops for
261 to 321 ms. So each of the two has missed the 300 ms target in some runs.

Handing over the rate estimates, by itself and simulated, lowered voice's p99 after a shop's upgrade from 20 to 7 ms, and raised goodput
in the second after a connector's from 72 to 85%. After the first of two connector upgrades, voice stayed at 16 to 20 ms; the cause is unknown.

The package was installed in a `systemd-nspawn` container with Debian 12, and installed again over the running gateways. Shop and connector were
each reloaded twice, and the shop once more with a program that crashes. One connection made 2,968 checked exchanges
throughout, the longest in 71 ms with no link delay. The failed reload left the old process running, and a stop drained.

## Voice after an upgrade

Voice seemed to stay 36 to 61 ms above its base for seconds. In simulated windows of 100 ms, only the first was raised (17 to 49 ms, and then
4 to 8). So the few datagrams sent during the reconnection made the p99 of a window of seconds. Delivering them late is better than refusing them, so nothing changed.

## Left open

- A connector repeats the handshakes of all its shops at once. With 5,000 flows in all, 350 simulated shops stalled for 61 ms, without CPU cost.
  Two cores could not measure it: 25 shop processes stalled for 540 and 704 ms, and 100 stalled for seconds even before the upgrade. With 350, the longest
  stall was 16 s and payments timed out. No flow was reset in these runs. Starting the payment subflows first would be the next step.

## Void runs with 5,000 flows

`upgrade-many-flows.toml`, as the median and range of the longest stall in three runs. The link emulator was 10 to 13 ms late at p99.

| Upgraded gateway | Namespaces |
| --- | --- |
| a connector with 5,000 flows of two shops | 267 ms (267 to 313) |
| two shops at once, with 2,500 flows each | 242 ms (229 to 279) |
