# The rollback of a connector's upgrade reset every connection

Found by an independent model tester: `upgrade-1`.

## Symptom

A connector was reloaded with a `bind_address` that reached no hub. The previous configuration returned after 10 s, but
the shops had reset all connections after 7 s.

## Cause

Descriptors are inherited by a name that contains their settings. The new process did not claim the old tunnel socket,
and closed it after 5 s. Hubs take a closed port for the connector's exit.

## Fix

A predecessor that will watch its successor adds a pidfd of itself to the offer. The successor keeps its unclaimed
descriptors until that process has exited, and offers them back in a rollback. A fixed longer timeout would have kept a
removed forward's port or TUN device open for as long after every successful upgrade.

A predecessor of an earlier release sends no pidfd, so the upgrade from it still has the 5 s.

## Tests

The script `upgrade-1`.
