# A hub's crash during an upgrade stalled a satellite shop for over 4 s

Found by an independent model tester: `record-6`. `record-11` is the same with a lossy hub and a connector's upgrade.

## Symptom and cause

A shop's upgrade takes four round trips: the outer handshake, a query, the QUIC handshake, and the data. That is 2.45 s at
600 ms. A crash took two more to detect, and the change of hub then discarded the handshakes: 4.3 s. A lossy hub took
handshake packets, and was tested only once they were overdue: 3.8 s at 400 ms.

## Fix

From an RTT of 200 ms:

- The handshakes and first payments cross the standby too, so they do not wait for the detection. A report attaches the
  session to the hub that relays it, so reports are not copied, and the first one leaves after the Finished.
- A change of hub keeps a young handshake, and repeats its last packet.
- If the previous hub never answers a new process, the first answer of another hub counts as a comparison.
- A test of the hub runs beside the handshakes.

In namespaces, `record-6` has 2.5 s and `record-11` at most 2.0 s. In the simulator, a crash at any stage has at most 2.9 s
instead of 4.5 s.

## Cost

A subflow on a long path sends up to eight more packets each way, and a connection about 100 pairs of probes. A connector of
an earlier release answers through only one hub.

## Tests

The two cases, which need an idle machine, and `scenarios/overlap/hub-fails-in-upgrade-on-satellite.toml`.
