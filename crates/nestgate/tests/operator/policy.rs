//! `nestgate policy`, `explain`, `init` and `provision`.

use crate::fixture::Fixture;

const LINK_RULE: &str = "\n[[link_rule]]\nclasses = [\"voice\"]\ndeny = [\"satellite\"]\n";

#[test]
fn policy_is_compared_pushed_and_rolled_back() {
    let fixture = Fixture::new("");
    let original = fixture.read_file("policy.toml");
    fixture.write_file("windows.toml", format!("\u{feff}{}", original.replace('\n', "\r\n")));
    fixture.assert_output("policy diff windows.toml", 0, "no difference from version 1");
    fixture.append_to_file("policy.toml", LINK_RULE);
    fixture.assert_output("policy validate policy.toml", 0, "link rules 1");
    fixture.assert_output("policy diff policy.toml", 1, "+deny = [\"satellite\"]");
    fixture.assert_output("policy push policy.toml --version 4", 0, "pushed version 4");
    fixture.assert_output("policy push policy.toml --version 4", 1, "version 4 is stale");
    fixture.assert_output("policy rollback 3", 2, "no version 3; the current one is 4");
    fixture.assert_output("policy rollback 1", 0, "pushed version 5");
    assert_eq!(fixture.run_command("policy show"), original);
    fixture.assert_output("policy status --wait 100ms", 1, "lagging: shop shop-1");
    fixture.assert_output("policy status --json", 0, "\"lagging\":4");
}

#[test]
fn unsafe_pushes_change_nothing() {
    let (fixture, other) = (Fixture::new(""), Fixture::new(""));
    let original = fixture.read_file("policy.toml");
    for (text, expected) in [
        (original.replace("dscp", "dcsp"), "next.toml: line "),
        (original.replace("hub-2", "Shop-1"), "shop \"shop-1\" has the name of a hub"),
        (other.read_file("policy.toml"), "no hub of version 1 keeps its key"),
    ] {
        fixture.write_file("next.toml", text);
        fixture.assert_output("policy push next.toml", 2, expected);
    }
    let key = fixture.read_file("policy.key");
    fixture.write_file("policy.key", other.read_file("policy.key"));
    fixture.assert_output("policy push policy.toml", 2, "is not the secret key of `policy_key`");
    fixture.write_file("policy.key", key);
    fixture.assert_output("policy push next.toml --force", 0, "pushed version 2");
}

#[test]
fn push_warns_about_unknown_groups_and_denied_classes() {
    let fixture = Fixture::new("");
    let rule = "[[link_rule]]\ngroups = [\"kiosks\"]\ndeny = [\"fiber\", \"lte\", \"satellite\"]\n";
    fixture.append_to_file("policy.toml", rule);
    fixture.assert_output("policy validate policy.toml", 0, "denied to payment, voice");
    fixture.assert_output("policy push policy.toml", 0, "no shop is in the group \"kiosks\"");
}

#[test]
fn explain_gives_the_rule_class_links_and_denial() {
    let fixture = Fixture::new("--service 10.0.0.0/16 --shops 2");
    fixture.append_to_file("policy.toml", LINK_RULE);
    let call = "explain --from 10.128.1.9 --to 10.0.0.5:4000 --protocol udp --dscp 46";
    fixture.assert_output(call, 0, "shop:    shop-2 (group default)");
    fixture.assert_output(call, 0, "voice: rule 5 (marked voice) is the first that matches");
    fixture.assert_output(call, 0, "links:   fiber or lte or satellite\n");
    fixture.assert_output(&format!("{call} --policy policy.toml"), 0, "lte; never satellite");
    fixture.assert_output("explain --from 10.0.0.5 --to 10.128.0.9:22", 0, "by the service");
    fixture.assert_output("explain --from 10.128.0.9 --to 10.128.1.9:22", 1, "between two shops");
    fixture.assert_output(&format!("{call} --shop shop-1"), 1, "not in the shop's prefixes");
    fixture.assert_output("explain --to 10.0.0.5:80", 2, "pass --shop");
}

#[test]
fn provisioned_gateways_enter_the_policy() {
    let fixture = Fixture::new("");
    for gateway in ["hub hub-3 --address 127.0.0.1:7200 --site north", "connector connector-2"] {
        let command = format!("provision {gateway}");
        fixture.append_to_file("policy.toml", &fixture.run_command(&command));
        fixture.assert_output(&command, 2, "gateway.key: File exists");
    }
    fixture.assert_output("policy validate policy.toml", 0, "hubs 3, connectors 2");
    fixture.run_command("policy push policy.toml");
    let (old, new) = (fixture.load_hub_config("hub-1"), fixture.load_hub_config("hub-3"));
    assert_eq!(old.gateway.policy_key, new.gateway.policy_key);
    let key = new.gateway.read_key().unwrap().derive_public_key();
    fixture.assert_output("policy show", 0, &key.to_string());
    crate::fixture::wait_for_version(&fixture.start_client("hub-3", 1)[0], 2);
}

#[test]
fn init_and_provision_put_hubs_and_connectors_into_sites() {
    let hubs = ["north", "south", "east", "North"]
        .map(|site| format!("--hub {} --site {site}", crate::fixture::allocate_address()));
    let fixture = Fixture::new(&format!("--connectors 4 {}", hubs.join(" ")));
    fixture
        .append_to_file("policy.toml", &fixture.run_command("provision connector c5 --site east"));
    let document: nestgate_policy::PolicyDocument =
        nestgate_policy::parse_toml(&fixture.read_file("policy.toml")).unwrap();
    assert!(document.hubs.iter().map(|hub| &hub.site).eq(["north", "south", "east", "North"]));
    let sites = document.connectors.iter().flat_map(|connector| &connector.site);
    assert!(sites.eq(["north", "south", "east", "north", "east"]));
    fixture.run_command("policy push policy.toml");
    let explain = "explain --shop shop-1 --to 127.0.0.1:80";
    fixture.assert_output(explain, 0, "sites:   the shop uses the nearest");
    fixture.append_to_file("policy.toml", "\n[[site_rule]]\nprefer = ['south']");
    let expected = "nearest first\n         south: through hub-2 to connector-2\n";
    fixture.assert_output(&format!("{explain} --policy policy.toml"), 0, expected);
    fixture.assert_output("init new --site north", 2, "expected 2 values of --site");
}

#[test]
fn init_writes_nothing_after_an_error() {
    let fixture = Fixture::new("");
    fixture.assert_output("init .", 2, "is not empty");
    fixture.assert_output("init new --uplink fiber --uplink lte", 2, "needs an `interface`");
    fixture.assert_output("init new --shops 3 --shop-range 10.1.0.0/23", 2, "is too small");
    assert!(!fixture.get_path("new").exists());
}

#[test]
fn unsafe_staged_pushes_change_nothing() {
    let fixture = Fixture::new(&format!("--hub {}", crate::fixture::allocate_address()));
    fixture.write_file("next.toml", fixture.read_file("policy.toml").replace("site-1", "site-9"));
    for (command, expected) in [
        ("push policy.toml --shop other", "no enrolled shop is named \"other\""),
        ("push policy.toml --percent 0", "expected a number above 0"),
        ("push policy.toml --watch 1s", "--percent"),
        ("push policy.toml --percent 5%", "none of the selected shops as online"),
        ("push next.toml --percent 5 --hold", "cannot change [[hub]]"),
        ("promote", "version 1 is not staged"),
        ("rollback", "version 1 is not staged"),
    ] {
        fixture.assert_output(&format!("policy {command}"), 2, expected);
    }
    fixture.assert_output("policy push policy.toml --percent 5 --hold", 0, "pushed version 2");
    fixture.assert_output("policy rollback", 0, "version 3: rolled back version 2");
}

#[test]
fn status_waits_for_an_unreachable_store_until_its_timeout() {
    let fixture = Fixture::new("");
    std::fs::remove_dir_all(fixture.get_path("store")).unwrap();
    let start = std::time::Instant::now();
    fixture.assert_output("policy status --wait 2s", 2, "does not exist");
    assert!(start.elapsed().as_secs() >= 2);
}

/// Version 2 replaces `hub-2` and `connector-1`, and adds a link rule.
fn replace_gateways(fixture: &Fixture) -> String {
    let mut document: toml_edit::DocumentMut = fixture.read_file("policy.toml").parse().unwrap();
    document["hub"].as_array_of_tables_mut().unwrap().remove(1);
    document.remove("connector");
    fixture.write_file("policy.toml", document.to_string().replace("connector-1", "connector-2"));
    for gateway in ["hub hub-3 --address 127.0.0.1:7200 --site north", "connector connector-2"] {
        fixture
            .append_to_file("policy.toml", &fixture.run_command(&format!("provision {gateway}")));
    }
    fixture.append_to_file("policy.toml", LINK_RULE);
    fixture.run_command("policy push policy.toml")
}

#[test]
fn rollback_restores_the_rules_and_keeps_the_gateways_and_their_keys() {
    let fixture = Fixture::new("");
    let output = replace_gateways(&fixture);
    let read_document = |version: u64| {
        let text = fixture.run_command(&format!("policy show {version}"));
        nestgate_policy::parse_toml::<nestgate_policy::PolicyDocument>(&text).unwrap()
    };
    fixture.assert_output("policy rollback 1", 0, "keeping the current hubs and connectors");
    let mut expected = read_document(2);
    expected.link_rules.clear();
    assert_eq!(read_document(3), expected);
    assert_eq!(
        output,
        "pushed version 2\n  removes hub hub-2\n  removes connector connector-1\n  \
         adds hub hub-3\n  adds connector connector-2\n"
    );
    let expected = "adds hub hub-2, and trusts a key again that was removed after version 1";
    fixture.assert_output("policy rollback 1 --restore-gateways", 0, expected);
    assert_eq!(fixture.run_command("policy show"), fixture.run_command("policy show 1"));
}

#[test]
fn rollback_keeps_a_replaced_key_and_refuses_a_service_without_connectors() {
    let (fixture, other) = (Fixture::new(""), Fixture::new(""));
    let [old_key, new_key] = [&fixture, &other]
        .map(|it| it.load_hub_config("hub-2").gateway.read_key().unwrap().derive_public_key());
    let original = fixture.read_file("policy.toml");
    fixture.write_file("next.toml", original.replace(&old_key.to_string(), &new_key.to_string()));
    fixture.assert_output("policy diff next.toml", 1, "the file replaces the key of hub hub-2");
    fixture.assert_output("policy push next.toml", 0, "replaces the key of hub hub-2\n");
    fixture.run_command("policy rollback 1");
    assert_eq!(fixture.run_command("policy show"), fixture.read_file("next.toml"));
    fixture.assert_output("policy push policy.toml", 0, "was removed after version 1");

    fixture.write_file("policy.toml", original.replace("datacentre", "renamed"));
    replace_gateways(&fixture);
    fixture.assert_output("policy rollback 1", 2, "every connector of the service \"datacentre\"");
}

#[test]
fn group_selects_the_canaries_and_the_counted_shops() {
    let fixture = Fixture::new("--shops 9");
    let mut sheet = fixture.read_file("shops.csv");
    for number in [2, 4, 6, 8] {
        sheet = sheet.replace(&format!("-{number},default"), &format!("-{number},Kiosk"));
    }
    fixture.write_file("shops.csv", sheet);
    fixture.run_command("shops import shops.csv");
    fixture.assert_output("policy status --group kiosk --json", 0, "\"lagging\":7");
    fixture.assert_output("policy status --group kiosks", 2, "no enrolled shop is in the group");
    fixture.assert_output("policy push policy.toml --group kiosk --percent 50 --hold", 0, "2 of 9");
    fixture.assert_output("policy push policy.toml --group kiosk --hold", 0, "4 of 9");
    for number in 1..=9 {
        let explanation =
            fixture.run_command(&format!("explain --shop shop-{number} --to 127.0.0.1:80"));
        assert_eq!(explanation.contains("candidate"), number % 2 == 0, "{explanation}");
    }
}
