//! The configuration files that `nestgate init` writes, after edits.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use nestgate_control::config::{ConfigFile, HubConfig, ShopConfig};

use crate::fixture::Fixture;

#[test]
fn errors_name_the_file_line_key_and_cause() {
    let fixture = Fixture::new("--uplink fiber=eth0 --uplink lte=wwan0");
    let (name, path) = ("shop-1/config.toml", fixture.get_path("shop-1/config.toml"));
    let original = fixture.read_file(name);
    let expected = ShopConfig::load(&path).unwrap();
    assert_eq!(expected.gateway.key_file, fixture.get_path("shop-1/gateway.key"));
    fixture.write_file(name, format!("\u{feff}{}", original.replace('\n', "\r\n")));
    assert_eq!(ShopConfig::load(&path).unwrap(), expected);
    for (text, replacement, cause) in [
        ("schema = 1", "schema = 9", "`schema`: this release reads schema 1, not 9"),
        ("metered", "meterd", "unknown field `meterd`"),
        ("kind = \"lte\"", "kind = \"5g\"", "`uplink.kind`: unknown variant `5g`"),
        ("interface = \"eth0\"", "interface = \"a;b\"", "`uplink.interface`: \"a;b\" is not"),
        ("127.0.0.1:8081", "8081", "`forward.listen`: invalid socket address"),
        ("127.0.0.1:8080", "0.0.0.0:80", "`forward.destination`: 0.0.0.0:80 is not"),
    ] {
        let line = 1 + original.lines().position(|line| line.contains(text)).unwrap();
        fixture.write_file(name, original.replacen(text, replacement, 1));
        let message = format!("{:#}", ShopConfig::load(&path).unwrap_err());
        assert!(message.contains(&format!("{name}: line {line}: {cause}")), "{message}");
    }
    fixture.write_file(name, original);
    let message = format!("{:#}", HubConfig::load(&path).unwrap_err());
    assert!(message.ends_with("the file configures a shop; expected the hub file"), "{message}");
}

#[test]
fn obsolete_key_is_discarded_and_errors_keep_their_line() {
    let fixture = Fixture::new("");
    let (name, path) = ("hub-1/config.toml", fixture.get_path("hub-1/config.toml"));
    let (original, expected) = (fixture.read_file(name), fixture.load_hub_config("hub-1"));
    for entry in ["xdp_interface = \"eth0\" # WAN\r\n", "  'xdp_interface'='''\neth0'''\n"] {
        fixture.write_file(name, format!("{entry}{original}"));
        assert_eq!(HubConfig::load(&path).unwrap(), expected);
        fixture.write_file(name, format!("{entry}xdp_queue = 1\n{original}"));
        let message = format!("{:#}", HubConfig::load(&path).unwrap_err());
        let line = format!("line {}: ", 1 + entry.lines().count());
        assert!(message.contains(&line) && message.contains("field `xdp_queue`"), "{message}");
    }
    let misplaced = original.replace("[gateway]", "[gateway]\nxdp_interface = \"eth0\"");
    fixture.write_file(name, misplaced);
    let message = format!("{:#}", HubConfig::load(&path).unwrap_err());
    assert!(message.contains("unknown field `xdp_interface`"), "{message}");
}

#[test]
fn key_files_are_private_and_stay_out_of_messages() {
    let fixture = Fixture::new("");
    let gateway = fixture.load_hub_config("hub-1").gateway;
    let secret = gateway.read_key().unwrap().to_base64();
    let message = format!("{:#}", HubConfig::load(&gateway.key_file).unwrap_err());
    assert!(!message.contains(&secret[..8]), "{message}");
    fs::set_permissions(&gateway.key_file, Permissions::from_mode(0o644)).unwrap();
    assert!(gateway.read_key().unwrap_err().to_string().contains("mode 644 exposes the secret"));
}

#[test]
fn hub_serves_its_status_only_on_a_private_address() {
    for (options, expected_listen, expected_status) in [
        ("--hub 10.0.0.1:7000", "10.0.0.1:7000", "10.0.0.1:9464"),
        ("--hub 11.0.0.1:7000", "11.0.0.1:7000", "127.0.0.1:9464"),
        ("--hub hub.test:7000 --private-ip 10.0.0.1", "[::]:7000", "10.0.0.1:9464"),
        ("--hub 11.0.0.1:7000 --private-ip 10.0.0.1", "0.0.0.0:7000", "10.0.0.1:9464"),
        ("--hub 11.0.0.1:7000 --private-ip 11.0.0.1", "11.0.0.1:7000", "11.0.0.1:9464"),
    ] {
        let config = Fixture::new(options).load_hub_config("hub-1");
        let addresses = [config.listen, config.gateway.metrics_address.unwrap()];
        assert_eq!(addresses.map(|it| it.to_string()), [expected_listen, expected_status]);
    }
    let fixture = Fixture::new("");
    let command = "provision hub --site a --address 11.0.0.3:7000";
    fixture.assert_output(&format!("{command} hub-3"), 0, "without --private-ip, hub-3");
    let expected = r#"connector_addresses = ["10.0.0.4:7000"]"#;
    fixture.assert_output(&format!("{command} hub-4 --private-ip 10.0.0.4"), 0, expected);
    fixture.assert_output("init other --private-ip 10.0.0.1", 2, "expected 2 values");
}
