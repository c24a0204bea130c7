//! The deployment that `nestgate init` writes, with default settings, on a realistic network. Its
//! twin has the same hosts and addresses, with plain routers in place of the gateways.
//!
//! ```text
//! lans[i] - shops[i] =fiber, lte= internet - connectors[0] - router - servers[0]
//!                                  |  |  \-- connectors[1] --/    \-- servers[1]
//!                            hubs[0]  hubs[1]
//! ```
//!
//! Gateway names count from 1, so `shops[0]` runs `shop-1`. Hubs and connectors have two workers.
//! `hub-1` has an IPv4 address and `hub-2` an IPv6 address.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;

use nestgate_node::{Status, compute_rank, select_worker};
use nestgate_runtime::admin::{Snapshot, fetch_snapshot};
use nestgate_runtime::config::GatewayConfig;
use nestgate_wire::PathState;
use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::cluster::*;
use crate::pauses::start_pause_monitors;
use crate::probes::{DELIVERY_TIMEOUT, transfer_datagram};

pub(crate) const HUB_NAMES: [&str; 2] = ["hub-1", "hub-2"];
pub(crate) const CONNECTOR_NAMES: [&str; 2] = ["connector-1", "connector-2"];
pub(crate) const SHOP_NAMES: [&str; 3] = ["shop-1", "shop-2", "shop-3"];
/// The index of the connector to which each shop hashes. Shops 2 and 3 have different workers.
pub(crate) const PREFERRED_CONNECTORS: [usize; 3] = [0, 1, 1];
/// The IPv4 and IPv6 address of the device in each of `lans`. The shop gateway is host 1.
pub(crate) const DEVICES: [[&str; 2]; 3] = [
    ["10.128.0.2", "fd80:0:0:0::2"],
    ["10.128.1.2", "fd80:0:0:1::2"],
    ["10.128.2.2", "fd80:0:0:2::2"],
];
/// The IPv4 and IPv6 address of each of `servers`. The router is host 1.
pub(crate) const SERVERS: [[&str; 2]; 2] =
    [["10.0.1.2", "fd00:0:0:1::2"], ["10.0.2.2", "fd00:0:0:2::2"]];
pub(crate) const SERVICE_PREFIXES: [&str; 2] = ["10.0.0.0/16", "fd00::/48"];
pub(crate) const SHOP_RANGES: [&str; 2] = ["10.128.0.0/9", "fd80::/48"];
const WORKER_COUNT: u16 = 2;
/// The MTU of the gateways' TUN devices, which the twin's wide-area routes have too.
pub(crate) const TUNNEL_MTU: u16 = 1400;
/// A part of the nftables rules that exists only while a policy is in force.
pub(crate) const POLICY_RULE: &str = "udp dport @replies_ip ";

/// The router's route to [`SHOP_RANGES`].
#[derive(Clone, Copy, Debug)]
pub(crate) enum PoolRoute {
    /// Through the connector with this index.
    Static(usize),
    /// Through both connectors, by a hash of addresses and ports.
    Ecmp,
}

pub(crate) struct Network {
    /// The interface is `eth0`.
    pub(crate) lans: [Namespace; 3],
    /// The interfaces are `lan`, `fiber` and `lte`.
    pub(crate) shops: [Namespace; 3],
    /// The interfaces are `fiber-N`, `lte-N`, `hub-N` and `connector-N`.
    pub(crate) internet: Namespace,
    /// The interface is `wan`.
    pub(crate) hubs: [Namespace; 2],
    /// The interfaces are `wan` and `inside`.
    pub(crate) connectors: [Namespace; 2],
    /// The interfaces are `connector-N` (172.16.N.1) and `server-N`.
    pub(crate) router: Namespace,
    /// The interface is `eth0`.
    pub(crate) servers: [Namespace; 2],
    /// Dropping the network kills them.
    pub(crate) processes: Processes,
    /// The `nestgate` that starts gateways and runs commands.
    pub(crate) program: PathBuf,
    directory: TempDir,
}

impl Network {
    /// Starts all gateways, and waits until every shop has both hubs and its preferred connector.
    pub(crate) fn start(route: PoolRoute) -> Self {
        let mut network = Self::create(route);
        network.start_all_gateways();
        network
    }

    /// Builds the namespaces and writes the files, but starts no gateway.
    pub(crate) fn create(route: PoolRoute) -> Self {
        Self::create_with(route, NESTGATE.into())
    }

    /// Like `create`, with another build of `nestgate`.
    pub(crate) fn create_with(route: PoolRoute, program: PathBuf) -> Self {
        let mut network = Self::create_hosts(route);
        network.program = program;
        network.write_deployment();
        network
    }

    /// Builds the twin, in which shops and connectors route in clear over `fiber`.
    pub(crate) fn create_plain(route: PoolRoute) -> Self {
        let network = Self::create_hosts(route);
        for family in 0..2 {
            let (services, shops) = (SERVICE_PREFIXES[family], SHOP_RANGES[family]);
            let add_route = |namespace: &Namespace, prefix: &str, link: Subnet, host| {
                let next_hop = link.get_address(family, host);
                namespace.run_script(&format!(
                    "ip route add {prefix} via {next_hop} mtu lock {TUNNEL_MTU}"
                ));
            };
            add_route(&network.internet, services, Subnet::for_backbone(0), 2);
            for (index, connector) in network.connectors.iter().enumerate() {
                add_route(connector, shops, Subnet::for_backbone(index), 1);
            }
            for (index, shop) in network.shops.iter().enumerate() {
                let lan = Subnet::for_lan(index).get_prefix(family);
                add_route(&network.internet, &lan, Subnet::for_uplink(index, 0), 2);
                add_route(shop, services, Subnet::for_uplink(index, 0), 1);
            }
        }
        network
    }

    fn create_hosts(route: PoolRoute) -> Self {
        start_pause_monitors();
        let create_namespace = |_| Namespace::create();
        let network = Self {
            lans: std::array::from_fn(create_namespace),
            shops: std::array::from_fn(create_namespace),
            internet: Namespace::create(),
            hubs: std::array::from_fn(create_namespace),
            connectors: std::array::from_fn(create_namespace),
            router: Namespace::create(),
            servers: std::array::from_fn(create_namespace),
            processes: Processes::default(),
            program: NESTGATE.into(),
            directory: TempDir::new_in("/dev/shm").unwrap(),
        };
        let Self { internet, router, .. } = &network;
        let default = ["0.0.0.0/0", "::/0"];
        for (index, shop) in network.shops.iter().enumerate() {
            Subnet::for_lan(index).add_link(
                (shop, "lan"),
                (&network.lans[index], "eth0"),
                default,
                1,
            );
            for (uplink, name) in ["fiber", "lte"].into_iter().enumerate() {
                let far_end = (internet, &*format!("{name}-{}", index + 1));
                Subnet::for_uplink(index, uplink).add_link(
                    far_end,
                    (shop, name),
                    default,
                    uplink + 1,
                );
            }
        }
        for index in 0..2 {
            let (hub, connector) = (&network.hubs[index], &network.connectors[index]);
            let (name, server_name) = (CONNECTOR_NAMES[index], format!("server-{}", index + 1));
            Subnet::for_hub(index).add_link((internet, HUB_NAMES[index]), (hub, "wan"), default, 1);
            Subnet::for_backbone(index).add_link((internet, name), (connector, "wan"), default, 1);
            Subnet::for_inside(index).add_link(
                (router, name),
                (connector, "inside"),
                SERVICE_PREFIXES,
                1,
            );
            let server = (&network.servers[index], "eth0");
            Subnet::for_server(index).add_link((router, &server_name), server, default, 1);
        }
        network.set_pool_route(route);
        network
    }

    pub(crate) fn set_pool_route(&self, route: PoolRoute) {
        let connectors = match route {
            PoolRoute::Static(index) => index..index + 1,
            PoolRoute::Ecmp => 0..2,
        };
        // Policy 1 would use the sending socket's hash, which a packet keeps across veth.
        self.router.run_script(
            "cd /proc/sys/net; echo 3 | tee ipv?/fib_multipath_hash_policy
            echo 0x37 | tee ipv?/fib_multipath_hash_fields",
        );
        for (family, range) in SHOP_RANGES.into_iter().enumerate() {
            let format_hop = |index| {
                format!(" nexthop via {}", Subnet::for_inside(index).get_address(family, 2))
            };
            let next_hops: String = connectors.clone().map(format_hop).collect();
            self.router.run_script(&format!("ip route replace {range}{next_hops}"));
        }
    }

    /// Does what an operator does: `init`, then more workers, and an IPv6 prefix for each shop.
    fn write_deployment(&self) {
        let [hub_1, hub_2] = [0, 1].map(|index| Subnet::for_hub(index).get_address(index, 2));
        let [services_v4, services_v6] = SERVICE_PREFIXES;
        // Keys are random, and they decide the hashes.
        loop {
            self.run_nestgate(&format!(
                "init . --hub {hub_1}:7000 --hub [{hub_2}]:7000 --connectors 2 --shops 3 --lan lan \
                --service {services_v4} --service {services_v6} --uplink fiber=fiber --uplink lte=lte"
            ));
            if self.has_expected_hashes() {
                break;
            }
            fs::remove_dir_all(self.get_directory()).unwrap();
            fs::create_dir(self.get_directory()).unwrap();
        }
        let workers = format!("workers = {WORKER_COUNT}");
        for name in HUB_NAMES {
            self.replace_text(&format!("{name}/config.toml"), "workers = 1", &workers);
        }
        for name in CONNECTOR_NAMES {
            self.replace_text(
                &format!("{name}/config.toml"),
                "schema = ",
                &format!("{workers}\nschema = "),
            );
        }
        self.replace_text("policy.toml", "workers = 1", &workers);
        self.run_nestgate("policy push policy.toml");
        for lan in (0..SHOP_NAMES.len()).map(Subnet::for_lan) {
            let [ipv4, ipv6] = [0, 1].map(|family| lan.get_prefix(family));
            self.replace_text("shops.csv", &ipv4, &format!("{ipv4} {ipv6}"));
        }
        self.run_nestgate("shops import shops.csv");
    }

    fn has_expected_hashes(&self) -> bool {
        let read_id = |name| {
            let config = GatewayConfig::load(&self.get_config_path(name)).unwrap();
            config.read_key().unwrap().derive_public_key().derive_id()
        };
        let (shops, connectors) = (SHOP_NAMES.map(read_id), CONNECTOR_NAMES.map(read_id));
        let find_connector =
            |shop| (0..2).min_by_key(|&index| compute_rank(shop, connectors[index]));
        shops.map(find_connector) == PREFERRED_CONNECTORS.map(Some)
            && select_worker(shops[1], WORKER_COUNT) != select_worker(shops[2], WORKER_COUNT)
    }

    /// Runs a command that must succeed in the deployment's directory, and returns its output.
    pub(crate) fn run_nestgate(&self, arguments: &str) -> String {
        let mut command = Command::new(&self.program);
        command.args(arguments.split_whitespace()).current_dir(self.get_directory());
        let output = self.router.enter(|| command.output()).unwrap();
        assert!(output.status.success(), "nestgate {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Replaces every `pattern` in a file of the deployment, such as `shop-1/config.toml`.
    #[track_caller]
    pub(crate) fn replace_text(&self, file: &str, pattern: &str, replacement: &str) {
        let path = self.get_directory().join(file);
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(pattern), "{file} does not contain {pattern:?}");
        fs::write(path, text.replace(pattern, replacement)).unwrap();
    }

    pub(crate) fn start_all_gateways(&mut self) {
        HUB_NAMES.into_iter().chain(CONNECTOR_NAMES).for_each(|name| self.start_gateway(name));
        CONNECTOR_NAMES.into_iter().for_each(|name| self.wait_until_ready(name));
        SHOP_NAMES.into_iter().for_each(|name| self.start_gateway(name));
        SHOP_NAMES.into_iter().for_each(|name| self.wait_until_ready(name));
        // A shop installs its rules in several steps, and acknowledges the policy after the last.
        for name in SHOP_NAMES {
            wait_until("the policy is acknowledged", || self.has_acknowledged(name));
        }
    }

    /// Starts a gateway, and waits until its admin socket answers.
    pub(crate) fn start_gateway(&mut self, name: &'static str) {
        self.start_gateway_with(name, |_| {});
    }

    /// Like `start_gateway`, after `configure` has changed the command.
    pub(crate) fn start_gateway_with(
        &mut self,
        name: &'static str,
        configure: impl FnOnce(&mut Command),
    ) {
        let log = File::options().create(true).append(true).open(self.get_log_path(name)).unwrap();
        let mut command = Command::new(&self.program);
        command.args([name.split('-').next().unwrap(), "--config"]);
        configure(command.arg(self.get_config_path(name)).stderr(log));
        let process = self.get_namespace(name).enter(|| command.spawn()).unwrap();
        self.processes.insert(name, process);
        wait_until("the gateway starts", || self.fetch_snapshot(name).is_ok());
    }

    /// Asks from the gateway's namespace, where an abstract admin socket is reachable too.
    pub(crate) fn fetch_snapshot(&self, name: &str) -> anyhow::Result<Snapshot> {
        self.get_namespace(name).enter(|| fetch_snapshot(&self.get_admin_socket(name)))
    }

    pub(crate) fn kill_gateway(&mut self, name: &str) {
        self.send_signal(name, Signal::SIGKILL);
        self.wait_for_exit(name);
    }

    /// Waits until a shop or a connector has a policy, the running hubs and its rules, and a
    /// shop also a session with its preferred connector.
    pub(crate) fn wait_until_ready(&self, name: &str) {
        let shop = SHOP_NAMES.iter().position(|shop| *shop == name);
        let connector = shop.map(|index| CONNECTOR_NAMES[PREFERRED_CONNECTORS[index]]);
        let is_running = |hub: &&str| self.fetch_snapshot(hub).is_ok();
        let hub_count = HUB_NAMES.into_iter().filter(is_running).count();
        wait_until(&format!("{name} is connected"), || {
            self.fetch_statuses(name).iter().all(|status| {
                let tunnels = status.tunnels.iter();
                let working =
                    tunnels.filter(|it| it.paths.iter().any(|path| path.state == PathState::Up));
                let has_session =
                    |peer| status.sessions.iter().any(|it| it.peer == peer && it.connected);
                status.policy_version.is_some()
                    && working.count() >= hub_count
                    && connector.is_none_or(has_session)
            })
        });
        wait_until(&format!("{name} has the policy's rules"), || {
            let rules = self.get_namespace(name).list_rules("ruleset");
            rules.contains(POLICY_RULE) && (shop.is_some() || rules.contains("fd80:"))
        });
    }

    pub(crate) fn get_namespace(&self, name: &str) -> &Namespace {
        let (role, number) = name.split_once('-').unwrap();
        let namespaces = match role {
            "hub" => &self.hubs[..],
            "connector" => &self.connectors,
            _ => &self.shops,
        };
        &namespaces[number.parse::<usize>().unwrap() - 1]
    }

    /// Returns the name of the hub that carries a shop's traffic.
    pub(crate) fn find_active_hub(&self, shop_name: &str) -> &'static str {
        let status = self.fetch_statuses(shop_name).remove(0);
        let is_active = |name: &&str| status.tunnels.iter().any(|it| it.active && it.peer == *name);
        HUB_NAMES.into_iter().find(is_active).unwrap()
    }

    /// Returns the standard error of all runs of a gateway.
    pub(crate) fn read_log(&self, name: &str) -> String {
        fs::read_to_string(self.get_log_path(name)).unwrap_or_default()
    }

    fn get_log_path(&self, name: &str) -> PathBuf {
        self.get_directory().join(format!("{name}.log"))
    }

    /// Returns both ends of a new connection from a shop's device to the first server.
    pub(crate) fn open_stream(&self, shop: usize, family: usize) -> (TcpStream, TcpStream) {
        let listener = self.servers[0].listen_tcp(SERVERS[0][family]);
        (self.lans[shop].connect_tcp(listener.local_addr().unwrap()), accept_stream(&listener))
    }

    /// Asserts that a stream and a routed datagram pass in both directions and both families.
    pub(crate) fn assert_traffic_passes(&self, shop: usize) {
        for family in 0..2 {
            let (client, server) = self.open_stream(shop, family);
            exchange_bytes(&client, &server, 100_000);
            let device = self.lans[shop].bind_udp(DEVICES[shop][family], 0);
            let server = self.servers[0].bind_udp(SERVERS[0][family], 0);
            transfer_datagram(&device, &server, 5, DELIVERY_TIMEOUT).unwrap();
            transfer_datagram(&server, &device, 5, DELIVERY_TIMEOUT).unwrap();
        }
    }
}

impl GatewayProcesses for Network {
    fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    fn fetch_statuses(&self, name: &str) -> Vec<Status> {
        self.fetch_snapshot(name).unwrap().workers
    }

    fn get_process(&self, name: &str) -> &Child {
        &self.processes[name]
    }

    fn get_process_mut(&mut self, name: &str) -> &mut Child {
        self.processes.get_mut(name).unwrap()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        kill_processes(&mut self.processes);
        for name in self.processes.keys().filter(|_| thread::panicking()) {
            let log = self.read_log(name);
            let lines: Vec<_> = log.lines().filter(|line| !line.contains("call ended")).collect();
            eprintln!(
                "--- the end of the log of {name}\n{}",
                lines[lines.len().saturating_sub(40)..].join("\n")
            );
        }
    }
}

/// The IPv4 /24 and the IPv6 /64 of a link, as text that a host number completes.
struct Subnet([String; 2]);

impl Subnet {
    fn new(ipv4_prefix: &str, ipv6_prefix: &str, number: usize) -> Self {
        Self([format!("{ipv4_prefix}.{number}."), format!("{ipv6_prefix}:{number}::")])
    }

    fn for_lan(shop: usize) -> Self {
        Self::new("10.128", "fd80:0:0", shop)
    }

    fn for_uplink(shop: usize, uplink: usize) -> Self {
        Self::new("100.64", "2001:db8:64", 10 * (shop + 1) + uplink)
    }

    fn for_hub(hub: usize) -> Self {
        Self::new("198.18", "2001:db8:18", hub + 1)
    }

    fn for_backbone(connector: usize) -> Self {
        Self::new("198.19", "2001:db8:19", connector + 1)
    }

    fn for_inside(connector: usize) -> Self {
        Self::new("172.16", "fd16:0:0", connector + 1)
    }

    fn for_server(server: usize) -> Self {
        Self::new("10.0", "fd00:0:0", server + 1)
    }

    fn get_address(&self, family: usize, host: u8) -> String {
        format!("{}{host}", self.0[family])
    }

    fn get_prefix(&self, family: usize) -> String {
        format!("{}0/{}", self.0[family], [24, 64][family])
    }

    /// Links an interface of `router`, host 1, with one of `host`, host 2, which gets `routes`.
    fn add_link(
        &self,
        router: (&Namespace, &str),
        host: (&Namespace, &str),
        routes: [&str; 2],
        metric: usize,
    ) {
        let ((router, router_interface), (host, host_interface)) = (router, host);
        let ([ipv4, ipv6], [ipv4_route, ipv6_route]) = (&self.0, routes);
        router.add_veth_pair(router_interface, host, host_interface);
        let format_setup = |name, number| {
            format!(
                "ip address add {ipv4}{number}/24 dev {name}
                ip address add {ipv6}{number}/64 dev {name} nodad; ip link set {name} up"
            )
        };
        router.run_script(&format_setup(router_interface, 1));
        host.run_script(&format!(
            "{}; ip route add {ipv4_route} via {ipv4}1 metric {metric}
            ip route add {ipv6_route} via {ipv6}1 metric {metric}",
            format_setup(host_interface, 2)
        ));
        // A query applies the change of carrier at once. The kernel otherwise defers it for 1 s.
        router.run_script(&format!("ip link show {router_interface}"));
        host.run_script(&format!("ip link show {host_interface}"));
    }
}

#[test]
fn initialized_deployment_and_its_twin_carry_traffic() {
    let twin = Network::create_plain(PoolRoute::Ecmp);
    (0..SHOP_NAMES.len()).for_each(|shop| twin.assert_traffic_passes(shop));
    let mut network = Network::start(PoolRoute::Static(0));
    network.assert_traffic_passes(0);
    network.kill_gateway(network.find_active_hub("shop-1"));
    network.assert_traffic_passes(0);
}
