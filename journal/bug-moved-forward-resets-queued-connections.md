# A reload that moves a TCP forward resets queued connections

Script: `admin-10`. This bug is open.

## Found by

An independent model tester.

## Symptom

2 to 9 of about 2,400 payments got ECONNRESET in ten reloads that changed `listen` between an address and the wildcard.

## Cause

The replaced listener takes connections until the old process closes it, and nobody accepts them after the export.

## Next step

No fix was tried. The successor could attach a filter that drops new SYNs to the replaced listener, accept its queue,
and close it. A rollback must detach that filter.

## Tests

`admin-10`, which is expected to fail.
