# Limiting what a hub's files can do

## Problem

Every hub had a copy of the operator's etcd key, and the inventory was unsigned. With a hub's directory,
`shops revoke` and an import of another key both worked, and Raft's port accepted the certificate.
The hub also saw each token's secret during enrollment. The policy key could not be replaced.

## Options

| option | stops | leaves open |
| --- | --- | --- |
| etcd roles alone | writes by hubs | directory stores, existing clusters, members on hub hosts; enrollment must still write a key |
| a signature alone | forged shops | replay of an older inventory, which undoes a revocation; deleting the policy |
| the operator countersigns each enrollment | the hub's choice of key | needs the signing key online while 4,200 devices are installed |
| enrollment at connectors | the same | connectors would need a public port |
| **signature, a copy on each disk, roles, and tokens as signing keys** | all of the above | replay to a gateway with an empty disk, by a holder of a member's files |

The first plan kept a device's claim inside the inventory record, outside the signed bytes. Hubs would then need write access
to that record, and could replace it with garbage, which stops every connector that starts with no copy. Claims have their own
keys instead, and the inventory's encoding did not change. The cost: a claim and the operator's change are no longer one
compare-and-swap. A token that is replaced in the few milliseconds around its use reports success and enrolls nothing.

etcd's JSON interface ignores the certificate's common name, so roles need passwords and tokens. They are random, so
bcrypt runs at its lowest cost.

## Migration

An unsigned inventory must open, but must not be a way back. The signed policy decides: format 2, which every push now
writes after it has signed the inventory, means that a signature is required. Unused tokens cannot be migrated:
the store has only a hash, and proving knowledge of it reveals the secret to the hub.

## Key rotation

A list of keys in each configuration file needs a visit to each shop. A `next_key` field in the policy text loses a shop that
misses that version. Instead each signed policy has the whole chain of rotations, 154 bytes each, and a gateway verifies
from the signer of its newest policy. No new state is stored.

## etcd releases

Debian 12 has 3.4.23, conda-forge's newest is 3.4.16, and Debian unstable has 3.5.30. The store's tests ran on all three.
A rolling upgrade from 3.4.23 to 3.5.30 after 6,500 writes, so that each learner needed a snapshot, took 3 to 4 s per member and kept the roles.
No 3.6 package was available, so its flag name and `etcdutl` follow its release notes and were not run. `store run` passes
its flags to `etcd --version` before it touches any data, so a wrong flag costs nothing.

`--snapshot-count=500` bounds the Raft log in memory at 5,500 entries instead of 105,000. It does not shrink the reported
case of 200 imports, because etcd 3.4 and 3.5 always keep the last 5,000.
