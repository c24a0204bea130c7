# One device took all of a connector's memory

Found by an independent model tester: `streams-2`.

## Symptom

A device opened 600 idle connections that filled later. Other shops' video and bulk, and other devices' payments, were
then refused.

## Cause

A share is checked at admission, where an idle flow counts 4 kB. The memory that such flows took later counted against
everybody else's headroom, and eviction began only above the whole limit.

## Fix

Memory beyond an owner's or a shop's share no longer counts against others. They are admitted, and the eviction that
their growth causes takes from the largest owner.

## Rejected

Evicting an owner as soon as it exceeds its share, which would reset slow readers on a gateway with room. Charging 160
KiB at admission, which would allow only 4,800 flows by default.

## Cost

An owner can still hold free memory beyond its share until others need it.

## Tests

The case, and `idle_flows_that_all_fill_lose_only_their_owners_excess`.
