# The host's default receive buffer escaped the memory limit

Found by an independent model tester: `streams-14`.

## Symptom

With a default of 4 MiB in `net.ipv4.tcp_rmem`, 63 stalled flows held 150 MB in a connector's sockets, against a limit
of 64 MB.

## Cause

A socket kept its buffer if that was larger than the size that the budget counts.

## Fix

A stream's first turn sets the counted size. Only a connection that has already received much, in a listener's backlog,
keeps up to four times that amount.

## Cost

None measured.

## Tests

The case.
