//! `nestgate shops token` and `nestgate enroll`, against a hub's enrollment service.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use nestgate_control::config::{ConfigFile, ShopConfig};
use nestgate_control::enrollment::start_enrollment_service;

use crate::fixture::{Fixture, allocate_address};

/// Starts the service of one hub of two, and imports the pending shops `north` and `south`.
fn start_service() -> Fixture {
    let hubs = format!("--hub {} --hub {}", allocate_address(), allocate_address());
    let fixture = Fixture::new(&format!("--shops 0 {hubs}"));
    start_enrollment_service(&fixture.load_hub_config("hub-2")).unwrap();
    fixture.write_file("shops.csv", "name,prefixes\nnorth,10.1.0.0/24\nsouth,10.1.1.0/24\n");
    fixture.run_command("shops import shops.csv");
    fixture
}

fn issue_token(fixture: &Fixture, arguments: &str) {
    fixture.write_file("token", fixture.run_command(&format!("shops token {arguments}")));
}

fn is_enrolled(fixture: &Fixture, directory: &str) -> bool {
    let config = ShopConfig::load(&fixture.get_path(directory).join("config.toml")).unwrap();
    assert_eq!(config.gateway.policy_key, fixture.load_hub_config("hub-1").gateway.policy_key);
    let key = config.gateway.read_key().unwrap().derive_public_key();
    fixture.run_command("shops list --json").contains(&key.to_string())
}

#[test]
fn token_enrolls_one_key() {
    let fixture = start_service();
    issue_token(&fixture, "north");
    fixture.assert_output("enroll first --token-file token", 0, "enrolled as north");
    fixture.assert_output("enroll second --token-file token", 2, "another device has used it");
    // A device that lost the response, or its power, repeats the command.
    fs::remove_file(fixture.get_path("first/config.toml")).unwrap();
    let command = "enroll first --token-file token --uplink lte=wwan0";
    fixture.assert_output(&format!("{command},metered,unmetered"), 2, "expected one of `metered`");
    let options = ",Metered,budget-mb=5000 --uplink satellite=sat0";
    fixture.assert_output(&format!("{command}{options}"), 0, "warning: sat0 carries bulk");
    assert!(is_enrolled(&fixture, "first"));
    let uplinks = ShopConfig::load(&fixture.get_path("first/config.toml")).unwrap().uplinks;
    let metering: Vec<_> = uplinks.iter().map(|it| (it.metered, it.monthly_budget_mb)).collect();
    assert_eq!(metering, [(true, Some(5000)), (false, None)]);

    issue_token(&fixture, "north");
    assert!(is_enrolled(&fixture, "first"));
    fixture.run_command("enroll second --token-file token");
    assert!(is_enrolled(&fixture, "second") && !is_enrolled(&fixture, "first"));
    issue_token(&fixture, "south");
    fs::remove_file(fixture.get_path("first/config.toml")).unwrap();
    fixture.assert_output("enroll first --token-file token", 2, "key is revoked or in use");
}

/// Until its first contact with a hub, only the configuration keeps that traffic off the uplinks.
#[test]
fn enrolled_shop_intercepts_the_other_shops() {
    let fixture = start_service();
    issue_token(&fixture, "north");
    fixture.run_command("enroll first --token-file token --lan lan0");
    let config = ShopConfig::load(&fixture.get_path("first/config.toml")).unwrap();
    let prefixes = config.intercept.unwrap().prefixes;
    let south: ipnet::IpNet = "10.1.1.0/24".parse().unwrap();
    assert!(prefixes.iter().any(|prefix| prefix.contains(&south)), "{prefixes:?}");
}

#[test]
fn expired_replaced_revoked_and_mistyped_tokens_are_refused() {
    let fixture = start_service();
    let command = "enroll device --token-file token";
    issue_token(&fixture, "north --lifetime 0s");
    fixture.assert_output(command, 2, "it has expired");
    issue_token(&fixture, "north");
    assert_eq!(fixture.run_command("shops token --all-pending").lines().count(), 1 + 2);
    fixture.assert_output(command, 2, "was replaced or revoked");
    issue_token(&fixture, "north");
    fixture.run_command("shops revoke north");
    fixture.assert_output(command, 2, "was replaced or revoked");

    let token = fixture.run_command("shops token north");
    fixture.write_file("token", &token[..token.len() - 5]);
    fixture.assert_output(command, 2, "truncated or mistyped");
    fixture.write_file("token", format!("\u{feff}{}\r\n {}", &token[..70], &token[70..]));
    fixture.assert_output(command, 0, "enrolled as north");
}

#[test]
fn concurrent_devices_cannot_share_a_token() {
    let fixture = &start_service();
    start_enrollment_service(&fixture.load_hub_config("hub-1")).unwrap();
    issue_token(fixture, "north");
    let success_count = std::thread::scope(|scope| {
        let commands = (0..8).map(|index| format!("enroll device-{index} --token-file token"));
        let threads: Vec<_> =
            commands.map(|command| scope.spawn(move || fixture.is_successful(&command))).collect();
        threads.into_iter().map(|thread| usize::from(thread.join().unwrap())).sum::<usize>()
    });
    assert_eq!(success_count, 1);
}

#[test]
fn malformed_and_idle_connections_do_not_block_enrollment() {
    let fixture = start_service();
    let address = fixture.load_hub_config("hub-2").enrollment_listen.unwrap();
    let _streams = [&b""[..], b"\0\0", b"\0\x03abc", b"GET / HTTP/1.1\r\n\r\n"].map(|bytes| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(bytes).unwrap();
        stream
    });
    issue_token(&fixture, "south");
    fixture.assert_output("enroll device --token-file token", 0, "enrolled as south");
}
