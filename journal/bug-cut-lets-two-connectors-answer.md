# A cut between connectors lost connections from the data centre

An independent model tester saw one of 6,084 connections never reach its server, although `connect`, `send` and `close` had
succeeded. `pool-9` reproduces it.

## Symptom

With an RTT of 200 ms, each partition between two connectors lost 9 to 26 of the connections that had begun in its last round
trip: 92 in five partitions. A cut of the direct path alone lost none in five tries, because the tunnel through a hub came up
in time. That can take over 1 s, which would explain the tester's loss.

## Cause

The first connector had the SYN and waited for the second's consent to answer it. After 1 s of silence it answered alone. The
client had repeated its SYN by then, and the second connector, after the same silence, took that over and answered too. Its
kernel then reset the client's acknowledgement of the first answer. A client that had closed saw no error.

## Fix

Before it answers, the second connector already holds that acknowledgement, in a lookup that waits for the first. A held
segment that arrived after the latest SYN proves that the client has an answer. It now cancels this connector's answer, and
counts as an open connection when a third connector asks. Segments from before the SYN belong to an earlier connection.

## What remains

Two answers that leave within one round trip of the data centre's network of each other still collide. No protocol can
exclude that while the connectors cannot communicate, except by never taking over the SYN of a frozen connector.

## Cost

None measured. Such a connection waits for the end of the partition, like the first connector's others.

## Tests

The case, which now loses none of 600, and `held_segment_proves_an_answer_unless_a_syn_has_followed_it`.
