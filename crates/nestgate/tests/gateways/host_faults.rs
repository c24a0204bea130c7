//! Faults of a gateway's host: its logs, disks and signals. None may stop traffic in silence.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};

use nestgate_runtime::event_log::LogEvent;
use nestgate_wire::{PathState, PolicyVersion, Role};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::cluster::*;
use crate::network::*;

/// The capacity of a pipe in bytes.
const PIPE_CAPACITY: usize = 65_536;
/// With `hub-2` stopped, all traffic of the first shop passes these gateways.
const PATH_GATEWAYS: [&str; 3] = ["hub-1", "connector-1", "shop-1"];

#[test]
fn full_closed_or_blocked_standard_error_stops_no_gateway() {
    let mut network = Network::create(PoolRoute::Static(0));
    for fault in ["full", "closed", "blocked"] {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(&[b'\n'; PIPE_CAPACITY]).unwrap();
        let _reader = (fault == "blocked").then_some(reader);
        for name in PATH_GATEWAYS {
            let output: Stdio = match fault {
                "full" => File::create("/dev/full").unwrap().into(),
                _ => writer.try_clone().unwrap().into(),
            };
            network
                .start_gateway_with(name, |it| _ = it.stderr(output).env("NESTGATE_LOG", "debug"));
        }
        network.wait_for_path();
        for name in PATH_GATEWAYS.into_iter().rev() {
            assert!(
                fault == "blocked"
                    || network.fetch_snapshot(name).unwrap().dropped_log_line_count > 0
            );
            network.send_signal(name, Signal::SIGINT);
            assert!(network.wait_for_exit(name).success(), "{name} with a {fault} log");
        }
    }
}

#[test]
fn dropped_lines_are_reported_when_standard_error_resumes() {
    let mut network = Network::create(PoolRoute::Static(0));
    let (reader, mut writer) = io::pipe().unwrap();
    writer.write_all(&[b'\n'; PIPE_CAPACITY]).unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    network.start_gateway_with("hub-1", |command| _ = command.stderr(writer));
    wait_until("a line is dropped", || {
        network.fetch_snapshot("hub-1").unwrap().dropped_log_line_count > 0
    });
    let mut lines = BufReader::new(reader).lines();
    lines.nth(PIPE_CAPACITY - 1);
    network.send_signal("hub-1", Signal::SIGINT);
    assert!(lines.any(|line| line.unwrap().contains("dropped log lines")));
}

#[test]
fn failing_flow_log_stops_no_gateway_and_sighup_reopens_it() {
    let mut network = Network::create(PoolRoute::Static(0));
    let paths = PATH_GATEWAYS.map(|name| network.get_directory().join(name).join("flows.jsonl"));
    // The first cannot be opened, the second blocks in `open`, and the third refuses each write.
    symlink("/absent/flows.jsonl", &paths[0]).unwrap();
    network.router.run_script(&format!("mkfifo {}", paths[1].display()));
    symlink("/dev/full", &paths[2]).unwrap();
    for name in PATH_GATEWAYS {
        network.replace_text(
            &format!("{name}/config.toml"),
            "[gateway]",
            "[gateway]\nflow_log = 'flows.jsonl'",
        );
        network.start_gateway(name);
    }
    network.wait_for_path();
    network.assert_problem_is_reported("hub-1", "flows.jsonl cannot be written: No such file");
    network.assert_problem_is_reported("shop-1", "flows.jsonl cannot be written: No space left");

    fs::remove_file(&paths[2]).unwrap();
    PATH_GATEWAYS.into_iter().for_each(|name| network.send_signal(name, Signal::SIGHUP));
    network.assert_traffic_passes(0);
    network.wait_until_healthy("shop-1");
    assert!(
        network.read_events("shop-1").iter().any(|event| matches!(event, LogEvent::Flow { .. }))
    );
    network.send_signal("connector-1", Signal::SIGINT);
    assert!(network.wait_for_exit("connector-1").success());
}

#[test]
fn full_state_disk_delays_only_the_acknowledgement() {
    check_failed_state_disk(
        "cat /dev/zero > /mnt/filler || true",
        "rm /mnt/filler",
        "No space left",
    );
}

#[test]
fn read_only_state_disk_delays_only_the_acknowledgement() {
    check_failed_state_disk(
        "mount -o remount,ro /mnt",
        "mount -o remount,rw /mnt",
        "read-only filesystem",
    );
}

/// The gateways crash, miss a version, and restart while their disk has the fault.
fn check_failed_state_disk(fault_script: &str, repair_script: &str, expected_cause: &str) {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    let mut network = Network::create(PoolRoute::Static(0));
    network.router.run_script("mount --make-rprivate /; mount -t tmpfs -o size=1m tmpfs /mnt");
    for name in PATH_GATEWAYS {
        network.replace_text(
            &format!("{name}/config.toml"),
            "\"state\"",
            &format!("'/mnt/{name}'"),
        );
        network.start_gateway(name);
    }
    network.wait_for_path();
    PATH_GATEWAYS.into_iter().for_each(|name| network.kill_gateway(name));
    network.run_nestgate("policy push policy.toml --version 7");
    network.router.run_script(fault_script);
    PATH_GATEWAYS.into_iter().for_each(|name| network.start_gateway(name));
    network.wait_for_path();

    let count_acknowledgements = || {
        let status: Value =
            serde_json::from_str(&network.run_nestgate("policy status --json")).unwrap();
        status["gateways"].as_array().unwrap().iter().filter(|it| it["acknowledged"] == 7).count()
    };
    for name in PATH_GATEWAYS {
        assert_eq!(network.fetch_statuses(name)[0].policy_version, Some(PolicyVersion(7)));
        network.assert_problem_is_reported(name, "version 7 is in force but unacknowledged");
        assert!(network.run_doctor(name).1.contains(&format!("cannot write to /mnt/{name}")));
        assert!(network.read_log(name).contains(expected_cause));
    }
    assert_eq!(count_acknowledgements(), 0);
    network.router.run_script(repair_script);
    wait_until("all acknowledge the version", || count_acknowledgements() == PATH_GATEWAYS.len());
    network.wait_until_healthy("shop-1");
}

#[test]
fn shop_without_a_hub_says_so() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.start_gateway("shop-1");
    network.assert_problem_is_reported("shop-1", "no hub answers on any uplink");
    assert_eq!(network.run_doctor("shop-1").0, 1);
    ["connector-1", "hub-1"].into_iter().for_each(|name| network.start_gateway(name));
    network.wait_until_healthy("shop-1");
    assert_eq!(network.run_doctor("shop-1").0, 0);
}

#[test]
fn firewall_that_drops_application_traffic_is_reported() {
    let network = Network::start(PoolRoute::Static(0));
    let edges = &PATH_GATEWAYS[1..];
    let rules = [
        ("input", "meta mark 0x6e670002 accept"),
        ("forward", "iifname \"nestgate*\" accept"),
        ("forward", "oifname \"nestgate*\" accept"),
    ];
    for name in edges {
        network.get_namespace(name).run_script(
            "nft 'table inet host { chain forward { type filter hook forward priority 0; policy drop; }
                chain input { type filter hook input priority 0; policy drop
                    iif lo accept; ct state established,related accept; meta l4proto icmpv6 accept; }; }'",
        );
        assert!(network.run_doctor(name).1.contains("`inet host input` has `policy drop`"));
    }
    // Each gateway gets a proxied and a routed datagram from its own side.
    for port in [10_000, 53] {
        network.lans[0].bind_udp(DEVICES[0][0], 0).send_to(b"", (SERVERS[0][0], port)).unwrap();
        network.servers[0].bind_udp(SERVERS[0][0], 0).send_to(b"", (DEVICES[0][0], port)).unwrap();
    }
    for name in edges {
        rules.iter().for_each(|(_, rule)| network.assert_problem_is_reported(name, rule));
        assert_eq!(network.run_doctor(name).0, 1);
        for (chain, rule) in rules {
            network
                .get_namespace(name)
                .run_script(&format!("nft 'add rule inet host {chain} {rule}'"));
        }
    }
    (0..SHOP_NAMES.len()).for_each(|shop| network.assert_traffic_passes(shop));
    for name in edges {
        network.wait_until_healthy(name);
        assert!(network.run_doctor(name).1.contains("ok       firewall"));
    }
}

#[test]
fn hub_notifies_the_service_manager_when_it_serves() {
    let mut network = Network::start(PoolRoute::Static(0));
    let [socket_path, store_link] =
        ["notify", "link"].map(|name| network.get_directory().join(name));
    let manager = UnixDatagram::bind(&socket_path).unwrap();
    let receive_message = || {
        let mut message = [0; 64];
        let length = manager.recv(&mut message).unwrap();
        String::from_utf8_lossy(&message[..length]).into_owned()
    };
    network.kill_gateway("hub-1");
    fs::create_dir(network.get_directory().join("empty")).unwrap();
    symlink("empty", &store_link).unwrap();
    network.replace_text("hub-1/config.toml", "../store", "../link");
    network.start_gateway_with("hub-1", |command| _ = command.env("NOTIFY_SOCKET", socket_path));
    manager.set_read_timeout(Some(TIMEOUT)).unwrap();
    // Without a policy the hub is not ready, and systemd must not restart it.
    let extension = "EXTEND_TIMEOUT_USEC=90000000";
    assert_eq!(receive_message(), extension);

    network.router.run_script(&format!("ln -sfn store {}", store_link.display()));
    let message = std::iter::repeat_with(receive_message).take(6).find(|it| it != extension);
    assert_eq!(message.as_deref(), Some("READY=1"));
    for status in network.fetch_statuses("hub-1") {
        let mut connectors = status.tunnels.iter().filter(|it| it.peer_role == Role::Connector);
        assert!(connectors.any(|tunnel| tunnel.paths[0].state == PathState::Up), "{status:?}");
    }
}

#[test]
fn doctor_advises_accept_ra_before_ipv6_forwarding() {
    let network = Network::create(PoolRoute::Static(0));
    network.shops[0].run_script(
        "echo 0 > /proc/sys/net/ipv6/conf/all/forwarding; echo 1 > /proc/sys/net/ipv6/conf/lte/accept_ra
        ip route add default via fe80::1 dev lte proto ra",
    );
    let (_, output) = network.run_doctor("shop-1");
    assert!(
        output.contains("forwarding=1`, after `sysctl -w net.ipv6.conf.INTERFACE.accept_ra=2"),
        "{output}"
    );
    assert!(output.contains("net.ipv6.conf.lte.accept_ra=2"), "{output}");
}

impl Network {
    fn wait_for_path(&self) {
        PATH_GATEWAYS[1..].iter().for_each(|name| self.wait_until_ready(name));
        self.assert_traffic_passes(0);
    }

    fn wait_until_healthy(&self, name: &str) {
        wait_until("the problem ends", || self.fetch_snapshot(name).unwrap().problems.is_empty());
    }

    /// Returns the exit status and the output.
    pub(crate) fn run_doctor(&self, name: &str) -> (i32, String) {
        self.run_on_host(name, "doctor")
    }

    fn run_on_host(&self, name: &str, subcommand: &str) -> (i32, String) {
        let mut command = Command::new(NESTGATE);
        command.args([subcommand, "--config"]).arg(self.get_config_path(name));
        let output = self.get_namespace(name).enter(|| command.output()).unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    }

    /// Waits until the log has `text`, and asserts that `status` and `doctor` have it too.
    #[track_caller]
    pub(crate) fn assert_problem_is_reported(&self, name: &str, text: &str) {
        wait_until(&format!("{name} logs {text:?}"), || self.read_log(name).contains(text));
        for subcommand in ["status", "doctor"] {
            let (_, output) = self.run_on_host(name, subcommand);
            assert!(output.contains(text), "{subcommand} of {name}: {output}");
        }
    }
}
