# Saturated hubs did not recover after the traffic had ended

Found while tracing [the collapse of `failover-storm`](bug-collapse-on-too-few-cores.md); its case is `storm-1`. It was
shown only in the simulator, with `23df9d0` too. All figures are single simulated runs of that scenario's traffic, in which
one of three hubs crashes.

## Symptom

With 40 shops on hubs that have 4% of a core each, the hubs had 33,000 packets/s instead of 8,000, and carried 0.4 of
22 Mbit/s. Over 400 flows made no progress for 10 s and got no error. Shops still changed hubs 230 s after the traffic's
end. 200 shops did the same at 12%.

## Cause

A hub whose urgent packets exceed it drops those that have waited 40 ms, feedback included. Every end took that for a
failure of its path, and each reaction added packets. The three hubs together dropped 20,000 packets/s from the shops,
and pings were the largest kind among the few that passed. They also sent 5,200 packets/s to the shops, although they
relayed almost nothing to them. In the cost model, dropping took 42% of their time and that sending 40%.

Dropped feedback also failed the legs, so connectors seemed silent and shops changed hubs. The queue of video and bulk
had no limit in time. It reached 24 s at 2% of a core, and held mostly handshakes that had long been replaced.

## Fix

The hub says that it is saturated, in a new frame that earlier releases skip. The table has the changes in the order in
which they were added, with the case's 4%.

| change | longest stall (s) | voice delivered (%) |
| --- | --- | --- |
| At most four pings a second at both ends, two queries a second, no copies through such a hub, no move between two | 14 | 23 |
| From a leg, the hub drops only real-time datagrams | 13 | 27 |
| Timeouts are 1.5 s longer, drops are no loss of the path, and the source port stays | 0.2 | 99.9 |
| Video and bulk wait at most 0.4 s, and a path whose MTU has fallen probes again | 2.9 | 71 |

No byte is lost from the first row on. The last row is for slower hubs. At 4%, two hubs are so close to their capacity that
any change decides whether they saturate again after the crash. At 3%, and with 200 shops at 12%, calls alone exceed the
hubs, and all bytes arrive after the traffic's end.

## At 2% of a core

With that speed (`storm-2`), 132 flows still had no progress for 10 s. Through a saturated hub, an elastic handshake now
assumes an RTT of 0.8 s, which left 69 flows. Later changes made the case pass, but only by chance: with lower minimum rates
it failed on eight of eight seeds. Hubs still dropped all video and bulk 50 s after the traffic's end, for two reasons:

- A hub sent a shop its limits only in answer to video or bulk that it had read. Once it dropped all of that, the limits
  expired, and one shop sent 220 kB/s. The saturation notice now carries them. Six of the eight seeds still failed.
- Video and bulk had one iteration in eight, but no budget limits the time in which an urgent iteration sends. The hub could
  not even drop them as fast as handshakes arrived. They now also have an iteration every 12 ms. No seed loses a byte, and
  the hubs carry 3.9 to 8.2 Mbit/s instead of 0.6 to 2.9.

## Failed attempts

- A backoff of failovers: the hubs still had 28,000 packets/s.
- Dropping only real-time datagrams, and queueing the rest without a limit: 530 flows were lost. Limits of 100 and 300 ms
  beside the notice delivered no voice.
- At least 100 ms between all pings avoided the onset in this case, but would slow every failover. It was not kept.

## Cost

While a hub is saturated and for 3 s more, a failed uplink is found 1.5 s later, and the hub's crash up to 1 s later.
Shops of earlier releases ignore the notice.

## Tests

`storm-1`, `storm-2`, `scenarios/overload/saturated-hubs.toml`,
`saturation_notice_limits_a_shop_whose_bulk_the_hub_has_not_read` and
`long_urgent_iterations_leave_elastic_input_an_eighth_of_the_time`.
