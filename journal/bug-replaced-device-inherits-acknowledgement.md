# A replacement device inherited its predecessor's acknowledgement

An independent model tester found it (`operator-7`).

## How it showed

`policy status --wait` succeeded for a new device that had never started.

## Cause

Acknowledgements were recorded by the shop's name, and only increase.

## Fix

A hub also records each one under the name and the identifier of the shop's key. Commands count the entry of the current
key, and the one by name only if it is above those of all other keys, as when a hub of an earlier release has written
it.

## Cost

A hub's table of acknowledgements is a little over twice as large.

## Tests

`operator-7`.
