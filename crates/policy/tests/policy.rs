//! Parsing, validation, classification and signatures.

#![cfg(test)]

use nestgate_policy::{
    CanarySet, Denial, FlowDescriptor, MAX_SIGNED_POLICY_BYTES, Policy, PolicyError,
    PolicyMetadata, Protocol, SignedPolicy, SigningKey, Stage, UplinkConfig,
};
use nestgate_wire::{Class, LinkKind, PolicyVersion, SecretKey};
use proptest::prelude::*;

const TEMPLATE: &str = r#"schema = 1

[[hub]]
name = "hub-1"
addresses = ["192.0.2.1:7000"]
key = "HUB_KEY"

[[connector]]
name = "connector-1"
key = "CONNECTOR_KEY"

[[service]]
name = "general"
connectors = ["connector-1"]
prefixes = ["10.0.0.0/16", "fd00::/64"]

[[service]]
name = "cards"
connectors = ["connector-1"]
prefixes = ["10.0.5.7", "10.9.0.0/24"]
ports = [8583]
groups = ["flagship"]

[[rule]]
protocol = "TCP"
ports = [8583]
class = "payment"

[[rule]]
dscp = [46]
class = "voice"

[[rule]]
protocol = 17
shop_prefixes = ["10.128.0.64/26"]
ports = ["5000-5010"]
opened_by = "service"
class = "video"
realtime = false

[[link_rule]]
classes = ["payment"]
prefer = ["lte", "fiber"]

[[link_rule]]
groups = ["kiosk"]
deny = ["lte"]
"#;

fn build_text() -> String {
    let format_key = |seed| SecretKey::from_seed([seed; 32]).derive_public_key().to_string();
    TEMPLATE.replace("HUB_KEY", &format_key(1)).replace("CONNECTOR_KEY", &format_key(2))
}

fn parse_policy(text: &str) -> Result<Policy, PolicyError> {
    Policy::parse(PolicyVersion(1), text)
}

fn build_flow(protocol: Protocol, service_address: &str) -> FlowDescriptor {
    FlowDescriptor {
        protocol: protocol.0,
        shop_address: "10.128.0.70:5005".parse().unwrap(),
        service_address: service_address.parse().unwrap(),
        dscp: 0,
        opened_by_shop: true,
    }
}

#[test]
fn longest_allowed_prefix_selects_the_service() {
    let policy = parse_policy(&build_text()).unwrap();
    let select_service = |group, protocol, address| {
        policy.classify(group, &build_flow(protocol, address)).map(|decision| decision.service)
    };
    let tcp = Protocol::TCP;
    assert_eq!(select_service("Flagship", tcp, "10.0.5.7:8583"), Ok(1));
    assert_eq!(select_service("ｆlagship", tcp, "10.0.5.7:8583"), Ok(1));
    assert_eq!(select_service("kiosk", tcp, "10.0.5.7:8583"), Ok(0));
    assert_eq!(select_service("kiosk", tcp, "[::ffff:10.0.0.1]:80"), Ok(0));
    assert_eq!(select_service("kiosk", tcp, "[fd00::1]:80"), Ok(0));
    assert_eq!(select_service("flagship", Protocol::ICMP, "10.9.0.1:0"), Ok(1));
    let (group_denial, port_denial) =
        (Denial::GroupNotAllowed { service: 1 }, Denial::PortNotAllowed { service: 1 });
    assert_eq!(select_service("kiosk", tcp, "10.9.0.1:8583"), Err(group_denial));
    assert_eq!(select_service("flagship", tcp, "10.9.0.1:22"), Err(port_denial));
    assert_eq!(select_service("flagship", tcp, "10.1.0.0:80"), Err(Denial::NoService));
    assert_eq!(select_service("flagship", tcp, "0.0.0.0:80"), Err(Denial::NoService));
    assert!(policy.is_service_allowed("flagship", 1));
    assert!(!policy.is_service_allowed("kiosk", 1));
    assert!(!policy.is_service_allowed("flagship", 2));
}

#[test]
fn realtime_rule_with_ports_also_matches_the_opposite_direction_of_a_call() {
    let policy =
        parse_policy(&(build_text() + "[[rule]]\nports = [15000]\nclass = 'voice'")).unwrap();
    let find_rule = |protocol, service_address| {
        let shop_address = "10.128.0.70:15000".parse().unwrap();
        let flow = FlowDescriptor { shop_address, ..build_flow(protocol, service_address) };
        policy.classify("default", &flow).unwrap().rule
    };
    assert_eq!(find_rule(Protocol::UDP, "10.0.0.1:40000"), Some(3));
    assert_eq!(find_rule(Protocol::UDP, "10.0.0.1:53"), None);
    assert_eq!(find_rule(Protocol::TCP, "10.0.0.1:40000"), None);
}

#[test]
fn first_matching_rule_selects_the_class() {
    let policy = parse_policy(&build_text()).unwrap();
    let classify_flow = |flow| {
        let decision = policy.classify("default", &flow).unwrap();
        (decision.class, decision.realtime, decision.rule)
    };
    let (tcp, udp) =
        (build_flow(Protocol::TCP, "10.0.0.1:8583"), build_flow(Protocol::UDP, "10.0.0.1:8583"));
    assert_eq!(classify_flow(FlowDescriptor { dscp: 46, ..tcp }), (Class::Payment, false, Some(0)));
    assert_eq!(classify_flow(FlowDescriptor { dscp: 46, ..udp }), (Class::Voice, true, Some(1)));
    assert_eq!(classify_flow(udp), (Class::Bulk, false, None));
    let reverse = FlowDescriptor { opened_by_shop: false, ..udp };
    assert_eq!(classify_flow(reverse), (Class::Video, false, Some(2)));
    let forward = FlowDescriptor { service_address: "0.0.0.0:9".parse().unwrap(), ..reverse };
    assert_eq!(classify_flow(forward), (Class::Video, false, Some(2)));
    let marked_stream = FlowDescriptor { dscp: 46, opened_by_shop: false, ..tcp };
    assert_eq!(classify_flow(marked_stream), (Class::Voice, false, Some(1)));
}

#[test]
fn later_denial_overrides_earlier_preference() {
    let policy = parse_policy(&build_text()).unwrap();
    let get_ranks =
        |group, class| LinkKind::ALL.map(|kind| policy.get_link_preference(group, class, kind));
    assert_eq!(get_ranks("default", Class::Bulk), [Some(0); 3]);
    assert_eq!(get_ranks("default", Class::Payment), [Some(1), Some(0), Some(2)]);
    assert_eq!(get_ranks("kiosk", Class::Payment), [Some(1), None, Some(2)]);
}

#[test]
fn document_survives_serialization_and_windows_editors() {
    let policy = parse_policy(&build_text()).unwrap();
    assert_eq!(parse_policy(&policy.document().to_toml()).unwrap(), policy);
    let windows_text = format!("\u{feff}{}", build_text().replace('\n', "\r\n"));
    assert_eq!(parse_policy(&windows_text).unwrap(), policy);
}

#[test]
fn errors_name_the_line_key_and_cause() {
    for (original, replacement, expected) in [
        ("schema = 1", "schema = 2", "line 1: `schema`: this release reads schema 1, not 2"),
        ("dscp = [46]", "dcsp = [46]", "line 30: unknown field `dcsp`"),
        ("dscp = [46]", "dscp = [64]", "line 30: `rule.dscp`: expected 0 to 63, not 64"),
        ("\"voice\"", "\"Voice\"", "line 31: `rule.class`: unknown variant `Voice`"),
        ("[\"flagship\"]", "[]", "line 22: `service.groups`: the list is empty"),
        ("5000-5010", "5010-5000", "line 36: `rule.ports`: \"5010-5000\" is not a port"),
        ("10.0.5.7", "10.0.5", "line 20: `service.prefixes`: \"10.0.5\" is not an IP address"),
        ("[\"connector-1\"]", "[\"x\"]", "line 14: `service.connectors`: no [[connector]] is"),
        ("\"cards\"", "\"General\"", "line 18: `service.name`: another service"),
        ("name = \"connector-1\"", "name = \"HUB-1\"", "line 9: `connector.name`: another hub"),
        ("192.0.2.1", "0.0.0.0", "line 5: `hub.addresses`: 0.0.0.0:7000 is not an address"),
        (":7000\"]", ":65535\"]\nworkers = 2", "line 5: `hub.addresses`: 2 workers"),
        ("\"payment\"\n", "\"payment\"\nrealtime = true\n", "line 28: `rule.realtime`: only udp"),
    ] {
        let text = build_text().replacen(original, replacement, 1);
        let message = parse_policy(&text).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{replacement}: {message}");
    }
    assert!(parse_policy("schema = 1").unwrap_err().to_string().contains("at least one [[hub]]"));
}

#[test]
fn signature_covers_every_byte() {
    let key = SigningKey::from_seed([3; 32]);
    let verifying_key = key.derive_verifying_key().to_string().parse().unwrap();
    let signed = SignedPolicy::sign(&key, PolicyVersion(7), &build_text());
    let verify_bytes = |bytes| SignedPolicy::from_bytes(bytes)?.verify(&verifying_key);
    assert_eq!(verify_bytes(signed.as_bytes().to_vec()).unwrap().version(), PolicyVersion(7));
    for index in 0..signed.as_bytes().len() {
        let mut bytes = signed.as_bytes().to_vec();
        assert!(verify_bytes(bytes[..index].to_vec()).is_err(), "truncated at {index}");
        bytes[index] ^= 1;
        assert!(verify_bytes(bytes).is_err(), "altered at {index}");
    }
    let other_key = SigningKey::from_seed([4; 32]).derive_verifying_key();
    assert_eq!(signed.verify(&other_key), Err(PolicyError::BadSignature));
}

#[test]
fn size_limit_is_exact() {
    let key = SigningKey::from_seed([3; 32]);
    let sign_text = |padding| {
        SignedPolicy::sign(&key, PolicyVersion(1), &(build_text() + &"#".repeat(padding)))
    };
    let padding = MAX_SIGNED_POLICY_BYTES - sign_text(0).as_bytes().len();
    assert!(sign_text(padding).verify(&key.derive_verifying_key()).is_ok());
    let error = sign_text(padding + 1).verify(&key.derive_verifying_key());
    assert_eq!(error, Err(PolicyError::TooLarge(MAX_SIGNED_POLICY_BYTES + 1)));
}

proptest! {
    #[test]
    fn error_lines_are_inside_the_text(start in 0..800_usize, length in 0..9_usize, insertion in "\\PC{0,4}") {
        let mut text = build_text();
        text.replace_range(start..start + length, &insertion);
        if let Err(PolicyError::Document(error)) = parse_policy(&text) {
            prop_assert!(error.line.is_none_or(|line| line <= text.lines().count() + 1));
        }
    }
}

#[test]
fn uplink_keys_come_from_the_most_specific_entry() {
    let entries = r#"
        [[uplink]]
        kind = "lte"
        metered = true
        monthly_budget_mb = 1000
        [[uplink]]
        groups = ["kiosk"]
        kind = "lte"
        monthly_budget_mb = 200
        [[uplink]]
        groups = ["kiosk"]
        name = "dish"
        kind = "satellite"
        interface = "sat0"
        [[uplink]]
        shops = ["KÖLN"]
        name = "Modem"
        interface = "wwan1"
        monthly_budget_mb = "none"
        [[uplink]]
        shops = ["Köln"]
        kind = "satellite"
        enabled = false
        [[uplink]]
        name = "absent"
        metered = true
    "#;
    let policy = parse_policy(&(build_text() + entries)).unwrap();
    let fiber = UplinkConfig::new("fiber", LinkKind::Fiber);
    let bind_address = Some([192, 0, 2, 9].into());
    let modem = UplinkConfig { bind_address, ..UplinkConfig::new("modem", LinkKind::Lte) };
    let meter_modem =
        |monthly_budget_mb| UplinkConfig { metered: true, monthly_budget_mb, ..modem.clone() };
    let dish = UplinkConfig {
        interface: Some("sat0".into()),
        ..UplinkConfig::new("dish", LinkKind::Satellite)
    };
    let moved =
        UplinkConfig { interface: Some("wwan1".into()), bind_address: None, ..meter_modem(None) };
    for (shop, group, expected) in [
        ("Oslo", "flagship", vec![fiber.clone(), meter_modem(Some(1000))]),
        ("Oslo", "kiosk", vec![fiber.clone(), meter_modem(Some(200)), dish]),
        ("Köln", "kiosk", vec![fiber.clone(), moved]),
    ] {
        let overrides = policy.select_uplink_entries(shop, group);
        assert_eq!(overrides.resolve_uplinks(&[fiber.clone(), modem.clone()]), expected);
    }
    assert_eq!(parse_policy(&policy.document().to_toml()).unwrap(), policy);
}

#[test]
fn entry_without_a_binding_adds_no_uplink_beside_another() {
    let interface = Some("wan0".into());
    let configured = [UplinkConfig { interface, ..UplinkConfig::new("wan0", LinkKind::Fiber) }];
    for (keys, expected_names, expected_unknown) in [
        ("", &["wan0"][..], None),
        ("shops = ['Oslo']", &["wan0"], Some("wwan0")),
        ("shops = ['Oslo']\ninterface = 'wwan0'", &["wan0", "wwan0"], None),
        ("[[uplink]]\nname = 'wan0'\nenabled = false", &["wwan0"], None),
    ] {
        let entry = format!("\n[[uplink]]\nname = 'wwan0'\nkind = 'lte'\n{keys}");
        let policy = parse_policy(&(build_text() + &entry)).unwrap();
        let overrides = policy.select_uplink_entries("Oslo", "default");
        let uplinks = overrides.resolve_uplinks(&configured);
        assert_eq!(Vec::from_iter(uplinks.iter().map(|it| &it.name)), expected_names, "{keys}");
        assert_eq!(overrides.find_unknown_name(&configured), expected_unknown, "{keys}");
    }
}

#[test]
fn invalid_uplink_entries_are_refused() {
    for (entry, expected) in [
        ("metered = true", "expected a `name` or a `kind`"),
        ("kind = 'lte'\ninterface = 'wwan0'", "need a `name`"),
        ("name = 'a'\ninterface = 'a\"; flush'", "is not an interface name"),
        ("name = 'a'\nmonthly_budget_mb = -1", "a whole number of MB"),
        ("name = 'a'\nshops = []", "the list is empty"),
        ("name = 'a'\nmeterd = true", "unknown field"),
    ] {
        let text = format!("{}[[uplink]]\n{entry}", build_text());
        let message = parse_policy(&text).unwrap_err().to_string();
        assert!(message.starts_with("line ") && message.contains(expected), "{message}");
    }
}

/// The previous release parses the bytes between the metadata and the signature.
#[test]
fn uplink_entries_are_signed_but_outside_the_text_that_earlier_releases_parse() {
    let (key, base) = (SigningKey::from_seed([3; 32]), build_text());
    let [text, candidate] =
        ["stable", "canary"].map(|it| format!("{base}[[uplink]]\nname = '{it}'"));
    let stage = Some(Stage { canaries: CanarySet::default(), text: candidate.clone() });
    let metadata = PolicyMetadata { stage, ..PolicyMetadata::default() };
    let signed = SignedPolicy::sign_with_metadata(&key, PolicyVersion(1), &text, Some(metadata));
    let mut bytes = signed.as_bytes().to_vec();
    assert!(bytes[..bytes.len() - 64].ends_with(base.as_bytes()));
    let received = SignedPolicy::from_bytes(bytes.clone()).unwrap();
    assert_eq!(received.get_text().unwrap(), text);
    assert_eq!(received.get_metadata().unwrap().stage.as_ref().unwrap().text, candidate);
    let policy = received.verify(&key.derive_verifying_key()).unwrap();
    assert_eq!(policy.get_candidate().unwrap().document().uplinks.len(), 1);
    let offset = bytes.windows(6).position(|window| window == b"stable").unwrap();
    bytes[offset] = b'S';
    let altered = SignedPolicy::from_bytes(bytes).unwrap().verify(&key.derive_verifying_key());
    assert_eq!(altered, Err(PolicyError::BadSignature));
}

fn add_connector_site(text: &str, site: &str) -> String {
    text.replace("[[connector]]\nname = \"", &format!("[[connector]]\nsite = '{site}'\nname = \""))
}

#[test]
fn invalid_sites_are_refused() {
    let key = SecretKey::from_seed([9; 32]).derive_public_key();
    let pool = build_text().replace("[\"connector-1\"]", "['connector-1', 'c2']")
        + &format!("[[connector]]\nname = 'c2'\nkey = '{key}'");
    let add_rule = |sites| format!("{}[[site_rule]]\nprefer = {sites}", build_text());
    for (text, expected) in [
        (add_connector_site(&build_text(), "defualt"), "no [[hub]] has the site \"defualt\""),
        (add_connector_site(&pool, "default"), "\"c2\" needs one too"),
        (add_rule("['north']"), "no [[hub]] has the site \"north\""),
        (add_rule("['default', 'Default']"), "listed twice"),
        (add_rule("[]"), "at least one site"),
    ] {
        let message = parse_policy(&text).unwrap_err().to_string();
        assert!(message.starts_with("line ") && message.contains(expected), "{message}");
    }
}

/// Release 0.2.1 restores only `extensions`, and rejects a text with an unknown key.
#[test]
fn sites_are_outside_the_text_that_release_0_2_1_restores() {
    let rule = "[[site_rule]]\nprefer = ['default']\n[[uplink]]\nname = 'lte'";
    let text = add_connector_site(&build_text(), "DEFAULT") + rule;
    let key = SigningKey::from_seed([3; 32]);
    let stage = Some(Stage { canaries: CanarySet::default(), text: text.clone() });
    let metadata = PolicyMetadata { stage, ..PolicyMetadata::default() };
    let signed = SignedPolicy::sign_with_metadata(&key, PolicyVersion(1), &text, Some(metadata));
    let received = SignedPolicy::from_bytes(signed.as_bytes().to_vec()).unwrap();
    assert_eq!(received.get_text().unwrap(), text);
    let policy = received.verify(&key.derive_verifying_key()).unwrap();
    assert_eq!(policy.get_candidate().unwrap().document().site_rules.len(), 1);

    let (header, rest) = signed.as_bytes().split_at(16);
    let (body, rest): (&[u8], _) = postcard::take_from_bytes(rest).unwrap();
    let metadata = postcard::from_bytes(body).unwrap();
    let metadata = PolicyMetadata { newer_extensions: Default::default(), ..metadata };
    let record = postcard::to_vec(&postcard::to_vec(&metadata).unwrap()).unwrap();
    let released = SignedPolicy::from_bytes([header, &record, rest].concat()).unwrap();
    let staged_text = &released.get_metadata().unwrap().stage.as_ref().unwrap().text;
    for text in [released.get_text().unwrap(), staged_text] {
        assert!(
            !text.contains("site") && parse_policy(text).unwrap().document().uplinks.len() == 1
        );
    }
}
