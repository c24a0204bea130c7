# `policy rollback N` signed whatever the history had under N

An independent model tester found it (`operator-4`).

## How it showed

With write access to the store and no key, one version was copied over another in the history. The next rollback signed
the wrong rules.

## Cause

The signature covers a version's number, but nothing compared that with the key under which it was stored.

## Fix

The only reader of the history compares them.

## What remains

Someone with write access and a retired key can still forge a version in the history. Versions have no hash of their
predecessor, so the operator cannot tell it from one that this key signed in its time.

## Cost

None.

## Tests

`operator-4`.
