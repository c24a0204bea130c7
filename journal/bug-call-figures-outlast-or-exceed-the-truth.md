# The figures of calls were stale, too high, or dated too late

An independent model tester saw each of these, and left them as leads. `health-1` reproduces the second.

## How it showed

1. `calls fail` lasted 150 s after the end of a call with a short outage, so `ShopFailing` fired.
2. `call ended` gave a loss of 38% toward a shop, where 26% was lost.
3. An event that had waited in a paused hub's socket was dated too late.

## Cause

1. The sent and the lost datagrams decay alike, so their ratio stays.
2. A connector without a path holds a refused datagram while it asks the others. It then offered the datagram to its flow
   again, which counted another refusal.
3. Events carry their age, and the hub took that for the age at which it read them.

## Fix

1. The recent loss of voice is discarded after 30 s without a further one.
2. A held datagram is offered again only if its flow has a path.
3. The hub adds the time since the packet's arrival.

## Limits

The datagrams of the last 0.3 s before an outage can arrive and still count as lost, because their receipt is lost. The
sender cannot tell them from lost ones.

## Cost

None.

## Tests

`voice_loss_expires_after_a_call`, `health-1`, `wait_in_the_socket_adds_to_the_age_of_events`.
