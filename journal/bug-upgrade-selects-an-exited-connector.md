# After an upgrade, a shop opened flows on a connector that had exited

Found by an independent model tester: `clients-2`.

## Symptom

The connector that a shop preferred was out of service. Each upgrade of the shop reset the forwarded connections of its
first two round trips.

## Cause

The new process began with each service's most preferred connector. A push could also select a dead connector that was
current in another service.

## Fix

A service keeps its own current connector, by its name. Without one it starts with a connector that has a session, and
sessions are inherited. After a restart there are none, so the connections in a forward's backlog can still be reset.

## Tests

`services::tests::service_keeps_its_own_connector_and_starts_with_a_connected_one`, and the script.
