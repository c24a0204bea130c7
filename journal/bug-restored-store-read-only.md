# A restored directory store was read-only to running units

An independent model tester found it (`package-5`).

## How it showed

After a restore that replaced `/etc/nestgate/store`, running hubs acknowledged no version and enrolled no device.

## Cause

`ReadWritePaths=` is a bind mount of the directory that existed at the unit's start.

## Fix

The writable mount is now `/etc/nestgate`, which belongs to root, with a read-only mount over each role's directory.

## Rejected

A gateway could exit on a read-only store so that systemd mounts it again, but that would end its flows.

## Cost

A directory in `/etc/nestgate` that belongs to `nestgate`, and was no role's when the unit started, is writable to it.

## Tests

`package-5`.
