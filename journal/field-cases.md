# Field cases: 22 failures reported for similar products, and their tests

A name in the second column is a file in `scenarios/field/`, which `crates/lab/tests/field_cases.rs` runs in the
simulator. `node::` is `crates/node/tests/cluster/field.rs`. `carrier::` and `lifecycle::` are in
`crates/nestgate/tests/gateways/`, and run real processes; they assert no times.

| case | test | not covered, or measured once |
| --- | --- | --- |
| 1. NAT rebinding | `nat-rebinding` | |
| 2. First request after idle | `request-after-idle`; `carrier::device_enrolls_behind_nat…` | one NAT per shop, not two shared ones |
| 3. A dead address family | `carrier::tunnel_uses_the_address_family_that_works` | the 2 s limit |
| 4. MTU black hole | `mtu-black-hole`; `mtu::search_follows_a_black_hole_and_its_repair`; `datagrams::other_udp_is_routed…` | the scenario cuts both directions |
| 5. GSO fails on send | `tunnel_socket::rejected_batch_is_resent_unsegmented` | `EINVAL` is provoked; `EIO` shares its code |
| 6. A restored link | `lifecycle::uplink_rejoins_after_every_kind_of_interface_change` | 100 cycles, once: usable after 84 ms (median), 1,142 ms (worst); 18 descriptors before and after |
| 7. A dead link at start | `dead-links-at-start` | |
| 8. The primary link fails | `primary-link-fails` | |
| 9. One direction fails | `one-direction-fails`; `carrier::status_names_the_direction_that_has_failed` | |
| 10. A jittery satellite | `jittery-satellite` |  |
| 11. Reordering | `reordering-link`; `scenarios/reordering.toml` for three links | 10 ms late, not 5 |
| 12. Loss on one path | `one-lossy-path` | |
| 13. A slow link is added | `slow-link-added` | |
| 14. Similar paths | `similar-paths`; `scenarios/herding.toml` for the shared upstream | |
| 15. Small packets bypass the queue | `node::rate_follows_a_link_on_which_small_packets_bypass_the_queue` | |
| 16. ECN is cleared, set or dropped | `carrier::ecn_handling_of_a_carrier_has_no_effect`; `node::routed_flow_that_ignores_congestion_builds_no_queue` | |
| 17. Real-time overload | `realtime-overload` | |
| 18. A wrong clock | `wrong-clock`; `usage::count_survives_restarts_and_wrong_clocks…` | one simulated day at 100 ppm, without bulk: 100% of voice delivered |
| 19. A metered standby | `metered-standby` (one hour); `lifecycle::exhausted_budget…` for the counter | one simulated day: 0.38 MB in both directions, or 12 MB a month |
| 20. A hub restarts | `hub-restart`, `rolling-restart` | |
| 21. A reconnect wave | `reconnect-wave` (700 shops); `scenarios/failover-storm.toml` under load | 4,200 shops on 12 hub processes were up after 6 s |
| 22. Memory grows | `node::million_short_flows…`, `node::abandoned_handshakes…`, `stalled-reader`; `scenarios/failover/ten-minute-outage.toml` | limits are per table; there is no configured total |

## Faults that the cases and the audit found

| fault | cause | fix |
| --- | --- | --- |
| Fleet status and alerts showed a dead idle uplink as `up` for as long as the tunnel lived | The hub's end of a path has no timer. The test had passed only while start-up probes were in flight. | The hub pings a path that has been silent for 4 s. |
| Tunnel traffic followed the default route after a reboot | nftables rules are not persistent, and the gateway starts after the network. | `nestgate guard`, run before the network is up |
| An etcd member with an old disk voted | Recovery was manual. | See [store.md](store.md#a-member-with-an-old-disk). |
| A rollout would have put 2.5 GB into each etcd member's log | Each enrollment wrote the whole inventory. | See [store.md](store.md#choices). |
| A misspelled group in the inventory escaped its link rules silently | Groups need no declaration. | The import lists new groups. |

## Spellings

About 200 respellings of the inventory, policy, shop, hub, operator, key and scenario files gave the same result or a
message with the file and the line, except for the misspelled group above. Keywords in TOML files stay case-sensitive:
`"FIBER"` is refused with the list of valid values.
