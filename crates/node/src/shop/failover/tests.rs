//! The decisions of one shop with real tunnels to two hubs, each over fiber and LTE.

use std::collections::{BTreeMap, BTreeSet};

use nestgate_policy::HubEntry;
use nestgate_tunnel::{HandshakeParameters, Initiator, PathAddress, Responder, TunnelKind};
use nestgate_wire::packet::Packet;
use nestgate_wire::{Role, SecretKey, VersionRange};
use rand::SeedableRng;

use super::*;
use crate::message::{Answer, ConnectorReport, ConnectorState};
use crate::shop::hub_link::update_states;
use crate::shop::hub_routes::compare_routes;
use crate::shop::hub_stalls::compare_stalls;

const CONNECTOR: GatewayId = GatewayId(9);
const USED_CONNECTOR: SessionConnector = SessionConnector { id: CONNECTOR, is_used: true };
const FIBER: usize = 0;
const LTE: usize = 1;
/// The one-way delay of each uplink.
const DELAYS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(30)];

struct InFlight {
    hub: usize,
    is_upward: bool,
    bytes: Vec<u8>,
}

struct Fixture {
    now: Timestamp,
    failover: Failover,
    pool: HubPool,
    /// The index of the active hub in the pool, where 0 is the preferred one.
    active: usize,
    connectors: Vec<SessionConnector>,
    hub_tunnels: Vec<Tunnel>,
    in_flight: BTreeMap<Timestamp, Vec<InFlight>>,
    rng: StdRng,
}

impl Fixture {
    fn new() -> Self {
        let now = Timestamp::ZERO + Duration::from_secs(100);
        let mut rng = StdRng::seed_from_u64(1);
        let mut pool = HubPool::new(GatewayId(1), [1, 2].map(make_hub_entry).into());
        pool.update_links(now, None, &mut rng);
        let mut hub_tunnels = Vec::new();
        for link in &mut pool.links {
            let [mut shop_end, hub_end] = make_tunnel_ends(now);
            for (_, path) in shop_end.iter_paths_mut() {
                path.set_keepalive(Duration::from_millis(20));
            }
            link.dialer.tunnel = Some(shop_end);
            let report =
                ConnectorReport { id: CONNECTOR, state: ConnectorState::Up, ..Default::default() };
            link.answer = Some(Answer {
                connectors: vec![report],
                has_connectors: true,
                ..Answer::default()
            });
            hub_tunnels.push(hub_end);
        }
        let (failover, in_flight) = Default::default();
        let connectors = vec![USED_CONNECTOR];
        let mut fixture =
            Self { now, failover, pool, active: 0, connectors, hub_tunnels, in_flight, rng };
        assert_eq!(fixture.run_until_switch(1000, |_, _| false), None);
        fixture
    }

    fn get_answer(&mut self, hub: usize) -> &mut Answer {
        self.pool.links[hub].answer.as_mut().unwrap()
    }

    /// Returns the milliseconds until a switch, and whether it is graceful. `is_dropped` takes the
    /// indexes of a hub and an uplink.
    fn run_until_switch(
        &mut self,
        max_millis: u32,
        is_dropped: impl Fn(usize, usize) -> bool,
    ) -> Option<(u32, bool)> {
        (1..=max_millis).find_map(|millis| {
            self.now += Duration::from_millis(1);
            self.exchange_packets(&is_dropped);
            let active = Some(self.pool.links[self.active].dialer.hub);
            let Self { now, failover, pool, connectors, rng, .. } = self;
            compare_routes(*now, &mut pool.links, connectors, &failover.permitted_classes);
            compare_stalls(*now, &mut pool.links, &pool.shop_stalls);
            update_states(*now, &mut pool.links);
            let switch = failover.select_hub(*now, pool, active, connectors, rng)?;
            self.active = 1 - self.active;
            assert_eq!(switch.hub, self.pool.links[self.active].dialer.hub);
            Some((millis, switch.graceful))
        })
    }

    fn exchange_packets(&mut self, is_dropped: impl Fn(usize, usize) -> bool) {
        let now = self.now;
        for mut packet in self.in_flight.remove(&now).unwrap_or_default() {
            let Ok(Packet::Data(header)) = Packet::parse(&packet.bytes) else { continue };
            let tunnel = self.get_tunnel(packet.hub, packet.is_upward);
            tunnel.handle_packet(now, now.into(), header, None, &mut packet.bytes, |_| ()).unwrap();
        }
        for (hub, is_upward) in [(0, true), (0, false), (1, true), (1, false)] {
            self.get_tunnel(hub, !is_upward).handle_timeout(now);
            let mut buffer = Vec::new();
            while let Some(batch) = self.get_tunnel(hub, !is_upward).poll_transmit(now, &mut buffer)
            {
                let (uplink, bytes) = (batch.address.socket, std::mem::take(&mut buffer));
                if !is_dropped(hub, uplink) {
                    let packets = self.in_flight.entry(now + DELAYS[uplink]).or_default();
                    packets.push(InFlight { hub, is_upward, bytes });
                }
            }
        }
    }

    fn get_tunnel(&mut self, hub: usize, is_hub_end: bool) -> &mut Tunnel {
        if is_hub_end {
            &mut self.hub_tunnels[hub]
        } else {
            self.pool.links[hub].dialer.tunnel.as_mut().unwrap()
        }
    }
}

fn make_hub_entry(seed: u8) -> HubEntry {
    let key = SecretKey::from_seed([seed; 32]).derive_public_key();
    let text = format!("name = 'hub-{seed}'\nkey = '{key}'\naddresses = ['192.0.2.1:1']");
    nestgate_policy::parse_toml(&text).unwrap()
}

/// The shop's and the hub's end of one tunnel.
fn make_tunnel_ends(now: Timestamp) -> [Tunnel; 2] {
    let parameters = HandshakeParameters {
        versions: VersionRange::SUPPORTED,
        role: Role::Shop,
        run_id: 1,
        tunnel_id: 1,
        key_index: 1,
        worker_index: 0,
        worker_count: 1,
        has_aes: false,
    };
    let [shop_key, hub_key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let exchange_key = hub_key.derive_public_key().exchange;
    let mut initiator = Initiator::new(&shop_key, &exchange_key, parameters).unwrap();
    let mut initiation = Vec::new();
    initiator.get_packet(&Default::default()).encode(&mut initiation);
    let Ok(Packet::Initiation { message, .. }) = Packet::parse(&initiation) else {
        panic!("expected an initiation");
    };
    let pending = Responder::new(&hub_key).read_initiation(message).unwrap();
    let (hub_keys, response) =
        pending.accept(HandshakeParameters { role: Role::Hub, ..parameters }).unwrap();
    let Ok(Packet::Response { message, .. }) = Packet::parse(&response) else {
        panic!("expected a response");
    };
    [initiator.handle_response(message).unwrap(), hub_keys].map(|keys| {
        let mut tunnel = Tunnel::new(TunnelKind::Uplinks, keys);
        for socket in 0..DELAYS.len() {
            let remote = "192.0.2.1:1".parse().unwrap();
            tunnel.set_path_address(now, socket, PathAddress::for_udp(socket, remote));
        }
        tunnel
    })
}

#[test]
fn silent_hub_is_suspect_first_and_then_left() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_until_switch(75, |hub, _| hub == 0), None);
    assert!(fixture.failover.is_active_hub_suspect(fixture.now));
    let switch = fixture.run_until_switch(1000, |hub, _| hub == 0);
    assert!(matches!(switch, Some((30..=80, false))), "{switch:?}");
}

#[test]
fn short_pause_of_the_hub_causes_no_switch() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_until_switch(70, |hub, _| hub == 0), None);
    assert_eq!(fixture.run_until_switch(2000, |_, _| false), None);
}

#[test]
fn failed_uplink_causes_no_switch_and_clears_the_hub() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_until_switch(200, |_, uplink| uplink == FIBER), None);
    assert!(!fixture.failover.is_active_hub_suspect(fixture.now));
    assert_eq!(fixture.run_until_switch(3000, |_, _| true), None);
    assert_eq!(fixture.run_until_switch(3000, |_, _| false), None);
}

#[test]
fn hub_that_answers_only_on_lte_is_left_after_a_longer_comparison() {
    let switch = Fixture::new().run_until_switch(2000, |hub, uplink| (hub, uplink) == (0, FIBER));
    assert!(matches!(switch, Some((750..=850, false))), "{switch:?}");
}

#[test]
fn fiber_is_given_up_for_a_hub_that_carries_calls_if_lte_may_replace_it() {
    let impairments: [fn(&mut Answer); 2] =
        [|answer| answer.connectors[0].rtt_micros = 320_000, |answer| answer.stall_count = 12];
    for impair in impairments {
        for (active, is_lte_permitted, expects_switch) in
            [(0, true, false), (0, false, true), (1, true, true), (1, false, false)]
        {
            let mut fixture = Fixture::new();
            fixture.failover.permitted_classes[FIBER] = [true; 4];
            fixture.failover.permitted_classes[LTE] = [is_lte_permitted; 4];
            let is_dropped = |hub, uplink| (hub, uplink) == (0, FIBER);
            fixture.active = active;
            assert_eq!(fixture.run_until_switch(300, is_dropped), None);
            impair(fixture.get_answer(1));
            fixture.pool.links[0].answered_at = Timestamp::MAX;
            let switch = fixture.run_until_switch(3000, is_dropped);
            assert_eq!(switch.is_some(), expects_switch, "{active}, {is_lte_permitted}");
        }
    }
}

/// With its leg of 90 ms, the preferred hub is fast enough for calls on fiber, but not on LTE.
#[test]
fn route_is_judged_by_the_uplinks_that_may_carry_voice() {
    for (is_voice_permitted, expects_switch) in
        [([true, true], false), ([false, true], true), ([false, false], false)]
    {
        let mut fixture = Fixture::new();
        fixture.failover.permitted_classes[FIBER] = [true; 4];
        fixture.failover.permitted_classes[LTE] = [true; 4];
        for uplink in [FIBER, LTE] {
            fixture.failover.permitted_classes[uplink][Class::Voice as usize] =
                is_voice_permitted[uplink];
        }
        fixture.get_answer(0).connectors[0].rtt_micros = 90_000;
        fixture.pool.links[1].answered_at = Timestamp::MAX;
        let switch = fixture.run_until_switch(5000, |_, _| false);
        assert_eq!(switch.is_some(), expects_switch, "{is_voice_permitted:?}");
    }
}

#[test]
fn shop_settles_on_one_hub_if_each_uplink_reaches_another() {
    for (payment_uplink, expected_hub) in [(FIBER, 0), (LTE, 1)] {
        let mut fixture = Fixture::new();
        for uplink in [FIBER, LTE] {
            let is_payment_uplink = uplink == payment_uplink;
            fixture.failover.permitted_classes[uplink] =
                [is_payment_uplink, true, true, !is_payment_uplink];
        }
        let permitted_classes = fixture.failover.permitted_classes;
        let is_dropped = |hub, uplink| hub != uplink;
        fixture.run_until_switch(3000, is_dropped);
        fixture.failover.permitted_classes = permitted_classes;
        assert_eq!(fixture.run_until_switch(5000, is_dropped), None);
        assert_eq!(fixture.active, expected_hub);
        let switch = fixture.run_until_switch(2000, |hub, it| hub == expected_hub || hub != it);
        assert!(matches!(switch, Some((..1000, false))), "{switch:?}");
    }
}

#[test]
fn lossy_uplink_extends_the_comparison_but_a_lossy_hub_does_not() {
    for (lossy_hub_count, expected_millis) in [(1, 0..250), (2, 300..850)] {
        let mut fixture = Fixture::new();
        let packet_count = std::cell::Cell::new(0);
        let is_lost =
            |hub, _| hub < lossy_hub_count && packet_count.replace(packet_count.get() + 1) % 7 < 2;
        assert_eq!(fixture.run_until_switch(10_000, is_lost), None);
        let (millis, _) = fixture.run_until_switch(2000, |hub, _| hub == 0).unwrap();
        assert!(expected_millis.contains(&millis), "{millis} ms");
    }
}

#[test]
fn all_hubs_are_dialled_with_a_backoff_while_the_active_one_has_a_slow_leg() {
    for (leg_millis, expected_times) in [(115, &[500, 700, 4700, 4900, 9800][..]), (100, &[])] {
        let mut fixture = Fixture::new();
        (0..2).for_each(|hub| fixture.get_answer(hub).connectors[0].rtt_micros = 1000 * leg_millis);
        assert_eq!(fixture.run_until_switch(1, |_, _| false), None);
        let Fixture { now, mut pool, mut rng, .. } = fixture;
        let active = Some(pool.links[0].dialer.hub);
        pool.set_policy_hubs(&(1..=8).map(make_hub_entry).collect::<Vec<_>>());
        let mut hubs = BTreeSet::new();
        let times = Vec::from_iter((0..10_000).step_by(100).filter(|&millis| {
            pool.search_faster_route(now + Duration::from_millis(millis), active, false, &mut rng);
            let dialled = Vec::from_iter(pool.links.extract_if(.., |link| link.answer.is_none()));
            hubs.extend(dialled.iter().map(|link| link.dialer.hub));
            !dialled.is_empty()
        }));
        assert_eq!(times, expected_times);
        assert_eq!(hubs.len(), if times.is_empty() { 0 } else { 6 });
    }
}

#[test]
fn silent_connector_moves_the_shop_only_if_the_standby_reaches_it() {
    for (standby_state, expects_switch) in
        [(ConnectorState::Silent, false), (ConnectorState::Up, true)]
    {
        let mut fixture = Fixture::new();
        fixture.get_answer(0).connectors[0].state = ConnectorState::Silent;
        assert_eq!(fixture.run_until_switch(200, |_, _| false), None, "the answer is old");
        fixture.get_answer(1).connectors[0].state = standby_state;
        fixture.pool.links[1].answered_at = fixture.now;
        assert_eq!(fixture.run_until_switch(100, |_, _| false).is_some(), expects_switch);
    }
}

#[test]
fn unverified_answer_of_a_newly_dialled_hub_moves_no_shop() {
    let mut fixture = Fixture::new();
    fixture.get_answer(0).connectors[0].state = ConnectorState::Silent;
    assert_eq!(fixture.run_until_switch(200, |_, _| false), None);
    let dialled = HubLink::new(fixture.now, GatewayId(1), &make_hub_entry(2), &mut fixture.rng);
    fixture.pool.links[1].answered_at = dialled.answered_at;
    assert_eq!(fixture.run_until_switch(2000, |_, _| false), None);
}

#[test]
fn used_session_outweighs_unused_ones() {
    for (reaching_hub, expects_switch) in [(0, false), (1, true)] {
        let mut fixture = Fixture::new();
        for id in [GatewayId(10), GatewayId(11)] {
            fixture.connectors.push(SessionConnector { id, is_used: false });
            let report = ConnectorReport { id, state: ConnectorState::Up, ..Default::default() };
            fixture.get_answer(1 - reaching_hub).connectors.push(report);
        }
        fixture.get_answer(1 - reaching_hub).connectors[0].state = ConnectorState::Silent;
        assert_eq!(fixture.run_until_switch(200, |_, _| false), None, "the answer is old");
        fixture.pool.links[1].answered_at = fixture.now;
        assert_eq!(fixture.run_until_switch(100, |_, _| false).is_some(), expects_switch);
    }
}

#[test]
fn hub_that_fails_on_lte_is_left_only_if_a_class_may_not_use_fiber() {
    for is_payment_permitted in [true, false] {
        let mut fixture = Fixture::new();
        fixture.failover.permitted_classes[FIBER] = [is_payment_permitted, true, true, true];
        fixture.failover.permitted_classes[LTE] = [true; 4];
        let switch = fixture.run_until_switch(2000, |hub, uplink| (hub, uplink) == (0, LTE));
        assert_eq!(switch.is_none(), is_payment_permitted, "{switch:?}");
    }
}

#[test]
fn impaired_hub_is_left_only_for_a_better_one_and_regained_slowly() {
    let mut fixture = Fixture::new();
    fixture.pool.links.iter_mut().for_each(|link| link.answered_at = Timestamp::MAX);
    (0..2).for_each(|hub| fixture.get_answer(hub).stall_count = 12);
    assert_eq!(fixture.run_until_switch(1000, |_, _| false), None);
    fixture.get_answer(1).stall_count = 0;
    assert!(fixture.run_until_switch(102, |_, _| false).is_some());
    assert_eq!(fixture.run_until_switch(61_000, |_, _| false), None);
    fixture.get_answer(0).stall_count = 0;
    let switch = fixture.run_until_switch(61_000, |_, _| false);
    assert!(matches!(switch, Some((10_000.., true))), "{switch:?}");
}

#[test]
fn return_keeps_its_time_if_an_overload_ends_before_the_move() {
    let mut fixture = Fixture::new();
    fixture.active = 1;
    assert_eq!(fixture.run_until_switch(1, |_, _| false), None);
    let return_at = fixture.now + Duration::from_secs(50);
    fixture.failover.planned.as_mut().unwrap().1 = return_at;
    for is_full in [true, false] {
        fixture.pool.links[1].load.record_state(fixture.now, is_full);
        assert_eq!(fixture.run_until_switch(1000, |_, _| false), None);
        assert_eq!(fixture.failover.get_move_time() == return_at, !is_full);
    }
}

#[test]
fn return_keeps_its_time_through_a_short_silence_of_the_preferred_hub() {
    for (silence_millis, expects_same_time) in [(1000, true), (3000, false)] {
        let mut fixture = Fixture::new();
        fixture.active = 1;
        assert_eq!(fixture.run_until_switch(1, |_, _| false), None);
        let return_at = fixture.failover.get_move_time();
        assert_eq!(fixture.run_until_switch(silence_millis, |hub, _| hub == 0), None);
        assert_eq!(fixture.run_until_switch(1000, |_, _| false), None);
        assert_eq!(fixture.failover.get_move_time() == return_at, expects_same_time);
    }
}

#[test]
fn postponement_delays_a_return_but_not_the_move_from_an_impaired_hub() {
    let mut fixture = Fixture::new();
    fixture.active = 1;
    fixture.failover.postpone_moves(fixture.now + Duration::from_secs(60));
    assert_eq!(fixture.run_until_switch(61_000, |_, _| false), Some((60_000, true)));
    fixture.failover.postpone_moves(fixture.now + Duration::from_secs(60));
    fixture.get_answer(0).stall_count = 12;
    fixture.pool.links[1].answered_at = Timestamp::MAX;
    assert!(fixture.run_until_switch(102, |_, _| false).is_some());
}

#[test]
fn pausing_hub_is_not_left_by_a_shop_that_pauses_too() {
    let mut fixture = Fixture::new();
    for _ in 0..4 {
        fixture.pool.shop_stalls.record_pause(fixture.now, Duration::from_millis(60));
    }
    fixture.get_answer(0).stall_count = 12;
    fixture.pool.links[1].answered_at = Timestamp::MAX;
    for _ in 0..10 {
        assert_eq!(fixture.run_until_switch(1000, |_, _| false), None);
        fixture.pool.shop_stalls.record_pause(fixture.now, Duration::from_millis(60));
    }
    assert!(fixture.run_until_switch(5000, |_, _| false).is_some(), "its own pauses have ended");
}

#[test]
fn pausing_hub_is_left_only_after_a_newer_answer_of_a_much_quieter_one() {
    for (standby_count, expects_switch) in [(0, true), (1, true), (3, false)] {
        let mut fixture = Fixture::new();
        fixture.get_answer(0).stall_count = 5;
        fixture.pool.links[1].needs_query = false;
        assert_eq!(fixture.run_until_switch(200, |_, _| false), None, "the answer is old");
        assert!(fixture.pool.links[1].needs_query);
        fixture.get_answer(1).stall_count = standby_count;
        fixture.pool.links[1].answered_at = fixture.now;
        assert_eq!(fixture.run_until_switch(25, |_, _| false).is_some(), expects_switch);
    }
}

#[test]
fn backoff_for_one_connector_does_not_delay_the_search_for_another() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|hub| fixture.get_answer(hub).connectors[0].state = ConnectorState::Silent);
    let Fixture { now, mut pool, mut rng, .. } = fixture;
    pool.links.iter_mut().for_each(|link| link.needs_query = false);
    pool.set_policy_hubs(&(1..=4).map(make_hub_entry).collect::<Vec<_>>());
    // No hub has a report on the second connector.
    let connectors = [USED_CONNECTOR, SessionConnector { id: GatewayId(10), is_used: false }];
    let times = (0..3000).step_by(100).filter(|&millis| {
        let searched = &connectors[..if millis < 2000 { 1 } else { 2 }];
        pool.search_connectors(now + Duration::from_millis(millis), searched, false, &mut rng);
        pool.links.extract_if(.., |link| link.answer.is_none()).count() > 0
    });
    assert_eq!(Vec::from_iter(times), [200, 2200]);
}

#[test]
fn search_for_a_connector_with_traffic_pauses_at_most_ten_seconds() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|hub| fixture.get_answer(hub).connectors[0].state = ConnectorState::Silent);
    let Fixture { now, mut pool, mut rng, .. } = fixture;
    pool.set_policy_hubs(&(1..=4).map(make_hub_entry).collect::<Vec<_>>());
    let seconds = (0..300).filter(|&seconds| {
        let now = now + Duration::from_secs(seconds);
        pool.search_connectors(now, &[USED_CONNECTOR], false, &mut rng);
        pool.links.extract_if(.., |link| link.answer.is_none()).count() > 0
    });
    let pauses = Vec::from_iter(seconds).windows(2).map(|pair| pair[1] - pair[0]).max();
    assert_eq!(pauses, Some(10));
}

#[test]
fn further_hubs_are_dialled_only_while_all_find_a_connector_silent() {
    use ConnectorState::{Exited, Rejecting, Silent, Up};
    for (states, expected_times) in [
        ([Silent, Silent], &[200, 400, 600, 4600, 4800, 5000][..]),
        ([Rejecting, Silent], &[1000, 1200, 1400, 5400, 5600, 5800]),
        ([Silent, Up], &[]),
        ([Exited, Silent], &[]),
    ] {
        let mut fixture = Fixture::new();
        (0..2).for_each(|hub| fixture.get_answer(hub).connectors[0].state = states[hub]);
        let Fixture { now, mut pool, mut rng, .. } = fixture;
        pool.set_policy_hubs(&(1..=24).map(make_hub_entry).collect::<Vec<_>>());
        let (mut times, mut hubs) = (Vec::new(), BTreeSet::new());
        for millis in (0..10_000).step_by(100) {
            let now = now + Duration::from_millis(millis);
            pool.search_connectors(now, &[USED_CONNECTOR], false, &mut rng);
            for link in pool.links.extract_if(.., |link| link.answer.is_none()) {
                times.push(millis);
                hubs.insert(link.dialer.hub);
            }
        }
        let first_round_size = times.iter().filter(|&time| Some(time) == times.first()).count();
        times.dedup();
        assert_eq!(times, expected_times);
        assert_eq!((first_round_size, hubs.len()), if times.is_empty() { (0, 0) } else { (2, 22) });
    }
}
