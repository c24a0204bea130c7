# A process that had handed over still consumed requests

Scripts: `recovery-3`, `handover-1`, `filter-8`.

## Found by

An independent model tester found `recovery-3`. CI found the other form:
`upgrade_that_cuts_the_shop_off_is_undone_without_a_reset` failed once.

## Symptom

A SIGTERM or `drain` during the state transfer was discarded, and `drain` reported a stop that had not happened. A
`status`, `upgrade` or a successor's `handover` just after a commit ended with "failed to fill whole buffer".

## Cause

Both processes of a handover share the admin socket. The old one's admin and signal threads ran until its `exec` or
exit, and put what they consumed into a queue that the main thread no longer read. An earlier fix had met the same race
in `hand_over_rules`, and only repeated that one request.

## Fix

Both threads wait until their source is readable, and consume a request only under the read lock of `RequestGate`. The
main thread takes the write lock when a successor is ready, executes what is already queued, and then transfers the
state. After a commit it never unlocks, so connections stay in the backlog for the successor, and signals stay pending
for the watcher, which forwards them. The repetition in `hand_over_rules` is gone.

A later tester found the same on the status port (`filter-8`), whose threads now pass the gate too.

A nonblocking listener was not an option: the flag is shared with a process of an earlier release, which expects
`accept` to block.

## Cost

A client of the admin socket that sends nothing delays the state transfer by its timeout of 5 s. Traffic flows
meanwhile. A process of an earlier release that is being replaced keeps the race.

## Tests

`recovery-3`, `handover-1` and `filter-8`.
