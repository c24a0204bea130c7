# A connector whose name and key disagreed denied every flow

Found by independent model testers: `connectors-16`, `upgrade-5`.

## Symptom

After a push that renamed a connector, or a reload with a typo in `name`, its shops could open no connection.

## Cause

Hubs and shops find a connector by its key. The connector looked for its configured name in each service, also for its port
range and its published routes. A shop kept the name with which it had opened the session.

## Fix

All of these take the name from the policy's entry for the key. The configured name only labels logs, status and
acknowledgements.

## Failed attempt

With only the connector fixed, `upgrade-5` passed and `connectors-16` still failed: the shop denied the flows itself.

## Cost

None. `policy status` shows a renamed connector as lagging until its file has the new name.

## Tests

The two cases.
