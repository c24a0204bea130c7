# What nftables costs a connector

The aim was that packets of established flows skip the rules: from 0.7 to 0.1 millicores a shop (mc). **It is missed.** Two
rounds took it to about 0.35. Figures are from namespaces on one machine, with the application on the connector's host.
A sample of `perf record -g` counts if its stack has `nf_hook_slow`.

## First round: shortcuts for the connector's own packets

120 shops, a development build and a busy Xeon, on which a connector cost 8.6 to 10.2 mc. Compare only within a row.

| Variant | All hooks | Output hook | The unchanged rules, run alternately: all hooks | Output hook |
| --- | --- | --- | --- | --- |
| Shortcuts in the output chains (chosen) | 0.80, 0.76, 0.64 | 0.43, 0.42, 0.35 | 0.84, 0.79, 0.73 | 0.50, 0.50, 0.46 |
| Those, and a first rule in prerouting for established TCP | 0.57, 0.71 | 0.29, 0.37 | 0.74, 0.69 | 0.46, 0.43 |
| Those, without the input chains and `backstop` (unsafe) | 0.53 | 0.33 | the same | |

I concluded that the base chains themselves were the cost, because each runs for every packet of its hook.

## Second round: the application's packets, and empty chains

That was mostly wrong. On an EPYC, with 150 shops, the four input chains took 0.06 mc and the one in postrouting 0.02: about 80 ns for a
chain and a packet. Output took 0.35 and prerouting 0.23. The loopback device runs the application's ACKs and downloads on the connector's
core, and those passed about 45 rules, five set lookups and two `fib` lookups, with the whole classification twice.

- An unmarked segment without SYN whose route leads to a TUN device gets the proxy's mark in the first rule. The route already proves
  that its destination is intercepted.
- Prerouting accepts what comes from the loopback device with the exempt mark, or with the proxy's mark and a socket.
- The guard accepts the proxy's mark first. `backstop` still drops such a packet on any other device.
- A base chain without rules is not installed. The check of forwards has rules only if it can drop something, and the second pass of
  bridged datagrams only on a host with a bridge. The text that a handover carries still declares both, so an update from or to
  0.2.1 keeps the table and its sets. No kernel object is new, and `RULE_FORMAT` stays.

No shortcut caches a verdict. The worker decides on proxied flows, so a policy change acts on them as before.

A full connector on an idle machine, three runs each:

| load | before, mc | after |
| --- | --- | --- |
| fleet, 170 shops | 0.55, 0.42, 0.48 | 0.33, 0.38, 0.29 |
| the same with 0.1% loss | 0.43, 0.51, 0.38 | 0.37, 0.30, 0.28 |
| downloads, 210 shops; delivered | 0.50, 0.53, 0.44; 32%, 26% | 0.35, 0.40, 0.42; 42%, 44%, 35% |

## The write of a call's datagram

It takes 9% of a connector in the fleet's mix. Each figure is from one profile.

| part | share of the connector | change | result |
| --- | --- | --- | --- |
| renewing the flow in the set `replies` | 0.8% | only one datagram in 200 ms has the mark that does so; the others leave from a second socket | kept. After a firewall reload, answers that no rule calls real-time are routed for that long |
| selecting the IP identification | 0.6% | `IP_HDRINCL` for small datagrams, with a counter | no gain: the kernel caches no route for such a socket, and the lookup rose from 0.7 to 1.3% |

The rest is the loopback device and the application's socket (3.8%), the packet's allocation and copy (0.9%), and the route (0.7%).

## What stands in the way

Of 0.36 mc in one later profile, without that renewal:

| part | mc | what would remove it |
| --- | --- | --- |
| eight base chains, and the first rules of each | 0.23 | a guard in `tc`, and another way to notice a firewall that drops proxied packets |
| the second route lookup of the application's packets, after their mark | 0.07 | a `local` route without a mark |
| the lookups in the set of shops, and of the socket | 0.06 | `sk_lookup` |

A `local` route would become the source address of the host's unbound sockets, capture routed ports, and reset the segments of another
connector's connections. `sk_lookup` and `tc` programs need BPF, which a user namespace lacks, so the rules would remain as a second
mechanism. Neither was built for 4% of a connector.
