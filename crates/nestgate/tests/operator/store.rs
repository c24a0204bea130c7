//! The gateways' store client, and what both backends must guarantee.

use std::fs;
use std::process::Command;
use std::time::Duration;

use nestgate_control::store::{
    Inventory, load_previous_policy, load_stored_inventory, load_stored_policy,
};
use nestgate_node::{StoreEvent, StoreRequest};
use nestgate_policy::SignedPolicy;
use nestgate_wire::{PolicyVersion, SecretKey};

use crate::fixture::{
    Fixture, allocate_address, assert_nothing_is_served, wait_for_event, wait_for_version,
    wait_until,
};
use crate::shops::build_inventory;

/// Pushes eight texts at once to a store that is at version 1.
pub(crate) fn check_concurrent_pushes(fixture: &Fixture) {
    let mut versions: Vec<u64> = std::thread::scope(|scope| {
        let push_text = |index: u64| {
            // Pairs of pushes have the same text, and so the same signature for a given version.
            let text = format!("{}# push {}\n", fixture.read_file("policy.toml"), index / 2);
            fixture.write_file(&format!("{index}.toml"), &text);
            let output = fixture.run_command(&format!("policy push {index}.toml"));
            let version = output.trim().strip_prefix("pushed version ").unwrap().parse().unwrap();
            assert_eq!(fixture.run_command(&format!("policy show {version}")), text);
            version
        };
        let threads: Vec<_> = (0..8).map(|index| scope.spawn(move || push_text(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    versions.sort_unstable();
    assert_eq!(versions, Vec::from_iter(2..=9));
}

/// Changes 200 shops one at a time from four clients, which replaces the base inventory three times.
pub(crate) fn check_concurrent_inventory_updates(fixture: &Fixture) {
    fixture.write_file("large.csv", build_inventory(200));
    fixture.run_command("shops import large.csv");
    let mut expected = fixture.open_store().read_inventory().unwrap();
    (1..=200).for_each(|index| expected.revoke_shop(index));
    std::thread::scope(|scope| {
        for first_index in 1..=4 {
            scope.spawn(move || {
                let store = fixture.open_store();
                for index in (first_index..=200).step_by(4) {
                    let revoke_shop = |inventory: &mut Inventory| {
                        inventory.revoke_shop(index);
                        Ok(())
                    };
                    store.update_inventory(&fixture.read_signing_key(), revoke_shop).unwrap();
                }
            });
        }
    });
    assert!(fixture.open_store().read_inventory().unwrap() == expected);
}

/// Checks reads, the watch and acknowledgements with two workers.
pub(crate) fn check_client(fixture: &Fixture) {
    let handles = fixture.start_client("hub-1", 2);
    for handle in &handles {
        wait_for_event(handle, |event| has_shop_count(event, 1));
    }
    fixture.run_command("policy push policy.toml --version 20");
    handles.iter().for_each(|handle| wait_for_version(handle, 20));
    handles[1].submit_request(StoreRequest::ReadPolicy { request_id: 7 });
    wait_for_event(
        &handles[1],
        |event| matches!(event, StoreEvent::PolicyRead { request_id: 7, policy } if policy.version().0 == 20),
    );
    assert!(handles[0].poll_event().is_none());

    let submit_acknowledgement = |worker_index: usize, gateway: &str, version| {
        let (gateway, version) = (gateway.to_owned(), PolicyVersion(version));
        handles[worker_index]
            .submit_request(StoreRequest::RecordAcknowledgement { gateway, version });
    };
    let is_lagging = |name| fixture.run_command("policy status").contains(name);
    submit_acknowledgement(0, "hub-1", 20);
    submit_acknowledgement(0, "shop-1", 20);
    wait_until("the shop's acknowledgement", || !is_lagging("shop-1"));
    assert!(is_lagging("hub-1"), "worker 1 has not applied the version");
    submit_acknowledgement(1, "shop-1", 1);
    submit_acknowledgement(1, "hub-1", 20);
    wait_until("the hub's acknowledgement", || !is_lagging("hub-1"));
    assert!(!is_lagging("shop-1"), "a late acknowledgement lowered the version");

    fixture.run_command("shops revoke shop-1");
    wait_for_event(&handles[0], |event| has_shop_count(event, 0));
}

pub(crate) fn has_shop_count(event: &StoreEvent, count: usize) -> bool {
    matches!(event, StoreEvent::RosterChanged(roster) if roster.iter().len() == count)
}

fn read_version(fixture: &Fixture, version: u64) -> SignedPolicy {
    let store = fixture.open_store();
    store.read_policy_version(PolicyVersion(version)).unwrap()
}

#[test]
fn version_of_one_worker_reaches_the_others_without_the_store() {
    let fixture = Fixture::new("");
    let policy = read_version(&fixture, 1);
    fs::rename(fixture.get_path("store"), fixture.get_path("moved")).unwrap();
    let handles = fixture.start_client("hub-1", 2);
    handles[0].submit_request(StoreRequest::PersistPolicy(policy));
    wait_for_version(&handles[1], 1);
}

fn persist_version(fixture: &Fixture, version: u64) {
    let handles = fixture.start_client("hub-1", 1);
    handles[0].submit_request(StoreRequest::PersistPolicy(read_version(fixture, version)));
    wait_for_event(
        &handles[0],
        |event| matches!(event, StoreEvent::PolicyPersisted(persisted) if persisted.0 == version),
    );
}

pub(crate) fn copy_files(fixture: &Fixture, source: &str, destination: &str) {
    let paths = [source, destination].map(|name| fixture.get_path(name));
    assert!(Command::new("cp").arg("-aT").args(paths).status().unwrap().success());
}

#[test]
fn directory_numbers_concurrent_pushes_and_serves_workers() {
    let fixture = Fixture::new("");
    check_concurrent_pushes(&fixture);
    check_client(&fixture);
    check_concurrent_inventory_updates(&fixture);
    assert!(fs::metadata(fixture.get_path("store/state/inventory")).unwrap().len() < 10_000);
    // Each of the four writers can have proposed a base for the last generation.
    assert!((1..=4).contains(&fs::read_dir(fixture.get_path("store/inventory")).unwrap().count()));
}

#[test]
fn disk_keeps_the_highest_version_and_ignores_corruption() {
    let fixture = Fixture::new("");
    let gateway = fixture.load_hub_config("hub-1").gateway;
    fixture.run_command("policy push policy.toml");
    persist_version(&fixture, 2);
    persist_version(&fixture, 1);
    let stored = load_stored_policy(&gateway).unwrap();
    assert_eq!(stored.version(), PolicyVersion(2));
    fixture.write_file("hub-1/state/policy.signed", &stored.as_bytes()[..200]);
    assert_eq!(load_stored_policy(&gateway), None);
    persist_version(&fixture, 2);
    assert_eq!(load_stored_policy(&gateway), Some(stored));
}

#[test]
fn shop_keeps_its_previous_policy_until_the_acknowledgement() {
    let fixture = Fixture::new("");
    let mut gateway = fixture.load_hub_config("hub-1").gateway;
    gateway.role = nestgate_wire::Role::Shop;
    (0..4).for_each(|_| drop(fixture.run_command("policy push policy.toml")));
    for (acknowledged, version, expected) in
        [(0, 1, None), (1, 2, Some(1)), (0, 3, Some(1)), (2, 4, Some(1)), (4, 5, Some(4))]
    {
        let wakers = vec![Box::new(|| ()) as _];
        let handles = nestgate_control::store::start_store_client(&gateway, None, wakers).unwrap();
        handles[0].handle_acknowledgement(PolicyVersion(acknowledged));
        handles[0].submit_request(StoreRequest::PersistPolicy(read_version(&fixture, version)));
        wait_for_event(&handles[0], |event| matches!(event, StoreEvent::PolicyPersisted(_)));
        assert_eq!(load_previous_policy(&gateway).map(|policy| policy.version().0), expected);
    }
}

#[test]
fn failed_write_is_not_reported_and_is_retried() {
    let fixture = Fixture::new("");
    let gateway = fixture.load_hub_config("hub-1").gateway;
    let wakers = vec![Box::new(|| ()) as _];
    let handles = nestgate_control::store::start_store_client(&gateway, None, wakers).unwrap();
    fs::remove_dir(&gateway.state_directory).unwrap();
    fs::write(&gateway.state_directory, "not a directory").unwrap();
    handles[0].submit_request(StoreRequest::PersistPolicy(read_version(&fixture, 1)));
    std::thread::sleep(Duration::from_millis(300));
    assert!(handles[0].poll_event().is_none());
    fs::remove_file(&gateway.state_directory).unwrap();
    wait_for_event(&handles[0], |event| matches!(event, StoreEvent::PolicyPersisted(_)));
}

#[test]
fn restored_directory_serves_nothing_until_the_next_push() {
    let fixture = Fixture::new("");
    copy_files(&fixture, "store", "backup");
    fixture.run_command("policy push policy.toml --version 5");
    copy_files(&fixture, "backup", "store");
    let handles = fixture.start_client("hub-1", 1);
    assert_nothing_is_served(&handles[0]);
    fixture.assert_output("policy push policy.toml", 2, "restored from a backup at version 1");
    fixture.assert_output("policy push policy.toml --after-restore 5", 0, "pushed version 6");
    wait_for_version(&handles[0], 6);
}

#[test]
fn revocation_does_not_make_a_partly_restored_directory_serve() {
    let fixture = Fixture::new("--shops 2");
    copy_files(&fixture, "store/state/inventory", "backup");
    fs::rename(fixture.get_path("backup"), fixture.get_path("store/state/inventory")).unwrap();
    fixture.run_command("shops revoke shop-1");
    let handles = fixture.start_client("hub-1", 1);
    assert_nothing_is_served(&handles[0]);
    fixture.assert_output("policy push policy.toml", 2, "restored from a backup at version 1");
    fixture.assert_output("policy push policy.toml --after-restore 1", 0, "pushed version 2");
    wait_for_event(&handles[0], |event| has_shop_count(event, 1));
}

#[test]
fn enrollment_that_a_restore_has_lost_outlasts_the_replacement_of_its_token() {
    let fixture = Fixture::new(&format!("--hub {}", allocate_address()));
    fixture.write_file("token", fixture.run_command("shops token shop-1"));
    copy_files(&fixture, "store", "backup");
    let hub = fixture.start_gateway("hub-1");
    wait_until("the device enrolls", || fixture.is_successful("enroll new --token-file token"));
    let key: SecretKey = fixture.read_file("new/gateway.key").parse().unwrap();
    let expected = Some(key.derive_public_key());
    wait_until("the hub has saved the enrollment", || {
        let inventory = load_stored_inventory(&fixture.load_hub_config("hub-1").gateway);
        inventory.is_some_and(|inventory| inventory.shops[0].get_key() == expected)
    });
    drop(hub);
    fs::remove_dir_all(fixture.get_path("store")).unwrap();
    copy_files(&fixture, "backup", "store");

    let _hub = fixture.start_gateway("hub-1");
    let read_key = || fixture.open_store().read_inventory().unwrap().shops[0].get_key();
    wait_until("the hub has written the enrollment", || read_key() == expected);
    fixture.run_command("shops token shop-1");
    fixture.run_command("policy push policy.toml --after-restore 1");
    assert_eq!(read_key(), expected);
}

#[test]
fn damaged_or_absent_policy_is_replaced_only_above_the_lost_version() {
    let fixture = Fixture::new("");
    let other = Fixture::new("--hub 127.0.0.9:7000");
    fixture.write_file("other.toml", other.read_file("policy.toml"));
    for version in [2, 3] {
        match version {
            2 => fixture.write_file("store/state/policy", ""),
            _ => fs::remove_file(fixture.get_path("store/state/policy")).unwrap(),
        }
        fixture.assert_output("policy push policy.toml", 2, "--after-restore");
        fixture.assert_output("policy push other.toml --after-restore 0", 2, "no hub of version");
        let expected = format!("pushed version {version}");
        fixture.assert_output("policy push policy.toml --after-restore 0", 0, &expected);
    }
    fixture.write_file("store/acknowledgements/newest-policy", "damaged");
    fixture.assert_output("policy status", 0, "current version: 3");
}

#[test]
fn operator_of_another_deployment_changes_no_inventory() {
    let (fixture, other) = (Fixture::new(""), Fixture::new(""));
    fs::remove_dir_all(other.get_path("store")).unwrap();
    std::os::unix::fs::symlink(fixture.get_path("store"), other.get_path("store")).unwrap();
    other.assert_output("shops revoke shop-1", 2, "the store's current policy");
    wait_for_event(&fixture.start_client("hub-1", 1)[0], |event| has_shop_count(event, 1));
}

/// Returns a deployment whose store has lost version 2. The operator and `hub-1` have that version.
fn create_rolled_back_fixture() -> Fixture {
    let fixture = Fixture::new("");
    // A hard link keeps the file's identity, as a snapshot of the whole file system does.
    fs::hard_link(fixture.get_path("store/state/policy"), fixture.get_path("snapshot")).unwrap();
    fixture.run_command("policy push policy.toml");
    persist_version(&fixture, 2);
    fs::rename(fixture.get_path("snapshot"), fixture.get_path("store/state/policy")).unwrap();
    fixture
}

#[test]
fn store_below_one_gateways_disk_serves_no_client() {
    let fixture = create_rolled_back_fixture();
    fs::remove_file(fixture.get_path("policy.signed")).unwrap();
    assert_nothing_is_served(&fixture.start_client("hub-1", 1)[0]);
    assert_nothing_is_served(&fixture.start_client("hub-2", 1)[0]);
    fixture.assert_output("policy push policy.toml", 2, "restored from a backup at version 1");
}

#[test]
fn operator_reuses_no_version_that_a_rollback_has_lost() {
    let fixture = create_rolled_back_fixture();
    fixture.assert_output("policy push policy.toml", 2, "restored from a backup at version 1");
    let handles = fixture.start_client("hub-2", 1);
    assert_nothing_is_served(&handles[0]);
    fixture.assert_output("policy push policy.toml --after-restore 1", 0, "pushed version 3");
    wait_for_version(&handles[0], 3);
}

#[test]
fn proof_of_a_rollback_needs_the_operators_signature() {
    let (fixture, other) = (Fixture::new(""), create_rolled_back_fixture());
    other.assert_output("policy status", 2, "restored from a backup");
    let path = "store/acknowledgements/newest-policy";
    fs::create_dir_all(fixture.get_path("store/acknowledgements")).unwrap();
    fs::copy(other.get_path(path), fixture.get_path(path)).unwrap();
    fixture.assert_output("policy status", 0, "current version: 1");
}

#[test]
fn history_keeps_the_last_thousand_versions() {
    let fixture = Fixture::new("");
    fixture.run_command("policy push policy.toml --version 2000");
    for version in 2..=1001 {
        fixture.write_file(&format!("store/history/{version}"), "");
    }
    fixture.run_command("policy push policy.toml");
    let versions = fixture.open_store().list_history().unwrap();
    assert_eq!((versions.len(), versions[0].0, versions[999].0), (1000, 2000, 3));
}
