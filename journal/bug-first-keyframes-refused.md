# The first keyframes after a shop had connected were refused

Found by an independent model tester: `datagrams-12`.

## Symptom

On an idle link of 50 Mbit/s and 40 ms, only 38 of the first keyframe's 100 datagrams arrived, and 85 to 91 of the second's.

## Cause

`Startup` sends 20 kB per RTT until feedback raises the rate. A keyframe of 120 kB has about 100 ms, so it expired first.

## Fix

In `Startup`, queued real-time video asks for the rate that sends it in 50 ms. It gets up to 100 kB per RTT, and no more
than the line rate that the serialization time shows.

## Cost

A shaper can hide a slow link's rate. The first keyframe then queues there once, and delays payments by its length at
that rate; `Startup` ends with that queue. A session that sends a call therefore keeps the old start, and still loses the
end of its first keyframes: before any feedback, no rate both delivers them and is safe for the call. So does a keyframe
that needs more than 100 kB per RTT.

## Beside a call (open)

In `keyframes-1`, 37, 83 and 100 of each keyframe's 100 datagrams arrive. At an RTT of 20 ms all do.

The higher rate was tried beside a call, by starting the call 5 ms after the keyframe, behind a token bucket of 3 Mbit/s and
32 kB. The call lost 5 and 6 datagrams in two runs, and others took up to 98 ms. With the old start it lost none, and took at most 7 ms.

Waiting for the first report does not help. The keyframe must leave within 93 ms, and a report takes 40 to 65 ms. It covers
only bytes that the bucket has passed at full speed, so it is the same as that of a fast link.

## Tests

`datagrams-12`, and `first_keyframe_is_delivered_unless_a_call_needs_the_path`. The differential test no longer sends 5 MB first,
and no longer repeats a sequence with missing datagrams.
