//! Segments and access rules.

#![cfg(test)]

use nestgate_policy::{
    Denial, FlowDescriptor, Policy, PolicyError, Protocol, Remote, Roster, ShopRecord,
};
use nestgate_wire::{PolicyVersion, SecretKey};

const RULES: &str = r#"
service = [
    { name = "general", connectors = ["a"], prefixes = ["10.0.0.0/16"] },
    { name = "cards", connectors = ["b", "c"], prefixes = ["10.0.5.0/24"], ports = [8583] },
]
segment = [
    { name = "tills", prefix_positions = [1], hosts = ["10-19"] },
    { name = "phones", prefix_positions = [2] },
    { name = "phones", groups = ["kiosk"], hosts = [20] },
]
access = [
    { action = "allow", from = ["Tills"], to = ["cards"] },
    { action = "deny", to = ["cards"] },
    { action = "allow", from = ["phones", "general"], to = ["phones"], protocol = "udp", ports = [5060] },
    { action = "deny", from = ["general"] },
    { action = "allow" },
]"#;

fn parse_policy(rules: &str) -> Result<Policy, PolicyError> {
    let [hub, a, b, c] = [1, 2, 3, 4].map(|it| SecretKey::from_seed([it; 32]).derive_public_key());
    let text = format!(
        "schema = 1
        hub = [{{ name = 'hub', addresses = ['192.0.2.1:1'], key = '{hub}' }}]
        connector = [{{ name = 'a', key = '{a}' }}, {{ name = 'b', key = '{b}' }}, {{ name = 'c', key = '{c}' }}]{rules}"
    );
    Policy::parse(PolicyVersion(1), &text)
}

fn build_roster() -> Roster {
    let shops = [
        ("large", &["fd01::/64", "10.128.0.0/24", "10.200.0.0/27"][..]),
        ("kiosk", &["10.128.1.64/27"]),
    ];
    let records = shops.into_iter().zip(10..).map(|((group, prefixes), seed)| ShopRecord {
        name: group.to_owned(),
        key: SecretKey::from_seed([seed; 32]).derive_public_key(),
        group: group.to_owned(),
        prefixes: prefixes.iter().map(|text| text.parse().unwrap()).collect(),
    });
    Roster::new(records.collect()).unwrap()
}

/// Returns the access rule that allows a UDP flow, as a connector or as a shop decides.
fn authorize_flow(from: &str, to: &str, has_roster: bool) -> Result<Option<usize>, Denial> {
    let (policy, roster) = (parse_policy(RULES).unwrap(), build_roster());
    let [from, to]: [std::net::SocketAddr; 2] = [from, to].map(|text| text.parse().unwrap());
    let opened_by_shop = roster.find_by_address(from.ip()).is_some();
    let (shop_address, service_address) = if opened_by_shop { (from, to) } else { (to, from) };
    let protocol = Protocol::UDP.0;
    let flow = FlowDescriptor { protocol, shop_address, service_address, dscp: 0, opened_by_shop };
    let other_shop = roster.find_by_address(service_address.ip());
    let remote =
        other_shop.map_or(Remote::Service, |it| Remote::Shop(has_roster.then(|| it.into())));
    let shop = roster.find_by_address(shop_address.ip()).unwrap();
    policy.authorize(shop.into(), remote, &flow).map(|decision| decision.access_rule)
}

#[test]
fn first_matching_access_rule_decides_in_every_shop() {
    for (from, to, expected) in [
        ("10.128.0.10:1", "10.0.5.7:8583", Ok(Some(0))),
        ("10.128.1.83:1", "10.0.5.7:8583", Ok(Some(0))),
        ("10.128.0.20:1", "10.0.5.7:8583", Err(Denial::AccessRule { rule: 1 })),
        ("10.200.0.10:1", "10.0.5.7:8583", Err(Denial::AccessRule { rule: 1 })),
        ("10.0.1.1:1", "10.200.0.10:5060", Ok(Some(2))),
        ("10.0.1.1:1", "10.128.1.84:5060", Ok(Some(2))),
        ("10.0.1.1:1", "10.128.0.20:5060", Err(Denial::AccessRule { rule: 3 })),
        ("10.0.1.1:5060", "10.200.0.10:80", Err(Denial::AccessRule { rule: 3 })),
        ("10.200.0.10:1", "10.0.1.1:80", Ok(Some(4))),
        ("10.200.0.10:1", "10.1.1.1:80", Err(Denial::NoService)),
    ] {
        assert_eq!(authorize_flow(from, to, true), expected, "{from} to {to}");
    }
}

#[test]
fn flow_between_shops_needs_a_rule_that_names_both_segments() {
    let (phone, other_phone, till) = ("10.200.0.10:5060", "10.128.1.84:5060", "10.128.1.74:5060");
    assert_eq!(authorize_flow(phone, other_phone, true), Ok(Some(2)));
    assert_eq!(authorize_flow(phone, till, true), Err(Denial::OtherShop));
    // A shop knows only its own segments.
    assert_eq!(authorize_flow(phone, till, false), Ok(Some(2)));
    assert_eq!(authorize_flow(till, phone, false), Err(Denial::OtherShop));
}

#[test]
fn invalid_segments_and_access_rules_name_their_line() {
    for (pattern, replacement, expected) in [
        ("[\"Tills\"]", "[\"till\"]", "line 14: `access.from`: no [[segment]] or [[service]]"),
        ("[\"Tills\"]", "[]", "line 14: `access.from`: the list is empty"),
        ("\"tills\"", "\"Cards\"", "line 9: `segment.name`: a service is named"),
        ("[2]", "[0]", "line 10: `segment.prefix_positions`: expected 1 to 16"),
        ("10-19", "19-10", "line 9: `segment.hosts`: \"19-10\" is not a host number"),
        ("\"udp\"", "\"icmp\"", "line 16: `access.ports`: only tcp and udp have ports"),
    ] {
        let message = parse_policy(&RULES.replace(pattern, replacement)).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn access_rules_survive_serialization() {
    let policy = parse_policy(RULES).unwrap();
    assert_eq!(Policy::parse(policy.version(), &policy.document().to_toml()), Ok(policy));
}

#[test]
fn connectors_of_a_pool_have_disjoint_source_ports() {
    let policy = parse_policy(RULES).unwrap();
    let ranges = ["a", "b", "c"].map(|name| policy.get_source_ports(name));
    assert_eq!(ranges, [1..=65535, 1024..=33279, 33280..=65535]);
}

#[test]
fn breakout_needs_a_segment_and_excludes_services_and_unlisted_private_addresses() {
    let rules = r#"
breakout = [
    { from = ["tills"], prefixes = ["10.0.0.0/8", "203.0.113.0/24"], protocol = "tcp", ports = [443] },
    { from = ["Phones"], groups = ["large"] },
]"#;
    let policy = parse_policy(&format!("{RULES}{rules}")).unwrap();
    let roster = build_roster();
    let shop = roster.iter().find(|shop| shop.group == "large").unwrap();
    for (source, destination, expected) in [
        ("10.128.0.10", "203.0.113.1:443", Some(0)),
        ("10.128.0.10", "10.9.0.1:443", Some(0)),
        ("10.128.0.10", "10.0.5.1:443", None),
        ("10.128.0.10", "203.0.113.1:80", None),
        ("10.128.0.99", "203.0.113.1:443", None),
        ("10.200.0.2", "198.51.100.1:80", Some(1)),
        ("10.200.0.2", "192.168.8.1:80", None),
        ("10.200.0.2", "100.64.0.1:80", None),
        ("10.200.0.2", "169.254.0.1:80", None),
    ] {
        let (source, destination) = (source.parse().unwrap(), destination.parse().unwrap());
        let rule = policy.find_breakout_rule(shop.into(), Protocol::TCP, source, destination);
        assert_eq!(rule, expected, "from {source} to {destination}");
    }
    for (rule, expected) in [
        ("links = ['lte']", "missing field `from`"),
        ("from = []", "at least one segment"),
        ("from = ['cards']", "no [[segment]] is named"),
        ("from = ['tills'], links = ['lte', 'lte']", "listed twice"),
    ] {
        let error = parse_policy(&format!("{RULES}\nbreakout = [{{ {rule} }}]")).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn both_hops_between_shops_have_the_class_of_the_opener() {
    let roster = build_roster();
    let [caller, callee]: [std::net::SocketAddr; 2] =
        ["10.200.0.10:1", "10.128.1.84:5060"].map(|text| text.parse().unwrap());
    let [caller_lan, callee_lan] =
        [caller, callee].map(|address| roster.find_by_address(address.ip()).unwrap().into());
    let second_hop = FlowDescriptor {
        protocol: Protocol::UDP.0,
        shop_address: callee,
        service_address: caller,
        dscp: 0,
        opened_by_shop: false,
    };
    for selector in
        ["opened_by = 'shop'", "shop_prefixes = ['10.200.0.0/27']", "groups = ['Large']"]
    {
        let text = format!("{RULES}\nrule = [{{ class = 'voice', {selector} }}]");
        let policy = parse_policy(&text).unwrap();
        let [at_connector, at_shop] = [Some(caller_lan), None]
            .map(|other| policy.authorize(callee_lan, Remote::Shop(other), &second_hop).unwrap());
        let group_hash = nestgate_policy::hash_group("large");
        assert!(at_connector.realtime, "{selector}");
        assert_eq!(policy.apply_opener_group(group_hash, &second_hop, at_shop), at_connector);
    }
}
