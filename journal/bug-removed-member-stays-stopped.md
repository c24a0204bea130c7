# A removed etcd member stayed stopped

An independent model tester suspected it (`store-21`).

## How it showed

etcd exits with status 0 when it learns that the cluster has removed it, as another member does to a slow learner. The
unit had `Restart=on-failure`, so the store ran without that member until someone started it.

## Fix

The member's unit has `Restart=always`. `store run` then joins as a learner.

## Tests

`store-21` removes a real member, and applies the unit's rule to its exit status. It does not run systemd.
