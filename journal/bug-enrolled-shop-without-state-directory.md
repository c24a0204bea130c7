# An enrolled shop could store nothing under systemd

Found by an independent model tester: `package-1`.

## Symptom

A shop that `nestgate enroll` had written carried traffic under the packaged unit, but acknowledged no policy and lost
its monthly usage at each boot.

## Cause

`enroll` did not create `state`. The unit's `ReadWritePaths=-` skips a missing path, so the gateway could not create it
either.

## Fix

`enroll` creates the directory. The unit does so too before each start, which repairs the devices that are enrolled
already, and those whose state an operator has deleted. It leaves an existing path alone, because it runs as root.

## Tests

The script `package-1`.
