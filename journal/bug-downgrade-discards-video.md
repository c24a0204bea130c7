# A downgrade discarded video for 3 s

Found by an independent model tester: `realtime-1`. The [video socket](bug-video-flood-discards-voice.md) had caused it.

## Symptom

After an upgrade in place to 0.1.0, the video datagrams of the next 3 s were neither delivered nor refused.

## Cause

The inherited rules still selected the video socket, which earlier releases do not read.

## Fix

A worker clears `IP_TRANSPARENT` on that socket when it exports its state, so TPROXY falls through to the other socket.
Every worker sets the option once a second.

## Cost

For up to 1 s after a handover, video shares the voice socket. In a downgrade, what the video socket holds at the export
is lost.

## Tests

The case.
