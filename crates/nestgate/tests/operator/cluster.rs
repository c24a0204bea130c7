//! The operator's changes, applied to gateway processes that carry traffic.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use crate::fixture::{Fixture, allocate_address, wait_until};

/// How long a connection that must not work is given to work.
const NEGATIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds a hang on a loaded machine. It is not a speed target.
pub(crate) const ECHO_TIMEOUT: Duration = Duration::from_secs(30);

/// A deployment with one hub, whose shop forwards `listen` to an echo server.
pub(crate) struct Cluster {
    pub(crate) fixture: Fixture,
    listen: SocketAddr,
    pub(crate) forward_option: String,
}

impl Cluster {
    pub(crate) fn new(options: &str) -> Self {
        let listen = allocate_address();
        let forward_option = format!("--forward tcp/{listen}={}", start_echo_server("127.0.0.1:0"));
        let hub = allocate_address();
        let fixture = Fixture::new(&format!("--hub {hub} {forward_option} {options}"));
        Self { fixture, listen, forward_option }
    }

    pub(crate) fn open_connection(&self) -> io::Result<TcpStream> {
        open_connection(self.listen)
    }

    #[track_caller]
    pub(crate) fn wait_for_connection(&self) -> TcpStream {
        wait_for_connection(self.listen)
    }

    /// Pushes `text`, and waits until every gateway in it has acknowledged.
    #[track_caller]
    pub(crate) fn apply_policy(&self, text: &str) {
        self.fixture.write_file("policy.toml", text);
        self.fixture.run_command("policy push policy.toml");
        self.fixture.assert_output("policy status --wait 60s", 0, "current version");
    }
}

pub(crate) fn start_echo_server(address: &str) -> SocketAddr {
    let server = TcpListener::bind(address).unwrap();
    let address = server.local_addr().unwrap();
    std::thread::spawn(move || {
        for stream in server.incoming().flatten() {
            std::thread::spawn(move || io::copy(&mut &stream, &mut &stream));
        }
    });
    address
}

pub(crate) fn open_connection(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    exchange_echo(&stream, NEGATIVE_TIMEOUT).map(|()| stream)
}

#[track_caller]
pub(crate) fn wait_for_connection(address: SocketAddr) -> TcpStream {
    let mut stream = None;
    wait_until("a connection through the tunnel", || {
        stream = open_connection(address).ok();
        stream.is_some()
    });
    stream.unwrap()
}

pub(crate) fn exchange_echo(mut stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    let (request, mut response): ([u8; 32], _) = (rand::random(), [0; 32]);
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(&request)?;
    stream.read_exact(&mut response)?;
    assert_eq!(response, request);
    Ok(())
}

/// Removes the policy's table for the gateway `name`.
fn remove_entry(policy: &str, name: &str) -> String {
    let line = format!("name = \"{name}\"");
    policy.split("\n\n").filter(|table| !table.contains(&line)).collect::<Vec<_>>().join("\n\n")
}

#[test]
fn enrolled_shop_carries_traffic_until_it_is_revoked() {
    let cluster = Cluster::new("--shops 0");
    let fixture = &cluster.fixture;
    let servers = ["hub-1", "connector-1"].map(|name| fixture.start_gateway(name));
    fixture.assert_output("policy status --wait 60s", 0, "current version: 1");
    fixture.write_file("shops.csv", "name,prefixes\nOslo S,10.1.0.0/24\n");
    fixture.run_command("shops import shops.csv");
    let tokens = fixture.run_command("shops token --all-pending");
    fixture.write_file("token", tokens.rsplit(',').next().unwrap());
    fixture.run_command(&format!("enroll shop-1 --token-file token {}", cluster.forward_option));
    let _shop = fixture.start_gateway("shop-1");
    let stream = cluster.wait_for_connection();

    fixture.write_file("shops.csv", "name,prefixes\nOslo S,10.1.0.0/24\nother,10.1.1.0/24\n");
    fixture.run_command("shops import shops.csv");
    fixture.assert_output("policy status --wait 60s", 0, "current version: 1");
    exchange_echo(&stream, ECHO_TIMEOUT).expect("an unrelated import broke the flow");

    assert!(fixture.build_command("shops revoke").arg("Oslo S").output().unwrap().status.success());
    wait_until("the open flow stops", || exchange_echo(&stream, NEGATIVE_TIMEOUT).is_err());
    assert!(cluster.open_connection().is_err());
    drop(servers);
    let _servers = ["hub-1", "connector-1"].map(|name| fixture.start_gateway(name));
    cluster.apply_policy(&fixture.read_file("policy.toml"));
    assert!(cluster.open_connection().is_err());
}

#[test]
fn hubs_and_connectors_are_replaced_by_pushes() {
    let cluster = Cluster::new("");
    let fixture = &cluster.fixture;
    let [old_hub, old_connector, shop] =
        ["hub-1", "connector-1", "shop-1"].map(|name| fixture.start_gateway(name));
    let stream = cluster.wait_for_connection();

    let command = format!("provision hub hub-2 --site b --address {}", allocate_address());
    let mut policy = fixture.read_file("policy.toml") + &fixture.run_command(&command);
    policy += &fixture.run_command("provision connector connector-2");
    let _new_gateways = ["hub-2", "connector-2"].map(|name| fixture.start_gateway(name));
    cluster.apply_policy(&policy);
    policy = remove_entry(&policy, "hub-1");
    cluster.apply_policy(&policy);
    drop(old_hub);
    exchange_echo(&stream, ECHO_TIMEOUT).expect("replacing the hub broke the flow");

    policy = remove_entry(&policy, "connector-1").replace("connector-1", "connector-2");
    cluster.apply_policy(&policy);
    wait_until("the old connector's flow stops", || {
        exchange_echo(&stream, NEGATIVE_TIMEOUT).is_err()
    });
    drop(old_connector);
    cluster.wait_for_connection();

    // The shop's configuration names only hub-1, so it must find hub-2 in the policy on its disk.
    drop(shop);
    let _shop = fixture.start_gateway("shop-1");
    cluster.wait_for_connection();
}

#[test]
fn denial_holds_after_a_restart_with_an_old_disk() {
    let cluster = Cluster::new("");
    let fixture = &cluster.fixture;
    let names = ["hub-1", "connector-1", "shop-1"];
    let gateways = names.map(|name| fixture.start_gateway(name));
    let stream = cluster.wait_for_connection();
    fixture.assert_output("policy status --wait 60s", 0, "current version: 1");
    let old_disk = std::fs::read(fixture.get_path("shop-1/state/policy.signed")).unwrap();
    cluster.apply_policy(&fixture.read_file("policy.toml").replace("127.0.0.1/32", "192.0.2.1"));
    assert!(exchange_echo(&stream, NEGATIVE_TIMEOUT).is_err(), "an open flow outlived its denial");
    assert!(cluster.open_connection().is_err());

    drop(gateways);
    for name in names {
        fixture.write_file(&format!("{name}/state/policy.signed"), &old_disk);
    }
    let _gateways = names.map(|name| fixture.start_gateway(name));
    wait_until("the shop has caught up", || {
        assert!(cluster.open_connection().is_err(), "a gateway acted on version 1");
        std::fs::read(fixture.get_path("shop-1/state/policy.signed")).unwrap() != old_disk
    });
    assert!(cluster.open_connection().is_err());
    fixture.run_command("policy rollback 1");
    cluster.wait_for_connection();
}

#[test]
fn shop_starts_without_the_store_once_every_hub_has_answered() {
    let hubs: String = (0..3).map(|_| format!(" --hub {}", allocate_address())).collect();
    let cluster = Cluster::new(&hubs);
    let fixture = &cluster.fixture;
    let names = ["hub-1", "hub-2", "hub-3", "hub-4", "connector-1", "shop-1"];
    let [_hub_1, _hub_2, _hub_3, last_hub, _connector, shop] =
        names.map(|name| fixture.start_gateway(name));
    fixture.run_command("policy push policy.toml");
    fixture.run_command("policy status --wait 60s");
    fs::rename(fixture.get_path("store"), fixture.get_path("moved")).unwrap();
    drop(shop);
    fs::remove_dir_all(fixture.get_path("shop-1/state")).unwrap();

    // A hub that does not answer may be the only one with a newer version.
    last_hub.send_signal("STOP");
    let _shop = fixture.start_gateway("shop-1");
    wait_until("the shop names the missing hub", || {
        fixture.read_file("processes.log").contains("these hubs answer")
    });
    let status_command = "status --config shop-1/config.toml --json";
    assert!(fixture.run_command(status_command).contains("\"policy_version\":null"));
    last_hub.send_signal("CONT");
    cluster.wait_for_connection();
    assert!(fixture.run_command(status_command).contains("\"policy_version\":2"));
}
