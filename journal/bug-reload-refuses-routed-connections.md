# A shop's reload refused new routed connections

Found by an independent model tester: `review-7`. `23df9d0` has it too.

## Symptom

72 of 2,912 connections to a port of `routed_tcp_ports` got `EHOSTUNREACH` in eight reloads.

## Cause

A session held routed packets for 2 s after it had lost a path, but not before its first. The sessions that a handover
imports have had none, so each packet was refused until the new process reached a hub, and host-unreachable ends a
`connect()`. The same held for a connector's reload, and for a shop's new session with another connector.

## Fix

Every session holds packets for its first 2 s. The queue takes 64 of a class, which one routed transfer can fill. A
further TCP packet in that time is therefore dropped and counted, and left to its retransmission. Other packets are refused.

The deterministic test showed a second window: the inherited policy is in force only after the worker's first `advance`.
A worker that was preempted before it polled its sockets early, and would have refused what the TUN device had. It no
longer polls before then. That window was not seen on real processes.

## Cost

A packet for a new session that never gets a path is refused after 2 s, and no longer at once.

## Tests

The case, and `no_syn_is_refused_before_the_first_path_after_a_handover`.
