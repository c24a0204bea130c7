# Fleet health, call records and staged policies

## Problem

`status --fleet` counted the tunnels that hubs had. A dead shop left the list when the hubs restarted, and any shop
whose paths were up was "healthy", also with 7% loss or with every payment refused. Nothing logged an uplink's failure.

## Where health is computed

| option | why not |
| --- | --- |
| scrape each shop | shops are behind NAT |
| connectors judge | they never see what a shop refuses or denies, and the policy has no address for them |
| shops write to the store through hubs | 840 writes a second, and the store would be needed to see a fault |
| **shops report to the active hub** | chosen: a report shares a query's packet every 5 s |

The first version sent only totals, and the hub derived the recent loss. In the first test a call lost 25% across a change of
hub, and the shop showed only "an uplink is down": the new hub took the totals as its baseline. The shop now keeps the recent
voice loss, and failed payments. The same run had the old hub log "reaches no hub" for a shop that had moved.

The controller's loss estimate ages out too fast to rank an idle shop. Health uses sequence numbers at each receiver, with a 30 s decay.
An idle shop with 7% loss on one uplink was logged as degraded after 5 s, and showed 7.1% after 55 s (namespaces, one run).

At first an outage cleared an uplink's loss, so that it would not count as loss. A link that lost 30% failed for half a second every few
seconds, and showed 0%. An outage now only skips its own interval, and the same link shows 28%.

A call's loss is measured at its sender, where every datagram already gets an outcome. The receiver's age is an upper bound
that includes the return delay, so delay comes from the path's signal. The cost is one hash lookup per datagram sent.

## Staged policies

| option | why not |
| --- | --- |
| a version per group of shops | connectors would follow several counters, and shops hand versions to hubs that lag |
| hubs withhold the new version | connectors would still enforce it for everyone, and a starting shop must confirm the store's version |
| **one version with both texts** | chosen: the version rules and their tests do not change |

Rolling back when any canary gets worse fails at scale: among 210 shops some LTE link drops in any five minutes. The
other shops give the expected count, and the limit is three standard deviations above it. This was tested with
constructed counts, not with a real fleet's faults.

The first test for harmful denials was "any denial, where there was none before". It promoted a harmful candidate in 2 of 6 runs,
and is blind in any shop whose access rules deny packets all day. A canary now evaluates each denied flow against the stable text too.

## Hubs by name

Refreshing 12 names each minute in 4,200 shops would be 1,680 queries a second, and a moved hub would still be lost for up to a minute.
A name is looked up only while its hub does not answer.
