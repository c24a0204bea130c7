# Old releases of etcd let a hub write every key

An independent model tester found it (`operator-3`). It is open for those releases.

## How it showed

With a hub's credentials, a put inside a nested transaction replaced `state/policy` on etcd 3.4.23. Signatures still
held, so the hub gained the powers of an etcd member and no more.

## Cause

etcd checked no permission inside a nested transaction. Its changelog lists that as CVE-2026-33343, fixed in 3.4.42,
3.5.28 and 3.6.9. None of those was available to test.

## Attempts

| option | why not |
| --- | --- |
| `--max-txn-ops=1`, which leaves a nested transaction no operation | commits, and the announcements of released hubs, need three |
| refusing the affected releases | Debian 12 has no other, so existing stores would not start |
| a filtering proxy before each member | a second server on the store's critical path, for a defect that an upgrade removes |

`store run` warns about an affected release, and the manual names the fixed ones.
