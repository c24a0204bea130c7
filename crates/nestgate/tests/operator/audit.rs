//! `nestgate audit`.

use std::fs;

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::fixture::{Fixture, wait_until};

#[test]
fn trail_has_each_change_with_its_values() {
    let fixture = Fixture::new("--shops 0");
    fixture.import_pending_shops();
    fixture.write_file("shops.csv", "name,prefixes,region\nnorth,10.2.0.0/24,<b>\n");
    fixture.append_to_file("policy.toml", "# first\n# second\n");
    for command in [
        "shops import shops.csv --remove-missing",
        "shops token north",
        "shops revoke north",
        "policy push policy.toml",
        "policy rollback 1",
        "policy rotate-key",
    ] {
        fixture.run_command(command);
    }
    fixture.add_operator("val", "viewer");
    fixture.run_command("operators remove val");

    let trail: Value = serde_json::from_str(&fixture.run_command("audit --json")).unwrap();
    let records = trail["records"].as_array().unwrap();
    assert!(records.iter().all(|it| it["operator"] == "admin" && it["is_confirmed"] == true));
    let mut fields = records.iter().flat_map(|record| {
        record["changes"].as_array().unwrap().iter().flat_map(move |change| {
            change["fields"].as_array().unwrap().iter().map(move |it| {
                json!([record["action"], change["name"], it["field"], it["before"], it["after"]])
            })
        })
    });
    let line = format!("line {}", fixture.read_file("policy.toml").lines().count() - 1);
    for expected in [
        json!(["import", "north", "prefixes", "10.1.0.0/24", "10.2.0.0/24"]),
        json!(["import", "north", "region", null, "<b>"]),
        json!(["import", "south", "enrollment", "pending", "removed"]),
        json!(["revoke", "north", "enrollment", "pending", "revoked"]),
        json!(["push", "", line, null, "# first\n# second\n"]),
        json!(["rollback", "", "description", null, "the text of version 1"]),
        json!(["rollback", "", line, "# first\n# second\n", null]),
        json!(["add-operator", "val", "role", null, "viewer"]),
        json!(["remove-operator", "val", "role", "viewer", null]),
    ] {
        assert!(fields.any(|it| it == expected), "{expected} in {trail}");
    }
    for expected in [
        "token\n    shop north: token: - -> ",
        "rotate-key\n    policy: key: ",
        "# first\\n# second",
    ] {
        fixture.assert_output("audit", 0, expected);
    }
    assert_eq!(fixture.run_command("audit --since 0s"), "");
}

#[test]
fn trail_names_the_canaries() {
    let fixture = Fixture::new("--shops 3");
    fixture.append_to_file("policy.toml", "# candidate\n");
    fixture.run_command("policy push policy.toml --shop shop-1 --shop shop-3 --hold");
    fixture.run_command("policy promote");
    fixture.assert_output("audit", 0, "canaries: - -> shop-1, shop-3\n");
    fixture.assert_output("audit", 0, "canaries: shop-1, shop-3 -> -\n");
}

#[test]
fn records_of_a_removed_administrator_can_be_repaired() {
    let fixture = Fixture::new("");
    fixture.add_operator("lee", "administrator");
    fixture.assert_output_as("lee", "operators remove admin", 0, "removed admin");
    fs::remove_dir_all(fixture.get_path("store/audit")).unwrap();
    fixture.assert_output_as("lee", "audit --repair", 0, "  admin  add-operator");
}

#[test]
fn each_changed_or_deleted_record_is_detected_and_repaired() {
    let fixture = Fixture::new("");
    fixture.add_operator("val", "viewer");
    fixture.import_pending_shops();
    let files = fs::read_dir(fixture.get_path("store/audit")).unwrap();
    let paths = Vec::from_iter(files.map(|file| file.unwrap().path()));
    assert_eq!(paths.len(), 6);
    for (path, is_deleted) in paths.iter().flat_map(|path| [(path, false), (path, true)]) {
        let mut bytes = fs::read(path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        if is_deleted { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
        // This viewer has no evidence of its own.
        _ = fs::remove_dir_all(fixture.get_path("val/audit-copy"));
        let expected = if is_deleted { "is missing in the store" } else { "was changed" };
        fixture.assert_output_as("val", "audit", 1, expected);
        fixture.assert_output("audit --repair", 0, "written again: 1");
    }
    fs::rename(fixture.get_path("store"), fixture.get_path("moved")).unwrap();
    fixture.assert_output("audit", 1, "shop south: prefixes");
    fixture.assert_output("audit", 1, "only this operator's copy");
}

#[test]
fn hub_has_the_evidence_of_a_deleted_end() {
    let fixture = Cluster::new("").fixture;
    fixture.import_pending_shops();
    fixture.add_operator("val", "viewer");
    fixture.add_operator("kim", "helpdesk");
    let _hub = fixture.start_gateway("hub-1");
    let command = "shops token north --config kim/operator.toml";
    wait_until("the hub stores a request", || fixture.is_successful(command));
    wait_until("the hub's disk has it", || {
        let copy = fs::read(fixture.get_path("hub-1/state/inventory.signed")).unwrap_or_default();
        copy.windows(b"north".len()).filter(|it| it == b"north").count() == 2
    });
    // The dangling link keeps the hub from writing the record again.
    let path = fixture.get_path("store/requests");
    fs::remove_dir_all(&path).and_then(|()| std::os::unix::fs::symlink("absent", path)).unwrap();
    fixture.assert_output_as("val", "audit", 1, "is missing in the store, although the hub at");
}
