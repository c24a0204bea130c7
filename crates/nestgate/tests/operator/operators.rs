//! `nestgate operators`, and what each role can do.

use std::fs;

use crate::cluster::{Cluster, ECHO_TIMEOUT, exchange_echo};
use crate::fixture::{Fixture, wait_until};

/// What only an administrator may run. The files exist in each test.
const ADMINISTRATOR_COMMANDS: [&str; 8] = [
    "policy push policy.toml",
    "policy rollback 1",
    "policy rotate-key",
    "shops import shops.csv",
    "shops revoke north",
    "shops resolve north --accept",
    "operators remove admin",
    "audit --repair",
];

impl Fixture {
    /// Adds an operator, whose files are then in the directory `name`, and returns the key.
    pub(crate) fn add_operator(&self, name: &str, role: &str) -> String {
        let key = self.run_command("operators create-key");
        self.run_command(&format!(
            "operators add {name} --role {role} --key {key} --output {name}"
        ));
        fs::rename(self.get_path("operator.key"), self.get_path(name).join("operator.key"))
            .unwrap();
        key
    }

    #[track_caller]
    pub(crate) fn assert_output_as(
        &self,
        name: &str,
        arguments: &str,
        status: i32,
        expected: &str,
    ) {
        self.assert_output(&format!("{arguments} --config {name}/operator.toml"), status, expected);
    }

    pub(crate) fn import_pending_shops(&self) {
        self.write_file("shops.csv", "name,prefixes\nnorth,10.1.0.0/24\nsouth,10.1.1.0/24\n");
        self.run_command("shops import shops.csv");
    }
}

/// The helpdesk operator `kim` enrolls `north`, which keeps its traffic after the removal of `kim`.
pub(crate) fn assert_helpdesk_enrolls_a_shop(cluster: &Cluster) {
    let fixture = &cluster.fixture;
    fixture.import_pending_shops();
    let _servers = ["hub-1", "connector-1"].map(|name| fixture.start_gateway(name));
    fixture.run_command("policy status --wait 60s");
    fixture.add_operator("kim", "helpdesk");
    fixture.assert_output_as("kim", "shops token --all-pending", 0, "\nsouth,ngtoken");
    assert_eq!(fs::read_dir(fixture.get_path("kim/audit-copy/requests")).unwrap().count(), 1);
    fixture
        .write_file("token", fixture.run_command("shops token north --config kim/operator.toml"));
    fixture.run_command(&format!("enroll shop-1 --token-file token {}", cluster.forward_option));
    let _shop = fixture.start_gateway("shop-1");
    let stream = cluster.wait_for_connection();
    fixture.assert_output_as("kim", "shops token north", 2, "is not pending");
    wait_until("the shop answers the helpdesk", || {
        fixture.is_successful("diagnose north status --config kim/operator.toml")
    });
    fixture.assert_output_as("kim", "audit", 0, "  kim  token\n    shop north: token: ");

    fixture.run_command("operators remove kim");
    fixture.run_command("policy status --wait 60s");
    exchange_echo(&stream, ECHO_TIMEOUT).unwrap();
    cluster.wait_for_connection();
    assert!(!fixture.is_successful("shops token south --config kim/operator.toml"));
    assert_eq!(fixture.run_command("audit").matches("  kim  token\n").count(), 2);
}

#[test]
fn helpdesk_enrolls_a_pending_shop() {
    assert_helpdesk_enrolls_a_shop(&Cluster::new("--shops 0"));
}

#[test]
fn viewer_and_helpdesk_change_nothing() {
    let fixture = Fixture::new("");
    fixture.import_pending_shops();
    let operators = [("val", "Viewer"), ("kim", "helpdesk")];
    let keys = operators.map(|(name, role)| fixture.add_operator(name, role));
    let trail = fixture.run_command("audit");
    for ((name, _), key) in operators.into_iter().zip(keys) {
        let promotion =
            format!("operators add {name} --role administrator --key {key} --output new");
        for command in ADMINISTRATOR_COMMANDS.into_iter().chain([&*promotion]) {
            fixture.assert_output_as(name, command, 2, "this command needs administrator");
        }
        for command in ["shops list", "policy history", "policy show", "operators list", "audit"] {
            fixture.assert_output_as(name, command, 0, "");
        }
    }
    for command in ["shops token north", "diagnose shop-1 status"] {
        fixture.assert_output_as("val", command, 2, "this command needs helpdesk");
    }
    fixture.assert_output_as("kim", "shops token shop-1", 2, "is not pending");
    fixture.assert_output_as("kim", "shops token north", 2, "no hub has recorded the request");
    assert_eq!(fixture.run_command("audit"), trail);
}

#[test]
fn invalid_addition_changes_nothing() {
    let fixture = Fixture::new("");
    let used_key = fixture.add_operator("kim", "administrator");
    let (key, trail) = (fixture.run_command("operators create-key"), fixture.run_command("audit"));
    for (name, role, key, cause) in [
        ("lee", "helpdsk", &key, "possible values: viewer, helpdesk, administrator"),
        ("KIM", "viewer", &key, "belongs to another key"),
        ("admin", "viewer", &key, "belongs to another key"),
        ("lee", "viewer", &used_key, "the operator \"kim\" has this key"),
        ("kim", "viewer", &used_key, "remove that operator instead"),
        ("l\u{1b}ee", "viewer", &key, "has a control character"),
    ] {
        let command = format!("operators add {name} --role {role} --key {key} --output new");
        fixture.assert_output(&command, 2, cause);
    }
    assert!(!fixture.get_path("new").exists());
    assert_eq!(fixture.run_command("audit"), trail);
}

#[test]
fn push_has_the_name_of_its_key() {
    let fixture = Fixture::new("");
    fixture.add_operator("Åsa", "administrator");
    for config in ["operator.toml", "Åsa/operator.toml"] {
        let mut command =
            fixture.build_command(&format!("policy push policy.toml --config {config}"));
        command.envs([("NESTGATE_OPERATOR", "kim"), ("SUDO_USER", "kim")]);
        assert!(command.status().unwrap().success());
    }
    let table = fixture.run_command("policy history");
    let names = Vec::from_iter(table.lines().filter_map(|row| row.split_whitespace().nth(2)));
    assert_eq!(names[..3], ["BY", "Åsa", "admin"]);
    let history: serde_json::Value =
        serde_json::from_str(&fixture.run_command("policy history --json")).unwrap();
    for (index, name) in ["Åsa", "admin"].into_iter().enumerate() {
        assert!(
            history[index]["pushed_by"] == name && history[index]["is_verified"] == true,
            "{history}"
        );
    }
}

#[test]
fn removal_of_the_first_administrator_replaces_the_key_under_traffic() {
    let cluster = Cluster::new("");
    let fixture = &cluster.fixture;
    let _gateways = ["hub-1", "connector-1", "shop-1"].map(|name| fixture.start_gateway(name));
    let stream = cluster.wait_for_connection();
    fixture.assert_output("operators remove admin", 2, "is the last administrator");
    fixture.add_operator("kim", "administrator");
    fixture.add_operator("lee", "administrator");
    fixture.assert_output("operators remove admin", 2, "another administrator must remove");
    let known_key = fixture.open_store().read_key_chain().unwrap();

    fixture.assert_output_as("kim", "operators remove admin", 0, "the policy key is now");
    assert_ne!(fixture.open_store().read_key_chain().unwrap(), known_key);
    fixture.assert_output("policy push policy.toml", 2, "was removed");
    fixture.assert_output_as("lee", "policy rotate-key", 0, "the policy key is now");
    fixture.assert_output_as("kim", "policy push policy.toml", 0, "pushed version 6");
    fixture.assert_output_as("lee", "operators remove kim", 0, "removed kim");
    fixture.assert_output_as("lee", "operators remove lee", 2, "is the last administrator");
    fixture.assert_output_as("lee", "policy status --wait 60s", 0, "current version: 7");
    fixture.assert_output_as("lee", "diagnose shop-1 status", 0, "shop-1");
    exchange_echo(&stream, ECHO_TIMEOUT).unwrap();
    fixture.assert_output_as("lee", "audit", 0, "  admin  add-operator");
    assert!(!fixture.run_command("policy history").contains("unverified"));
}
