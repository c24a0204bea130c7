# An invalid configuration file left the next boot unguarded

## Found

An independent model tester, with `package-2`.

## How it showed

A reload with a misspelled key failed harmlessly. After a later power failure, the host forwarded 50 of 50 datagrams for
the data centre in clear.

## Cause

`nestgate guard` parsed the whole file before it installed anything. A missing file skipped its unit.

## Fix

A gateway saves the guard's settings as `guard.json` when it starts: under systemd in the unit's own state directory,
whose path does not depend on the file. The guard uses that copy if the file does not load. Without a copy it blocks all
forwarding. It still exits with the error.

## Rejected

A lenient parser misses syntax errors and empty files. The forwarding block alone misses the host's own applications,
which are most of a connector's traffic.

## Cost

A shop or connector that has never started, and boots with an invalid file, forwards nothing until it starts or
`nestgate cleanup` runs.

## Tests

`package-2` and `guard-3`.
