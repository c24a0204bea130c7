# A hub's name was resolved only when DNS was out of reach

Found by an independent model tester: `core-8`, `core-9`.

## Symptom

- The operator moved the hubs from addresses to names. A shop whose DNS server was behind the tunnel acknowledged that,
  and was cut off for good at its next restart.
- A shop whose two hubs failed while DNS was down could not dial the others.

## Cause

Only a dialer whose tunnel did not work asked for a lookup. So neither a pushed name nor that of an unused hub was saved.

## Fix

A shop resolves the names of all its hubs when it gets them, and daily (`shop/hub_names.rs`). A dialer, a connector's
too, resolves a name without an answer while its tunnel works. A rekey also goes to the working address, so a tunnel
outlasts an entry whose addresses are wrong. After a restart, the [fallback](bug-fewer-hub-workers.md) dials the address
in the shop's file.

## Tests

`hub_entries::tunnels_are_rekeyed_although_the_hubs_only_address_does_not_resolve`, and the two scripts.
