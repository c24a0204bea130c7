# Hubs that answer, but serve badly

## Problem

Failover needs silence. A hub that loses 20%, freezes for 60 ms at a time or drops large packets still answers pings, so its
shops stayed. Leaving on loss alone is wrong too: most loss is the uplink's, and follows the shop to the next hub.

## Options

| option | verdict |
| --- | --- |
| Compare the outer layer's loss of both hubs | Rejected. An idle standby has one packet a second, and neither figure covers the leg to the connector. |
| Probe both hubs all the time | Rejected. Finding 20% loss in a second takes some 50 probes a second, which is one more call per shop and hub. |
| On loss, send pairs of probes through both hubs to the connector | Chosen for loss and size. It costs nothing on a clean path. |
| Find freezes by late probes | Not built. A freeze is over before a test starts, so tests would have to run for seconds, at all shops of a host that is already short of CPU time. |
| The hub measures its own freezes | Chosen. It needs no traffic, and the shop also knows whether the standby is better. It does not see stalls of the network. |

The test is sequential. The tested hub must lose ten probes more than five times those of the reference. A unit test runs 2,000
tests of equal hubs at each of six loss rates, and allows 0.3% false verdicts at each. In 168 shop-minutes on uplinks with 1 to 30%
loss, one build found no hub impaired, and the last one found one. The tested hub's probe leaves first, so a full uplink buffer errs toward staying.

## What failed

- **One loss figure for the session.** An upload's bytes diluted the lost voice packets, and with loss only between hub and connector,
  busy shops stayed for 8 s or more. The priority subflow now has a figure of its own.
- **Full-size probes.** The tunnel lowered its MTU to 1,228 bytes and halved them, so they passed a hub with a limit of 1,000 bytes,
  while packets of 1,001 to 1,228 bytes still vanished. Shops returned to it, and payments had 300 ms added at p99. A large probe
  is now just under the size that every path must carry. For a greater limit the adaptation is enough, and the shop stays.
- **A constant probe rate.** With 20% loss in one direction of one leg, shops with only a call took 1.1 s. The rate now doubles
  while only the tested hub loses.
- **Waiting for the verdict.** On other seeds those shops still took up to 1.3 s, and lost 20% of a call until then. Copies through the
  standby now begin at the second one-sided loss. The target of 1 s is missed for loss in one direction of one leg, and at shops with
  so little traffic that the loss shows late.
- **Each verdict started a test of the new hub,** because the lost probes counted as loss. Tests now pause for 2 s.

## Results

Simulated, with four of nine shops on the faulty hub, one seed, before the probe rate doubled. The time from the fault to the switch:

| fault | shops with a call | a shop with only payments |
| --- | --- | --- |
| 20% loss everywhere | 0.39 to 0.47 s | 0.67 s |
| 20% loss from the connectors only | 0.72 to 1.10 s | 0.84 s |
| 3% loss everywhere | 1.3 to 1.6 s | 1.8 s |
| no packets over 1,000 bytes | 0.54 to 0.96 s | 2.2 s; it must first lose a large payment |

A hub that freezes four times a second is left after the third freeze. From 1 s after each of the faults in
`scenarios/failover/*-hub.toml`, calls have 99.9% delivery and meet 30 ms, on five seeds.

## Complaints

Over ten seeds and seven faults, 56 of 280 departures took over 1 s, and the longest 4.3 s. The test was fast enough, but a shop with little traffic started it late.

| option | verdict |
| --- | --- |
| The loss of the hub's leg starts the tests | Not built. A burst of a few packets on a busy leg would start hundreds of tests, and it misses the shops' side. |
| Pad keepalives to find a size limit | Not built. It costs about 30 kbit/s per shop. |
| A shop's finding starts the tests of the hub's other shops | Chosen. No shop moves on another's word, so a false complaint costs only tests, and their backoff still applies. |
| Measure a session's loss every 50 ms instead of 250 | It gained 0.1 s on loss from the connectors, and left 15 of 952 over 1 s. The commit "Measure a session's loss every 50 ms" is reverted: `overload-leg` then had 33 ms against its 30. That scenario varies as much with unrelated changes, so it is worth another try. |

With the complaints, the probe rate doubles from the first one-sided loss, and shops leave within 20 ms instead of 100; these were not measured separately.
On 30 other seeds, 25 of 952 departures take over 1 s. One took 2.7 s, because its first test ended without a finding. With 60 shops instead of nine, 3 of 1,148 take
over 1 s, and the longest 1.15 s. No shop moved twice, and none left the healthy hub.

False switches were counted with 30 shops on one uplink each (up to 30% loss, bursts or jitter), in 50 runs of 120 s: 259 before, and 268 after.

## Faster tests

Departures that take over 1 s, from `benchmarks/measure_hub_departure.py`:

| build | seeds 41 to 70 | seeds 101 to 130, not used for tuning |
| --- | --- | --- |
| `f490a2a` | 9 of 925, up to 1.11 s | 30 of 872, up to 2.09 s |
| `aa057c5` | 14 of 931, up to 2.12 s | |
| four times the probe rate from the second one-sided loss | 10 of 931; those of the loss faults fell from 5 to 1 | |
| and six large pairs instead of eight (`60a2c36`) | 2 of 952, up to 1.21 s | 13 of 895, up to 2.03 s |

Eight large pairs took about as long as the tunnels' adaptation to the small MTU. If the busy shops adapted first, they stayed and reported nothing, and the quiet ones found
the fault late. The remaining departures of over 1.1 s are at shops with only payments.

## Confirming sooner

The 14 late departures of seeds 101 to 130 had three causes. In five, the hub's only shop had just payments, and its test began up to 1.3 s after the fault. In one, a shop's test began 0.54 s after the
forwarded report, which fits the loss of both copies. In most others, the first finding took 0.7 to 0.8 s and the next shop's confirmation 0.27 s.

| build | seeds 101 to 130 | seeds 201 to 260 |
| --- | --- | --- |
| before | 14 of 895 | 4 of 1,885 |
| four copies of the report instead of two | | 3 of 1,885 |
| and the report counts as one loss for the probe rate (`a780e2b`) | 8 of 895 | 0 of 1,885 |

The lone quiet shop remains, at up to 2.03 s. Only constant probes would find that fault sooner.

Both ranges guided these changes. On `54828a8`, seeds 101 to 130 have 7 of 895, and the unused seeds 301 to 360 have 13 of 1,897, up to 2.06 s; eight of those are the size limit.
