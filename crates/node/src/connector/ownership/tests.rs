use nestgate_wire::FlowTuple;

use super::*;
use crate::lookup::Respondent;

const IDS: [GatewayId; 3] = [GatewayId(1), GatewayId(2), GatewayId(3)];
const IDLE: FlowStatus = FlowStatus {
    presence: FlowPresence::Absent,
    reach: ShopReach::NoPath,
    can_open: true,
    is_draining: false,
};
const CONNECTED: FlowStatus = FlowStatus { reach: ShopReach::StablePath, ..IDLE };

/// Three reachable candidates with fresh answers, in the shop's order.
fn build_respondents(statuses: [FlowStatus; 3]) -> [Respondent; 3] {
    std::array::from_fn(|index| Respondent {
        id: IDS[index],
        is_candidate: true,
        is_reachable: true,
        is_awaited: true,
        is_overdue: false,
        status: Some(statuses[index]),
        is_fresh: true,
    })
}

/// The index of the connector that all three select.
#[track_caller]
fn find_common_owner(kind: LookupKind, statuses: [FlowStatus; 3]) -> usize {
    let owners =
        IDS.map(|own_id| match select_owner(kind, own_id, &build_respondents(statuses), true) {
            Verdict::Local => own_id,
            Verdict::Remote(id) => id,
            Verdict::Wait => panic!("no verdict with all answers"),
        });
    assert_eq!(owners, [owners[0]; 3]);
    IDS.iter().position(|id| *id == owners[0]).unwrap()
}

#[test]
fn flow_leaves_its_owner_only_for_a_connector_with_a_stable_path() {
    use ShopReach::*;
    let reaches = [NoHub, NoPath, Interrupted, NewPath, StablePath];
    for kind in [LookupKind::Syn, LookupKind::Datagram] {
        for (owner_reach, other_reach) in reaches.into_iter().flat_map(|a| reaches.map(|b| (a, b)))
        {
            let owner = FlowStatus {
                presence: FlowPresence::Held,
                reach: owner_reach,
                ..FlowStatus::default()
            };
            let other = FlowStatus { reach: other_reach, ..IDLE };
            let moves = owner_reach <= NoPath && other_reach == StablePath;
            let expected = if moves { 0 } else { 1 };
            assert_eq!(
                find_common_owner(kind, [other, owner, other]),
                expected,
                "{owner:?} {other:?}"
            );
        }
    }
}

#[test]
fn new_flow_avoids_connectors_that_drain_or_have_no_hub() {
    let (draining, cut_off) = (
        FlowStatus { is_draining: true, ..CONNECTED },
        FlowStatus { reach: ShopReach::NoHub, ..IDLE },
    );
    for kind in [LookupKind::Syn, LookupKind::Datagram] {
        assert_eq!(find_common_owner(kind, [IDLE, IDLE, IDLE]), 0);
        assert_eq!(find_common_owner(kind, [IDLE, IDLE, CONNECTED]), 2);
        assert_eq!(find_common_owner(kind, [cut_off, IDLE, draining]), 1);
        assert_eq!(find_common_owner(kind, [draining, IDLE, cut_off]), 1);
        let exiting = FlowStatus { can_open: false, ..draining };
        assert_eq!(find_common_owner(kind, [exiting, cut_off, draining]), 2);
    }
}

#[test]
fn time_wait_gets_a_new_connection_but_no_packet_of_an_open_one() {
    let closed = FlowStatus { presence: FlowPresence::Closed, ..IDLE };
    let open = FlowStatus { presence: FlowPresence::Open, ..IDLE };
    assert_eq!(find_common_owner(LookupKind::Syn, [CONNECTED, closed, IDLE]), 1);
    assert_eq!(find_common_owner(LookupKind::Segment, [closed, IDLE, open]), 2);
}

#[test]
fn reset_needs_a_fresh_denial_from_every_candidate() {
    let decide = |change: fn(&mut Respondent), knows_all_connectors| {
        let mut respondents = build_respondents([IDLE; 3]);
        change(&mut respondents[0]);
        select_owner(LookupKind::Segment, IDS[2], &respondents, knows_all_connectors)
    };
    let fail =
        |it: &mut Respondent| (it.is_reachable, it.is_awaited, it.status) = (false, false, None);
    assert_eq!(decide(|_| {}, true), Verdict::Local);
    assert_eq!(decide(|_| {}, false), Verdict::Wait);
    assert_eq!(decide(|it| it.is_fresh = false, true), Verdict::Wait);
    assert_eq!(decide(fail, true), Verdict::Wait);
    assert_eq!(decide(|it| (it.is_candidate, it.status) = (false, None), true), Verdict::Wait);
}

#[test]
fn connector_of_another_pool_does_not_deny_a_flow_whose_pool_is_down() {
    let mut respondents = build_respondents([FlowStatus::default(); 3]);
    (respondents[1].is_candidate, respondents[2].is_candidate) = (false, false);
    assert_eq!(select_owner(LookupKind::Syn, IDS[2], &respondents, true), Verdict::Local);
    respondents[0] =
        Respondent { is_reachable: false, is_awaited: false, status: None, ..respondents[0] };
    assert_eq!(select_owner(LookupKind::Syn, IDS[2], &respondents, true), Verdict::Wait);
}

#[test]
fn only_a_datagram_passes_over_a_slow_connector_that_is_less_preferred() {
    let decide = |kind, slow_index: usize| {
        let mut respondents = build_respondents([CONNECTED; 3]);
        (respondents[slow_index].status, respondents[slow_index].is_overdue) = (None, true);
        select_owner(kind, IDS[1], &respondents, true)
    };
    assert_eq!(decide(LookupKind::Datagram, 2), Verdict::Remote(IDS[0]));
    assert_eq!(decide(LookupKind::Datagram, 0), Verdict::Wait);
    assert_eq!(decide(LookupKind::Syn, 2), Verdict::Wait);
}

#[test]
fn two_connectors_never_answer_the_same_syn() {
    let decide = |own_index: usize, presence| {
        let mut statuses = [IDLE; 3];
        statuses[1 - own_index].presence = presence;
        select_owner(LookupKind::Handshake, IDS[own_index], &build_respondents(statuses), true)
    };
    for index in [0, 1] {
        assert_eq!(decide(index, FlowPresence::Held), Verdict::Local);
        assert_eq!(decide(index, FlowPresence::Open), Verdict::Remote(IDS[1 - index]));
    }
    assert_eq!(decide(0, FlowPresence::Answering), Verdict::Wait);
    assert_eq!(decide(1, FlowPresence::Answering), Verdict::Remote(IDS[0]));
}

fn build_key(port: u16) -> LookupKey {
    let tuple =
        FlowTuple { source: ([10, 0, 0, 1], port).into(), destination: ([10, 1, 0, 1], 1).into() };
    LookupKey::for_stream(LookupKind::Segment, tuple)
}

fn hold_packet(table: &mut LookupTable, port: u16, bytes: Vec<u8>, was_held: bool) -> bool {
    let (now, key) = (Timestamp::ZERO, build_key(port));
    table.open_lookup(now, key).unwrap();
    table.suspend_lookup(key, now);
    let packet = HeldPacket {
        bytes,
        received_at: now,
        hop: PoolHop { held_at: Some(now), ..PoolHop::default() },
    };
    table.hold_packet(key, packet, was_held).is_ok()
}

#[test]
fn held_packets_return_in_order_and_wait_behind_the_first() {
    let mut table = LookupTable::default();
    let poll_number = |table: &mut LookupTable| match table.poll_event()? {
        Event::PassedPacket { packet, .. } => Some(packet[0]),
        _ => panic!("unexpected event"),
    };
    assert!((1..=3).all(|number| hold_packet(&mut table, 1, vec![number], false)));
    assert_eq!(poll_number(&mut table), None);
    table.advance(Timestamp::ZERO);
    assert_eq!([(); 2].map(|()| poll_number(&mut table)), [Some(1), Some(2)]);
    assert!(hold_packet(&mut table, 1, vec![2], true));
    assert_eq!(poll_number(&mut table), None);
    table.advance(Timestamp::ZERO);
    assert_eq!([(); 3].map(|()| poll_number(&mut table)), [Some(2), Some(3), None]);
}

#[test]
fn held_segment_proves_an_answer_unless_a_syn_has_followed_it() {
    let (mut table, key) = (LookupTable::default(), build_key(1));
    let handshake = LookupKey { kind: LookupKind::Handshake, ..key };
    let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
    let hold_segment = |table: &mut LookupTable, millis| {
        let mut bytes = Vec::new();
        let builder = etherparse::PacketBuilder::ipv4([10, 0, 0, 1], [10, 1, 0, 1], 64);
        builder.tcp(1, 1, 7, 100).ack(9).write(&mut bytes, &[]).unwrap();
        let packet = HeldPacket { bytes, received_at: make_time(millis), hop: PoolHop::default() };
        table.open_lookup(make_time(millis), key).unwrap();
        table.hold_packet(key, packet, false).unwrap();
    };
    assert!(!table.is_syn_answered(handshake));
    hold_segment(&mut table, 1);
    assert!(table.is_syn_answered(handshake));
    table.record_syn(LookupKey { kind: LookupKind::Syn, ..key }, make_time(2));
    assert!(!table.is_syn_answered(handshake));
    hold_segment(&mut table, 3);
    assert!(table.is_syn_answered(handshake));
}

#[test]
fn stray_segments_that_fill_the_table_give_way_to_a_new_flow() {
    let mut table = LookupTable::default();
    assert!((0..=u16::MAX).all(|port| hold_packet(&mut table, port, vec![0; 40], false)));
    let key = LookupKey { kind: LookupKind::Syn, ..build_key(1) };
    assert!(table.open_lookup(Timestamp::ZERO, key).is_err());
    assert!(table.open_lookup(Timestamp::ZERO + Duration::from_millis(250), key).is_ok());
    assert_eq!((table.poll_timeout(), table.iter_held_packets().count()), (Timestamp::MAX, 0));
}

#[test]
fn downloads_of_a_dead_connector_leave_room_for_handshakes() {
    let mut table = LookupTable::default();
    let held_count =
        (0..1000).filter(|&port| hold_packet(&mut table, port, vec![0; 60_000], false)).count();
    assert_eq!(held_count, 139);
    assert!(hold_packet(&mut table, 1000, vec![0; 60], false));
}

#[test]
fn local_datagram_flow_asks_a_larger_pool_less_often() {
    for (connector_count, expected_millis) in [(1, 10), (59, 590)] {
        let (mut table, start) = (LookupTable::default(), Timestamp::ZERO);
        let key = LookupKey { kind: LookupKind::Datagram, ..build_key(1) };
        table.open_lookup(start, key).unwrap();
        for connector in (0..connector_count).map(GatewayId) {
            table.handle_answer(
                key,
                Answer { connector, status: Default::default(), queried_at: start },
            );
        }
        table.keep_local(start, key);
        let is_local = |millis| table.is_local(start + Duration::from_millis(millis), key);
        assert_eq!([is_local(expected_millis - 1), is_local(expected_millis)], [true, false]);
    }
}
