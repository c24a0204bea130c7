# A reload that moved a TCP forward reset queued connections

Script: `admin-10`.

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

## Tests

`admin-10`. Its clients now close with a reset, as their 12,000 connections in `TIME_WAIT` exceed one device's share of
a connector's ports.
