use nestgate_policy::ShopRecord;
use nestgate_wire::{Class, PolicyVersion, ResetReason, SecretKey};

use super::store::{MAX_ENTRIES, MAX_SHOP_ENTRIES};
use super::*;

const CARRIER: Carrier<'_> = Carrier { peer: GatewayId(1), connector: "a" };
const PAYMENT_RULE: &str = "[[rule]]\nports = [9000]\nclass = 'payment'\n";
const DENIAL_RULE: &str = "[[access]]\naction = 'deny'\n";

fn make_time(millis: u64) -> Timestamp {
    Timestamp::ZERO + Duration::from_millis(millis)
}

fn parse_policy(rules: &str) -> Arc<Policy> {
    let [hub, connector] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).derive_public_key());
    let text = format!(
        "schema = 1
        hub = [{{ name = 'hub', addresses = ['192.0.2.1:1'], key = '{hub}' }}]
        connector = [{{ name = 'a', key = '{connector}' }}]
        service = [{{ name = 'all', connectors = ['a'], prefixes = ['172.16.0.0/12'] }}]
        {rules}"
    );
    Arc::new(Policy::parse(PolicyVersion(1), &text).unwrap())
}

/// Shop `N` has the prefix `10.N.0.0/16`.
fn build_roster(group: &str) -> Arc<Roster> {
    let records = (0..20).map(|index| ShopRecord {
        name: format!("shop-{index}"),
        key: SecretKey::from_seed([100 + index; 32]).derive_public_key(),
        group: group.to_owned(),
        prefixes: vec![format!("10.{index}.0.0/16").parse().unwrap()],
    });
    Arc::new(Roster::new(records.collect()).unwrap())
}

fn create_table(rules: &str) -> FlowTable {
    let mut table = FlowTable::default();
    table.set_roster(build_roster("default"));
    table.set_policy(parse_policy(rules), None);
    table
}

/// A UDP packet between `port` of a device and port 9000 of a server.
#[derive(Clone, Copy)]
struct Packet(Direction, PacketHeaders);

fn build_packet(table: &FlowTable, shop: u8, device: u8, port: u16) -> Packet {
    let source = SocketAddr::from(([10, shop, 0, device], port));
    let tuple = FlowTuple { source, destination: ([172, 16, 0, 1], 9000).into() };
    let shop = table.get_roster().unwrap().find_id_by_address(source.ip());
    let headers = PacketHeaders::new(Protocol::UDP, tuple, 0, PacketKind::Data);
    Packet(Direction { shop, is_from_shop: true }, headers)
}

impl Packet {
    fn build_reply(mut self) -> Self {
        (self.0.is_from_shop, self.1.tuple) = (false, crate::reverse_tuple(self.1.tuple));
        self
    }

    fn admit(self, table: &mut FlowTable, millis: u64) -> Result<Class, Denial> {
        let packet = table.classify_packet(make_time(millis), self.0, &self.1)?;
        Ok(table.admit_packet(make_time(millis), &packet, CARRIER, 100).unwrap().class)
    }

    fn is_tracked(self, table: &FlowTable, millis: u64) -> bool {
        table.find_flow(make_time(millis), self.0, Protocol::UDP, self.1.tuple).is_some()
    }
}

/// The rate of an established flow therefore cannot depend on the number of rules.
#[test]
fn packets_of_a_known_flow_evaluate_no_rule() {
    let mut table = create_table("");
    let request = build_packet(&table, 0, 2, 4000);
    let admit_both = |table: &mut _| [request, request.build_reply()].map(|it| it.admit(table, 0));
    assert_eq!(admit_both(&mut table), [Ok(Class::Bulk); 2]);
    // Any evaluation would see these rules, because the assignment invalidates nothing.
    let reply_rule = "[[rule]]\nports = [4000]\nclass = 'voice'\n";
    for rules in [DENIAL_RULE, PAYMENT_RULE, reply_rule] {
        table.policy = Some(parse_policy(rules));
        assert_eq!(admit_both(&mut table), [Ok(Class::Bulk); 2], "{rules}");
    }
    let packet = table.classify_packet(make_time(0), request.0, &request.1).unwrap();
    let carrier = Carrier { connector: "unlisted", ..CARRIER };
    assert!(table.authorize_packet(&packet, carrier).is_some());
    assert!(table.authorize_packet(&packet, Carrier { peer: GatewayId(2), ..carrier }).is_none());
}

#[test]
fn new_policy_or_roster_applies_to_the_next_packet_of_a_known_flow() {
    let mut table = create_table("");
    let request = build_packet(&table, 0, 2, 4000);
    let admit_both = |table: &mut _| [request, request.build_reply()].map(|it| it.admit(table, 0));
    assert_eq!(admit_both(&mut table), [Ok(Class::Bulk); 2]);
    table
        .set_policy(parse_policy(&format!("{PAYMENT_RULE}{DENIAL_RULE}groups = ['closed']")), None);
    assert_eq!(admit_both(&mut table), [Ok(Class::Payment); 2]);
    table.set_roster(build_roster("closed"));
    assert_eq!(admit_both(&mut table), [Err(Denial::AccessRule { rule: 0 }); 2]);
}

#[test]
fn cached_verdict_admits_neither_another_shop_nor_hides_a_promotion() {
    let mut table = create_table("[[rule]]\ndscp = [46]\nclass = 'voice'");
    let mut request = build_packet(&table, 0, 2, 4000);
    assert_eq!([0, 1].map(|millis| request.admit(&mut table, millis)), [Ok(Class::Bulk); 2]);
    let spoofed = Packet(build_packet(&table, 1, 2, 4000).0, request.1);
    assert_eq!(spoofed.admit(&mut table, 1), Err(Denial::NonLocalAddress));
    request.1.traffic_class = 46 << 2;
    assert_eq!(request.admit(&mut table, 1), Ok(Class::Voice));
    request.1.traffic_class = 0;
    assert_eq!(request.admit(&mut table, 1), Ok(Class::Voice));
}

#[test]
fn port_scan_evicts_only_the_flows_of_its_device() {
    let mut table = create_table("");
    let quiet = Vec::from_iter((1..2000).map(|port| build_packet(&table, 0, 2, port)));
    quiet.iter().for_each(|packet| _ = packet.admit(&mut table, 0));
    (1..=u16::MAX).for_each(|port| _ = build_packet(&table, 0, 3, port).admit(&mut table, 1));
    assert!(table.store.iter_flows().count() <= MAX_SHOP_ENTRIES);
    assert!(quiet.iter().all(|packet| packet.is_tracked(&table, 299_999)));
    assert!(!quiet[0].is_tracked(&table, 300_000));
}

#[test]
fn busy_shops_evict_neither_a_quiet_shop_nor_an_open_datagram_flow() {
    let mut table = create_table("");
    let (quiet, call) = (build_packet(&table, 0, 2, 1), build_packet(&table, 1, 2, u16::MAX));
    quiet.admit(&mut table, 0).unwrap();
    table.open_datagram_flow(make_time(0), call.0, &FlowKey::from_packet(&call.1), CARRIER.peer);
    for (shop, port) in (1..20).flat_map(|shop| (1..20_000).map(move |port| (shop, port))) {
        build_packet(&table, shop, 2, port).admit(&mut table, 1).unwrap();
        while table.poll_event().is_some() {}
    }
    assert!((MAX_ENTRIES * 9 / 10..=MAX_ENTRIES).contains(&table.store.iter_flows().count()));
    assert!(quiet.is_tracked(&table, 1) && call.is_tracked(&table, 1));
}

#[test]
fn events_name_the_rule_and_count_the_packets() {
    let mut table = create_table(PAYMENT_RULE);
    let request = build_packet(&table, 0, 2, 4000);
    [request, request, request.build_reply()].iter().for_each(|it| _ = it.admit(&mut table, 0));
    table.set_policy(parse_policy(DENIAL_RULE), None);
    table.deny_packet(make_time(1), request.0, &request.1);
    table.remove_expired(make_time(301_000));
    let events = Vec::from_iter(std::iter::from_fn(|| table.poll_event()).map(|event| {
        let rule = event.decision.unwrap().map(|it| it.rule);
        (event.kind, rule, event.traffic.map(|it| (it.packet_count, it.byte_count)))
    }));
    let (denial, traffic) = (Err(Denial::AccessRule { rule: 0 }), [(1, 100), (2, 200)]);
    let expected = [
        (FlowEventKind::Opened, Ok(Some(0)), [(0, 0), (1, 100)]),
        (FlowEventKind::Denied, denial, traffic),
        (FlowEventKind::Closed, denial, traffic),
    ];
    assert_eq!(events, expected);
}

#[test]
fn another_connector_gets_datagrams_once_the_previous_ones_are_too_old() {
    let mut table = create_table("");
    let [moved, other] = [1, 2].map(|port| build_packet(&table, 0, 2, port));
    let (previous, next, reply) = (GatewayId(1), GatewayId(2), moved.build_reply());
    table.open_datagram_flow(make_time(0), reply.0, &FlowKey::from_packet(&reply.1), previous);
    let end = FlowEnd::Reset(ResetReason::PeerLost);
    table.close_datagram_flow(reply.0, reply.1.tuple, end, (previous, make_time(250)));
    let can_overtake = |millis, peer, packet: Packet| {
        table.can_overtake(make_time(millis), peer, || Some((packet.0, packet.1.tuple)))
    };
    assert!(can_overtake(249, next, moved) && !can_overtake(250, next, moved));
    assert!(!can_overtake(101, next, other) && !can_overtake(101, previous, moved));
}
