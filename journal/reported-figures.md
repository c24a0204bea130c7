# Status against the lab's record

## Problem

An independent check of `68382b9` found that status and commands could be wrong while every test passed. Tests had asserted that a
figure appears, and not that it is true.

## Method

The simulator's trace now has the active hub's view of the shop. `crates/lab/tests/reported_figures.rs` compares it with the
record of the applications and of the link model, with the fault in each direction in turn. Tests with real processes repeat the
three reported cases, and fail with the binary of `68382b9`.

## What differed

Each row is one change, with its own effect. "Simulated" rows are one seed.

| figure | before | cause | change | after |
| --- | --- | --- | --- | --- |
| voice loss toward the shop | 0.1% for 10.5% (the check) | Only the sender of a datagram knows its outcome, and only shops reported. | Connectors report to the shop's active hub. | 12.1% for 12.3%, simulated |
| an outage across a change of hub | 17.5 s for 26 s (the check); 1.5 s for 6 s in namespaces | Each hub timed its own tunnel. | The shop repeats its own events until a hub confirms them. | 25.7 to 26.1 s, simulated |
| a shop that sheds bulk | healthy | no such fault | The hub reads it from the query. | degraded |
| payments that time out while all uplinks are down | 0 for 1, simulated | The check ran only when a query left. | It runs in every control loop. | 1 |
| an uplink's loss, in bursts of 4 | 10.1% for 11.6%, simulated | A burst marked the path as down, and its interval was skipped as an outage. | Only 0.5 s without progress is an outage. | 10.7% for 11.8% |
| an uplink's loss toward the shop, after a change of hub | 0 for up to 10 s on a link that lost 30%; a mean of 25.7%, simulated | The new hub needed two reports. | The shop keeps the average. | a mean of 28.4% |
| voice loss upward, while the way down loses 30% | 1.8% for 0, simulated | Three lost reports in a row time a receipt out. The phone also got a false ICMP error. | From 5% loss, reports leave every 100 ms instead of 300. | 0 |
| the delivery rate of a dead path | its last value, for ever (read in the code) | Only feedback updates it. | Zero after 1.5 s without progress. | 0 |
| `offline` in a shop's history | shown while the shop worked | The hub worker that a shop has left logs it. A screenshot showed this. | Events have the attach counter, and the merge drops a superseded one. | not shown |

An uplink's loss is still up to 8% of its value too low under bursty loss (10.5% for 11.4%, 28.4% for 29.2%). The record includes the
standby hub's packets, and the longest bursts count as outages; we did not separate these.

## Where the history lives

| option | verdict |
| --- | --- |
| merge the gateways' logs | needs access to every host, and has the wrong lengths |
| etcd | 10,000 shops would write more than policy and inventory do, on the store that starts depend on |
| a ring in each hub's memory | lost in the restart that one wants to ask about |
| two files of JSON lines per hub, scanned for each request | **chosen**: no index and no schema. A shop's page over 2 x 126 MB loads in 259 ms |

The first version sent every failure of an uplink to the hub, and limited a shop to 16 events a second. A lossy link then logged failures of
0 ms, and one shop could have replaced a hub's whole history in nine hours. Failures under 0.5 s now stay at the shop, and a token
bucket allows 256 events and then one every 2 s.

## Rollback

`policy rollback N` pushed an old text whole, so it evicted replaced gateways and trusted their retired keys. Refusing such a rollback
would fail in the emergency that needs it. It now takes the old rules with the current `[[hub]]` and `[[connector]]` tables, repairs
each service's pool, and refuses only if a service would have no connector. `--restore-gateways` keeps the old behaviour.

## DNS under a budget

`init`'s policy leaves DNS in the bulk class, which a budget sheds at 80%. A rule in `init`'s template would not help existing policies,
and would put DNS in a high class for ever. Instead, both ends raise DNS, DHCP relays and NTP to the lowest class that the budget
leaves, and only onto uplinks that the policy permits them. The cost is that any traffic on those ports passes a spent budget.

## The offline alert

It compared the present with the series of the last day, so it resolved after a day. Every hub now exports a series per enrolled shop:
120,000 for 10,000 shops on 12 hubs. Exporting it from one hub only would lose the alert with that hub.
