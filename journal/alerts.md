# One alert for one cause

Figures are from namespaces on one machine. The cases are `alerts-1` and `alerts-2`, and `tests/test_alerts.py` has the rules.

## A dead service paged for every shop

A shop reports only that some service lacks a connector, and that made it `failing`.

| option | result |
| --- | --- |
| The shop names the service | Not built. Shops upgrade last, so most would page for weeks. |
| Group or inhibit in Alertmanager | Not built. The package has rules only, and the status would stay wrong. |
| The hub alone suppresses the alert | Not built. A service that only this hub has lost would raise nothing. |
| **The hub names the services that it lacks too, and the rules compare all hubs** | Chosen. It needs no new message. |

An idle shop keeps its last failed payments until the next one, so the end of an outage would have paged for each. The hub
therefore discounts the failures of the outage. It forgets that when the shop changes its hub.

No report says which service a failed payment was for. The rules therefore attribute failing shops to a dead service if they are at
least 1% of its shops. Below that each pages by itself, also when the service is the cause, as at night.

## Uninstalled devices paged as offline

A recording rule could remember the shops that Prometheus has seen. But a new Prometheus must page for a shop that has been
offline for long, and a test demands it. So a hub reads the acknowledgements from the store, as `status --fleet` does: during a
scrape, at most every 5 s, and only while some enrolled device has none.

## A site's loss moved uplinks to TCP, and showed loss on LTE

Both had one cause. With a silent hub and an unreachable connector, a shop changes its source port again and again, because
that hub might reach the connector from another port.

- The paths to the *working* hubs counted each change as a port that had worked only briefly, which is how they detect a
  firewall that passes only a flow's first packets. Now only a path that has stopped answering counts it.
- An idle metered path sent nothing from the new port, so its hub went on sending to a closed one. Now each working path pings.

| four shops, a site cut for 25 s | changes of transport | loss on LTE |
| --- | --- | --- |
| 0.2.1, two runs | 22 and 20 | 9.5 and 10.0% |
| now, two runs | 0 and 0 | 0.0 and 0.0% |

Both fixes are in the shop. A hub cannot tell the loss that a shop of 0.2.1 reports from real loss.

## Twenty lines for one blip

`history` and the web page combine the moves of one change. Doing so in the shop would need a new event, and miss old shops.
