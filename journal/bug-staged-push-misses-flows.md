# A staged push, `explain` and `diagnose throughput` gave wrong answers

An independent model tester found these (`admin-7`, `admin-8`, `admin-9`), or listed them as leads (`staged-1`,
`explain-1`, `diagnose-1`).

| how it showed | cause | fix |
| --- | --- | --- |
| A candidate was promoted that denied the connections toward a canary, ended its open ones, or denied every link to their class. | Only a shop's refusal of a new flow was counted. | Shops and connectors compare both texts for each flow and routed packet of a canary. A connector tells the shop's hub. |
| `explain` allowed the flows of a pending shop. | It checked only for a revoked one. | It prints the decision, and then that the shop is pending, with status 1. |
| `diagnose throughput` failed when the active hub did. | A change of hub ended the test, because each hub's path has its own counters. | It waits out the failover, and measures that direction again. |

## Cost

While a version is staged, a canary's flows and routed packets are classified once more. A connector reports every 2.5 s,
so a shorter `--watch` can miss its denials, and hubs of earlier releases ignore the report.
