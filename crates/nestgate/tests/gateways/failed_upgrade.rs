//! `upgrade` succeeds only if the new process carries traffic, and otherwise the old program goes on.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use socket2::SockRef;
use tempfile::TempDir;

use crate::cluster::*;
use crate::network::*;
use crate::upgrade::run_upgrade;

/// A successor that sends the steps in `STEPS`, and then hangs with its copies of all sockets.
const HANGING_SUCCESSOR: &str = r#"#!/usr/bin/env python3
import os, socket, sys, time
stream = socket.socket(socket.AF_UNIX)
stream.connect(os.path.join(os.path.dirname(sys.argv[3]), "state/admin.sock"))
stream.sendall(b"handover\n")
for step in STEPS:
    time.sleep(0.3)
    stream.sendall(bytes([0, 0, 0, 0, 0xA0 + len(step)]) + step)
time.sleep(60)
"#;

#[test]
fn configuration_without_an_existing_interface_is_refused() {
    let network = Network::start(PoolRoute::Static(0));
    let (client, server) = network.open_stream(0, 0);
    let path = network.get_config_path("shop-1");
    let config = fs::read_to_string(&path).unwrap();
    for (pattern, cause) in [
        ("interface = \"", "no `interface` of an [[uplink]] exists"),
        ("interfaces = [\"", "none of the `interfaces` of [intercept] exists"),
    ] {
        fs::write(&path, config.replace(pattern, &format!("{pattern}absent-"))).unwrap();
        assert_upgrade_fails(&network, "the new process exited");
        wait_until("the cause is logged", || network.read_log("shop-1").contains(cause));
    }
    exchange_bytes(&client, &server, 100_000);
}

#[test]
fn upgrade_that_cuts_the_shop_off_is_undone_without_a_reset() {
    let (mut network, programs) = start_with_own_program();
    let (client, server) = network.open_stream(0, 0);
    let config = fs::read(network.get_config_path("shop-1")).unwrap();
    disconnect_uplinks(&network);
    // A package replaces the file of the running program.
    replace_program(&programs, &format!("#!/bin/sh\nexec {NESTGATE} \"$@\"\n"));
    assert_upgrade_fails(&network, "carries no traffic (no hub answers");
    exchange_bytes(&client, &server, 100_000);
    network.assert_traffic_passes(0);
    assert!(network.get_process_mut("shop-1").try_wait().unwrap().is_none());

    fs::write(network.get_config_path("shop-1"), config).unwrap();
    let output = run_upgrade(&network, "shop-1");
    let answer = String::from_utf8_lossy(&output.stdout);
    let successor = answer.split(' ').find_map(|word| word.parse().ok()).map(Pid::from_raw);
    let _successor = KillOnDrop(successor.unwrap_or_else(|| panic!("{output:?}")));
    assert!(network.wait_for_exit("shop-1").success());
    network.assert_traffic_passes(0);
}

#[test]
fn new_process_that_freezes_after_its_start_is_replaced_by_the_old_program() {
    let network = Network::start(PoolRoute::Static(0));
    disconnect_uplinks(&network);
    thread::scope(|scope| {
        scope.spawn(|| assert_upgrade_fails(&network, "the new process hangs"));
        let find_successor = || {
            let log = network.read_log("shop-1");
            let id = log.split_once("has taken over process_id=")?.1.split(' ').next()?;
            Some(Pid::from_raw(id.parse().ok()?))
        };
        wait_until("the new process takes over", || find_successor().is_some());
        kill(find_successor().unwrap(), Signal::SIGSTOP).unwrap();
    });
    network.assert_traffic_passes(0);
}

#[test]
fn new_process_that_hangs_around_its_import_is_killed_and_no_flow_is_reset() {
    let (network, programs) = start_with_own_program();
    for steps in ["[b'Ready', b'Imported']", "[b'Ready']"] {
        let (client, server) = network.open_stream(0, 0);
        replace_program(&programs, &HANGING_SUCCESSOR.replace("STEPS", steps));
        let started_at = Instant::now();
        assert_upgrade_fails(&network, "the new process exited");
        assert!(started_at.elapsed() < TIMEOUT / 2, "{:?}", started_at.elapsed());
        exchange_bytes(&client, &server, 100_000);
    }
}

/// The gateway cannot kill this successor, which is the test's own process.
#[test]
fn reset_reaches_the_client_while_a_hung_successor_holds_its_socket() {
    let network = Network::start(PoolRoute::Static(0));
    let (mut client, server) = network.open_stream(0, 0);
    let mut successor = UnixStream::connect(network.get_admin_socket("shop-1")).unwrap();
    successor.write_all(b"handover\n").unwrap();
    successor.read_exact(&mut [0; 4]).unwrap();
    successor.write_all(b"\0\0\0\0\xa5Ready").unwrap();
    wait_until("the handover times out", || network.read_log("shop-1").contains("Imported"));
    SockRef::from(&server).set_linger(Some(Duration::ZERO)).unwrap();
    drop(server);
    client.set_read_timeout(Some(TIMEOUT / 3)).unwrap();
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn connector_without_a_worker_setting_keeps_its_count_in_an_upgrade() {
    let mut network = Network::start(PoolRoute::Static(0));
    let (client, server) = network.open_stream(0, 0);
    network.replace_text("connector-1/config.toml", "workers = 2", "");
    // On one core the default is one worker.
    let cores = sched_getaffinity(Pid::this()).unwrap();
    let mut one_core = CpuSet::new();
    one_core.set((0..CpuSet::count()).find(|core| cores.is_set(*core).unwrap()).unwrap()).unwrap();
    let mut command = Command::new(NESTGATE);
    command.args(["connector", "--take-over", "--config"]).stderr(Stdio::null());
    command.arg(network.get_config_path("connector-1"));
    let successor = network.connectors[0].enter(|| {
        sched_setaffinity(Pid::from_raw(0), &one_core).unwrap();
        command.spawn().unwrap()
    });
    network.processes.insert("successor", successor);
    assert!(network.wait_for_exit("connector-1").success());
    assert_eq!(network.fetch_statuses("connector-1").len(), 2);
    exchange_bytes(&client, &server, 100_000);
}

struct KillOnDrop(Pid);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        _ = kill(self.0, Signal::SIGKILL);
    }
}

#[track_caller]
fn assert_upgrade_fails(network: &Network, expected_cause: &str) {
    let output = run_upgrade(network, "shop-1");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected_cause), "{output:?}");
}

/// Binds the first shop's uplinks to interfaces that exist, and reach no hub.
fn disconnect_uplinks(network: &Network) {
    network.shops[0].run_script("ip link add unused-fiber type veth peer name unused-lte");
    network.replace_text("shop-1/config.toml", "interface = \"", "interface = \"unused-");
}

/// The first shop runs the file `nestgate` in the returned directory.
fn start_with_own_program() -> (Network, TempDir) {
    let mut network = Network::start(PoolRoute::Static(0));
    let programs = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (program, config) = (programs.path().join("nestgate"), network.get_config_path("shop-1"));
    fs::hard_link(NESTGATE, &program).unwrap();
    network.stop_gateway("shop-1");
    network.start_gateway_with("shop-1", |command| {
        *command = Command::new(program);
        command.args(["shop", "--config"]).arg(config);
    });
    network.wait_until_ready("shop-1");
    (network, programs)
}

fn replace_program(programs: &TempDir, script: &str) {
    let path = programs.path().join("next");
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    fs::rename(path, programs.path().join("nestgate")).unwrap();
}
