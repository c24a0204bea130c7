# The time of a policy push

## Problem

In `fleet-wide` on 90 hubs and 60 connectors, the last shop acknowledged a policy after 5.15 s. The limit is 2 s. The push took 2.6 s to reach the first hub,
and the last shop followed the last hub by 2.2 s.

## From the hub to the shop

The policy lists every hub and connector, so it grows with the fleet. A shop asks for one part of 1,100 bytes per round trip, because a burst would delay its
calls. The simulator reproduces that with eight shops and no noise: 1,834 ms for the slowest shop, which is on LTE.

| option | verdict |
| --- | --- |
| More parts per request | Not built. Six parts are 55 ms of queue on a link of 1 Mbit/s, and the time still grows with the fleet. |
| Compression | Not built. Keys do not compress, and a shop would gain a library. |
| A delta from the previous version | Chosen: 106 ms in the same run. |

A hub computes one delta per version, by rsync's block matching. A line diff is quadratic at worst, and would run in a worker that relays calls. The signature covers
the result. A shop that skipped a version, a hub that has just started and a released peer use the whole policy, and so does the request after an invalid result.
