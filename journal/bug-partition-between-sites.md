# In a partition between sites, shops used a hub that did not reach their connector

Found by independent model testers: `record-4`, `connectors-7`.

## Symptom

Each of two sites had a hub and a connector, and the link between the sites failed. Up to 8 of 10 shops stayed on, or
moved to, the hub that did not reach the connector of their connections. These stalled for 30 s, and were then reset.

## Cause

1. Hubs were ranked by the number of sessions that they reached. A pause of a connector leaves each of its shops a second
   session without flows, so the two hubs tied.
2. That unused session started a probe test of a hub that was known not to reach its connector. The verdict made the
   shop leave the right hub, and its report did the same to the hub's other shops.
3. A shop sent through one hub only. With traffic on two connectors, no choice was right.

## Fix

1. A session with flows or payload in the last 10 s outweighs all unused ones.
2. A test starts only if both hubs reach the connector. Its verdict counts only if the tested hub still does.
3. A session that the active hub cannot carry attaches to a *secondary* hub (`shop/secondary.rs`). A connector already
   follows the attachment of its own session, so it needs no change. The query to that hub has the session's attach
   counter, which makes the hub send signals, and the appended field `is_secondary`, which keeps the shop out of that
   hub's health reports. If the active hub reaches no connector of a service, the other hubs' reports select one.

The first two alone pass both scripts, and leave a shop with two services half dead.

## Cost

A secondary hub is slower to replace than an active one: it has no copies through a standby, and no probe tests. A
session that returns logs `active hub changed`, because hubs know one attach counter per shop. A hub of an earlier
release lists a shop as active while it is its secondary hub.

## Tests

`failover::tests::used_session_outweighs_unused_ones`, the two scripts, and `partition-1` for the third cause.

The change shifted the packets of `reported_figures`, whose shop then had 20% voice loss in its first 2 s, and stayed
`failing` at 10.8% for the whole run. That fault now ends at 15%, not at 10%.
