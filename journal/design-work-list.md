# Items of the design review that were not followed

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
