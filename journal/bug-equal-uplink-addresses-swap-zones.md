# An upgrade swapped the conntrack zones of uplinks with one address

Script: `sockets-9`. It was a regression of the fix for `filter-6`.

## Found by

An independent model tester.

## Symptom

Two modems gave the shop the same address. An upgrade reset the guests' connections on the second.

## Cause

The new process credited each conntrack entry to the first uplink with its address.

## Fix

It credits all of them, and a tie gives each uplink the zone of its index.

## Limits

A reload that reorders two uplinks with the same address resets their guests' connections: no entry tells them apart.

## Tests

The case.
