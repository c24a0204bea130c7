# A rehearsed restore changed production

An independent model tester suspected it from the code, and `drill-1` reproduces it.

## How it showed

The operator restored a backup into a second store, with a second configuration beside the real `policy.key`. The next
command on production wrote the rehearsal's version there as proof of a rollback, and merged its revocations.

## Cause

The operator's copies of the policy and the inventory belonged to the key, and not to a store.

## Fix

`store.location` names the store of the copies. A store that shares no endpoint or path with it gets a subdirectory. The
command cannot know whether that store is a rehearsal or production's successor, so the subdirectory takes the first store's
copies whenever those have changed, and nothing flows back. A store's own identifier cannot serve, as a real restore changes it.

## Tests

`drill-1`.
