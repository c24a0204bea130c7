//! Two ends of a session, joined by paths whose faults the outer layer does not report.

#![allow(clippy::unwrap_used)]

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nestgate_proxy::{
    Credentials, FlowId, FlowOpening, FlowProfile, InnerPacket, ResourceBudget, Resources,
    SegmentJoiner, Session, SessionEvent, Side, is_direct_packet, is_handshake_start,
};
use nestgate_wire::packet::Priority;
use nestgate_wire::{
    Attachment, Class, FlowTuple, GatewayId, MAX_PATHS, PathSignal, PathState, RateLimits, Routes,
    SecretKey, Timestamp, Transport,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

const SHOP: usize = 0;
const CONNECTOR: usize = 1;
/// The one-way delay of each path.
const DELAYS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(30)];
const PROFILE: FlowProfile =
    FlowProfile { class: Class::Bulk, realtime: false, early_accept: false };

const ACTIVE_HUB: GatewayId = GatewayId(1);

/// The receiver, path, class, hub and payload.
type Packet = (usize, usize, Class, Option<GatewayId>, Vec<u8>);

struct Pair {
    now: Timestamp,
    sessions: [Session; 2],
    joiners: [SegmentJoiner; 2],
    /// By arrival time and sequence number.
    in_flight: BTreeMap<(Timestamp, usize), Packet>,
    packet_count: usize,
    /// How often input has made a session need a turn.
    requested_turn_count: usize,
    /// The stream bytes that each end has read.
    read_lengths: [usize; 2],
    /// The routed packets that have arrived, and the quotes of the refused ones.
    routed_packets: [Vec<Vec<u8>>; 2],
    batch_times: [Duration; 2],
    delays: [Duration; DELAYS.len()],
}

impl Pair {
    /// Creates two connected ends.
    fn new() -> Self {
        let mut pair = Self::new_unconnected();
        pair.run_for(1000, |_, _| false);
        pair
    }

    fn new_unconnected() -> Self {
        let now = Timestamp::ZERO + Duration::from_secs(100);
        let keys = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let mut rng = StdRng::seed_from_u64(1);
        let sessions = [(SHOP, Side::Shop), (CONNECTOR, Side::Connector)].map(|(end, side)| {
            let credentials = Arc::new(Credentials::new(side, &keys[end]));
            Session::new(now, credentials, keys[1 - end].derive_public_key(), &mut rng)
        });
        let in_flight = BTreeMap::new();
        let mut pair = Self {
            now,
            sessions,
            joiners: Default::default(),
            in_flight,
            packet_count: 0,
            requested_turn_count: 0,
            read_lengths: [0; 2],
            routed_packets: Default::default(),
            batch_times: [Duration::ZERO; 2],
            delays: DELAYS,
        };
        let usable: [bool; MAX_PATHS] = std::array::from_fn(|path| path < DELAYS.len());
        let routes = Routes {
            control: Some(0),
            pinned: [Some(0); 4],
            usable: [usable; 4],
            ..Routes::default()
        };
        pair.sessions.iter_mut().for_each(|session| session.set_routes(routes));
        pair
    }

    fn open_flow(&mut self, sender: usize, transport: Transport, class: Class) -> FlowId {
        let opening = make_opening(transport);
        let flows = &mut self.sessions[sender].flows;
        flows.open_flow(self.now, opening, FlowProfile { class, ..PROFILE }).unwrap()
    }

    fn start_transfer(&mut self, sender: usize, class: Class, length: usize) {
        let flow = self.open_flow(sender, Transport::Tcp, class);
        self.sessions[sender].flows.write_stream(flow, &vec![7; length]);
    }

    /// `is_dropped` gets the sender of each packet.
    fn run_for(&mut self, millis: u32, is_dropped: impl Fn(usize, &InnerPacket<'_>) -> bool) {
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            let now = self.now;
            while let Some(entry) = self.in_flight.first_entry().filter(|e| e.key().0 <= now) {
                let (receiver, path, class, hub, payload) = entry.remove();
                if receiver == CONNECTOR && is_handshake_start(&payload) {
                    self.sessions[CONNECTOR].record_handshake_relay(now, hub.unwrap_or(ACTIVE_HUB));
                }
                if let Some(packet) = self.joiners[receiver].insert(now, path, &payload) {
                    self.sessions[receiver].handle_packet(now, path, class, packet);
                }
            }
            for (end, session) in self.sessions.iter_mut().enumerate() {
                for (path, delay) in self.delays.into_iter().enumerate() {
                    session.handle_signal(now, path, make_signal(2 * delay));
                }
                self.read_lengths[end] += read_streams(session, &mut self.routed_packets);
                let mut emit = |packet: InnerPacket<'_>| {
                    self.packet_count += 1;
                    if !is_dropped(end, &packet) {
                        let InnerPacket { path, class, hub, payload, .. } = packet;
                        let key = (now + self.delays[path], self.packet_count);
                        self.in_flight.insert(key, (1 - end, path, class, hub, payload.to_vec()));
                    }
                };
                let (batch_time, buffer) = (self.batch_times[end], &mut Vec::new());
                self.requested_turn_count += usize::from(session.needs_turn());
                session.send_calls(now, buffer, &mut emit);
                session.run_turn(now, batch_time);
                session.send_packets(now, Priority::Elastic, batch_time, buffer, emit);
            }
        }
    }

    /// Starts a call in both directions, and returns its flow.
    fn start_call(&mut self) -> FlowId {
        for session in &mut self.sessions {
            session.set_routes(Routes {
                realtime_capable: [true; MAX_PATHS],
                ..*session.get_routes()
            });
        }
        let flow = self.open_flow(SHOP, Transport::Udp, Class::Voice);
        self.run_for(50, |_, _| false);
        let profile = FlowProfile { class: Class::Voice, realtime: true, ..PROFILE };
        self.sessions.iter_mut().for_each(|session| session.flows.set_profile(flow, profile));
        self.run_call(flow, 1000, |_, _| false);
        flow
    }

    /// Like `run_for`, while each end sends a datagram of `flow` every 20 ms.
    fn run_call(
        &mut self,
        flow: FlowId,
        millis: u32,
        is_dropped: impl Fn(usize, &InnerPacket<'_>) -> bool,
    ) {
        for _ in 0..millis / 20 {
            for session in &mut self.sessions {
                session.send_datagram(self.now, flow, self.now, 0, &[7; 172]).unwrap();
            }
            self.run_for(20, &is_dropped);
        }
    }
}

fn make_opening(transport: Transport) -> FlowOpening {
    let address = "192.0.2.1:1".parse().unwrap();
    FlowOpening {
        transport,
        tuple: FlowTuple { source: address, destination: address },
        dscp: 0,
        opener_group: None,
        forward_client: None,
        has_alternative: false,
    }
}

fn make_signal(rtt: Duration) -> PathSignal {
    PathSignal {
        state: PathState::Up,
        base_rtt: rtt.as_secs_f32(),
        queue_budget: 0.008,
        weight: 1.0,
        max_inner_packet: u16::MAX,
        ..PathSignal::default()
    }
}

/// Accepts every flow and reads every stream. Returns the number of bytes.
fn read_streams(session: &mut Session, [delivered, refused]: &mut [Vec<Vec<u8>>; 2]) -> usize {
    let mut total_length = 0;
    while let Some(event) = session.poll_event() {
        match event {
            SessionEvent::Opened(flow, _) => session.flows.accept_flow(flow, PROFILE).unwrap(),
            SessionEvent::Readable(flow) => {
                let (slices, _) = session.flows.peek_stream(flow).unwrap();
                let length = slices.iter().map(|slice| slice.len()).sum();
                session.flows.consume_stream(flow, length);
                total_length += length;
            }
            SessionEvent::Datagram(datagram) => {
                _ = session.confirm_datagram(datagram.sequence, false)
            }
            SessionEvent::Routed { packet, .. } => delivered.push(packet.to_vec()),
            SessionEvent::RoutedExpired(quote) => refused.push(quote),
            _ => {}
        }
    }
    total_length
}

#[test]
fn chunks_of_a_stalled_subflow_move_to_another_path() {
    for (sender, receiver) in [(CONNECTOR, SHOP), (SHOP, CONNECTOR)] {
        let mut pair = Pair::new();
        // ACKs and pings pass, so the connection looks alive to both ends.
        let is_dropped = |end: usize, packet: &InnerPacket<'_>| {
            (end, packet.path, packet.class) == (sender, 0, Class::Bulk)
                && packet.payload.len() > 100
        };
        pair.start_transfer(sender, Class::Bulk, 50_000);
        pair.run_for(20_000, is_dropped);
        assert_eq!(pair.read_lengths[receiver], 50_000);
        let mut counters = Default::default();
        pair.sessions[sender].add_counters(&mut counters);
        assert!(counters[Class::Bulk as usize].stream_bytes_reinjected > 0);
    }
}

#[test]
fn chunks_leave_a_path_that_fails_after_the_routes_have_left_it() {
    let mut pair = Pair::new();
    let is_dropped = |_, packet: &InnerPacket<'_>| packet.path == 0;
    pair.start_transfer(SHOP, Class::Bulk, 1000);
    pair.run_for(5, is_dropped);
    let usable = std::array::from_fn(|path| path == 1);
    let routes =
        Routes { control: Some(1), pinned: [Some(1); 4], usable: [usable; 4], ..Routes::default() };
    pair.sessions.iter_mut().for_each(|session| session.set_routes(routes));
    let shop = &mut pair.sessions[SHOP];
    shop.handle_signal(pair.now, 0, PathSignal { state: PathState::Silent, ..*shop.get_signal(0) });
    shop.set_routes(routes);
    pair.run_for(2 * DELAYS[1].as_millis() as u32, is_dropped);
    assert_eq!(pair.read_lengths[CONNECTOR], 1000);
}

#[test]
fn payment_arrives_although_every_full_packet_is_dropped() {
    for (sender, receiver) in [(CONNECTOR, SHOP), (SHOP, CONNECTOR)] {
        let mut pair = Pair::new();
        pair.start_transfer(sender, Class::Payment, 3000);
        pair.run_for(600, |_, packet| packet.payload.len() > 500);
        assert_eq!(pair.read_lengths[receiver], 3000);
        // The originals arrive now, and deliver no byte again.
        pair.run_for(5000, |_, _| false);
        assert_eq!(pair.read_lengths[receiver], 3000);
    }
}

#[test]
fn queued_datagrams_and_routed_packets_count_against_the_memory_limit() {
    const MEMORY_LIMIT: usize = 1_000_000;
    let mut pair = Pair::new();
    let (now, session) = (pair.now, &mut pair.sessions[SHOP]);
    let budget = Arc::new(ResourceBudget::new(Resources { flow_count: 100, memory: MEMORY_LIMIT }));
    session.flows.set_budget(budget.clone());
    let [flood, sparse] = [0; 2]
        .map(|_| session.flows.open_flow(now, make_opening(Transport::Udp), PROFILE).unwrap());
    for _ in 0..5000 {
        _ = session.send_datagram(now, flood, now, 0, &[0; 1000]);
        session.send_routed(now, Class::Bulk, 0, &[0x45; 1000]).unwrap();
    }
    assert_eq!(session.send_datagram(now, sparse, now, 0, &[0; 1000]), Ok(()));
    // Without a route the queues stay full until they are measured.
    session.set_routes(Routes::default());
    pair.run_for(1, |_, _| false);
    let memory = budget.get_usage().memory;
    assert!((MEMORY_LIMIT / 2..MEMORY_LIMIT).contains(&memory), "{memory} bytes");
}

#[test]
fn handshakes_of_a_path_start_one_by_one() {
    let mut pair = Pair::new_unconnected();
    // The second handshake starts in the second eighth of the RTT.
    let earliest_second_arrival = pair.now + 2 * DELAYS[1] / 8 + DELAYS[1];
    pair.run_for(30, |_, _| false);
    let packets = pair.in_flight.iter().filter(|(_, packet)| packet.1 == 1);
    let (times, classes): (Vec<_>, Vec<_>) = packets.map(|(key, packet)| (key.0, packet.2)).unzip();
    assert_eq!(classes, [Class::Payment, Class::Video]);
    assert!(times[1] > times[0].max(earliest_second_arrival), "{times:?}");
}

#[test]
fn handshake_that_only_the_shop_completed_is_replaced_after_a_failover() {
    let mut pair = Pair::new_unconnected();
    let attachment = Attachment { counter: 0, hub: GatewayId(1), graceful: false };
    pair.sessions[SHOP].set_attachment(pair.now, attachment);
    while !pair.sessions[SHOP].is_connected() {
        pair.run_for(1, |_, _| false);
    }
    pair.in_flight.clear();
    pair.run_for(1900, |_, _| true);
    assert!(pair.sessions[SHOP].is_connected() && !pair.sessions[CONNECTOR].is_connected());
    // The connector discards its half after 12 s.
    pair.sessions[CONNECTOR].reconnect();
    pair.sessions[SHOP].set_attachment(pair.now, Attachment { counter: 1, ..attachment });
    pair.start_transfer(SHOP, Class::Payment, 100);
    pair.run_for(50, |_, _| false);
    assert_eq!(pair.read_lengths[CONNECTOR], 100);
}

#[test]
fn subflow_without_stream_credit_is_replaced() {
    let mut pair = Pair::new();
    // Each failover abandons a stream, and only the connector's answer allows more than four.
    for counter in 0..5 {
        pair.start_transfer(SHOP, Class::Payment, 100);
        pair.run_for(1, |_, packet| packet.path == 1 || packet.class != Class::Payment);
        pair.in_flight.retain(|_, packet| packet.0 == SHOP);
        let attachment = Attachment { counter, hub: GatewayId(counter), graceful: false };
        pair.sessions[SHOP].set_attachment(pair.now, attachment);
    }
    // One more packet arrives through the hub that the connector knows. Later, only a handshake
    // gets an answer, through the hub that has relayed it.
    let generation = Cell::new(None);
    pair.start_transfer(CONNECTOR, Class::Payment, 100);
    pair.run_for(50, |end, packet| {
        let is_sent = (end, packet.path, packet.class) == (CONNECTOR, 0, Class::Payment);
        generation.set(generation.get().or(packet.payload.last().copied().filter(|_| is_sent)));
        !is_sent
    });
    pair.run_for(3000, |end, packet| {
        packet.path == 1 || (end == CONNECTOR && packet.payload.last().copied() == generation.get())
    });
    assert_eq!(pair.read_lengths[CONNECTOR], 500);
}

/// Returns two ends on a satellite, of which the connector has just lost its subflows, and the shop
/// has a payment to send.
fn create_satellite_pair_without_subflows(standby: Option<GatewayId>) -> Pair {
    let mut pair = Pair::new_unconnected();
    if standby.is_some() {
        let attachment = Attachment { counter: 0, hub: ACTIVE_HUB, graceful: true };
        pair.sessions[SHOP].set_attachment(pair.now, attachment);
        pair.sessions[SHOP].set_standby(pair.now, standby);
    }
    pair.delays.fill(Duration::from_millis(300));
    let usable = [std::array::from_fn(|path| path == 0); 4];
    let routes = Routes { control: Some(0), pinned: [Some(0); 4], usable, ..Routes::default() };
    pair.sessions.iter_mut().for_each(|session| session.set_routes(routes));
    pair.run_for(5000, |_, _| false);
    pair.sessions[CONNECTOR].reconnect();
    pair.start_transfer(SHOP, Class::Payment, 100);
    pair
}

#[test]
fn subflow_that_the_connector_has_lost_is_replaced_within_three_seconds_on_satellite() {
    let mut pair = create_satellite_pair_without_subflows(None);
    pair.run_for(1400, |_, _| false);
    assert!(!pair.sessions[CONNECTOR].is_connected());
    // The handshake takes two RTTs, and the payment half of one.
    pair.run_for(1550, |_, _| false);
    assert_eq!(pair.read_lengths[CONNECTOR], 100);
}

#[test]
fn replacement_on_satellite_takes_no_longer_if_any_one_packet_is_lost() {
    for lost_index in 0.. {
        let mut pair = create_satellite_pair_without_subflows(Some(GatewayId(2)));
        let sent_count = Cell::new(0);
        pair.run_for(2950, |_, _| sent_count.replace(sent_count.get() + 1) == lost_index);
        assert_eq!(pair.read_lengths[CONNECTOR], 100, "lost_index {lost_index}");
        if sent_count.get() <= lost_index {
            break;
        }
    }
}

#[test]
fn first_payment_after_an_idle_period_crosses_the_standby_if_it_has_no_answer() {
    for (is_hub_cut, is_metered, expects_copy) in
        [(true, false, true), (false, false, false), (true, true, false)]
    {
        let mut pair = Pair::new();
        let shop = &mut pair.sessions[SHOP];
        shop.is_metered = is_metered;
        shop.set_attachment(pair.now, Attachment { counter: 0, hub: ACTIVE_HUB, graceful: true });
        shop.set_standby(pair.now, Some(GatewayId(2)));
        pair.run_for(3000, |_, _| false);
        pair.start_transfer(SHOP, Class::Payment, 100);
        let has_copy = Cell::new(false);
        pair.run_for(90, |_, packet| {
            has_copy.set(has_copy.get() || packet.hub.is_some());
            is_hub_cut && packet.hub.is_none()
        });
        assert_eq!(has_copy.get(), expects_copy);
        assert_eq!(pair.read_lengths[CONNECTOR] == 100, expects_copy || !is_hub_cut);
    }
}

#[test]
fn bulk_leaves_an_abandoned_path_although_no_report_arrives() {
    let mut pair = Pair::new();
    pair.start_transfer(SHOP, Class::Bulk, 3000);
    pair.run_for(100, |_, packet| packet.path == 0 && packet.payload.len() > 200);
    let usable = [std::array::from_fn(|path| path == 1); 4];
    let routes = Routes { control: Some(1), pinned: [Some(1); 4], usable, ..Routes::default() };
    assert_eq!(pair.read_lengths[CONNECTOR], 0);
    pair.sessions[SHOP].set_routes(routes);
    pair.run_for(400, |_, packet| packet.path == 0);
    assert_eq!(pair.read_lengths[CONNECTOR], 3000);
}

#[test]
fn packet_leaves_in_one_burst_after_a_long_pause() {
    for (pause_millis, expects_split) in [(0, true), (500, false)] {
        let mut pair = Pair::new();
        pair.batch_times[SHOP] = Duration::from_millis(20);
        pair.sessions[SHOP].handle_pause(Duration::from_millis(pause_millis));
        pair.start_transfer(SHOP, Class::Bulk, 200_000);
        let is_split = (0..1000).any(|_| {
            let is_incomplete = Cell::new(false);
            pair.run_for(1, |_, packet| {
                // A segment ends with its index, the number of segments and a marker.
                if let (0, &[.., index, count, 0xff]) = (packet.path, packet.payload) {
                    is_incomplete.set(index + 1 < count);
                }
                false
            });
            is_incomplete.get()
        });
        assert_eq!(is_split, expects_split, "pause_millis {pause_millis}");
    }
}

#[test]
fn unanswered_handshake_is_repeated_between_the_probes_of_quic() {
    let mut pair = Pair::new_unconnected();
    // QUIC's probes leave after about 0.15, 0.45, 1.05 and 2.25 s.
    pair.run_for(1300, |_, _| true);
    pair.run_for(300, |_, _| false);
    assert!(pair.sessions.iter().all(Session::is_connected));
}

#[test]
fn lost_response_is_repeated_between_the_probes_of_quic() {
    let mut pair = Pair::new_unconnected();
    pair.run_for(1300, |sender, _| sender == CONNECTOR);
    pair.run_for(400, |_, _| false);
    assert!(pair.sessions.iter().all(Session::is_connected));
}

#[test]
fn lost_finished_is_repeated_between_the_probes_of_quic() {
    let mut pair = Pair::new_unconnected();
    // Only the Initials pass. QUIC's last probe of the first path leaves after about 1 s.
    pair.run_for(25, |end, packet| end == SHOP && packet.path == 1);
    pair.in_flight.retain(|_, packet| packet.0 == SHOP);
    pair.run_for(1250, |end, _| end == SHOP);
    assert!(pair.sessions[SHOP].is_connected() && !pair.sessions[CONNECTOR].is_connected());
    pair.run_for(300, |_, packet| packet.path == 1);
    assert!(pair.sessions[CONNECTOR].is_connected());
}

#[test]
fn slower_path_carries_only_the_backlog_that_the_faster_one_has_no_capacity_for() {
    for (length, expects_spill) in [(10_000, false), (120_000, true)] {
        let mut pair = Pair::new();
        let has_spilled = Cell::new(false);
        pair.start_transfer(SHOP, Class::Video, length);
        pair.run_for(3000, |_, packet| {
            has_spilled.update(|known| known || (packet.path == 1 && packet.payload.len() > 1000));
            false
        });
        assert_eq!(pair.read_lengths[CONNECTOR], length);
        assert_eq!(has_spilled.get(), expects_spill, "length {length}");
    }
}

#[test]
fn lost_packet_of_bulk_is_sent_again_once_also_if_it_is_the_last() {
    for lost_index in 0..3 {
        let mut pair = Pair::new();
        let packet_count = Cell::new(0);
        pair.start_transfer(SHOP, Class::Bulk, 4000);
        pair.run_for(400, |_, packet| {
            packet.payload.len() > 1000
                && packet_count.replace(packet_count.get() + 1) == lost_index
        });
        assert_eq!(pair.read_lengths[CONNECTOR], 4000, "lost_index {lost_index}");
        assert_eq!(packet_count.get(), 4, "lost_index {lost_index}");
    }
}

/// The signals show no loss, as for a leg whose buffer holds only the start of each burst.
#[test]
fn bulk_arrives_although_every_long_packet_loses_a_segment() {
    let mut pair = Pair::new();
    pair.batch_times[SHOP] = Duration::from_millis(20);
    pair.start_transfer(SHOP, Class::Bulk, 200_000);
    let drop_count = Cell::new(0);
    pair.run_for(10_000, |_, packet| {
        // A segment ends with its index, the number of segments and a marker.
        let is_dropped = matches!(packet.payload, [.., 4, _, 0xff]);
        drop_count.set(drop_count.get() + usize::from(is_dropped));
        is_dropped
    });
    assert_eq!(pair.read_lengths[CONNECTOR], 200_000);
    assert!(drop_count.get() > 0);
}

impl Pair {
    /// Creates two ends, of which the shop has sent the first segments of a long packet of bulk.
    fn with_sealed_packet(length: usize) -> Self {
        let mut pair = Self::new();
        pair.batch_times[SHOP] = Duration::from_millis(20);
        let flow = pair.open_flow(SHOP, Transport::Tcp, Class::Bulk);
        // Afterwards, no timer of the opening is left.
        pair.run_for(600, |_, _| false);
        pair.sessions[SHOP].flows.write_stream(flow, &vec![7; length]);
        pair.run_for(1, |_, _| false);
        pair
    }

    /// Runs only the shop's pacer, until the scheduler is needed. Returns the number of segments.
    fn send_segments(&mut self) -> usize {
        let (shop, mut segment_count) = (&mut self.sessions[SHOP], 0);
        let mut now = shop.get_send_time().max(self.now);
        while let Some(send_at) = shop.send_segments(now, |_| segment_count += 1) {
            assert!(send_at > now);
            now = send_at;
        }
        segment_count
    }
}

#[test]
fn segments_leave_without_the_scheduler_until_something_else_is_due() {
    let changes: [fn(&mut Pair); 5] = [
        |_| {},
        |pair| pair.start_transfer(SHOP, Class::Payment, 100),
        |pair| pair.sessions[SHOP].withdraw_sealed_packets(),
        |pair| {
            let routes = *pair.sessions[SHOP].get_routes();
            pair.sessions[SHOP].set_routes(Routes { denied: [[true; MAX_PATHS]; 4], ..routes });
        },
        |pair| {
            for counter in 0..2 {
                let attachment = Attachment { counter, hub: ACTIVE_HUB, graceful: false };
                pair.sessions[SHOP].set_attachment(pair.now, attachment);
            }
        },
    ];
    let has_segments = changes.map(|change| {
        let mut pair = Pair::with_sealed_packet(20_000);
        change(&mut pair);
        pair.send_segments() > 0
    });
    assert_eq!(has_segments, [true, false, false, false, false]);
}

#[test]
fn bytes_of_a_withdrawn_packet_arrive_in_the_next_one() {
    let mut pair = Pair::with_sealed_packet(20_000);
    pair.sessions[SHOP].withdraw_sealed_packets();
    pair.run_for(1000, |_, _| false);
    assert_eq!(pair.read_lengths[CONNECTOR], 20_000);
}

#[test]
fn lost_reports_cause_no_retransmission_of_bulk() {
    let mut pair = Pair::new();
    pair.start_transfer(SHOP, Class::Bulk, 10_000);
    pair.run_for(600, |end, _| end == CONNECTOR);
    pair.run_for(3000, |_, packet| {
        assert!(packet.payload.len() < 1000, "a retransmission of {}", packet.class);
        false
    });
    assert_eq!(pair.read_lengths[CONNECTOR], 10_000);
}

fn get_acknowledged_bytes(session: &Session) -> u64 {
    session.flows.iter_summaries().map(|summary| summary.acknowledged_bytes).sum()
}

#[test]
fn delivery_in_a_lost_report_is_acknowledged_later() {
    let mut pair = Pair::new();
    let flow = pair.open_flow(SHOP, Transport::Tcp, Class::Bulk);
    pair.sessions[SHOP].flows.write_stream(flow, &[7; 1000]);
    pair.run_for(500, |_, _| false);
    pair.sessions[CONNECTOR].flows.confirm_delivery(flow, 600, false);
    pair.run_for(500, |end, _| end == CONNECTOR);
    assert_eq!(get_acknowledged_bytes(&pair.sessions[SHOP]), 0);
    pair.run_for(500, |_, _| false);
    assert_eq!(get_acknowledged_bytes(&pair.sessions[SHOP]), 600);
}

#[test]
fn only_a_one_way_elastic_stream_to_a_busy_receiver_is_coalesced() {
    for (class, batch_millis, is_answered, expected_count) in [
        (Class::Video, 4, false, 5),
        (Class::Video, 2, false, 10),
        (Class::Video, 0, false, 40),
        (Class::Video, 4, true, 40),
        (Class::Payment, 4, false, 40),
    ] {
        let mut pair = Pair::new();
        pair.batch_times[CONNECTOR] = Duration::from_millis(batch_millis);
        let flow = pair.open_flow(SHOP, Transport::Tcp, class);
        let packet_count = Cell::new(0);
        for index in 0..400 {
            pair.sessions[SHOP].flows.write_stream(flow, &[7; 200]);
            if is_answered && index == 200 {
                pair.sessions[CONNECTOR].flows.write_stream(flow, &[7]);
            }
            pair.run_for(20, |end, packet| {
                // A packet of two segments counts once.
                let is_second_segment = packet.payload.ends_with(&[1, 2, 0xff]);
                let is_counted =
                    index >= 360 && end == SHOP && packet.payload.len() > 200 && !is_second_segment;
                packet_count.update(|count| count + usize::from(is_counted));
                false
            });
        }
        assert_eq!(packet_count.get(), expected_count, "{class}, {batch_millis} ms, {is_answered}");
        pair.run_for(160, |_, _| false);
        assert_eq!(pair.read_lengths[CONNECTOR], 400 * 200);
    }
}

#[test]
fn payment_leaves_before_waiting_video_and_bulk() {
    let mut pair = Pair::new();
    for class in [Class::Bulk, Class::Video, Class::Payment] {
        pair.start_transfer(SHOP, class, 5000);
    }
    let classes = RefCell::new(Vec::new());
    pair.run_for(1000, |_, packet| {
        classes.borrow_mut().extend((packet.payload.len() > 500).then_some(packet.class));
        false
    });
    assert_eq!(classes.borrow()[..4], [Class::Payment; 4]);
    assert_eq!(pair.read_lengths[CONNECTOR], 15_000);
}

#[test]
fn rate_limited_stream_completes_on_a_slower_pinned_path() {
    let mut pair = Pair::new();
    let routes = Routes { pinned: [Some(1); 4], ..*pair.sessions[CONNECTOR].get_routes() };
    pair.sessions[CONNECTOR].set_routes(routes);
    pair.start_transfer(CONNECTOR, Class::Bulk, 5000);
    let limits = RateLimits { video: None, bulk: std::num::NonZero::new(100_000) };
    pair.sessions[CONNECTOR].set_rate_limits(pair.now, limits);
    pair.run_for(500, |_, _| false);
    assert_eq!(pair.read_lengths[SHOP], 5000);
}

#[test]
fn pinned_path_without_streams_carries_datagrams_and_no_routed_packets() {
    for is_routed in [false, true] {
        let mut pair = Pair::new();
        let mut routes = *pair.sessions[SHOP].get_routes();
        routes.usable[Class::Video as usize][0] = false;
        pair.sessions[SHOP].set_routes(routes);
        let flow = pair.open_flow(SHOP, Transport::Udp, Class::Video);
        pair.run_for(100, |_, _| false);
        pair.start_transfer(SHOP, Class::Video, 50_000);
        let (pinned_packet_count, routed_packet_count) = (Cell::new(0), Cell::new(0));
        for _ in 0..20 {
            let shop = &mut pair.sessions[SHOP];
            if is_routed {
                shop.send_routed(pair.now, Class::Video, 1, &[0x45; 500]).unwrap();
            } else {
                shop.send_datagram(pair.now, flow, pair.now, 0, &[0; 500]).unwrap();
            }
            pair.run_for(100, |sender, packet| {
                let is_pinned_video =
                    (sender, packet.path, packet.class) == (SHOP, 0, Class::Video);
                if is_pinned_video && packet.payload.len() > 500 {
                    pinned_packet_count.set(pinned_packet_count.get() + 1);
                }
                let is_other_video = (sender, packet.path, packet.class) == (SHOP, 1, Class::Video);
                if is_other_video && (500..600).contains(&packet.payload.len()) {
                    routed_packet_count.set(routed_packet_count.get() + 1);
                }
                false
            });
        }
        let expected_counts = if is_routed { (0, 20) } else { (20, 0) };
        assert_eq!((pinned_packet_count.get(), routed_packet_count.get()), expected_counts);
        assert_eq!(pair.read_lengths[CONNECTOR], 50_000);
    }
}

#[test]
fn lost_last_packet_of_bulk_is_sent_again_while_routed_packets_fill_the_path() {
    let mut pair = Pair::new();
    let usable = [std::array::from_fn(|path| path == 0); 4];
    let routes = Routes { usable, ..*pair.sessions[SHOP].get_routes() };
    pair.sessions[SHOP].set_routes(routes);
    pair.start_transfer(SHOP, Class::Bulk, 1000);
    pair.run_for(1, |_, packet| packet.payload.len() > 1000);
    let lost_at = pair.now;
    while pair.read_lengths[CONNECTOR] == 0 && pair.now - lost_at < Duration::from_secs(10) {
        for _ in 0..5 {
            pair.sessions[SHOP].send_routed(pair.now, Class::Bulk, 1, &[0x45; 1400]).unwrap();
        }
        pair.run_for(1, |_, _| false);
    }
    let repair_millis = (pair.now - lost_at).as_millis();
    assert!((100..400).contains(&repair_millis), "the repair took {repair_millis} ms");
}

/// An IPv4 UDP packet with `number` after its headers.
fn build_udp_packet(number: u32, length: usize) -> Vec<u8> {
    let mut packet = vec![0; length];
    (packet[0], packet[9]) = (0x45, 17);
    packet[28..32].copy_from_slice(&number.to_be_bytes());
    packet
}

fn list_numbers(packets: &[Vec<u8>]) -> impl Iterator<Item = u32> {
    packets.iter().map(|packet| u32::from_be_bytes(packet[28..32].try_into().unwrap()))
}

#[test]
fn sparse_routed_flow_is_delivered_beside_a_backlog_at_the_minimum_rate() {
    const QUERY_COUNT: u32 = 100;
    for has_routed_backlog in [false, true] {
        let mut pair = Pair::new();
        pair.start_transfer(SHOP, Class::Bulk, 300_000);
        for number in 0..QUERY_COUNT {
            let (now, shop) = (pair.now, &mut pair.sessions[SHOP]);
            let limits = RateLimits { video: None, bulk: std::num::NonZero::new(8000) };
            shop.set_rate_limits(now, limits);
            shop.send_routed(now, Class::Bulk, 1, &build_udp_packet(number, 200)).unwrap();
            for _ in (0..20).filter(|_| has_routed_backlog) {
                shop.send_routed(now, Class::Bulk, 2, &build_udp_packet(u32::MAX, 1400)).unwrap();
            }
            pair.run_for(60, |_, _| false);
            let is_delivered = list_numbers(&pair.routed_packets[0]).any(|it| it == number);
            assert!(is_delivered, "query {number}, has_routed_backlog {has_routed_backlog}");
        }
        let read_length = pair.read_lengths[CONNECTOR];
        assert!((15_000..60_000).contains(&read_length), "the stream had {read_length} bytes");
    }
}

/// The bursts exceed the queue's size, and the steady flow only its path.
#[test]
fn every_routed_datagram_of_a_flood_is_delivered_or_refused() {
    for (burst_count, burst_length) in [(1, 5000), (1000, 2)] {
        let mut pair = Pair::new();
        for first in (0..burst_count).map(|burst| burst * burst_length) {
            for number in first..first + burst_length {
                let packet = build_udp_packet(number, 1400);
                pair.sessions[SHOP].send_routed(pair.now, Class::Bulk, 1, &packet).unwrap();
            }
            pair.run_for(1, |_, _| false);
        }
        pair.run_for(2000, |_, _| false);
        assert!(pair.routed_packets.iter().all(|packets| !packets.is_empty()));
        let mut numbers = Vec::from_iter(list_numbers(&pair.routed_packets.concat()));
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..burst_count * burst_length), "{burst_count} bursts");
    }
}

#[test]
fn errors_for_routed_datagrams_survive_an_outage_and_have_a_rate_limit() {
    for (datagram_count, expected_count) in [(0, 0), (20, 20), (150, 100)] {
        let mut pair = Pair::new();
        for number in 0..datagram_count {
            let packet = build_udp_packet(number, 100);
            pair.sessions[SHOP].send_routed(pair.now, Class::Bulk, 1, &packet).unwrap();
            pair.run_for(5, |_, _| false);
        }
        pair.run_for(100, |_, _| false);
        pair.routed_packets[0].clear();
        let (now, connector) = (pair.now, &mut pair.sessions[CONNECTOR]);
        let accepted = (0..200).filter(|_| connector.send_routed_error(now, &[0x45; 56]));
        assert_eq!(accepted.count(), expected_count);
        pair.run_for(300, |_, _| true);
        pair.run_for(3000, |_, _| false);
        assert_eq!(pair.routed_packets[0].len(), expected_count);
    }
}

#[test]
fn new_process_confirms_the_datagrams_that_its_predecessor_delivered() {
    let mut pair = Pair::new();
    let address = "192.0.2.1:1".parse().unwrap();
    let tuple = FlowTuple { source: address, destination: address };
    let opening = FlowOpening {
        transport: Transport::Udp,
        tuple,
        dscp: 0,
        opener_group: None,
        forward_client: None,
        has_alternative: false,
    };
    let connector = &mut pair.sessions[CONNECTOR];
    let flow = connector.flows.open_flow(pair.now, opening, PROFILE).unwrap();
    pair.run_for(20, |_, _| false);
    pair.sessions[CONNECTOR].send_datagram(pair.now, flow, pair.now, 0, b"1").unwrap();
    pair.run_for(20, |_, _| false);
    let state = pair.sessions[SHOP].export_state();
    [pair.sessions[SHOP], _] = Pair::new_unconnected().sessions;
    pair.sessions[SHOP].import_state(pair.now, state);
    pair.run_for(3000, |_, _| false);
    let mut counters = Default::default();
    pair.sessions[CONNECTOR].add_counters(&mut counters);
    let bulk = counters[Class::Bulk as usize];
    assert_eq!((bulk.datagrams_delivered, bulk.datagrams_lost), (1, 0));
}

#[test]
fn call_travels_in_direct_packets_whose_loss_the_receiver_measures() {
    let mut pair = Pair::new();
    let profile = FlowProfile { class: Class::Voice, realtime: true, ..PROFILE };
    let opening = make_opening(Transport::Udp);
    let flow = pair.sessions[SHOP].flows.open_flow(pair.now, opening, profile).unwrap();
    let routes =
        Routes { realtime_capable: [true; MAX_PATHS], ..*pair.sessions[SHOP].get_routes() };
    pair.sessions[SHOP].set_routes(routes);
    let direct_count = std::cell::Cell::new(0);
    for index in 0..100 {
        pair.sessions[SHOP].send_datagram(pair.now, flow, pair.now, 0, &[7; 172]).unwrap();
        pair.run_for(20, |_, packet| {
            let is_direct = packet.payload[0] & 0x40 == 0 && packet.payload.len() > 172;
            direct_count.set(direct_count.get() + u32::from(is_direct));
            is_direct && index % 5 == 0
        });
    }
    assert_eq!(direct_count.get(), 100);
    for session in &pair.sessions {
        let loss = session.get_end_to_end_loss();
        assert!((0.1..0.25).contains(&loss), "end-to-end loss {loss}");
    }
    pair.run_for(2000, |_, _| false);
    let mut counters = Default::default();
    pair.sessions[SHOP].add_counters(&mut counters);
    let voice = counters[Class::Voice as usize];
    assert_eq!((voice.datagrams_delivered, voice.datagrams_lost), (80, 20));
}

#[test]
fn realtime_video_travels_in_direct_packets_beside_a_stream() {
    let mut pair = Pair::new();
    let profile = FlowProfile { class: Class::Video, realtime: true, ..PROFILE };
    let opening = make_opening(Transport::Udp);
    let flow = pair.sessions[SHOP].flows.open_flow(pair.now, opening, profile).unwrap();
    let routes =
        Routes { realtime_capable: [true; MAX_PATHS], ..*pair.sessions[SHOP].get_routes() };
    pair.sessions[SHOP].set_routes(routes);
    pair.start_transfer(SHOP, Class::Video, 50_000);
    let direct_count = Cell::new(0);
    for index in 0..100 {
        pair.sessions[SHOP].send_datagram(pair.now, flow, pair.now, 0, &[7; 1200]).unwrap();
        pair.run_for(40, |_, packet| {
            let is_direct = packet.class == Class::Video && is_direct_packet(packet.payload);
            direct_count.update(|count| count + u32::from(is_direct));
            is_direct && index % 5 == 0
        });
    }
    pair.run_for(2000, |_, _| false);
    let mut counters = Default::default();
    pair.sessions[SHOP].add_counters(&mut counters);
    let video = counters[Class::Video as usize];
    assert_eq!(
        (direct_count.get(), video.datagrams_delivered, video.datagrams_lost),
        (100, 80, 20)
    );
    assert_eq!(pair.read_lengths[CONNECTOR], 50_000);
}

#[test]
fn full_connector_halves_the_reports_of_both_ends_except_for_payments() {
    for (class, batch_millis, expected_count) in
        [(Class::Bulk, 4, 20), (Class::Bulk, 8, 10), (Class::Payment, 8, 20)]
    {
        let mut pair = Pair::new();
        pair.batch_times[CONNECTOR] = Duration::from_millis(batch_millis);
        let call = pair.start_call();
        let flows = [SHOP, CONNECTOR].map(|end| pair.open_flow(end, Transport::Tcp, class));
        let report_counts = [Cell::new(0), Cell::new(0)];
        for index in 0..150 {
            for (session, flow) in pair.sessions.iter_mut().zip(flows) {
                session.flows.write_stream(flow, &[7; 300]);
            }
            // Voice and the chunks are longer, and nothing confirms a delivery.
            pair.run_call(call, 20, |end, packet| {
                let is_report = packet.class == Class::Payment && packet.payload.len() < 172;
                let is_counted = index >= 50 && is_report && packet.payload.len() > 50;
                report_counts[end].update(|count| count + usize::from(is_counted));
                false
            });
        }
        let counts = report_counts.map(Cell::into_inner);
        // A report can share a packet with a payment.
        let is_expected = counts.iter().all(|count| count.abs_diff(expected_count) <= 1);
        assert!(is_expected, "{class}, {batch_millis} ms: {counts:?} reports");
    }
}

#[test]
fn signal_does_not_run_the_scheduler_for_a_backlog_behind_a_rate_limit() {
    let is_due = [None, std::num::NonZero::new(10_000)].map(|bulk| {
        let mut pair = Pair::new();
        pair.sessions[SHOP]
            .set_rate_limits(pair.now, nestgate_wire::RateLimits { video: None, bulk });
        pair.start_transfer(SHOP, Class::Bulk, 300_000);
        pair.run_for(60, |_, _| false);
        pair.sessions[SHOP].handle_signal(pair.now, 0, make_signal(2 * DELAYS[0]));
        pair.sessions[SHOP].get_send_time() <= pair.now
    });
    assert_eq!(is_due, [true, false]);
}

#[test]
fn backlog_keeps_to_one_path_while_the_worker_is_short_of_cpu_time() {
    let uses_second_path = [false, true].map(|is_short| {
        let mut pair = Pair::new();
        pair.start_transfer(CONNECTOR, Class::Bulk, 300_000);
        if is_short {
            pair.sessions[CONNECTOR].record_cpu_shortage(pair.now);
        }
        let has_chunks = Cell::new(false);
        pair.run_for(900, |_, packet| {
            has_chunks.update(|it| it || (packet.path == 1 && packet.payload.len() > 1000));
            false
        });
        has_chunks.get()
    });
    assert_eq!(uses_second_path, [true, false]);
}

#[test]
fn call_with_its_signals_and_reports_needs_a_turn_only_after_a_loss() {
    let mut pair = Pair::new();
    let flow = pair.start_call();
    pair.requested_turn_count = 0;
    pair.run_call(flow, 2000, |_, _| false);
    assert_eq!(pair.requested_turn_count, 0);
    pair.run_call(flow, 20, |sender, _| sender == SHOP);
    pair.run_call(flow, 200, |_, _| false);
    assert_eq!(pair.requested_turn_count, 1);
}

#[test]
fn deliveries_during_a_call_are_acknowledged_without_quic_unless_that_is_lost() {
    for loses_acknowledgements in [false, true] {
        let mut pair = Pair::new();
        let stream = pair.open_flow(SHOP, Transport::Tcp, Class::Bulk);
        let call = pair.start_call();
        pair.sessions[SHOP].flows.write_stream(stream, &[7; 1000]);
        pair.run_call(call, 100, |_, _| false);
        pair.sessions[CONNECTOR].flows.confirm_delivery(stream, 1000, false);
        let quic_count = Cell::new(0);
        pair.run_call(call, 1000, |sender, packet| {
            let is_direct = is_direct_packet(packet.payload);
            let is_counted = sender == CONNECTOR && packet.class == Class::Payment;
            quic_count.set(quic_count.get() + u32::from(is_counted && !is_direct));
            // Reports and voice are longer.
            loses_acknowledgements && is_direct && packet.payload.len() < 40
        });
        assert_eq!(pair.sessions[SHOP].flows.get_acknowledged_length(stream), Some(1000));
        assert_eq!(quic_count.get() > 0, loses_acknowledgements);
    }
}

#[test]
fn one_voice_packet_follows_a_payment_in_quic_on_a_lossless_path() {
    let mut pair = Pair::new();
    let stream = pair.open_flow(SHOP, Transport::Tcp, Class::Payment);
    let call = pair.start_call();
    pair.sessions[SHOP].flows.write_stream(stream, &[7; 20]);
    pair.run_for(5, |_, _| false);
    let quic_count = Cell::new(0);
    // The payment gets no receipt meanwhile.
    pair.run_call(call, 100, |sender, packet| {
        let is_voice = sender == SHOP && packet.realtime && packet.payload.len() > 172;
        quic_count.set(quic_count.get() + u32::from(is_voice && !is_direct_packet(packet.payload)));
        sender == CONNECTOR && is_direct_packet(packet.payload)
    });
    assert_eq!(quic_count.get(), 1);
}

#[test]
fn opening_does_not_wait_for_a_lost_direct_acknowledgement() {
    let mut pair = Pair::new();
    let stream = pair.open_flow(SHOP, Transport::Tcp, Class::Bulk);
    let call = pair.start_call();
    pair.sessions[SHOP].flows.write_stream(stream, &[7; 1000]);
    pair.run_call(call, 100, |_, _| false);
    pair.sessions[CONNECTOR].flows.confirm_delivery(stream, 1000, false);
    let is_dropped =
        |sender, packet: &InnerPacket<'_>| sender == CONNECTOR && is_direct_packet(packet.payload);
    pair.run_call(call, 120, is_dropped);
    assert_eq!(pair.sessions[SHOP].flows.get_acknowledged_length(stream), Some(0));
    let payment = pair.open_flow(CONNECTOR, Transport::Tcp, Class::Payment);
    pair.run_call(call, 20, is_dropped);
    assert!(pair.sessions[SHOP].flows.get_opening(payment).is_some());
}

#[test]
fn first_keyframe_is_delivered_unless_a_call_needs_the_path() {
    for (sender, has_call) in [(SHOP, false), (CONNECTOR, false), (SHOP, true)] {
        let mut pair = Pair::new_unconnected();
        pair.delays[0] = Duration::from_millis(20);
        let routes =
            Routes { realtime_capable: [true; MAX_PATHS], ..*pair.sessions[sender].get_routes() };
        pair.sessions[sender].set_routes(routes);
        pair.run_for(1000, |_, _| false);
        let (now, session) = (pair.now, &mut pair.sessions[sender]);
        for (class, datagram_count) in [(Class::Voice, usize::from(has_call)), (Class::Video, 100)]
        {
            let profile = FlowProfile { class, realtime: true, ..PROFILE };
            let flow = session.flows.open_flow(now, make_opening(Transport::Udp), profile).unwrap();
            for _ in 0..datagram_count {
                session.send_datagram(now, flow, now, 0, &[0; 1200]).unwrap();
            }
        }
        pair.run_for(2000, |_, _| false);
        let mut counters = Default::default();
        pair.sessions[sender].add_counters(&mut counters);
        let delivered_count = counters[Class::Video as usize].datagrams_delivered;
        assert_eq!(delivered_count == 100, !has_call, "sender {sender}: {delivered_count}");
    }
}

#[test]
fn small_transfer_avoids_a_faster_path_that_is_less_preferred() {
    for is_less_preferred in [false, true] {
        let mut pair = Pair::new();
        let mut routes = Routes { pinned: [Some(1); 4], ..*pair.sessions[SHOP].get_routes() };
        routes.preference_ranks[Class::Bulk as usize][0] = is_less_preferred.into();
        pair.sessions[SHOP].set_routes(routes);
        pair.start_transfer(SHOP, Class::Bulk, 1000);
        let uses_faster_path = Cell::new(false);
        pair.run_for(500, |sender, packet| {
            if (sender, packet.path, packet.class) == (SHOP, 0, Class::Bulk) {
                uses_faster_path.set(uses_faster_path.get() || packet.payload.len() > 900);
            }
            false
        });
        assert_eq!(pair.read_lengths[CONNECTOR], 1000);
        assert_eq!(uses_faster_path.get(), !is_less_preferred);
    }
}

#[test]
fn clock_sample_keeps_its_path_while_the_report_waits_for_confirmations() {
    let mut pair = Pair::new();
    let usable = [[false, true, false, false]; 4];
    let routes = Routes {
        control: Some(1),
        pinned: [Some(1); 4],
        usable,
        realtime_capable: [true; MAX_PATHS],
        ..Routes::default()
    };
    pair.sessions.iter_mut().for_each(|session| session.set_routes(routes));
    let profile = FlowProfile { class: Class::Voice, realtime: true, ..PROFILE };
    let call = pair.sessions[SHOP]
        .flows
        .open_flow(pair.now, make_opening(Transport::Udp), profile)
        .unwrap();
    let upload = pair.open_flow(SHOP, Transport::Tcp, Class::Bulk);
    pair.run_for(500, |_, _| false);
    let sample_count = Cell::new(0);
    for step in 0..40 {
        let (shop, now) = (&mut pair.sessions[SHOP], pair.now);
        shop.flows.write_stream(upload, &[7; 100]);
        if step == 20 {
            // It arrives close to its deadline.
            shop.send_datagram(now, call, now - Duration::from_millis(100), 0, &[0; 100]).unwrap();
        }
        pair.run_for(5, |end, packet| {
            sample_count.update(|it| it + usize::from(end == CONNECTOR && packet.path == 0));
            false
        });
    }
    assert_eq!(sample_count.get(), 1);
}
