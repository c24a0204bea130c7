# A failed write left the guard an old inventory

## Found

An independent model tester, with `access-11` and `access-23`.

## How it showed

A disk was full for 3 s during an import. After a much later boot, guests reached the tills, and traffic for the new
shop left in clear.

## Cause

The shop's entry and the connector's inventory were written once per change, and an error was only logged.

## Fix

Both writes are repeated until they succeed, and a version is acknowledged only after them.

## Cost

An acknowledgement that follows a change of the shop's entry can come up to 1 s later.

## Tests

Both cases, and the unit test of `intercept/state_file.rs`.
