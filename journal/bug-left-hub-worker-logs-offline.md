# A hub worker that a shop had left logged it as offline

Found by reading, in the [review for wrong answers](correctness-review.md).

## State

A worker cannot tell a shop that has left without notice from one that has lost its links. So it logs what it sees, with the
counter of the shop's attachment, and `history` drops that event if the shop has a later attachment. That was already in place, but
had no test on real processes. In the new case, the hubs' logs had five such lines, and no history had one.

Whoever reads one hub's raw log still sees those lines, and must compare `attach_counter` with the other hubs'.

## Tests

`history-1` and `outage_is_dropped_only_after_a_later_attachment`.
