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
version is acknowledged. Instead the shop keeps its previous uplinks until a new one has reached a hub for 2 s, so a wrong interface costs nothing and needs no timer.
What remains is a link that works and fails soon after. For that, a removal can be undone for 20 s, and the version is acknowledged only afterwards.
A longer probation would catch more, and delay `policy status --wait` by as much.

A restore brings back sockets only. Rules, kinds, metering and budgets are the new version's. After a restart the same holds: if an old or empty disk
has proven only uplinks that the version removes, and none of the version's works, the shop keeps those and does not acknowledge.

## Details that mattered

- A path's sequence numbers are nonces, so a tunnel never forgets a path. An uplink keeps its index, a removed one leaves a hole, and a new one takes the index that was free longest.
- A hub sent no signal for an index without an uplink, so the connector would have kept the last one, which said that the path was up. It now reports that path as down,
  and a shop removes an uplink only through such a hub.
- An idle metered path counts as up for a minute after it fails, so only a packet confirmed after the change is proof.

- The first version let a restarted shop use any uplink of its file until a new one answered, so a reboot could undo an acknowledged removal. Such an uplink now carries only control messages.
- The first reading of an interface must be saved at once. Otherwise a crash in the first minute lost everything since.

## Measured

| change | longest stall | method |
| --- | --- | --- |
| the only uplink is replaced, between round trips of 20, 60 and 600 ms | up to 0.2 s toward 20 or 60 ms, and 0.4 to 0.5 s toward 600 ms; then 90 to 92% goodput | simulated, six changes, sampled every 100 ms (`crates/node/tests/cluster/uplinks.rs`) |
| fiber removed and the modem replaced; the reverse; a wrong interface | 11 to 15 ms, beside 9 ms for a change of a budget | namespaces with etcd and no link delay, one run |
| the new uplink fails during the probation | 2.5 s | the same run |

A shop of `68382b9` acknowledged every version of that run. After a crash, other programs' traffic and 12.5 MB, the hub's count was 0.4% below the interface's, from the report's age.

## Counting bytes

The socket's count lacks link headers, ARP, other programs and the time between two runs. On an idle uplink the 14-byte Ethernet header alone is over 10%,
by arithmetic. The kernel's counters have all of it. The saved record holds the boot identifier, the interface index and the last reading, so
a crash of the process loses nothing, and a reboot or a replugged modem counts from zero.

## Faults that a trial from the manual found

| symptom | cause | fix |
| --- | --- | --- |
| no failover to metered LTE after a restart | The shop numbered its uplinks anew. No hub knew the previous path, so the connector kept it as working and unmetered. | After an attachment, a path ends unless it has a signal within 2.5 s. |
| no payments after fiber was removed | A link rule denied the remaining uplink, which still reached a hub. | Only an uplink that may carry payments proves a change. |
| a new modem started 7 to 17 s late | It inherited the ping backoff of its path, and its first ping preceded the socket. | The backoff restarts. |
| 90% loss on a clean link | The passive end of an idle path saw an outage only as a gap in sequence numbers. | A long gap after a silence counts as an outage. |
| 100% loss when a swap was repeated | A gap counts as lost only when it closes, which was after the first totals. | More loss than all counted packets is left out. |

Still open: a shop's return to its preferred hub aborts a running throughput test.
