# What nftables costs a connector

The aim was that packets of established flows skip the rules, which would cut their cost to a quarter. It is missed: the
change saves about a tenth.

Method: namespaces on one machine, `measure_capacity.py` with 120 shops and a development build. `perf record -g` ran for
6 s on the cores of the connectors and the interrupts, and a sample counts if its stack has `nf_hook_slow`. All figures are
millicores a shop. Other work loaded the machine, so the lab marked nine of the twelve runs void. A connector cost
8.6 to 10.2 in all. Compare only within a row.

| Variant | All hooks | Output hook | The unchanged rules, run alternately: all hooks | Output hook |
| --- | --- | --- | --- | --- |
| Shortcuts in the output chains (chosen) | 0.80, 0.76, 0.64 | 0.43, 0.42, 0.35 | 0.84, 0.79, 0.73 | 0.50, 0.50, 0.46 |
| Those, and a first rule in prerouting for established TCP | 0.57, 0.71 | 0.29, 0.37 | 0.74, 0.69 | 0.46, 0.43 |
| Those, without the input chains and `backstop` (unsafe) | 0.53 | 0.33 | the same | |

The shortcut in prerouting gained nothing: that hook took 0.18 and 0.21 with it, and 0.17 and 0.15 without.

## What stands in the way

I expected the set lookups and `fib` to dominate. With the unchanged rules, set lookups and updates take about 0.15 of 0.70,
and `fib` and the socket lookup under 0.03. The interpreter and the calls of the hooks take 0.45, although a packet meets
few rules. Each of the four input chains and four output and postrouting chains runs for every packet of the namespace,
and a verdict ends only its own chain. So no rule can make a packet skip the others.

The aim needs a connector without base chains on input and output:

- Delivery by a `local` route and `sk_lookup` instead of TPROXY. The kernel would then reset a segment of another
  connector's connection, which must reach the TUN device instead.
- A guard for the host's own packets that has only its routing barrier, or a second one in a `tc` program.
- Another way to notice a firewall that drops proxied packets, for which two of the input chains count.

None of that is built. Fewer, larger writes lower the cost in proportion, because it is per packet.
