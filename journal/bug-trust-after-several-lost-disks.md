# What is trusted again after several disks are lost

A model found four cases by reading the code, and first argued that none had a fix. A second model checked the arguments.
[`trust-1`](bug-returning-member-discards-confirmed-push.md) and [`trust-4`](bug-merge-loses-unsigned-enrollment.md) have
their own entries.

## A removed hub confirmed an old version (`trust-2`, `trust-8`)

A shop with an old disk [starts without the store](start-without-the-store.md) once every hub of its policy has answered. A
newer version had reached it through a hub that only its configuration lists, so none of those hubs knew of it.

| the newer version | fix | case |
| --- | --- | --- |
| keeps one of the old hubs | The shop dials the kept hubs, and acknowledges only once an old hub has fetched the version from it. | `trust-8` |
| keeps none, which needs `--force` | Connectors leave removed hubs. While no hub reaches a connector, the shop waits for every hub of its configuration too. | `trust-2` |

Waiting for those hubs always would let one retired hub end all starts without the store, against POL-4 (`trust-9`).

The costs: a version stays unacknowledged while all hubs that it keeps are dead. A shop with a retired hub in its configuration
does not start while the store and all connectors are down, when it could carry only local and guests' traffic.

### Connectors without the store (`trust-7`)

The second rule relies on connectors leaving the removed hubs, but nothing waited for that. A first argument held that no fix
exists: only withholding the acknowledgement helps, and an old hub that is destroyed would withhold it for good. A model that
checked the argument saw that a connector can be the witness too. If a version keeps no old hub, and no old hub has it, the shop
now dials the version's hubs, and acknowledges once they have reached every connector that it keeps. That state
[survives a restart](bug-restart-releases-withheld-acknowledgement.md).

The cost: that version and all later ones stay unacknowledged while one of those connectors is dead, until a push removes it.
Meanwhile staged pushes roll back, and the shop keeps a tunnel to every hub. An independent model tester reported this as
`recheck-1`, which stays open. The shop cannot tell a dead connector from one that runs beside an old hub, and one such
connector confirms the old version. Accepting any one moved connector would end the stall, but reopen `trust-7` for every pool.
A wrong version is worse than a stall that one push ends.

What remains is a push that replaces all hubs and removes a connector, while those run without the store:

| run | hub-1 and connector-1 | hub-2, of the shop's configuration | promise |
| --- | --- | --- | --- |
| A | have version 2, which is current; the store is down | retired | POL-4: the shop must start |
| B | have version 2, and are cut off from the store | has replaced hub-1 in version 3, which the shop has acknowledged; now down | POL-1: it must not |

With the disk of version 2, everything that the shop reaches is equal in both runs. So only withholding the acknowledgement
in B could help. But until they return, B equals a run in which both are destroyed. There, no version could ever be
acknowledged again, and every staged push would roll back (POL-11). `trust-13` shows this rest. One removed
connector suffices, as an independent model tester confirmed, because a shop must start with any one connector (`trust-9`).

## A retired key in a rolled-back store (`trust-3`, open)

| run | the store | the hub | promise |
| --- | --- | --- | --- |
| A | has a version by the first key, which was never rotated | is new, with an empty disk | FAIL-1, PKG-5: it must start |
| B | was rolled back to before a rotation, and has a thief's version by the first key | has lost its disk | it should not |

A rotation changes no gateway's files (TRUST-6), so the hub and the store are equal in both runs. Asking a peer first does
not help: the hub knows its peers only from that policy, so the thief lists its own, and in A the first hub has none. TRUST-6
exempts a lost state directory for this reason. Any hub, connector or operator that has its disk blocks such a store, and
every shop with its disk refuses the version. Writing the new key beside the configuration was rejected, because the units
mount that directory read-only and a lost disk loses it too.

A second review found no gap in this proof, and no smaller fix. Each way to narrow it needs evidence that the hub does not have:

| option | why it does not help |
| --- | --- |
| take a later chain of keys from a shop or a connector that connects | the thief's policy lists its own connectors, its inventory its own shops, and a hub talks to no others. The case also stops every holder of the chain |
| keep the chain in the store under a key of its own | the rollback removes it with the rest |
| require a recent signature by the policy key | the thief has that key, and run A has no operator at hand |
| refuse to start with an empty disk until an operator confirms | breaks FAIL-1 for every replaced disk |

The operator can close it: a `policy_key` that is updated in the configuration after a rotation survives the state directory.
