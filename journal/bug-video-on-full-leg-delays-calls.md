# Video that filled a leg delayed and dropped calls

Found by an independent model tester: `ledger-3`.

## Symptom

Three cameras uploaded through a leg of 12 Mbit/s. 19 to 33% of the worst call gained over 30 ms or was lost.

## Cause

Nothing acted on video faster than its limit, which takes about 0.1 s to show in the leg's delay. That limit oscillated,
and ended after each undershoot. Video was then unlimited until bulk had been at its minimum for 0.2 s, although there was
no bulk. The limiter also took a queue that the video limit drained for noise, and at a low rate for the leg's baseline.

## Fix

While video is limited, and for 10 s more, the gateway drops it like bulk when the leg's queue exceeds 7 ms, and limits it
again at once. The video limit counts as shedding, keeps the baseline, and has half of the gains.

The cells are the added delay of calls at p99 in ms, and the payload in percent of the leg. Each is one simulated run of
`video-on-full-leg` with that many shops and Mbit/s.

| version | 3 on 12 | 1 on 5 | 4 on 40 | 8 on 12 |
| --- | --- | --- | --- | --- |
| before | 40; 91 | 62; 90 | 123; 59 | 59; 88 |
| only the noise and the baseline (rejected) | 32; 92 | 125; 54 | 122; 65 | 58; 89 |
| a later end of the limit and half of the gains, without drops (rejected) | 28; 94 | 31; 92 | 16; 94 | 126; 83 |
| drops only under a video limit (rejected) | 21; 91 | 126; 68 | 12; 92 | 23; 91 |
| the fix | 21; 91 | 25; 86 | 12; 92 | 23; 91 |

Keeping the limit for as long as it binds, with drops, was as good. It would hold bulk at its minimum for longer.

## Cost

Up to 4 points of a small leg's payload. Real-time video on a full leg loses datagrams, which are refused. The first onset
still waits 0.2 s, so that a stall of the leg does not slow video.

## Tests

The case; `scenarios/overload/video-on-full-leg.toml`; `video_is_dropped_and_limited_at_once_only_soon_after_a_video_limit`.
