# A series of inventory changes delayed the published routes

Found by an independent model tester: `clients-1`.

## Symptom

With 4,200 shops, 30 imports in a row and then a frozen connector, the other connector outranked it after 8.5 s.

## Cause

The main thread updated the routes and rules after each notification, also for inventories that later ones in its queue
had replaced. Each update took 0.5 to 1.3 s.

## Fix

It takes all queued notifications at once, and updates the rules after the last change among them. Any other
notification, such as a drain or an upgrade, still finds the earlier changes applied.

## Tests

The case took 1.3 to 1.6 s in three runs on a loaded host. Its verdict depends on the host's speed, so
`changes_that_arrive_together_get_one_update_before_later_ones` checks the batches.
