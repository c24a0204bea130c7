# Datagrams were delivered 1 s old after a flap of the LAN link

Found by an independent model tester: `datagrams-4`.

## Symptom

After each loss of the carrier, several datagrams arrived over 400 ms old, the oldest after 1,032 ms.

## Cause

The gateway trusted a resolved neighbor entry for 500 ms. The loss of the carrier flushes the entry, and the kernel then
queues packets behind its ARP requests.

## Fix

Each worker subscribes to the kernel's notifications of neighbors, links and routes, and discards the cached entries
that they affect. A write can still fall between a change and its notification, so if the entry is incomplete by then,
the worker deletes it, which discards the kernel's queue.

The route query now has the datagram's source address, which multipath routes and routing rules read. IPv4 accepts a
source that is not local only in the query for a forwarded packet. With strict `rp_filter` that query fails, and the one
without a source remains.

## Cost

One netlink socket per worker. The cache has an entry per pair of addresses instead of per destination, each valid for 5
s. Deleting an entry also discards other packets that wait in it.

## Tests

The case.
