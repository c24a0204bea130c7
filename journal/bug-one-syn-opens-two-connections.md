# One SYN opened two connections

Found by independent model testers: `record-1`, `record-19`, `streams-9`, `connectors-15`.

## Symptom

A client in the data centre connected to a shop during an outage of 2 s or more, or to an idle shop on a slow metered
link. The device accepted two connections, and about half of the clients were reset after their request had arrived.

## Cause

Each copy of a SYN walked through the pool, and each connector decided from its own view whether to keep it: from its
links, and from a hub's signal in the last 2 s. Nobody asked who already held the SYN. Two connectors opened a flow and
answered with different sequence numbers, and the client's packets drew a reset from the wrong socket.

## Fix

The walk is replaced by a lookup, which is the common fix of all bugs about ownership. A connector that lacks a flow asks
the others what they have of it, and holds its packets until the answers name an owner. One pure function ranks the
answers, so all connectors agree. An answer that denies a flow counts only if its question left after the packet arrived.

A held SYN stays with its connector. It moves only if that connector has been silent for 1 s, or has lacked a path for
1 s in which another has had one. An outage of the shop or of all hubs thus moves nothing.

A connector that was only paused cannot know that it has been replaced. So each connector makes a second lookup before
it answers a SYN, and gives up if another has answered. It marks the SYN before it asks, so of two that ask at once, at
least one sees the other.

## Options not built

| option | why not |
| --- | --- |
| Keep the walk, and carry the list of connectors visited. | A search for a flow that nobody has needs a full round. Later datagrams of that flow then overtake earlier ones. A paused connector also swallows the packet, while a question can be repeated. |
| Let the shop reject a second opening. | It cannot know whether the first connector has answered the client. |

## Cost

A connection from the data centre takes two more round trips between connectors, or three if it enters at another
connector than its owner. For 1 s after a connector falls silent, such connections wait. If an owner fails after the device
has accepted, the device still sees a second connection; the first one carries no byte and is reset.

A connector of an earlier release answers no lookups. It gets the packet itself, and returns it if it declines, so the old
faults remain until all connectors of a pool are upgraded.

## Tests

The four cases; `pool-1`, which pauses the holder of a SYN; `pool-2`, a mixed pool; `connector::ownership::tests`.
