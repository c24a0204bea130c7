# A shop that starts while the store is down

## Problem

Promise 4 forbids acting on a version below an acknowledged one, and the disk may be old or empty. So a starting shop waited for a
linearizable read, and took no payments during an outage of etcd although every hub ran. The opt-in `[fallback]` route needed a
hand-written table on each box.

## The rule

A shop that has no confirmation 1 s after a hub's first answer dials every hub. Let P be the newest signed policy that it holds, from its
disk or from any hub. It applies P when every hub that P lists has answered this run, and no hub has reported a version above P.

## Why it is safe

1. A shop gets versions only from hubs. Suppose that an earlier run acknowledged a version above P, and take the first version above P that
   any run of this shop received. Call its sender H.
2. The shop dialled H, so H was in its configuration or in a policy that it held then, which was at most P. Enrollment copies the
   configuration's hubs from a version that is at most P too: a hub publishes an inventory only together with a policy that it has read afterwards,
   and admits no shop that its inventory lacks. So P lists H, unless a version up to P has removed it.
3. H answers handshakes only after a read of the store has confirmed its own run. If it has not restarted, it still holds that version or
   a newer one. If it has, its read began after that version was committed. Either way it reports a version above P. That holds for each of its workers,
   because a worker passes every new version to the others before it offers it. The first draft lacked this: a shop with an old list of hubs can dial another worker.
4. The answer is no replay: it travels under keys that this run of the shop has negotiated. So the rule does not apply P.

Hubs of the previous release already report their newest version in each answer, so the wire format is unchanged.

| hub | outcome |
| --- | --- |
| restarted before the outage, with any disk | confirmed by the store, so it counts |
| restarted during the outage | answers nobody, so the shop waits. Its disk proves as little as the shop's |
| cut off from the store, and lagging | counts; the hub that gave the shop a newer version reports that one |
| dead, paused or unreachable | the shop waits: it may be the only one with the newer version |
| added by a version that the shop lacks | that version lists it once the shop has fetched it, and then it is awaited |
| removed, and stopped before the next push | holds nothing above the version that removed it, which is at most P |
| removed, and still running | awaited for 2 s if the shop's configuration has it, and believed if it answers |

The last row is the one assumption. A violation needs all of these at once: a removed hub runs with the store's credentials, or is added again under its old key;
it gives the shop a new version; no hub of P gets that version from the store or from any shop; and the shop restarts with an old
disk while it does not reach that hub. The manual says to stop a hub when it is removed.

Later, a shop stopped acknowledging a version while only hubs that it does not list hold it
(`version_is_acknowledged_only_once_a_listed_hub_has_it`). A listed hub fetches the version from the shop, so that costs
a few round trips. A violation now also needs that listed hub to be one that P lacks, because a version above P has added it.
[Two further rules](bug-trust-after-several-lost-disks.md) narrow that again.

## Options

| option | why not |
| --- | --- |
| trust the first hub that answers, or the active and the standby | a lagging hub rolls the shop back; the fuzzer finds it (below) |
| a majority of the hubs | sound only if a majority holds each version before any shop acknowledges it. With one of two sites down, no push would complete |
| a lease from the store | the outages that matter outlast any lease that a push can wait for |
| trust a disk whose inode is unchanged | misses a block-level rollback |
| a removed hub offers no version | closes most of the last row, but cuts the control channel of a shop that knows only that hub |
| await every hub that was ever listed | one retired hub would turn the rule off for good |
| acknowledge only what two hubs hold | would tolerate one missing hub, but a shop that reaches one hub could not acknowledge, and acknowledgements of the previous release did not follow it |

So the rule helps when the store fails by itself, and not when it fails together with a hub. Run etcd on other hosts than the hubs.

## Tests

A quarter of the fuzzer's mixed scenarios with more than one fault have the hard case: some hubs miss a push, the shops acknowledge it and restart
with an old or empty disk, the store loses its quorum, and only the lagging hubs answer at first. It takes effect with the etcd model and three or more hubs.

To check the check, a build that trusts the hubs that have answered after 1 s ran the same seeds (`lab fuzz --family mixed`, simulated).

| generator | that build | the rule |
| --- | --- | --- |
| first draft: one cut of all hubs from their peers | 0 of 300 fail | |
| one cut per hub | 5 of 300 apply an older version | 0 of 1,000 fail |

The first draft tested nothing, because a cut separates its hubs only from those outside it, so the store kept its quorum.
`crates/lab/tests/store_outage.rs` has the case in isolation, and also requires payments while the store is still down.
