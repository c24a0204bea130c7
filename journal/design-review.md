# Design review

The tree was checked against the layout and the rules in [architecture.md](architecture.md). Scripts covered every
file for size, duplication, dead code, dependencies and names. The store, enrollment, interception, tunnel,
node, controller, flow table and scheduler code was also read. A second review read `AF_XDP`, the control stack, the
later changes to the gateways, and the lab's scenario format, checker, metrics, report, link model, sandbox, both
engines and fault injectors, and the code for several machines. A third read the lab's packet parsing,
emulator loop, socket models, stream workloads and peers' scripts, and the gateways' changes since the second. It also ran the manual.

## The three rules

| rule | evidence in the code |
| --- | --- |
| The outer layer does not retransmit | `tunnel::queue::pop_packet` is the only way out of a class queue, and nothing keeps a sent frame. Handshakes, queries and announcements are repeated by `node`, and carry no application data. The copy of a voice datagram on a second path, and that of an overdue payment, are made by `proxy`. |
| It does not probe for rate | `Path::poll_transmit` sends whatever is queued, with no credit or window. It originates only feedback, pings and MTU probes. Padding equalizes the segments of one batch. |
| One layer decides each rate | Only `PathController::get_allowance` builds an `Allowance`, and only the pacer reads it. QUIC's controller is a constant. Routed flows get marks and drops from `proxy::routed`. A monthly budget denies classes, and sets no rate. A worker's backlog only adds to the measured queue delay, and its batch time changes the size of bursts, not their rate. |
| No gateway learns from the lab | No gateway crate depends on `lab`. `wire`, `policy`, `tunnel`, `proxy` and `node` read no file or environment variable, and no clock but one arbitrary origin for quinn. Both runners pass keys, addresses, link kinds, `metered` and the policy. |

The last rule had one breach: the namespace runner wrote each link's true initial rates to `nameplate_mbit` in the shop's
configuration. Nothing read the key, and it is gone.

## Assumptions about other software

| assumption | checked against | result |
| --- | --- | --- |
| A window above `u32::MAX` turns quinn's pacer off | quinn-proto 0.11.19, `pacing.rs` | true |
| A packet threshold of 512 tolerates that much reordering | `spaces.rs` | **false**: the receiver discards a packet that is 129 or more behind. At 10 ms of reordering that is 150 Mbit/s per subflow. The threshold is now 129. |
| QUIC does not depend on wall time | `endpoint.rs`, `token.rs` | true: only address validation tokens read it, and none is issued |
| A forged handshake response leaves the initiator usable | snow 0.10, `read_message` | true: it restores the symmetric state |
| Nonces never repeat | `cipher.rs`, `tunnel.rs` | true: a path is never removed from a tunnel, and a new tunnel has new keys |
| `SIOCOUTQ` is the unacknowledged length | Linux, `tcp_ioctl` | true: `write_seq - snd_una`. It is 0 during the handshake, when the gateway writes nothing. |
| A GSO batch may have 64 segments | Linux, `UDP_MAX_SEGMENTS` | true |
| Generic XDP leaves the rest of the interface as it was | Linux, `netif_elide_gro` | **false**: it turns off GRO. That also keeps merged packets from the program. A veth interface hides the cost, because its batches arrive whole. |
| Compaction bounds etcd's size | etcd, `etcdserver/server.go` | **false** for the Raft log: a snapshot follows 100,000 entries, and 5,000 stay in memory. See [store.md](store.md#choices). |
| etcd adds a learner whenever it has a quorum | `mayAddMember` | **false** by default: every voter must be connected. Members now run without that check. |

## Faults found by reading

| fault | fix |
| --- | --- |
| A connector reset its streams 30 s into a drain, whatever `drain_timeout_s` said: two layers had a timer for one thing. | The driver passes the timeout. |
| Each policy push pointed a shop's new flows at its first-ranked connector for one round trip, also if that one was down. | A new policy keeps the current connector. |
| The design's opt-in payment route for a store outage did not exist. | [`[fallback]`](store.md#a-shop-that-starts-while-the-store-is-down) |
| An `AF_XDP` return route never expired, so a peer whose packets moved to another interface was answered through its old router. | It lasts 2 s. |
| `AF_XDP` learned a return route before it authenticated the packet, so one forged packet changed the router or the source address of the answers. Shops behind one NAT also shared a route. | Only an authentic, new data packet sets the route of its address and port. Handshake responses take the UDP socket. |
| `doctor`, `drain` and the lab's commands panicked when their output was piped into `head`. | They use `print_line`. |
| Under `lab run`, the first of two overlapping pauses or kills to end also ended the other. A pause of 3 s stalled a call for 1 s. The simulator had its own, correct bookkeeping. | Both runners use `ActiveFaults`. |
| A panic of a simulated hub left the other threads waiting for it, so a test hung. | The window ends. |
| A lost end of stream passed every check, because no byte was outstanding. | Invariant 2 requires it, or an error. No run has shown one. |
| Both checkers still excused one late datagram per pause of a gateway, after the [write deadline](write-deadline.md) had removed its cause. | They excuse none. |
| A scenario within every limit could expand to 200 million flows, or two billion faults. | A limit of a million each. |

## Running the manual

The commands that no test runs were run as written. For [deployment.md](../docs/deployment.md), three `systemd-nspawn`
containers booted Debian 12 with systemd 252 and installed the package. The four units, the guard's start before
`network-pre.target`, a restart after `SIGKILL`, a drain by `systemctl restart`, a reboot, an upgrade and the removal all worked.
A container cannot write `/proc/sys`, so forwarding was enabled from outside. These faults showed:

| fault | fix |
| --- | --- |
| etcd still logged a warning for every request, four a second with three gateways. The earlier guess, a common name in the certificates, was wrong and had no test. The cause is the request's `Accept` header. | The client sends none, and a test reads etcd's log. |
| The manual said to run `nestgate cleanup` before removing the package, so beside the running gateway. That restored its table and not its routing rules, and carried nothing until a restart. | `cleanup` refuses while the gateway's TUN device exists. |
| After root had restored a snapshot, the member waited forever with "has no data", because its user could not read the directory. | It exits with the permission error. The manual restores as that user. |

The units give gateways `CPUWeight=1000`. That alone would not count against other services, because systemd puts the instances of a template
into a slice of their own, with the default weight. They now run in `system.slice`. The weight's effect was not measured.

`calibration::iperf3_measures_the_rate_and_ping_the_buffer` failed once, at a load average of about 60, and its message was
not kept. It passed in twelve further runs, three of them on two cores beside 16 busy loops. The cause is unknown.

## Changes

| kind | change |
| --- | --- |
| duplication | One table formatter instead of two; one log line per policy version. `docs/internals/scenarios.md` no longer repeats the metrics. The pairs that remain are trait signatures and import lists. |
| dead code | `nameplate_mbit`, `get_connector_name`, and the dependencies `hdrhistogram` and `quinn-udp` |
| two jobs | Key files left `config/file.rs`, recovery left `store/member.rs`, and output left `operator.rs`. Links and traffic left `scenario/format.rs`, and the control stack's `common.rs` became `state.rs` and `output.rs`. |
| names | `Agenda` is `WorkQueue`, `Greeting` is `HandshakeParameters`, `DatagramTicket` is `DatagramId`, and a path "in doubt" is suspect, as in failure detectors. `touch`, `maintain`, `announce` and `decide` now name their objects. |

## Left as it is

- The write deadline's timer stays on the core that armed it. If the thread then moves, and the hypervisor pauses the
  first core, the signal can be late. This is from reading, and was not reproduced.
- `cleanup` does not detect a running gateway that has no TUN device.
- `uncoupled` is a ninth crate, and a hidden option of the same binary, so that the control runs on the same runtime.
  It does not authenticate peers.
- The outer layer neither sets nor reads ECN, and has no backstop. Explicit feedback is the only signal.
- A hub that listens on a wildcard address answers from its route's source address. `IP_PKTINFO` would fix that,
  at the cost of a local address in every path and a control message in every batch.
