# Real-time flows that exceed their link

## Problem

In `realtime-overload`, a full 20 Mbit/s link delivered 4 kbit/s. Each class had one FIFO, which dropped a datagram when less than
half an RTT of its 148 ms remained. The age bound charges a whole RTT, and the link has a queue. Under overload every datagram
waits until the last moment, so every one used the link and expired at the receiver.

## Options

| option | verdict |
| --- | --- |
| Drop earlier: by the path's age bound, its queue and 15 ms | Needed, but it leaves a standing queue of 100 ms, and cuts the tail of frames. |
| Admit calls, oldest first, and refuse the others | Not built. A refused call is a stall without end, and a flood that started first starves all calls. |
| Refuse a frame on arrival while its flow has a backlog | Not built. By calculation, one camera at 125% of the link loses every second frame, and fills 62%. |
| Round robin between flows; during an overload a flow skips to its newest frame | Chosen. It never idles the link, and a flow under its share loses nothing. |

A frame is datagrams that arrive under 0.5 ms apart, so no RTP is parsed. Skipping starts only after a datagram has been dropped,
so a keyframe's backlog that still meets its deadline loses nothing.

## Results

Simulated, one seed. Payload in Mbit/s, and whole video frames in percent. Both new columns have round robin.

| offered | before | drop earlier | and skip to the newest frame |
| --- | --- | --- | --- |
| five cameras, 20 Mbit/s | 12.2, 40 | 18.3, 78 | 18.3, 91 |
| ten cameras, 40 Mbit/s | 0.36, 0 | 18.3, 39 | 18.3, 46 |
| three voice floods, 29 Mbit/s | 0.004 | 15.0 | 18.3 |

With skipping, the share of whole frames equals the share of bytes: nothing is spent on partial frames.

## A mistake

A frame first kept its turn for at most 32 kB. A unit test showed that a 72 kB keyframe beside a second camera then lost its
tail, although a FIFO delivers it. A frame now keeps the turn to its end, and its flow repays the deficit afterwards.

## The flood's own queue

The scenario passed, but its namespace run showed 115 ms for the flooded shop, which no check covers. Voice over the link's rate
holds 18 ms of queue by design. The controller saw a queue that did not respond to bulk, took it for cross traffic, and ignored it,
so voice added 18 ms more until the buffer was full. It now makes no such test while voice or payments wait for their rate and can
explain the queue. In `traps/voice-flood`, the link's queue at p99 fell from 94 to 19 ms, and the delay added to payments from 300
to 350 ms to 56 to 69 ms.
