# Uplink settings from the centre

## Problem

A new modem or data plan needed a shell on the shop's device, and a restart or an upgrade of its process. Monthly counts were visible only there,
so the packaged budget alert needed a scrape of a shop behind NAT.

## Where the settings live

| option | outcome |
| --- | --- |
| a second signed document | needs its own versions, stages, history, transfer and acknowledgements |
| columns of the inventory | has no versions or stages, and shops get it unsigned from their hub |
| **tables of the policy** | chosen: all of that exists. The 256 KiB limit holds about 3,000 single-shop tables, by arithmetic; shops with equal values share one |

A gateway of `68382b9` rejects a policy with an unknown table. It would miss every later version, and carry nothing after a restart. So signing
cuts the tables from the text and puts them in a metadata field, which that release skips; readers get the exact text back.

## Not cutting the shop off

The usual design applies the change, and reverts after a timeout. That costs an outage for each typing error, and the revert conflicts with promise 4 once the
version is acknowledged. Instead the shop keeps its previous uplinks until a new one has reached a hub, so a wrong interface costs nothing and needs no timer.
What remains is a link that works and fails soon after. For that, a removal can be undone for 20 s, and the version is acknowledged only afterwards.
A longer probation would catch more, and delay `policy status --wait` by as much.

A restore brings back sockets only. Rules, kinds, metering and budgets are the new version's. After a restart the same holds: if an old or empty disk
has only uplinks that the version removes, and none of the version's works, the shop keeps those and does not acknowledge.

## Details that mattered

- A path's sequence numbers are nonces, so a tunnel never forgets a path. An uplink keeps its index, a removed one leaves a hole, and a new one takes the index that was free longest.
- A hub sent no signal for an index without an uplink, so the connector would have kept the last one, which said that the path was up. It now reports that path as down,
  and a shop removes an uplink only through such a hub.
- An idle metered path counts as up for a minute after it fails, so only a packet confirmed after the change is proof.

## Counting bytes

The socket's count lacks link headers, ARP, other programs and the time between two runs. On an idle uplink the 14-byte Ethernet header alone is over 10%,
by arithmetic. The kernel's counters have all of it. The saved record holds the boot identifier, the interface index and the last reading, so
a crash of the process loses nothing, and a reboot or a replugged modem counts from zero.
