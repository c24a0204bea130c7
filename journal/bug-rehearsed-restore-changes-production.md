# A rehearsed restore changed production

An independent model tester suspected it from the code, and `drill-1` reproduces it.

## How it showed

The operator restored a backup into a second store, with a second configuration beside the real `policy.key`. The next
command on production wrote the rehearsal's version there as proof of a rollback, and merged its revocations.

## Cause

The operator's copies of the policy and the inventory belonged to the key, and not to a store.

## Fix

A command refuses to sign for a restored store while the `operator.toml` beside the key names another store. A rehearsal that
edits that file itself is exactly a real restore on new machines, and still counts as one.

## Failed attempt

Commit `76114a94` gave each further store's copies a subdirectory, which started from the first store's. After production
had moved once, a restore at a third location then started from stale copies, and undid a revocation. An independent model
tester found that (`audit-2`). No rule can tell which of two stores is production, so there is one set of copies again.

## Tests

`drill-1`, `audit-2`.
