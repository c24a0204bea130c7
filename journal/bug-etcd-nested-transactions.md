# Old releases of etcd let a hub write every key

An independent model tester found it (`operator-3`).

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
| a warning at each start | it was the first answer, and left the default deployment open |
| other roles, or none | the nested operations need no user at all, so any client that completes TLS can write |

## Fix

A gateway must not reach such an etcd at all. It listens on a Unix socket in a private directory, and a filter process
has the client port and the member's certificate. Addresses, certificates and requests are unchanged, so gateways of
every release work with it. For the gateways' certificate it passes on six JSON methods, and only transactions whose
fields are on a list; a denylist would miss `requestTxn`. It writes each HTTP header itself. etcd still checks the keys.

`store run` still becomes etcd. The filter gets a parent-death signal, and etcd holds a pipe whose closing kills it,
because a member that votes without a client port would look stopped to a restarting one. A corrected etcd serves the
port itself, as before.

## Cost

One more process and one more local hop per request. `etcdctl` no longer works with a gateway's certificate. The filter
was tested with etcd 3.4.23 only.

## Tests

`operator-3`, the unit tests of `filter/request.rs`, and `member_exits_with_its_request_filter`. Every other test with
etcd runs through the filter.
