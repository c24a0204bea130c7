# `enroll` and `rotate-key` could not be repeated

An independent model tester found it (`store-5`, `input-3`).

## How it showed

A full disk left an empty key or configuration file, on which every repetition failed. With a policy near its size
limit, `rotate-key` retired the key and then could not push, and no other command had a valid key.

## Cause

Files were created under their final names before they were written. The rotation committed its first step before it had
checked the second.

## Fix

Key and configuration files are written, synced and then renamed. The rotation signs and verifies its version first.
Other commands use `policy.key.next` if that is the current key. A leftover `policy.key.next` with a retired key is
replaced, and symbolic links stay links.

## Cost

`init` and `provision` make four `fsync` calls per gateway.

## Tests

`store-5`, `input-3`, `commands_work_during_an_interrupted_rotation_and_no_retired_key_returns`.
