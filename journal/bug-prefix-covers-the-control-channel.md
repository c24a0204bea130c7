# A prefix could block the channel that would carry its correction

Found by an independent model tester: `input-5`, `input-6`, `input-9`.

## Symptom

- An imported prefix that contained etcd's address cut every connector off from the store, also after a restart.
- A shop's own prefix that contained the hubs' addresses cut that shop off until somebody edited its disk.
- A new shop whose DNS server lay in a service's prefix never resolved its hubs' names.

## Cause

The sockets of the store's client and of the system's resolver had no mark, so the gateway intercepted its own
connections. A shop's tunnel sockets had one, but the rule that keeps its own prefixes off the uplinks must also stop
its marked sockets toward the LAN.

## Fix

All sockets toward hubs, the store and DNS servers are exempt (`control/src/bypass.rs`).

- They have the mark, and a socket priority by which the rules tell them from those toward applications. A second mark
  would have needed another mask in the routing rules, which an earlier release would not remove.
- The store's client has a transport of its own, because `ureq` cannot mark a socket.
- If the system's resolver fails, the gateway asks the host's DNS servers itself. It adds such an answer to the saved
  addresses, because an uplink may capture DNS.
- Routing cannot see a priority, and the reverse-path filter sees no mark. So a shop's unreachable routes omit the
  addresses of its hubs and DNS servers unless a LAN has them, and a connector loosens a strict filter toward them.

A check at the import would not know each gateway's DNS servers or what a name resolves to, and would not free a gateway
that has the row on its disk.

## Cost

While its resolver fails, a gateway sends the names of its hubs or its store in clear to its DNS server's address, by the
host's routes. That query does not use the resolver's search domains.

## Tests

`resolver::direct::tests`, the three scripts, and `strict-1`, which repeats the first two with strict reverse-path
filters.
