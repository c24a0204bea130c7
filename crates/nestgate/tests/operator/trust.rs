//! What write access to the store, or a retired policy key, cannot do.

use std::fs;

use nestgate_control::config::write_private_file;
use nestgate_control::store::Store;

use crate::cluster::{Cluster, ECHO_TIMEOUT, exchange_echo};
use crate::fixture::{Fixture, assert_nothing_is_served, wait_for_event, wait_until};
use crate::store::{copy_files, has_shop_count};

const INVENTORY_FILE: &str = "store/state/inventory";
/// The bytes of an inventory's signature record with no rotation: format, chain, sequence, signature.
const SIGNATURE_RECORD_BYTES: usize = 1 + 1 + 6 + 64;
/// The commit's record that follows it, after one import: the variant, the length, three parts with a
/// run each, an ancestry of two commits, no operators, the audit record's key, a signature, and no labels.
const COMMIT_RECORD_BYTES: usize =
    1 + 2 + 3 * (1 + 1) + 3 * 8 + (4 + (1 + 1) + (6 + 1 + 32)) + 1 + (1 + 59) + 64 + 1;

fn read_bytes(fixture: &Fixture, name: &str) -> Vec<u8> {
    fs::read(fixture.get_path(name)).unwrap_or_default()
}

/// Starts the store client of `hub-1`, checks its roster, and waits until it has saved its copy.
#[track_caller]
fn assert_shop_count(fixture: &Fixture, expected: usize) {
    let handles = fixture.start_client("hub-1", 1);
    wait_for_event(&handles[0], |event| {
        assert!(has_shop_count(event, expected), "{event:?}");
        true
    });
    wait_until("the hub has saved the inventory", || {
        read_bytes(fixture, "hub-1/state/inventory.signed")
            == read_bytes(fixture, "inventory.signed")
    });
}

#[test]
fn forged_unsigned_replayed_and_corrupt_inventories_change_no_shop() {
    let fixture = Fixture::new("--shops 3");
    let replayed = read_bytes(&fixture, INVENTORY_FILE);
    fixture.run_command("shops revoke shop-3");
    assert_shop_count(&fixture, 2);
    for (content, cause) in [
        (read_bytes(&Fixture::new(""), INVENTORY_FILE), "the signature does not match"),
        (
            replayed[..replayed.len() - SIGNATURE_RECORD_BYTES - COMMIT_RECORD_BYTES].to_vec(),
            "it has no signature",
        ),
        (replayed[..40].to_vec(), "is corrupt"),
        (replayed, "it is an older one"),
    ] {
        fixture.write_file(INVENTORY_FILE, content);
        assert_shop_count(&fixture, 2);
        fixture.assert_output("shops list", 0, cause);
        if cause.contains("signature") {
            let config = fixture.load_hub_config("hub-2");
            let store = Store::open_as_gateway(&config.store, &config.gateway).unwrap();
            let error = store.read_inventory().expect_err("a hub with no copy accepted it");
            assert!(format!("{error:#}").contains(cause), "{error:#}");
        }
    }
    // A push repairs the store from the operator's copy.
    fixture.run_command("policy push policy.toml");
    wait_for_event(&fixture.start_client("hub-2", 1)[0], |event| has_shop_count(event, 2));
}

#[test]
fn rejected_inventory_is_logged_once() {
    let fixture = Fixture::new("");
    fixture.write_file(INVENTORY_FILE, read_bytes(&Fixture::new(""), INVENTORY_FILE));
    // A push reads the inventory several times.
    let output = fixture.build_command("policy push policy.toml").output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{log}");
    assert_eq!(log.matches("the store's inventory is invalid").count(), 1, "{log}");
}

#[test]
fn inventory_commands_need_the_signing_key() {
    let fixture = Fixture::new("");
    fixture.write_file("policy.key", fixture.read_file("hub-1/gateway.key"));
    for command in
        ["shops revoke shop-1", "shops token shop-1", "shops import shops.csv", "policy rotate-key"]
    {
        fixture.assert_output(command, 2, "is not the secret key of `policy_key`");
    }
}

#[test]
fn altered_or_deleted_enrollment_changes_no_key() {
    let cluster = Cluster::new("--shops 0");
    let fixture = &cluster.fixture;
    fixture.write_file("shops.csv", "name,prefixes\nnorth,10.1.0.0/24\n");
    fixture.run_command("shops import shops.csv");
    fixture.write_file("token", fixture.run_command("shops token north"));
    let [hub, connector] = ["hub-1", "connector-1"].map(|name| fixture.start_gateway(name));
    let command = format!("enroll shop-1 --token-file token {}", cluster.forward_option);
    wait_until("the device enrolls", || fixture.is_successful(&command));
    let read_public_key = |name: &str| {
        let key: nestgate_wire::SecretKey =
            fixture.read_file(&format!("{name}/gateway.key")).parse().unwrap();
        key.derive_public_key().to_string()
    };
    let key = read_public_key("shop-1");
    let find_key = |bytes: &[u8]| bytes.windows(key.len()).position(|it| it == key.as_bytes());
    wait_until("the connector has saved the enrollment", || {
        find_key(&read_bytes(fixture, "connector-1/state/inventory.signed")).is_some()
    });
    drop((hub, connector));

    let path = fs::read_dir(fixture.get_path("store/enrollments"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let mut claim = fs::read(&path).unwrap();
    let offset = find_key(&claim).unwrap();
    claim[offset..][..key.len()].copy_from_slice(read_public_key("hub-1").as_bytes());
    fs::write(&path, claim).unwrap();
    fixture.assert_output("shops list", 0, "pending");
    for _ in ["altered", "deleted"] {
        let connector = fixture.start_gateway("connector-1");
        wait_until("the connector restores the enrollment", || {
            fixture.run_command("shops list --json").contains(&key)
        });
        drop(connector);
        fs::remove_file(&path).unwrap();
    }
    // The hub has no copy, and reads the store before the connector restores the enrollment.
    fs::remove_dir_all(fixture.get_path("hub-1/state")).unwrap();
    let _hub = fixture.start_gateway("hub-1");
    wait_until("the hub has read the inventory", || {
        fixture.get_path("hub-1/state/inventory.signed").exists()
    });
    let _gateways = ["connector-1", "shop-1"].map(|name| fixture.start_gateway(name));
    cluster.wait_for_connection();
}

#[test]
fn hub_that_has_lost_its_disk_learns_from_another_that_a_key_is_retired() {
    let (fixture, retired) = (Fixture::new(""), Fixture::create_empty());
    copy_files(&fixture, "", retired.get_path("").to_str().unwrap());
    fixture.run_command("policy rotate-key");
    let _hub = fixture.start_gateway("hub-1");
    wait_until("hub-1 has stored the rotation", || {
        let names = ["hub-1/state/policy.signed", "hub-1/state/inventory.signed"];
        names.iter().all(|name| fixture.get_path(name).exists())
    });
    retired.run_command("policy push policy.toml --after-restore 9");
    for name in [INVENTORY_FILE, "store/state/policy"] {
        fs::rename(retired.get_path(name), fixture.get_path(name)).unwrap();
    }
    wait_until("hub-1 has written its proof", || {
        fixture.get_path("store/acknowledgements/newest-policy").exists()
    });
    assert_nothing_is_served(&fixture.start_client("hub-2", 1)[0]);
}

#[test]
fn commands_work_during_an_interrupted_rotation_and_no_retired_key_returns() {
    let fixture = Fixture::new("");
    let first_key = fixture.read_signing_key();
    let next_file = fixture.get_path("policy.key.next");
    let next_key = nestgate_policy::SigningKey::from_seed([9; 32]);
    write_private_file(&next_file, &next_key.to_base64()).unwrap();
    fixture.open_store().rotate_key(&first_key, &next_key).unwrap();
    fixture.run_command("shops revoke shop-1");
    fixture.run_command("policy push policy.toml");
    fixture.assert_output("policy rotate-key", 0, &next_key.derive_verifying_key().to_string());

    write_private_file(&next_file, &first_key.to_base64()).unwrap();
    fixture.run_command("policy rotate-key");
    assert_ne!(fixture.read_signing_key().to_base64(), first_key.to_base64());
}

#[test]
fn key_is_rotated_without_changing_a_gateway_and_the_old_one_is_refused() {
    let cluster = Cluster::new("--shops 2");
    let fixture = &cluster.fixture;
    let retired = Fixture::create_empty();
    copy_files(fixture, "", retired.get_path("").to_str().unwrap());
    let [hub, connector, shop] =
        ["hub-1", "connector-1", "shop-1"].map(|name| fixture.start_gateway(name));
    let stream = cluster.wait_for_connection();
    fixture.assert_output("policy rotate-key", 0, "pushed version 2");
    // The second rotation is interrupted after it has retired the key.
    let next_key = nestgate_policy::SigningKey::from_seed([9; 32]);
    write_private_file(&fixture.get_path("policy.key.next"), &next_key.to_base64()).unwrap();
    fixture.open_store().rotate_key(&fixture.read_signing_key(), &next_key).unwrap();
    fixture.assert_output("policy rotate-key", 0, &next_key.derive_verifying_key().to_string());
    wait_until("the running gateways acknowledge", || {
        fixture.run_command("policy status --json").contains("\"lagging\":1")
    });
    exchange_echo(&stream, ECHO_TIMEOUT).expect("the rotation broke the flow");

    // This shop was off during both rotations, and knows only the first key.
    drop((hub, connector, shop));
    let _gateways = ["hub-1", "connector-1", "shop-2"].map(|name| fixture.start_gateway(name));
    cluster.wait_for_connection();
    fixture.run_command("shops revoke shop-1");
    fixture.assert_output("policy rollback 1", 0, "pushed version 4");
    fixture.assert_output("policy status --wait 60s", 0, "current version: 4");

    retired.run_command("policy push policy.toml --after-restore 9");
    retired.run_command("shops revoke shop-2");
    for name in [INVENTORY_FILE, "store/state/policy"] {
        fs::rename(retired.get_path(name), fixture.get_path(name)).unwrap();
    }
    wait_until("the hub and the connector reject both", || {
        let log = fixture.read_file("processes.log");
        ["rejected a policy", "inventory is invalid"].iter().all(|it| log.matches(it).count() >= 2)
    });
    cluster.open_connection().expect("a retired key revoked the shop");
    fixture.assert_output("status --config hub-1/config.toml --json", 0, "\"policy_version\":4");
}
