# A crashed upgrade left rules that stopped flows between shops

Script: `admin-2`. It was a regression from the fix of `access-14`.

## Found by

An independent model tester.

## Symptom

When the successor of a connector of `23df9d0` died before it had connected, the old program returned, and carried no
TCP between shops until a reboot.

## Cause

The successor had added routing rules for the mark of the old program's sockets. Their table had only unreachable routes
after the crash, and the old program does not know them.

## Fix

A successor adds those rules only after 15 s, when the upgrade is final. Waiting for the watcher's exit was tried
first, and failed: `23df9d0` passes no handle to its process.

## Cost

For 15 s after the first upgrade from an earlier release, flows between shops have only the nftables barrier, as
in that release.

## Tests

`admin-2`.
