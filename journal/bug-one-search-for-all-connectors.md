# The search for a hub did not start, or waited for another connector's backoff

Found by an independent model tester: `core-1`, `core-2`.

## Symptom

- A shop's two hubs had restarted during a partition from its connector. It never dialled the third.
- While one connector was down, the loss of another stalled payments for up to 120 s beside a hub that reached it.

## Cause

A hub omits a connector that it has not heard since its start, and no report meant no search. All connectors shared one
search, with one backoff.

## Fix

Each connector has its own search (`shop/hub_pool/search.rs`). A missing report counts as silence once a hub has answered
the latest query. A report of an exit delays the search by 10 s, and no longer prevents it.

A connector that no hub had reached for minutes, and that returned through a third hub only, was still found up to 120 s
later. `pool-11` measured 28 s after an outage of 40 s. The pause between passes is now at most 10 s while the shop has
traffic for the connector, and the case measures 7 s. Without traffic it still grows, and the first packet ends it.

A hint from the other connectors would be faster and cheaper, but in a partition between two sites none can pass it on.

## Cost

By arithmetic, 4,200 shops that all wait for a dead connector make 4,200 handshakes a second with 12 hubs, instead of 350.

## Tests

`failover::tests::backoff_for_one_connector_does_not_delay_the_search_for_another`, and the three scripts.
