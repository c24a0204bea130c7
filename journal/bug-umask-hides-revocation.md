# The operator's umask hid a revocation from the gateways

An independent model tester found it (`store-12`).

## How it showed

With a directory store and the umask 027, `shops revoke` succeeded, and no hub could read the new file.

## Cause

The mode was passed to `open`, where the umask applies.

## Fix

The mode is set on the open file, also for renewed credentials. A new subdirectory of the store takes the mode of the
store and, if the user may assign it, its owner.

## Cost

Files in a state directory now have mode 644 under the service's umask too. None has a secret.

## Tests

`store-12`.
