# A reload that moved a TCP forward reset queued connections

Scripts: `admin-10`, `review-2`.

## Found by

An independent model tester.

## Symptom

2 to 9 of about 2,400 payments got ECONNRESET in ten reloads that changed `listen` between an address and the wildcard.

## Cause

The kernel prefers a listener on an address to a wildcard. The replaced one therefore took connections until the old
process closed it, and nobody accepted them after the export.

## Fix

A wildcard forward keeps the inherited listeners that it covers, accepts from them too, and passes them on in the next
handover. In the other direction the new listener is the preferred one from its start.

## Cost

One descriptor per earlier address, until a restart.

## Regression of the fix

A later reload could add a forward on the inherited address, since neither socket needed a `bind`. The next start then
failed. Overlapping forwards are now refused without one.

## Tests

The two cases.
