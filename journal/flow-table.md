# One flow table, a dispatcher without I/O, and the voice path's lookups

At `a86962d9` each routed packet evaluated the policy up to five times, linearly in the rules, and a connector derived the
shop's identifier for it with a cryptographic hash. Under 2,000 rules, routed TCP kept 0.15 to 0.3 of its rate. The code that
decides which connector owns a packet was in the runtime, so the simulator ran neither pools nor routed packets.

**Two aims are missed.** A voice datagram's time in user space was to halve, and fell by a seventh or less. The result was to be
less code, and is about 750 lines more in the gateways' crates, without comments and tests.

All figures are from namespaces on one machine (EPYC, no link-time optimization, compilers on the other cores), unless marked as simulated.

## The table

| question | choice | alternative, and why not |
| --- | --- | --- |
| What is cached? | The verdict about an entry's opener and DSCP, the DSCPs that promote nothing, and one far gateway that may carry it | The exemption from a monthly budget depends on a session's uplinks, and concerns only DNS, DHCP and NTP. It stays outside. |
| What invalidates it? | The table owns the policy and the roster, and counts their changes | Clearing the entries would pause a worker for a pass over all of them. |
| One map, or one per shop? | One per shop, with a limit for each and for the worker | With one map, each eviction and each end of a session would scan all shops. Leases and shares are per shop too. |
| Who is evicted? | The largest shop's flows, by their age rank within their device | The earlier rule emptied the largest device first, even if the next had one flow less. |
| Denied new flows? | No entry | A scan would evict allowed flows, and an entry would fix the wrong end as the opener. |
| Proxied TCP? | No entry | The kernel finds its socket and the session keeps its class, so an entry would add about 300 bytes to an idle connection and answer nothing. |

`classify_packet` reads an entry and returns its index, so `admit_packet` needs no second hash. Between the two the role selects
the session, which is where a lease will decide. A pooled connector still looks once more, to ask whether it keeps the flow.
The events (opened, denied, closed, with rules and counts) go to the debug log. The payment monitor reads TCP flags, so it could not use them.

A new inventory used to reach only the sessions whose own shop had changed. It now also withdraws queued packets from a changed shop to another.

**New flows.** Rules are listed by exact port or by prefix, whichever fewer rules share. Of 2,000 rules with one port, or with
one prefix, at most three are tested. Rules with neither, or only with wide port ranges, are still searched in order. Bit vectors
per field would cover those, but take about 1 MB a field at 2,000 rules. The index was not timed by itself.

Routed TCP, before the TUN offloads; three alternating runs, each the median of three downloads:

| Mbit/s | default policy | 2,000 more rules | ratio |
| --- | --- | --- | --- |
| before | 573, 428, 488 | 140, 115, 156 | 0.24, 0.27, 0.32 |
| table and index | 564, 564, 528 | 544, 604, 502 | 0.96, 1.07, 0.95 |

The deterministic form is `packets_of_a_known_flow_evaluate_no_rule`: it swaps the policy without an invalidation, and expects the old verdict.

## The dispatcher

`node::dispatch` has the decisions, the held SYNs and the datagram flows. It asks a `Host` what only the kernel knows, such as
whether a socket exists. Output queues instead of calls would have copied every injected segment, and `sock_diag` needs an answer at once.
It is in `node` and not in `flow`, because it drives `Edge` and `Connector`; a second trait in `flow` would have repeated both.
The pool's messages about connections between shops stay in the runtime, with their sockets.

## The voice path

A datagram flow's handle now carries a dense slot. The driver's record and the session table's record are at that index, so an
outgoing datagram hashes its address once, and an incoming one hashes nothing. A session finds its record by a one-byte hint
before any binary search, and the next hop's state is cached in the flow. Handles of 0.2.1 have no slot, and use a hash map.

Millicores a shop at the connector, from `perf` in `measure_capacity.py`:

| | before | slots | slots and prefetching |
| --- | --- | --- | --- |
| `voice`, 30 shops of 20 calls: all user space | 8.1, 8.9, 9.4 | 6.2, 7.8, 8.6 | 6.8, 7.1, 8.8 |
| of that, the tables | 2.0, 2.1, 2.2 | 1.2, 1.6, 1.7 | 1.2, 1.2, 1.5 |
| the kernel | 14.7, 15.0, 15.6 | 13.7, 14.6, 15.8 | 14.4, 14.9, 16.1 |
| `fleet`, 60 shops, one run: the voice path's user space | 0.61 | 0.59 | 0.59 |
| the same, as a fraction of its kernel time | 0.62 | 0.62 | 0.57 |

**My wrong guess** was that the five lookups were most of the cost. They were a quarter, and an index misses the cache just as a hash bucket
does: about 230 ns a line here, by the samples. A datagram of the fleet's mix still has about seven dependent misses on its way out, from the address's bucket
to the key. The rest is flat: no function exceeds 4% of the user time.

Prefetching all of a session's lines at the start of each datagram, with a hint that works on this processor, only moved the
stalls into the prefetching function, because a batch has one or two datagrams to overlap. It was not kept.

Two datagrams of one session in a batch used to enter the fair queue, and to allocate. Calls now wait in a short list while each
has one datagram, and reuse their buffers. In `voice`, the queue and the allocator fell from 0.7 to 1.0 millicores a shop to 0.1 or 0.2.
That build also has the other changes of its time, and the host withheld CPU time in those runs, so their totals show nothing.

## The simulator

Datagrams and routed packets pass the dispatcher. With `connectors.route`, a router sends them to any connector. Routed TCP is a
small implementation with Cubic, ECN and selective acknowledgements, and rate-adaptive UDP is the same inside datagrams, as in HTTP/3.
It has Linux's 200 ms minimum timeout, on which a payment's stall will depend. It does not interoperate with a kernel, so `lab run` refuses such traffic.
Proxied TCP has no packets there, so the pool's lookups for SYNs and segments still run only on real processes.

**The first routed upload found a bug.** In `Startup`, routed flows get the line rate. Their acknowledgements clock them, so
their backlog stood in the link and never in the pacer. The sender counted as app-limited, stayed in `Startup`, and ignored its own
queue as another's. A queue that outlasts four reports now ends `Startup` beside routed flows. Simulated, a call beside two uploads, in the first 10 s:

| link | voice at p99, ms: before | after | goodput, %: before | after |
| --- | --- | --- | --- | --- |
| 5 Mbit/s, 20 ms | 6.7 | 6.7 | 89.2 | 89.2 |
| 20 Mbit/s, 20 ms | 45.1 | 2.1 | 88.8 | 88.8 |
| 50 Mbit/s, 20 ms | 13.3 | 1.9 | 83.8 | 83.8 |
| 100 Mbit/s, 10 ms | 5.5 | 1.9 | 86.7 | 86.6 |
| 10 Mbit/s, 60 ms, 3 ms of jitter | 29.4 | 9.4 | 79.8 | 79.8 |
| 30 Mbit/s, 60 ms, 8 ms of jitter | 35.5 | 20.2 | 44.5 | 44.7 |

In the last row the rate takes 9 s to reach the capacity, with or without this change; a routed download reaches 83%, and a proxied
upload 94%. I did not find the cause.
