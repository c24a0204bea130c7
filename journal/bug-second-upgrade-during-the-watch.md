# A second upgrade ran while the first could still be undone

Found by an independent model tester: `upgrade-3`.

## Symptom

While the old process waited for the new one to connect, a second `upgrade` succeeded for a process that was then rolled
back. With a corrected file, systemd was left with a main process that had exited.

## Cause

Only the old process knew that an upgrade was in progress, and it no longer served the admin socket.

## Fix

The new process has a pidfd of its watcher ([rollback](bug-rollback-resets-connections.md)), and refuses `upgrade` until
that has exited. A watcher that hangs stops counting after 30 s.

## Tests

The script `upgrade-3`.
