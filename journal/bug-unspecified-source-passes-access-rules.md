# The sources 0.0.0.0 and :: passed the access rules

Found by an independent model tester: `access-21`.

## Symptom

A denied device reached a server from the connector's own address, with 10 of 10 datagrams in each family.

## Cause

In a flow's tuple, an unspecified source stands for the client of a forward. An intercepted packet with that source
opened such a flow.

## Fix

The dispatcher drops every intercepted packet with that source, at shops and connectors, and TCP's SYN too.

## Cost

None.

## Tests

The case, with and without a bridge.
