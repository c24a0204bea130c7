//! Opens the deployments that earlier releases wrote, and carries traffic with them.
//!
//! `scripts/record-stored-data` made the archives. Never record them again with a later build.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;

use serde_json::Value;

use crate::cluster::{start_echo_server, wait_for_connection};
use crate::etcd::{is_certificate_accepted, run_etcdctl};
use crate::fixture::{Fixture, Process, wait_until};
use crate::store::copy_files;

const MEMBER_DIRECTORIES: [&str; 3] = ["etcd/member-1", "etcd/member-2", "etcd/member-3"];
const GATEWAY_NAMES: [&str; 5] = ["hub-1", "hub-2", "connector-1", "shop-1", "shop-3"];

/// `name` is `RELEASE/BACKEND`. `version-1` is commit `5796d34`, and `version-2` is release 0.1.0.
fn extract_archive(name: &str) -> Fixture {
    let fixture = Fixture::create_empty();
    let root = env!("CARGO_MANIFEST_DIR");
    let archive = format!("{root}/tests/operator/stored_data/{name}.tar.gz");
    let mut command = Command::new("tar");
    command.args(["--extract", "--file", &archive]).current_dir(fixture.get_path(""));
    assert!(command.status().unwrap().success());
    fixture
}

/// What format version 1 derives from the inode number and the creation time of `path`.
fn compute_file_identity(path: &Path) -> [u8; 8] {
    let metadata = path.symlink_metadata().unwrap();
    let created =
        metadata.created().map_or(0, |it| it.duration_since(UNIX_EPOCH).unwrap().as_nanos());
    (metadata.ino().rotate_left(32) ^ created as u64).to_be_bytes()
}

/// Makes an extracted file the original. Otherwise the store would count as restored.
fn write_file_identity(path: &Path, offset: u64) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&compute_file_identity(path), offset).unwrap();
}

/// Starts every gateway, and waits until both shops carry a connection.
fn start_gateways(fixture: &Fixture, network: &str) -> [Process; 5] {
    let gateways = GATEWAY_NAMES.map(|name| fixture.start_gateway(name));
    for host in [3, 4] {
        wait_for_connection(format!("{network}.{host}:21000").parse().unwrap());
    }
    gateways
}

/// Returns the policy version that it leaves.
fn check_deployment(fixture: &Fixture, network: &str) -> u64 {
    let is_signed = fixture.get_path("inventory.signed").exists();
    let version = if is_signed { 5 } else { 3 };
    start_echo_server(&format!("{network}.9:21000"));
    assert_eq!(fixture.run_command("shops list"), fixture.read_file("shops-list.txt"));
    assert_eq!(fixture.run_command("policy show"), fixture.read_file("policy.toml"));
    let parse_json = |text: String| serde_json::from_str::<Value>(&text).unwrap();
    let usage = parse_json(fixture.read_file("shop-1/state/usage.json"));
    let saved_bytes = usage["used_bytes"]["fiber"].as_u64().unwrap();
    let shop = fixture.start_gateway("shop-1");
    let command = "status --config shop-1/config.toml --json";
    wait_until("the shop starts", || fixture.is_successful(command));
    let status = parse_json(fixture.run_command(command));
    assert!(status[0]["uplinks"][0]["used_bytes"].as_u64().unwrap() >= saved_bytes);
    drop(shop);

    let gateways = start_gateways(fixture, network);
    // Only a separate enrollment in the store admits this shop.
    let _enrolled = is_signed.then(|| fixture.start_gateway("shop-6"));
    fixture.assert_output("policy rollback 1", 0, &format!("pushed version {version}"));
    fixture.assert_output("policy status --wait 60s", 0, &format!("current version: {version}"));
    fixture.assert_output("shops import shops.csv", 0, "remain revoked: 1");
    fixture.assert_output("shops import pending.csv", 0, "70 unchanged");
    fixture.write_file("token", fixture.run_command("shops token shop-2"));
    fixture.assert_output("enroll shop-4 --token-file token", 0, "enrolled as shop-2");
    let (status, expected) =
        if is_signed { (0, "enrolled as Köln 2") } else { (2, "issue another") };
    fixture.assert_output("enroll shop-5 --token-file unused-token", status, expected);
    assert!(fixture.get_path("inventory.signed").exists(), "the push did not sign the inventory");
    drop(gateways);
    start_gateways(fixture, network);
    version
}

fn extract_directory_archive(name: &str) -> Fixture {
    let fixture = extract_archive(name);
    for directory in fs::read_dir(fixture.get_path("store")).unwrap() {
        for file in fs::read_dir(directory.unwrap().path()).unwrap() {
            write_file_identity(&file.unwrap().path(), 16);
        }
    }
    fixture
}

fn check_directory_deployment(release: &str, network: &str) {
    check_deployment(&extract_directory_archive(&format!("{release}/directory")), network);
}

fn start_members(fixture: &Fixture) -> [Process; 3] {
    let members = MEMBER_DIRECTORIES.map(|it| fixture.start_process(&format!("store run {it}")));
    wait_until("etcd has a leader", || fixture.is_successful("shops list"));
    members
}

fn extract_etcd_archive(release: &str) -> Fixture {
    let fixture = extract_archive(&format!("{release}/etcd"));
    for directory in MEMBER_DIRECTORIES {
        write_file_identity(&fixture.get_path(directory).join("data/identity"), 0);
        // From 0.2.1 on, a marker names the inode of a symbolic link.
        let link = fixture.get_path(directory).join("data/etcd/member/identity");
        if link.is_symlink() {
            fs::write(link.with_file_name("marker"), compute_file_identity(&link)).unwrap();
        }
    }
    fixture
}

/// The members must be stopped. `version` is the highest that was pushed.
fn check_backup(fixture: &Fixture, network: &str, version: u64) {
    for directory in MEMBER_DIRECTORIES {
        fs::remove_dir_all(fixture.get_path(directory).join("data")).unwrap();
        fixture.run_command(&format!("store restore {directory} snapshot.db"));
    }
    let _members = start_members(fixture);
    let command = format!("policy push policy.toml --after-restore {version}");
    fixture.assert_output(&command, 0, &format!("pushed version {}", version + 1));
    start_gateways(fixture, network);
}

#[test]
fn directory_deployment_of_version_1_carries_traffic() {
    check_directory_deployment("version-1", "127.0.71");
}

#[test]
fn directory_deployment_of_version_2_carries_traffic() {
    check_directory_deployment("version-2", "127.0.73");
}

#[test]
fn directory_deployment_of_release_0_2_0_carries_traffic() {
    check_directory_deployment("release-0.2.0", "127.0.75");
}

#[test]
fn directory_deployment_of_release_0_2_1_carries_traffic() {
    check_directory_deployment("release-0.2.1", "127.0.77");
}

/// Release 0.2.0 imported these names, which later releases treat as equal.
#[test]
fn shops_with_equal_folded_names_keep_their_keys() {
    let fixture = extract_directory_archive("release-0.2.0/equal-folded-names");
    let _hub = fixture.start_gateway("hub-1");
    let names = ["Hauptstraße", "Hauptstrasse"];
    for (index, name) in names.into_iter().enumerate() {
        fixture.write_file("token", fixture.run_command(&format!("shops token {name}")));
        let command = format!("enroll device-{index} --token-file token");
        wait_until("the device enrolls", || fixture.is_successful(&command));
    }
    fixture.run_command("shops import shops.csv");
    let shops: Vec<Value> =
        serde_json::from_str(&fixture.run_command("shops list --json")).unwrap();
    for name in names {
        assert_eq!(shops.iter().find(|shop| shop["name"] == name).unwrap()["state"], "enrolled");
    }
}

fn check_etcd_deployment(release: &str, network: &str) {
    let fixture = extract_etcd_archive(release);
    let members = start_members(&fixture);
    let version = check_deployment(&fixture, network);
    drop(members);
    check_backup(&fixture, network, version);
}

#[test]
fn etcd_deployment_of_version_2_carries_traffic_and_its_backup_is_restored() {
    check_etcd_deployment("version-2", "127.0.74");
}

#[test]
fn etcd_deployment_of_release_0_2_0_carries_traffic_and_its_backup_is_restored() {
    check_etcd_deployment("release-0.2.0", "127.0.76");
}

#[test]
fn etcd_deployment_of_release_0_2_1_carries_traffic_and_its_backup_is_restored() {
    check_etcd_deployment("release-0.2.1", "127.0.78");
}

#[test]
fn etcd_deployment_of_version_1_carries_traffic_and_its_backup_is_restored() {
    let fixture = extract_etcd_archive("version-1");
    let members = start_members(&fixture);
    check_deployment(&fixture, "127.0.72");

    fixture.run_command("store renew-credentials renewed");
    drop(members);
    copy_files(&fixture, "hub-1", "old-hub");
    copy_files(&fixture, "renewed", "etcd");
    GATEWAY_NAMES[..3].iter().for_each(|name| copy_files(&fixture, "renewed/gateway", name));
    let members = start_members(&fixture);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 4");
    start_gateways(&fixture, "127.0.72");
    let message = run_etcdctl(&fixture, "hub-1", "del /nestgate/state/policy").unwrap_err();
    assert!(message.contains("permission denied"), "{message}");
    assert!(is_certificate_accepted(&fixture, "hub-1/etcd", 0));
    assert!(!is_certificate_accepted(&fixture, "old-hub/etcd", 0));

    drop(members);
    check_backup(&fixture, "127.0.72", 4);
}
