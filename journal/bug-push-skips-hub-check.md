# A short outage of the store skipped the check for a common hub

An independent model tester found it (`store-1`, `store-15`).

## How it showed

A push without any current hub succeeded if its first read failed, and cut off every shop. `shops import --dry-run`
skipped the check against the gateways' names, and a stale staged push had the wrong exit status.

## Cause

The command took every error for an empty store. Each of these checks also had its own path beside the commit.

## Fix

The check runs inside the commit's loop, against the version that the commit replaces, also with `--after-restore`. A
failed read of the history fails the push. The dry run and the import share one function, and one place maps a stale
version to status 1.

## Cost

`--after-restore` needs `--force` if the newest known version shares no hub with the file.

## Tests

`store-1`, `store-15`, `damaged_or_absent_policy_is_replaced_only_above_the_lost_version`.
