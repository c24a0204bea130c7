//! The nftables table and the routing rules that divert traffic into a shop or a connector.
//!
//! A network namespace can have one intercepting gateway. Every installation replaces what an
//! earlier process left, and the table rejects tunnel traffic whenever no gateway takes it.

mod prefixes;
mod routing;
mod ruleset;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use nestgate_node::{Event, Reachability, ShopAddresses, compute_rank, select_worker};
use nestgate_policy::{Policy, Roster};
use nestgate_wire::{GatewayId, Role};
use nix::net::if_::if_nametoindex;
use tracing::{info, warn};

pub(crate) use self::prefixes::load_shop_addresses;
use self::prefixes::{ShopPrefixes, save_shop_addresses};
use self::routing::{
    DEFAULT_METRIC, LOOPBACK_INDEX, PROXY_TABLE, PUBLISHED_TABLE, Route, RoutingTables, TUN_TABLE,
};
use self::ruleset::{DELETE_TABLE, build_guard_table, build_table, build_update};
use crate::config::{ConfigFile, ConnectorConfig, GatewayConfig, InterceptConfig, ShopConfig};
use crate::netlink::{Monitor, build_attribute, exchange_message};
use crate::socket::create_netlink_socket;
use nestgate_control::store::{load_stored_inventory, load_stored_policy};

/// Marks the gateway's own packets, which use the host's ordinary routes.
pub(crate) const BYPASS_MARK: u32 = 0x6e67_0000;
/// Like [`BYPASS_MARK`], for proxied datagrams whose answers must be proxied too.
pub(crate) const REPLY_MARK: u32 = BYPASS_MARK | 1;
/// Selects both of the marks above.
const BYPASS_MASK: u32 = !1;
/// Marks packets for the TPROXY sockets.
pub(crate) const PROXY_MARK: u32 = 0x6e67_0002;
/// Marks the TCP handshake packets that a worker reads before the kernel does.
const SYN_MARK: u32 = 0x6e67_0003;
/// Marks the packets that a connector's own sockets send from one shop to another.
const TRANSIT_MARK: u32 = 0x6e67_0004;
/// A TUN device's name is this prefix followed by its worker's index.
pub(crate) const TUN_NAME_PREFIX: &str = "nestgate";
/// The MTU of the TUN devices. The kernel fragments or refuses larger packets.
pub(crate) const TUN_MTU: u16 = 1400;
/// The name of the nftables table, as netlink messages hold it.
const TABLE_NAME: &[u8] = b"nestgate\0";

/// Where rules send the traffic of one worker.
pub(crate) struct WorkerTarget {
    /// The TPROXY sockets on the loopback address, indexed by `is_ipv6`.
    pub(crate) ports: [Option<ProxyPorts>; 2],
    pub(crate) tun_name: Option<String>,
    /// The NFLOG group for real-time datagrams that arrive on a bridge.
    pub(crate) log_group: Option<u16>,
}

#[derive(Clone, Copy)]
pub(crate) struct ProxyPorts {
    pub(crate) tcp: u16,
    pub(crate) udp: u16,
}

/// Everything that the rules depend on.
pub(crate) struct RuleInputs {
    pub(crate) role: Role,
    pub(crate) name: String,
    pub(crate) state_directory: PathBuf,
    pub(crate) config: InterceptConfig,
    /// Traffic from these interfaces is never intercepted.
    pub(crate) uplink_interfaces: Vec<String>,
    pub(crate) workers: Vec<WorkerTarget>,
    /// The policy in force or, before that, the one on the disk.
    pub(crate) policy: Option<Arc<Policy>>,
    /// A shop's group, once a policy is in force.
    pub(crate) group: Option<String>,
    pub(crate) roster: Option<Arc<Roster>>,
    pub(crate) shop_addresses: ShopAddresses,
    /// What a connector reaches; `None` for the first second of its run.
    pub(crate) reachability: Option<Reachability>,
}

/// Keeps the kernel's rules equal to [`RuleInputs`].
pub(crate) struct Interception {
    pub(crate) inputs: RuleInputs,
    pub(crate) installed_table: String,
    /// The intercepted prefixes of each worker; `None` before the rules are installed.
    installed_prefixes: Option<Vec<Vec<IpNet>>>,
    routing_monitor: Monitor,
    table_monitor: Monitor,
}

impl Interception {
    pub(crate) fn new(inputs: RuleInputs) -> anyhow::Result<Self> {
        let routing_groups = [
            libc::RTNLGRP_LINK,
            libc::RTNLGRP_IPV4_ROUTE,
            libc::RTNLGRP_IPV6_ROUTE,
            libc::RTNLGRP_IPV4_RULE,
            libc::RTNLGRP_IPV6_RULE,
        ];
        let routing_mask = routing_groups.iter().map(|group| 1 << (group - 1)).sum();
        Ok(Self {
            inputs,
            installed_table: String::new(),
            installed_prefixes: None,
            routing_monitor: Monitor::open(libc::NETLINK_ROUTE, routing_mask)?,
            table_monitor: Monitor::open(
                libc::NETLINK_NETFILTER,
                1 << (libc::NFNLGRP_NFTABLES - 1),
            )
            .context("cannot subscribe to changes of nftables")?,
        })
    }

    /// Installs what differs from the kernel's state. It blocks for tens of milliseconds.
    pub(crate) fn update_rules(&mut self) -> anyhow::Result<()> {
        let routing = RoutingTables::open()?;
        let routes = routing.list_routes()?;
        let prefixes = self.inputs.get_worker_prefixes(&routes);
        if self.installed_prefixes.is_none() && prefixes.iter().all(Vec::is_empty) {
            // Keep the guard that an earlier process left until the prefixes are known.
            return Ok(());
        }
        let prefixes = self.installed_prefixes.insert(prefixes);
        // Routes go first: a table without them would send marked packets to the default route.
        let mut devices = Vec::new();
        for worker in &self.inputs.workers {
            let device = worker.tun_name.as_deref().and_then(|name| if_nametoindex(name).ok());
            device.map_or(Ok(()), |index| routing.enable_tun_device(index))?;
            devices.push(device);
        }
        let mut expected = self.inputs.build_routes(prefixes, &devices);
        let inherited = routes.iter().filter(|route| route.table == PUBLISHED_TABLE);
        if self.inputs.reachability.is_none() && inherited.clone().next().is_some() {
            // This process replaces another, whose routes must not flap.
            expected.retain(|route| route.table != PUBLISHED_TABLE);
            expected.extend(inherited);
        }
        routing.set_routes(&routes, &expected)?;
        for is_ipv6 in [false, true].into_iter().filter(|it| self.inputs.has_family(*it)) {
            routing.add_rules(is_ipv6)?;
        }
        let table = build_table(&self.inputs, prefixes);
        if table != self.installed_table {
            // After a failure the kernel's table is unknown, so the next attempt replaces it.
            let previous = std::mem::take(&mut self.installed_table);
            run_tool("nft", &["-f", "-"], &build_update(&previous, &table))?;
            self.table_monitor.take_changes(|_, _| false);
            info!(prefix_count = prefixes.concat().len(), "installed the interception rules");
            self.installed_table = table;
        }
        Ok(())
    }

    /// Whether [`update_rules`](Self::update_rules) is due, because the host's links, routes or
    /// routing rules have changed, or another program has removed a part of the nftables table.
    pub(crate) fn detect_host_changes(&mut self) -> bool {
        // The second check finds a removal whose notification was discarded with the installation's.
        let is_damaged = !self.installed_table.is_empty()
            && (self.table_monitor.take_changes(is_table_deletion)
                || is_table_absent().unwrap_or(false));
        if is_damaged {
            warn!("another program changed the nftables table; installing it again");
            self.installed_table.clear();
        }
        // A shop follows the main table. On a connector, a routing daemon can change that constantly.
        let is_relevant = |kind, message: &[u8]| {
            self.inputs.role == Role::Shop || !routing::is_main_table_change(kind, message)
        };
        self.routing_monitor.take_changes(is_relevant) || is_damaged
    }

    /// Removes the rules, except for the guard if `block_when_stopped` is set.
    pub(crate) fn remove_rules(self) -> anyhow::Result<()> {
        let Some(prefixes) = self.installed_prefixes else { return Ok(()) };
        if !self.inputs.config.block_when_stopped {
            return remove_all_rules();
        }
        run_tool(
            "nft",
            &["-f", "-"],
            &build_guard_table(self.inputs.role, &self.inputs.config, &prefixes),
        )?;
        RoutingTables::open()?.remove_all()
    }
}

impl RuleInputs {
    /// Takes [`Event::ShopAddresses`] or [`Event::Reachability`].
    pub(crate) fn handle_event(&mut self, event: Event) {
        match event {
            Event::ShopAddresses(addresses) if addresses != self.shop_addresses => {
                save_shop_addresses(&self.state_directory, &addresses);
                self.shop_addresses = addresses;
            }
            Event::Reachability(reachability) => {
                let connector_count = reachability.connectors.len();
                info!(reachability.has_hub, connector_count, "updating the published routes");
                self.reachability = Some(reachability);
            }
            _ => {}
        }
    }

    fn has_family(&self, is_ipv6: bool) -> bool {
        self.workers[0].ports[usize::from(is_ipv6)].is_some()
    }

    /// The intercepted prefixes of each worker. Worker 0 has the configured ones, which can
    /// contain those of other workers.
    fn get_worker_prefixes(&self, routes: &BTreeSet<Route>) -> Vec<Vec<IpNet>> {
        if self.role == Role::Shop {
            let prefixes = ShopPrefixes {
                config: &self.config,
                uplink_interfaces: &self.uplink_interfaces,
                policy: self.policy.as_deref(),
                addresses: &self.shop_addresses,
            };
            return vec![prefixes.compute(routes)];
        }
        let mut prefixes = vec![Vec::new(); self.workers.len()];
        prefixes[0].extend(&self.config.prefixes);
        for shop in self.roster.iter().flat_map(|roster| roster.iter()) {
            let index = select_worker(shop.key.derive_id(), self.workers.len() as u16);
            prefixes[usize::from(index)].extend(&shop.prefixes);
        }
        prefixes.iter().map(IpNet::aggregate).collect()
    }

    /// `prefixes` and `devices`, the indexes of the TUN devices, have one element per worker.
    fn build_routes(&self, prefixes: &[Vec<IpNet>], devices: &[Option<u32>]) -> BTreeSet<Route> {
        let mut routes = BTreeSet::new();
        let mut add_route = |table, prefix: IpNet, metric, interface_index| {
            if self.has_family(prefix.addr().is_ipv6()) {
                routes.insert(Route { table, prefix, metric, interface_index, has_gateway: false });
            }
        };
        for prefix in IpNet::aggregate(&prefixes.concat()) {
            add_route(PROXY_TABLE, prefix, DEFAULT_METRIC, LOOPBACK_INDEX);
        }
        for (prefixes, device) in prefixes.iter().zip(devices) {
            // Local applications need a route even without a TUN device.
            let device = device.unwrap_or(LOOPBACK_INDEX);
            prefixes
                .iter()
                .for_each(|prefix| add_route(TUN_TABLE, *prefix, DEFAULT_METRIC, device));
        }
        // The kernel removes these routes with the device, however the process ends.
        if let Some(device) = devices[0] {
            for (prefix, metric) in self.list_published_prefixes() {
                add_route(PUBLISHED_TABLE, prefix, metric, device);
            }
        }
        routes
    }

    /// The prefixes of the shops that may use this connector, each with its metric.
    fn list_published_prefixes(&self) -> Vec<(IpNet, u32)> {
        let (Some(policy), Some(roster)) = (&self.policy, &self.roster) else { return Vec::new() };
        let find_id = |name: &String| {
            Some(policy.connectors().iter().find(|entry| entry.name == *name)?.key.derive_id())
        };
        let Some(own_id) = find_id(&self.name) else { return Vec::new() };
        let services = policy.services().iter().enumerate();
        let pools: Vec<(usize, Vec<_>)> = services
            .filter(|(_, service)| service.connectors.contains(&self.name))
            .map(|(index, service)| {
                (index, service.connectors.iter().filter_map(find_id).collect())
            })
            .collect();
        let mut published = Vec::new();
        for shop in roster.iter() {
            let pool =
                pools.iter().find(|(index, _)| policy.is_service_allowed(&shop.group, *index));
            let Some((_, members)) = pool else { continue };
            let shop_id = shop.key.derive_id();
            let own_rank = compute_rank(shop_id, own_id);
            let preferred = members.iter().filter(|id| compute_rank(shop_id, **id) < own_rank);
            let metric = compute_metric(&Vec::from_iter(preferred), self.reachability.as_ref());
            published.extend(shop.prefixes.iter().map(|prefix| (prefix.trunc(), metric)));
        }
        published
    }
}

/// The metric of a shop's routes, given the connectors that the shop prefers to this one.
fn compute_metric(preferred: &[&GatewayId], reachability: Option<&Reachability>) -> u32 {
    /// The difference between two positions in a shop's order.
    const STEP: u32 = 10;
    /// A connector without a hub still refuses each datagram, which a router without a route does not.
    const LAST_RESORT: u32 = 10_000;
    let Some(reachability) = reachability.filter(|reachability| reachability.has_hub) else {
        return LAST_RESORT + STEP * (1 + preferred.len() as u32);
    };
    let live_count = preferred.iter().filter(|id| reachability.connectors.contains(id)).count();
    // A frozen connector keeps its routes, so the one that takes its position must undercut them.
    STEP * (1 + live_count as u32) - u32::from(live_count < preferred.len())
}

/// Whether a notification of type `kind` says that a part of the gateway's tables was deleted.
fn is_table_deletion(kind: u16, message: &[u8]) -> bool {
    const DELETIONS: [i32; 3] =
        [libc::NFT_MSG_DELTABLE, libc::NFT_MSG_DELRULE, libc::NFT_MSG_DELSETELEM];
    DELETIONS.contains(&(kind & 0xff).into())
        && message.windows(TABLE_NAME.len() - 1).any(|window| TABLE_NAME.starts_with(window))
}

/// Asks the kernel directly, because running `nft` this often would cost milliseconds of CPU time.
fn is_table_absent() -> io::Result<bool> {
    const NFTA_TABLE_NAME: u16 = 1;
    let kind = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETTABLE) as u16;
    let request =
        [vec![libc::NFPROTO_INET as u8, 0, 0, 0], build_attribute(NFTA_TABLE_NAME, TABLE_NAME)];
    let socket = create_netlink_socket(libc::NETLINK_NETFILTER)?;
    match exchange_message(&socket, kind, 0, &request.concat(), &mut [0; 64]) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        result => result.map(|_| false),
    }
}

/// Rejects the tunnel traffic of the gateway at `config_path` until that gateway starts. It does
/// nothing if the table exists, or if the gateway does not block traffic when it is stopped.
pub fn install_guard(config_path: &Path) -> anyhow::Result<()> {
    let gateway = GatewayConfig::load(config_path)?;
    let (config, uplinks) = match gateway.role {
        Role::Shop => ShopConfig::load(config_path).map(|it| (it.intercept, it.uplinks))?,
        Role::Connector => (ConnectorConfig::load(config_path)?.intercept, Vec::new()),
        Role::Hub => return Ok(()),
    };
    let Some(config) = config.filter(|config| config.block_when_stopped) else { return Ok(()) };
    if !is_table_absent().context("cannot list the nftables tables")? {
        return Ok(());
    }
    let mut prefixes = config.prefixes.clone();
    if gateway.role == Role::Shop {
        let policy = load_stored_policy(&gateway);
        let policy = policy.map(|policy| policy.verify(&gateway.policy_key)).transpose()?;
        let inputs = ShopPrefixes {
            config: &config,
            uplink_interfaces: &Vec::from_iter(uplinks.into_iter().filter_map(|it| it.interface)),
            policy: policy.as_ref(),
            addresses: &load_shop_addresses(&gateway.state_directory),
        };
        prefixes = inputs.compute(&RoutingTables::open()?.list_routes()?);
    } else if let Some(inventory) = load_stored_inventory(&gateway) {
        prefixes.extend(inventory.build_roster()?.iter().flat_map(|shop| &shop.prefixes));
        prefixes = IpNet::aggregate(&prefixes);
    }
    run_tool("nft", &["-f", "-"], &build_guard_table(gateway.role, &config, &[prefixes])).map(drop)
}

/// Removes what a stopped shop or connector has left in this network namespace. It fails while a
/// gateway's TUN device exists, because a running gateway would install the rules again.
pub fn remove_leftover_rules() -> anyhow::Result<()> {
    let device = format!("{TUN_NAME_PREFIX}0");
    ensure!(if_nametoindex(&*device).is_err(), "a gateway is running on {device}; stop it first");
    remove_all_rules()
}

fn remove_all_rules() -> anyhow::Result<()> {
    run_tool("nft", &["-f", "-"], DELETE_TABLE)?;
    RoutingTables::open()?.remove_all()
}

/// Runs `program` with `input` on its standard input, and returns its standard output.
pub(crate) fn run_tool(program: &str, arguments: &[&str], input: &str) -> anyhow::Result<String> {
    let mut child = Command::new(program)
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run `{program}`; install nftables and iproute2"))?;
    let written = child.stdin.take().map(|mut stdin| stdin.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`{program} {}` failed: {}",
        arguments.join(" "),
        message.trim()
    );
    written.transpose()?;
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
