use std::collections::VecDeque;

use etherparse::{PacketBuilder, SlicedPacket, TcpOptionElement, TransportSlice};
use nestgate_policy::{CanarySet, PolicyMetadata, SignedPolicy, SigningKey, Stage};
use nestgate_wire::{PolicyVersion, SecretKey};

use super::*;

const GUEST: [u8; 4] = [10, 128, 0, 2];
const SERVER: [u8; 4] = [203, 0, 113, 1];
const RTT_MS: u64 = 40;
const SEGMENT_LENGTH: usize = 1460;
const WINDOW_SCALE: u8 = 7;

fn create_breakout() -> Breakout {
    let key = SecretKey::from_seed([1; 32]).derive_public_key();
    let text = format!(
        "schema = 1
        hub = [{{ name = 'hub', addresses = ['192.0.2.1:1'], key = '{key}' }}]
        segment = [{{ name = 'guests' }}]
        breakout = [{{ from = ['guests'] }}]"
    );
    let policy = Arc::new(Policy::parse(PolicyVersion(1), &text).unwrap());
    Breakout::new(policy, "default".to_owned(), vec!["10.128.0.0/24".parse().unwrap()])
}

#[test]
fn canary_records_only_the_denials_of_what_the_stable_text_allows() {
    let [hub, connector] = [1, 2].map(|it| SecretKey::from_seed([it; 32]).derive_public_key());
    let build_text = |rules: &str| {
        format!(
            "schema = 1
            hub = [{{ name = 'hub', addresses = ['192.0.2.1:1'], key = '{hub}' }}]
            connector = [{{ name = 'a', key = '{connector}' }}]
            segment = [{{ name = 'guests' }}]
            {rules}"
        )
    };
    let service = "service = [{ name = 's', connectors = ['a'], prefixes = ['203.0.113.0/24'] }]";
    for (stable_rules, expected) in [
        ("breakout = [{ from = ['guests'] }]", Some(PolicyVersion(2))),
        (service, Some(PolicyVersion(2))),
        ("breakout = [{ from = ['guests'], ports = [25] }]", None),
    ] {
        let text = build_text("breakout = [{ from = ['guests'], ports = [80] }]");
        let stage = Some(Stage { canaries: CanarySet(vec![0..=0]), text });
        let metadata = Some(PolicyMetadata { stage, ..PolicyMetadata::default() });
        let (key, text) = (SigningKey::from_seed([3; 32]), build_text(stable_rules));
        let signed = SignedPolicy::sign_with_metadata(&key, PolicyVersion(2), &text, metadata);
        let policy = Arc::new(signed.verify(&key.derive_verifying_key()).unwrap());
        let candidate = policy.select_for_shop(nestgate_wire::GatewayId(0)).clone();
        let prefixes = vec!["10.128.0.0/24".parse().unwrap()];
        let mut breakout = Breakout::new(candidate, "default".to_owned(), prefixes);
        let result = breakout.handle_packet(get_time(0), &build_segment(Direction::Up, 1, None));
        assert_eq!(result, Err(Some(Refusal::Denied)));
        assert_eq!(breakout.denying_version, expected, "{stable_rules}");
    }
}

fn get_time(millis: u64) -> Timestamp {
    Timestamp::ZERO + Duration::from_millis(10_000 + millis)
}

fn build_observation(millis: u64, kind: LinkKind) -> UplinkObservation {
    UplinkObservation {
        kind,
        is_metered: false,
        has_budget: true,
        is_up: true,
        signal: PathSignal { base_rtt: RTT_MS as f32 / 1e3, ..PathSignal::default() },
        measured_at: Some(get_time(millis / 20 * 20)),
        tunnel_bytes: [0; 2],
    }
}

/// A segment of the connection from the guest's `port`. One without `sequence` is a SYN.
fn build_segment(direction: Direction, port: u16, sequence: Option<u32>) -> Vec<u8> {
    let builder = match direction {
        Direction::Up => PacketBuilder::ipv4(GUEST, SERVER, 64).tcp(port, 443, 0, u16::MAX),
        Direction::Down => PacketBuilder::ipv4(SERVER, GUEST, 64).tcp(443, port, 0, u16::MAX),
    };
    let (builder, length) = match sequence {
        None => (builder.syn().options(&[TcpOptionElement::WindowScale(WINDOW_SCALE)]).unwrap(), 0),
        Some(number) => (builder.ack(number), SEGMENT_LENGTH * direction as usize),
    };
    let builder =
        if direction == Direction::Down && sequence.is_none() { builder.ack(0) } else { builder };
    let mut packet = Vec::new();
    builder.write(&mut packet, &vec![0; length]).unwrap();
    packet
}

/// What a downlink does in one millisecond.
#[derive(Clone, Copy)]
struct Link {
    rate_mbit: f64,
    tunnel_mbit: f64,
    extra_delay: f64,
}

/// Runs eight downloads whose senders have no congestion control, and obey only the receive window.
/// Returns the link's queue delay in seconds and the delivered bytes, for each millisecond.
fn simulate_downloads(duration_ms: u64, get_link: impl Fn(u64) -> Link) -> Vec<(f64, usize)> {
    simulate_pages(duration_ms, u32::MAX, get_link)
}

/// Like [`simulate_downloads`], but each ends after `length` bytes. The next eight follow a pause.
fn simulate_pages(
    duration_ms: u64,
    length: u32,
    get_link: impl Fn(u64) -> Link,
) -> Vec<(f64, usize)> {
    const PAUSE_MS: u64 = 1300;
    let (mut started_ms, mut delivered_ms) = (0, 0);
    let mut breakout = create_breakout();
    let (mut to_server, mut to_guest) = (VecDeque::<(u64, Vec<u8>)>::new(), VecDeque::new());
    let (mut sent_bytes, mut free_at, mut tunnel_bytes) = ([0; 8], 0.0f64, 0.0);
    let mut samples = Vec::new();
    for millis in 0..duration_ms {
        let (now, seconds, link) = (get_time(millis), millis as f64 / 1e3, get_link(millis));
        free_at = free_at.max(seconds) + link.tunnel_mbit / link.rate_mbit / 1e3;
        tunnel_bytes += link.tunnel_mbit * 125.0;
        if breakout.poll_observation(now).is_some() {
            let mut observation = build_observation(millis, LinkKind::Fiber);
            let delayed = samples.iter().rev().nth(RTT_MS as usize / 2);
            let delay = delayed.map_or(0.0, |(delay, _)| *delay) + link.extra_delay;
            observation.signal.return_queue_delay = delay as f32;
            observation.tunnel_bytes[1] = tunnel_bytes as u64;
            breakout.handle_observations(now, [Some(observation), None, None, None]);
        }
        if millis > delivered_ms + PAUSE_MS {
            (started_ms, delivered_ms, sent_bytes) = (millis, millis, [0; 8]);
        }
        let port = Some(millis - started_ms).filter(|port| *port < 8);
        let mut inputs =
            Vec::from_iter(port.map(|port| build_segment(Direction::Up, port as u16, None)));
        while let Some((_, packet)) = to_server.pop_front_if(|(at, _)| *at <= millis) {
            let Some(TransportSlice::Tcp(tcp)) = SlicedPacket::from_ip(&packet).unwrap().transport
            else {
                panic!()
            };
            assert_eq!(tcp.calc_checksum_ipv4(GUEST, SERVER), Ok(tcp.checksum()));
            let (port, window) = (tcp.source_port(), u32::from(tcp.window_size()) << WINDOW_SCALE);
            let mut segments = Vec::from_iter(tcp.syn().then_some(None));
            let sent = &mut sent_bytes[usize::from(port)];
            while !tcp.syn()
                && *sent + SEGMENT_LENGTH as u32 <= length.min(tcp.acknowledgment_number() + window)
            {
                *sent += SEGMENT_LENGTH as u32;
                segments.push(Some(*sent));
            }
            for packet in segments.into_iter().map(|it| build_segment(Direction::Down, port, it)) {
                free_at += packet.len() as f64 * 8e-6 / link.rate_mbit;
                to_guest.push_back(((free_at * 1e3) as u64 + RTT_MS / 2, packet));
            }
        }
        inputs
            .extend(std::iter::from_fn(|| Some(to_guest.pop_front_if(|(at, _)| *at <= millis)?.1)));
        inputs.iter().for_each(|packet| _ = breakout.handle_packet(now, packet).unwrap());
        let mut delivered_bytes = 0;
        while let Some((_, direction, packet)) = breakout.poll_packet(now) {
            let Some(TransportSlice::Tcp(tcp)) = SlicedPacket::from_ip(&packet).unwrap().transport
            else {
                panic!()
            };
            if direction == Direction::Up {
                to_server.push_back((millis + RTT_MS / 2, packet));
                continue;
            }
            // A server's segment has the offset of its end in the acknowledgment field.
            let answer = build_segment(
                Direction::Up,
                tcp.destination_port(),
                Some(tcp.acknowledgment_number()),
            );
            breakout.handle_packet(now, &answer).unwrap();
            delivered_bytes += packet.len();
            delivered_ms = millis;
        }
        samples.push((free_at - seconds, delivered_bytes));
    }
    samples
}

/// Returns the queue delay at p99 in milliseconds, and the goodput in Mbit/s.
fn summarize_samples(samples: &[(f64, usize)]) -> (f64, f64) {
    let mut delays = Vec::from_iter(samples.iter().map(|(delay, _)| delay * 1e3));
    delays.sort_by(f64::total_cmp);
    let byte_count: usize = samples.iter().map(|(_, bytes)| bytes).sum();
    (delays[delays.len() * 99 / 100], byte_count as f64 * 8e-3 / samples.len() as f64)
}

#[test]
fn downloads_fill_most_of_what_the_tunnel_leaves_and_keep_the_queue_short() {
    for (rate_mbit, tunnel_mbit) in [(5.0, 0.1), (20.0, 0.1), (20.0, 10.0), (100.0, 0.1)] {
        let samples =
            simulate_downloads(20_000, |_| Link { rate_mbit, tunnel_mbit, extra_delay: 0.0 });
        let (delay_ms, _) = summarize_samples(&samples);
        let (_, goodput_mbit) = summarize_samples(&samples[5000..]);
        let description = format!("{rate_mbit} Mbit/s: {delay_ms} ms, {goodput_mbit} Mbit/s");
        assert!(delay_ms < 25.0 && goodput_mbit + tunnel_mbit > 0.75 * rate_mbit, "{description}");
    }
}

#[test]
fn pages_keep_the_queue_short() {
    for rate_mbit in [7.0, 10.0, 14.0, 20.0, 30.0, 50.0] {
        let link = Link { rate_mbit, tunnel_mbit: 0.1, extra_delay: 0.0 };
        let (delay_ms, goodput_mbit) =
            summarize_samples(&simulate_pages(120_000, 130_000, |_| link));
        let description = format!("{rate_mbit} Mbit/s: {delay_ms} ms, {goodput_mbit} Mbit/s");
        assert!(delay_ms < 15.0 && goodput_mbit > 2.4, "{description}");
    }
}

#[test]
fn limit_follows_a_lower_capacity_and_recovers_from_a_longer_route() {
    let samples = simulate_downloads(50_000, |millis| Link {
        rate_mbit: if millis < 8000 { 20.0 } else { 5.0 },
        tunnel_mbit: 0.1,
        extra_delay: if millis < 20_000 { 0.0 } else { 0.03 },
    });
    for period in [12_000..20_000, 42_000..50_000] {
        let (delay_ms, goodput_mbit) = summarize_samples(&samples[period.clone()]);
        assert!(
            delay_ms < 25.0 && goodput_mbit > 3.0,
            "{period:?}: {delay_ms} ms, {goodput_mbit} Mbit/s"
        );
    }
}

#[test]
fn limit_follows_a_link_that_becomes_much_slower_while_no_packet_waits() {
    // Only the tunnel has shown the capacity, and the downloads stay far below the limit.
    let mut controller = RateController::default();
    let (mut tunnel_bytes, mut breakout_bytes) = (0, 0);
    for millis in (0..4000).step_by(10) {
        let is_slow = millis >= 1000;
        tunnel_bytes += if is_slow { 0 } else { 750_000 };
        breakout_bytes += if is_slow { 25_000 } else { 0 };
        let queue_delay = Some(if is_slow { 0.3 } else { 0.0 });
        let sample =
            LinkSample { queue_delay, jitter: 0.0, base_rtt: 0.02, tunnel_bytes, breakout_bytes };
        controller.handle_sample(get_time(millis), &sample);
    }
    assert!(controller.get_limit() < 2.5e6, "{} bytes per second", controller.get_limit());
}

/// Observes fiber and LTE every 10 ms of `period`. Each is up or down, and answers until a time.
fn observe_period(
    breakout: &mut Breakout,
    period: std::ops::Range<u64>,
    is_lte_metered: bool,
    states: [(bool, u64); 2],
) {
    for millis in period.step_by(10) {
        let [fiber, lte] = [(LinkKind::Fiber, 0), (LinkKind::Lte, 1)].map(|(kind, index)| {
            let (is_up, answered_ms) = states[index];
            let is_metered = is_lte_metered && kind == LinkKind::Lte;
            let observation = build_observation(millis.min(answered_ms), kind);
            Some(UplinkObservation { is_up, is_metered, ..observation })
        });
        breakout.handle_observations(get_time(millis), [fiber, lte, None, None]);
    }
}

const UP: (bool, u64) = (true, u64::MAX);
const DOWN: (bool, u64) = (false, 0);

/// Passes a packet in each direction of the open connection from `port`, and returns their uplink.
fn exchange_segments(breakout: &mut Breakout, millis: u64, port: u16) -> usize {
    let [uplink, _] = [Direction::Up, Direction::Down].map(|direction| {
        let segment = build_segment(direction, port, Some(1));
        breakout.handle_packet(get_time(millis), &segment).unwrap().0
    });
    uplink
}

#[test]
fn outage_of_the_hubs_moves_no_flow() {
    let mut breakout = create_breakout();
    for (period, states, expected_uplink) in [
        (0..1000, [UP, UP], 0),
        // The failure shows on LTE much later.
        (1000..3000, [DOWN, (true, 1000)], 0),
        (3000..5000, [DOWN, DOWN], 0),
        (5000..8000, [DOWN, UP], 0),
        (8000..9000, [UP, UP], 0),
        // The fiber fails during the next outage.
        (9000..10_000, [DOWN, DOWN], 0),
        (10_000..21_000, [DOWN, UP], 1),
    ] {
        observe_period(&mut breakout, period.clone(), false, states);
        assert_eq!(exchange_segments(&mut breakout, period.end, 1), expected_uplink, "{period:?}");
    }
}

#[test]
fn new_flows_avoid_a_failed_uplink_in_an_outage_of_the_hubs_while_another_replies() {
    let mut breakout = create_breakout();
    observe_period(&mut breakout, 0..1000, true, [DOWN, UP]);
    observe_period(&mut breakout, 1000..2000, true, [DOWN, DOWN]);
    assert_eq!(exchange_segments(&mut breakout, 2000, 1), 1);
    // LTE stops answering.
    for (millis, expected_uplink) in [(6000, 1), (8000, 1), (9000, 0)] {
        let syn = build_segment(Direction::Up, millis as u16, None);
        let result = breakout.handle_packet(get_time(millis), &syn);
        assert_eq!(result, Ok((expected_uplink, Direction::Up)), "at {millis} ms");
    }
}

#[test]
fn flow_leaves_a_metered_uplink_only_for_one_that_works() {
    let mut breakout = create_breakout();
    for (period, states, expected_uplink) in [
        (0..1000, [DOWN, UP], 1),
        (1000..3000, [DOWN, DOWN], 1),
        (3000..3100, [DOWN, UP], 1),
        (3100..3200, [UP, UP], 0),
    ] {
        observe_period(&mut breakout, period.clone(), true, states);
        assert_eq!(exchange_segments(&mut breakout, period.end, 1), expected_uplink, "{period:?}");
    }
}

#[test]
fn flow_that_the_table_lacks_keeps_the_uplink_and_the_window_scale_of_its_translation() {
    let mut breakout = create_breakout();
    breakout.find_translation = Box::new(|_, tuple| {
        let translation = Translation { uplink: 1, has_reply: true, window_scale: Some(7) };
        (tuple.source.port() <= 2).then_some(translation)
    });
    observe_period(&mut breakout, 0..1000, false, [UP, DOWN]);
    let now = get_time(1000);
    breakout.is_full = true;
    assert_eq!(exchange_segments(&mut breakout, 1000, 1), 1);
    let (.., packet) = breakout.poll_packet(now).unwrap();
    let Some(TransportSlice::Tcp(tcp)) = SlicedPacket::from_ip(&packet).unwrap().transport else {
        panic!()
    };
    assert_eq!(tcp.window_size(), (2 * SEGMENT_LENGTH as u16).div_ceil(1 << 7));
    breakout.is_full = false;
    assert_eq!(exchange_segments(&mut breakout, 1000, 3), 0);
    let syn = build_segment(Direction::Up, 2, None);
    assert_eq!(breakout.handle_packet(now, &syn), Ok((0, Direction::Up)));
}

#[test]
fn flow_changes_its_uplink_only_after_a_lasting_failure_or_to_leave_a_metered_one() {
    for is_metered in [false, true] {
        let mut breakout = create_breakout();
        for (millis, is_fiber_up, port, expected_uplink) in [
            (0, true, 1, 1),
            (100, false, 1, 1),
            (599, false, 2, 1),
            (600, false, 2, 0),
            (700, true, 3, 1),
            (700, true, 2, usize::from(is_metered)),
        ] {
            let lte = UplinkObservation { is_metered, ..build_observation(millis, LinkKind::Lte) };
            let fiber = UplinkObservation {
                is_up: is_fiber_up,
                ..build_observation(millis, LinkKind::Fiber)
            };
            breakout.handle_observations(get_time(millis), [Some(lte), Some(fiber), None, None]);
            let result =
                breakout.handle_packet(get_time(millis), &build_segment(Direction::Up, port, None));
            assert_eq!(result, Ok((expected_uplink, Direction::Up)), "at {millis} ms");
        }
    }
}

#[test]
fn full_connection_table_refuses_only_new_flows_and_truncated_packets_are_dropped() {
    let (mut breakout, now) = (create_breakout(), get_time(0));
    breakout
        .handle_observations(now, [Some(build_observation(0, LinkKind::Fiber)), None, None, None]);
    let [open, new] = [1, 2].map(|port| build_segment(Direction::Up, port, None));
    assert!(breakout.handle_packet(now, &open).is_ok());
    breakout.is_full = true;
    assert!(breakout.handle_packet(now, &open).is_ok());
    assert_eq!(breakout.handle_packet(now, &new), Err(Some(Refusal::LimitReached)));
    for length in 0..open.len() {
        let has_ports = length >= 24;
        assert_eq!(breakout.handle_packet(now, &open[..length]).is_ok(), has_ports, "{length}");
        while breakout.poll_packet(get_time(length as u64 * 100)).is_some() {}
    }
}

#[test]
fn only_a_flows_own_device_may_send_an_icmp_error_about_it() {
    let (mut breakout, now) = (create_breakout(), get_time(0));
    breakout
        .handle_observations(now, [Some(build_observation(0, LinkKind::Fiber)), None, None, None]);
    for (source, expected) in [(GUEST, Ok((0, Direction::Up))), ([10, 128, 0, 3], Err(None))] {
        let mut error = Vec::new();
        let builder = PacketBuilder::ipv4(source, SERVER, 64).icmpv4_raw(3, 3, [0; 4]);
        builder.write(&mut error, &build_segment(Direction::Down, 1, None)).unwrap();
        assert_eq!(breakout.handle_packet(now, &error), expected);
    }
}

#[test]
fn flow_without_a_reply_avoids_an_uplink_that_has_no_route() {
    let (mut breakout, now) = (create_breakout(), get_time(0));
    let [fiber, lte] = [LinkKind::Fiber, LinkKind::Lte].map(|it| Some(build_observation(0, it)));
    breakout.handle_observations(now, [fiber, lte, None, None]);
    let [established, new] = [1, 2].map(|port| build_segment(Direction::Up, port, None));
    breakout.handle_packet(now, &established).unwrap();
    breakout.handle_packet(now, &build_segment(Direction::Down, 1, None)).unwrap();
    assert!(!breakout.handle_missing_route(now, 0, &established));
    assert_eq!(breakout.handle_packet(now, &established), Ok((0, Direction::Up)));
    assert_eq!(breakout.handle_packet(now, &new), Ok((1, Direction::Up)));
    assert!(breakout.handle_missing_route(now, 1, &new));
    assert_eq!(breakout.handle_packet(now, &new), Err(Some(Refusal::NoPath)));
    assert!(breakout.handle_packet(now + NO_ROUTE_HOLD, &new).is_ok());
}
