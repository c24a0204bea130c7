# A reload could not move a listener between an address and the wildcard

Found by an independent model tester: `upgrade-6`.

## Symptom

Moving `metrics_address` or a forward from `127.0.0.1` to `0.0.0.0` on the same port failed with "Address already in use".

## Cause

Listeners are inherited by their exact address, and the old one still had the port.

## Fix

On that error, the new process sets `SO_REUSEPORT` on the inherited sockets with that port and on its own, and closes
its copies of the former. Connections in the old listener's backlog are reset when the old process ends.

## Tests

The script.
