# Items of the design reviews, and those that were not followed

## The review of `5796d34`

The review of `5796d34` listed about fifty changes. These differ from it, or from the original design. The controller's items are in
[feedback-window](feedback-window.md), and those of the data path in [hub-datapath](hub-datapath.md) and [connector-cost](connector-cost.md).

| item | decision | reason |
| --- | --- | --- |
| Call a late run "invalid", not "void" | kept `VOID` | The scenario format defines the term, and reports print it. "Invalid" already means a file that fails validation. |
| Rename `Leg` to `BackboneTunnel` | kept | The design and the manual call the network between hub and connector a leg. The type holds that tunnel, and also the leg's condition and limits. |
| `PathIndex` and `PerClass<T>` | not built | They touch most files of three crates, which were being redesigned at the same time. No fault has come from a mixed-up index. |
| Structs for positional tuples | partly | The four that it names are structs. Some private fields and `PathSignal::sample_packets` remain tuples. |
| `unsafe` only in socket code | two exceptions | `wire::prefetch_value` wraps one prefetch instruction, and `runtime::allocator` selects the allocator by role. |
| Report quinn's ACK timer fault upstream | not done | The workaround stays, and quinn's version is pinned. |

## The review of `68382b9`

The renames, the moves and the new `Gateway` trait changed no behaviour: six scenarios gave byte-identical histories at `f490a2a` and `14b8aed`.
The removal of each recovery mechanism is in [recovery-mechanisms](recovery-mechanisms.md).

### Import cycles and the `Gateway` trait

The review listed pairs of modules. With re-exports resolved, the cycles were larger: 15 modules in `node`, and 14 in `runtime`. In `node` the main
cause was `Gateway::as_hub` and `as_shop`, by which the trait named its implementations. A driver now downcasts, and four methods of a single role have moved
to that role. `poll_rebind` and `handle_port_unreachable` stay in the trait, because the socket code that all roles share calls them.

`tests/test_module_cycles.py` fails on a cycle among a crate's top-level modules. It exempts `policy`, which has one file per section of the document:
each holds a section's format and its methods of `Policy`, and an acyclic layout would split all of them in two.

### Two cryptography providers instead of three

`snow` now takes AES-GCM and SHA-256 from `ring`, and X25519 from AWS-LC. That removes 12 crates. A responder's Noise handshake took 193, 145 and 289 us,
against 352, 266 and 526 us before (alternating medians of 2,000, on a loaded machine). In each of those handshakes, the other end had the other resolver.
A peer key of small order now fails the handshake.

`ring` stays, because it saves 2% of a hub's CPU time ([hub-datapath](hub-datapath.md)). AWS-LC stays, because `ring` has no static X25519 keys.

### Not followed

| item | decision | reason |
| --- | --- | --- |
| Load the hub's BPF filter with `aya` | kept the assembler | A program that only loads a socket filter with `aya` 0.14 has 821 kB, against 342 kB without (release, thin LTO, stripped). Shops run the same binary. The filter's source would also need clang or a nightly Rust to build, or a committed object file. The assembler has under 200 lines, and takes its offsets from the Rust struct. |
| One table of tunnels | partly | Hubs and a pool's inbound tunnels share `PeerTable`, and legs share its transmit loop, `WorkQueue::poll_output`. A dialled entry exists before its tunnel and is found by handshake packets too, so one table would need a branch in most methods. A pool still searches its outgoing links linearly. |
| One definition of the 150 ms limit | except in the lab | The checker keeps its own, so that a change of the gateways' constant cannot relax the check. |
| Make `Session::flows` private | kept public | `FlowTable` has private fields, and its 20 public methods are the interface for streams. `Session` would only forward each, or return the same reference. |
| One owner for batching | partly | Three inputs remain, with different causes: the worker's load, the peer's reported load and a rate limit. `Session` combines them. |
| `cargo deny check advisories` in CI | run separately | It needs the RustSec database from GitHub, which CI does not reach. With the database of 2027-01-01 it found no vulnerability. It lists `humantime` as unmaintained; that crate has no dependency, and `deny.toml` accepts it. |
| Report quinn's ACK timer fault upstream | not done | `handshake_ack_stops_the_ack_timer_until_the_repair_ping` reproduces it, for whoever files the report. |
| Technical terms everywhere | except in released formats | `not_judged` in `report.json`, `bystanders` and `nameplate_mbit` in scenarios, and the nftables chain `backstop` keep their names. |
