# A deny rule missed a group whose name ends in a sigma

## Found

An independent model tester, with `input-7`.

## How it showed

A rule for "εξως" did not match the group "ΕΞΩΣ", and an import added a second shop.

## Cause

Lowercasing is no case folding: it keeps the final sigma and "ß".

## Fix

Names are folded through their capitals. A stored inventory or policy stays valid if its names are unique in lower case,
and a lookup prefers the name that matches in that form.

## Cost

Until every gateway is upgraded, older ones still miss such a group.

## Tests

`input-7`, and the unit test of `policy/src/syntax.rs`.
