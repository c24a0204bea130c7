# What is trusted again after several disks are lost

A model found these by reading the code. All four are open. In each, the machines that run have exactly the state of
another run, in which a promise requires the opposite decision.

| case | what happens | the run that looks the same |
| --- | --- | --- |
| `trust-1` | A member on a rolled-back snapshot and a lagging one form a quorum, and lose a push. | No push took place, and the third member never returns after a power failure. The two must serve ([details](bug-restart-leaves-two-voters.md)). |
| `trust-2` | A shop with an old disk takes an old version from a removed hub that has lost the store. | That version is current, the store is down, and the other hub of the shop's first list was retired. The shop must start. |
| `trust-3` | A hub with an empty disk accepts the retired key in a rolled-back store. | The key was never rotated, and the hub is new. |
| `trust-4` | Gateways with empty disks admit a replaced device's key after a restore. | The token was stolen, not used, and replaced. A stolen hub then presents an enrollment with it, which must not revoke the shop. |

## What narrows them

A third party with a later state ends each: any operator, hub or connector with a copy blocks the store in `trust-1` and
`trust-3`, any later hub answers in `trust-2`, and any command after the enrollment keeps the revocation in `trust-4`.

## Options that were examined

| option | why not |
| --- | --- |
| without a quorum, wait for all members | one lost host would stop the store after a power failure; with a timeout, the case only needs a longer delay |
| wait for every hub of the shop's first list | one retired hub would end starts without the store for good |
| write the rotated key into the configuration | the units mount it read-only, and a lost disk loses it too |
| take the revocations of unsigned enrollments from a hub | a stolen hub and a replaced token could revoke any such shop |
