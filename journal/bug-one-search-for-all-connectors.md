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

A connector that no hub has reached for minutes, and that returns through a third hub only, is still found at the next
pass, up to 120 s later. By arithmetic, a pass every 3 s would be 14,000 handshakes a second from 4,200 shops.

## Tests

`failover::tests::backoff_for_one_connector_does_not_delay_the_search_for_another`, and the two scripts.
