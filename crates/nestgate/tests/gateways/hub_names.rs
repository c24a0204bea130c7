//! Hubs that are named by DNS, against a real DNS server.

use std::fs;
use std::process::Command;

use nix::sys::signal::Signal;

use crate::cluster::*;

/// A command in a mount namespace of its own, whose `resolv.conf` names the test's DNS server.
fn build_command(cluster: &Cluster, arguments: &str) -> Command {
    let script = format!("mount --bind resolv.conf /etc/resolv.conf; exec {NESTGATE} {arguments}");
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", &script]).current_dir(cluster.directory.path());
    command
}

fn start_process(cluster: &mut Cluster, name: &'static str, arguments: &str) {
    let mut command = build_command(cluster, arguments);
    let process = cluster.get_namespace(name).enter(|| command.spawn()).unwrap();
    cluster.processes.insert(name, process);
}

fn wait_for_output(
    cluster: &Cluster,
    namespace: &Namespace,
    arguments: &str,
    expected: &str,
) -> String {
    let mut text = String::new();
    wait_until(arguments, || {
        let mut command = build_command(cluster, arguments);
        text = String::from_utf8(namespace.enter(|| command.output()).unwrap().stdout).unwrap();
        text.contains(expected)
    });
    text
}

fn wait_for_ping(cluster: &Cluster) {
    wait_until("a ping passes", || {
        cluster.lan.run_program("ping", &["-c1", "-W0.3", SERVER[0]]).status.success()
    });
}

/// Starts a DNS server that resolves `hub.test` to `hub_ip`.
fn create_cluster(hub_ip: &str) -> Cluster {
    let mut cluster = Cluster::create(|_| {});
    let directory = cluster.directory.path().to_owned();
    fs::write(directory.join("resolv.conf"), "nameserver 10.5.0.1\n").unwrap();
    fs::write(directory.join("hosts"), format!("{hub_ip} hub.test\n")).unwrap();
    cluster.hub.run_script(&format!("ip address add {hub_ip} dev lo"));
    let mut dnsmasq = Command::new("dnsmasq");
    dnsmasq.args([
        "--no-daemon",
        "--conf-file=/dev/null",
        "--no-resolv",
        "--no-hosts",
        "--local=/test/",
    ]);
    dnsmasq.arg(format!("--addn-hosts={}/hosts", directory.display()));
    cluster.processes.insert("dnsmasq", cluster.hub.enter(|| dnsmasq.spawn()).unwrap());
    cluster
}

#[test]
fn status_and_token_of_a_named_hub_stay_off_public_addresses() {
    let mut cluster = create_cluster("203.0.113.1");
    wait_for_output(&cluster, &cluster.hub, "init named --hub hub.test:7000", "Wrote");
    start_process(&mut cluster, "hub", "hub --config named/hub-1/config.toml");
    let format_command = |ip| format!("status --remote {ip}:9464 --token-file named/metrics.token");
    wait_for_output(&cluster, &cluster.hub, &format_command("10.4.0.1"), "hub-1");
    for (arguments, expected_error) in [
        (format_command("203.0.113.1"), "cannot read the status"),
        ("status --fleet named/operator.toml".to_owned(), "the name has no private address"),
    ] {
        let mut command = build_command(&cluster, &arguments);
        let output = cluster.hub.enter(|| command.output()).unwrap();
        let text = [output.stdout, output.stderr].concat();
        let text = String::from_utf8_lossy(&text);
        assert!(!output.status.success() && text.contains(expected_error), "{arguments}: {text}");
    }
}

#[test]
fn named_hub_enrolls_a_shop_moves_to_another_address_and_is_found_without_dns() {
    let mut cluster = create_cluster("10.5.0.2");
    let directory = cluster.directory.path().to_owned();

    let options = "--hub hub.test:7000 --shops 1 --shop-range 10.1.0.0/24 --service 10.9.0.0/24";
    wait_for_output(&cluster, &cluster.hub, &format!("init named {options} --lan lan"), "Wrote");
    start_process(&mut cluster, "hub", "hub --config named/hub-1/config.toml");
    start_process(&mut cluster, "connector", "connector --config named/connector-1/config.toml");
    let token = wait_for_output(
        &cluster,
        &cluster.hub,
        "shops token shop-1 --config named/operator.toml",
        "ngtoken",
    );
    fs::write(directory.join("token"), token).unwrap();
    wait_for_output(
        &cluster,
        &cluster.shop,
        "enroll device --token-file token --lan lan",
        "enrolled",
    );
    start_process(&mut cluster, "shop", "shop --config device/config.toml");
    wait_for_ping(&cluster);
    wait_for_output(
        &cluster,
        &cluster.connector,
        "status --fleet named/operator.toml",
        "1 healthy",
    );

    fs::write(directory.join("hosts"), "10.5.0.3 hub.test\n").unwrap();
    cluster.send_signal("dnsmasq", Signal::SIGHUP);
    cluster.hub.run_script("ip address del 10.5.0.2/32 dev lo; ip address add 10.5.0.3 dev lo");
    wait_for_ping(&cluster);

    for name in ["dnsmasq", "shop"] {
        cluster.send_signal(name, Signal::SIGKILL);
        cluster.wait_for_exit(name);
    }
    start_process(&mut cluster, "shop", "shop --config device/config.toml");
    wait_for_ping(&cluster);
    wait_for_output(
        &cluster,
        &cluster.shop,
        "doctor --config device/config.toml",
        "cannot resolve hub.test:7000",
    );
}
