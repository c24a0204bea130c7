# A push turned on an external etcd's authentication, and a renewal swapped members

An independent model tester found it (`operator-2`, `operator-5`).

## How it showed

With the certificates of an existing cluster, the first push locked out that cluster's other clients. With reordered
`endpoints`, `renew-credentials` gave members each other's addresses.

## Cause

Both commands inferred facts about the cluster from the operator's files: a leftover login file meant that it was
nestgate's, and the endpoints' order gave the members' numbers.

## Fix

nestgate's logins apply only together with a certificate from its own authority, which also decides what `provision`
copies. A renewal refuses an external cluster, reads the names and addresses from the cluster, and `install-credentials`
compares the address too.

## Cost

`renew-credentials` needs a quorum, and every member in the cluster.

## Tests

`operator-2`, `operator-5`.
