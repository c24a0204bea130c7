# A stop during an upgrade was undone, or killed the drain

Found by an independent model tester: `upgrade-4`, `package-6`.

## Symptom

While an upgrade waited for its new process, `drain` reported a stop, and the old program started the gateway again.
`systemctl stop` acted up to 10 s late, and then reset all connections at once.

## Cause

The watcher took a drain for a crash, read its signals only after a success, and exited at once. systemd kills a
stopping unit when its main process has exited.

## Fix

The watcher forwards each signal when it arrives, and then stays until the new process has exited. A new process that
is stopped sends its watcher SIGTERM first, because a drain can end between two polls of the status.

## Tests

The two scripts.
