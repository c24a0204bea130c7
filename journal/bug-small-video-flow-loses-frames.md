# A small video flow lost frames beside one with large frames

Found by an independent model tester: `datagrams-16`.

## Symptom

0.4 Mbit/s beside 4.8 Mbit/s on a link of 4 Mbit/s delivered about 105 of 250 frames.

## Cause

During an overload, every flow skipped to its newest frame, also one that had only waited for the long frame of another.

## Fix

A flow skips only if its backlog exceeds what each other flow has sent while its oldest datagram waited. Otherwise it
catches up, as the other flow repays its deficit.

That alone gave 250 of 250 on an idle machine, but 241 on a busy one: the small flow still waited for nearly its whole age
limit. In an overload, a flow with under half that share now interrupts a frame after 50 ms.

The large flow of the case still gets almost no frame whole: the link needs about 130 ms for one, which is all the time
that it has.

## Cost

None measured.

## Tests

The case: 250 of 250; `small_flow_loses_nothing_while_it_waits_for_the_long_frames_of_another`.
