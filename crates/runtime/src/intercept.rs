//! The nftables table and the routing rules that divert traffic into a shop or a connector.
//!
//! A network namespace can have one intercepting gateway. Every installation replaces what an
//! earlier process left, and the table rejects tunnel traffic whenever no gateway takes it.

mod access;
mod breakout;
mod configured_prefixes;
mod conntrack_shares;
mod downgrade;
pub(crate) mod firewall;
mod forward_filter;
mod gateway_access;
mod guard;
mod guard_config;
mod input_barrier;
mod interfaces;
mod kernel_tables;
mod lan;
mod lan_rule;
mod limits;
mod prefixes;
mod published;
mod routing;
mod ruleset;
mod state_file;
mod table_monitor;
mod transaction;
mod translations;

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use nestgate_node::{Event, Reachability, ShopAddresses};
use nestgate_policy::{Policy, Roster};
use nestgate_wire::{GatewayId, PolicyVersion, Role};
use nix::net::if_::if_nametoindex;
use tracing::{error, info, warn};

pub(crate) use self::breakout::FIRST_ZONE;
use self::configured_prefixes::ServicePrefixes;
pub use self::configured_prefixes::save_service_prefixes;
pub(crate) use self::downgrade::{RULE_FORMAT, remove_unknown_rules};
pub(crate) use self::forward_filter::{
    attach_forward_filter, initialize_forward_filter, register_forward,
};
pub(crate) use self::guard::{check_guard, check_rules, check_uplink_overlaps};
pub use self::guard::{install_guard, remove_stale_rules};
pub(crate) use self::guard_config::GuardConfig;
pub(crate) use self::interfaces::list_host_routes;
pub(crate) use self::kernel_tables::find_table_fault;
use self::lan::LanInstaller;
use self::limits::Capacities;
use self::prefixes::RulePlan;
use self::routing::{
    DEFAULT_METRIC, LOOPBACK_INDEX, PROXY_TABLE, PUBLISHED_TABLE, Route, RoutingTables,
    TRANSIT_TABLE, TUN_TABLE, TUNNEL_TABLES, find_first_error,
};
use self::ruleset::{build_guard_table, build_table, build_update};
use self::state_file::StateFile;
use self::table_monitor::{TableMonitor, is_table_absent};
pub(crate) use self::table_monitor::{TableProbe, watch_table_deletions};
use self::transaction::check_transaction;
use self::translations::InterceptedPrefixes;
use crate::config::{ForwardConfig, GatewayConfig, InterceptConfig};
use crate::handover::Successor;
use crate::netlink::Monitor;
use crate::reverse_path::ReversePathFilter;
use crate::stored_uplinks::UplinkInterfaces;
use nestgate_control::bypass;
pub(crate) use nestgate_control::bypass::BYPASS_MARK;
use nestgate_control::store::{load_stored_inventory, load_stored_policy};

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
/// Marks the packets between a shop's LANs that its access rules will decide on. The bits outside
/// the mask depend on the policy version and the inventory entry. kube-proxy uses the two above them.
const ACCESS_MARK: u32 = 0x6e68_0000;
const ACCESS_MARK_MASK: u32 = 0xffff_c000;
/// Marks the replies to breakout traffic, after their address is translated back.
const BREAKOUT_REPLY_MARK: u32 = 0x6e67_0006;
/// Exempts a packet at a connector from the routing rules for interfaces outside `interfaces`.
const ADMITTED_MARK: u32 = 0x6e67_0007;
/// This plus the index of an uplink marks the breakout traffic that leaves on it.
pub(crate) const BREAKOUT_MARK: u32 = 0x6e67_0008;
/// The UDP lengths of packets with [`PROXY_MARK`] that only assign their flow to the TPROXY socket
/// for voice, or for video. They are below the header's length, so no socket could receive them.
pub(crate) const VOICE_RECORD_LENGTH: u16 = 1;
pub(crate) const VIDEO_RECORD_LENGTH: u16 = 2;
/// The TUN device of breakout traffic.
pub(crate) const BREAKOUT_DEVICE: &str = "nestgate-out";
/// A TUN device's name is this prefix followed by its worker's index.
pub(crate) const TUN_NAME_PREFIX: &str = "nestgate";
/// The MTU of the TUN devices. The kernel fragments or refuses larger packets.
pub(crate) const TUN_MTU: u16 = 1400;
/// The longest IPv6 packet, with its fixed header. The default MTU of loopback is 39 bytes less.
const MAX_IPV6_PACKET: u32 = 65_575;
/// In the state directory: a shop's inventory entry, for its rules before it reaches a hub.
const PROFILE_FILE_NAME: &str = "shop-addresses.json";
/// A successor keeps its predecessor's published routes for this long, in which it confirms its hubs.
const INHERITANCE_TIME: Duration = Duration::from_secs(3);
/// The predecessor undoes an upgrade within this time.
const ROLLBACK_TIME: Duration = Duration::from_secs(15);

/// Where rules send the traffic of one worker.
pub(crate) struct WorkerTarget {
    /// The TPROXY sockets on the loopback address, indexed by `is_ipv6`.
    pub(crate) ports: [Option<ProxyPorts>; 2],
    pub(crate) tun_name: String,
}

#[derive(Clone, Copy)]
pub(crate) struct ProxyPorts {
    pub(crate) tcp: u16,
    pub(crate) udp: u16,
    /// The UDP port of real-time flows whose class is video or bulk.
    pub(crate) video: u16,
}

/// Everything that the rules depend on.
pub(crate) struct RuleInputs {
    pub(crate) role: Role,
    /// `None` if the key cannot be read.
    id: Option<GatewayId>,
    /// Has `shop_addresses`.
    profile_file: StateFile,
    pub(crate) config: InterceptConfig,
    /// Traffic from these is never intercepted.
    pub(crate) uplink_interfaces: UplinkInterfaces,
    pub(crate) workers: Vec<WorkerTarget>,
    pub(crate) forwards: Vec<ForwardConfig>,
    /// The policy in force or, before that, the one on the disk.
    pub(crate) policy: Option<Arc<Policy>>,
    pub(crate) is_policy_in_force: bool,
    /// A shop's group.
    pub(crate) group: Option<String>,
    pub(crate) roster: Option<Arc<Roster>>,
    /// The roster on the disk. Any other is from the store.
    stored_roster: Weak<Roster>,
    /// Whether a connector's kernel has guarded the shops of a roster from the store since the boot.
    has_confirmed_guard: bool,
    service_prefixes: ServicePrefixes,
    pub(crate) shop_addresses: ShopAddresses,
    /// The latest result of [`bypass::list_destinations`].
    control_addresses: Vec<std::net::IpAddr>,
    /// What each worker of a connector reaches; empty for the first second of its run.
    pub(crate) reachability: Vec<Option<Reachability>>,
}

/// Keeps the kernel's rules equal to [`RuleInputs`].
pub(crate) struct Interception {
    pub(crate) inputs: RuleInputs,
    pub(crate) installed_table: String,
    /// `None` before the rules are installed.
    installed_plan: Option<RulePlan>,
    intercepted_prefixes: InterceptedPrefixes,
    /// The last transaction of the access table; `None` while the kernel's table is unknown.
    installed_access: Option<String>,
    capacities: Capacities,
    /// The last transactions of the [`limits`].
    installed_limits: Vec<String>,
    /// The version of an inherited `installed_table`, until the first update.
    inherited_version: Option<PolicyVersion>,
    /// The end of [`INHERITANCE_TIME`], or the start of a process that has no predecessor.
    inherited_until: Instant,
    /// The end of [`ROLLBACK_TIME`], until it has passed.
    rollback_deadline: Option<Instant>,
    routing_monitor: Monitor,
    table_monitor: TableMonitor,
}

impl Interception {
    pub(crate) fn new(inputs: RuleInputs) -> anyhow::Result<Self> {
        guard::write_kernel_settings();
        conntrack_shares::start_thread()?;
        // A connector routes TCP with the plain mark into the tunnel. The other affects only UDP.
        bypass::enable_bypass(bypass::SocketMarks { udp: BYPASS_MARK, tcp: REPLY_MARK });
        let routing_groups = [
            libc::RTNLGRP_LINK,
            libc::RTNLGRP_IPV4_ROUTE,
            libc::RTNLGRP_IPV6_ROUTE,
            libc::RTNLGRP_IPV4_RULE,
            libc::RTNLGRP_IPV6_RULE,
            libc::RTNLGRP_IPV4_NETCONF,
        ];
        let routing_mask = routing_groups.iter().map(|group| 1 << (group - 1)).sum();
        Ok(Self {
            inputs,
            installed_table: String::new(),
            installed_plan: None,
            intercepted_prefixes: InterceptedPrefixes::default(),
            installed_access: None,
            capacities: Capacities::default(),
            installed_limits: Vec::new(),
            inherited_version: None,
            inherited_until: Instant::now(),
            rollback_deadline: None,
            routing_monitor: Monitor::open(libc::NETLINK_ROUTE, routing_mask)?,
            table_monitor: TableMonitor::open()?,
        })
    }

    /// Checks that the kernel accepts this process's rules, and takes those of its predecessor as
    /// installed. Installing the same table again could reorder datagrams.
    pub(crate) fn inherit_rules(&mut self, successor: &Successor) -> anyhow::Result<()> {
        let routing = RoutingTables::open()?;
        let plan = self.inputs.load_plan(&routing, &routing.list_routes()?);
        guard::check_running_rules(&self.inputs, &plan)?;
        self.installed_table.clone_from(&successor.installed_table);
        self.intercepted_prefixes = InterceptedPrefixes::new(&plan);
        self.inherited_version = successor.rule_version;
        self.rollback_deadline = Some(Instant::now() + ROLLBACK_TIME);
        self.inherited_until = Instant::now() + INHERITANCE_TIME;
        Ok(())
    }

    /// Installs the rules of a process that has no predecessor. It fails only if the host accepts no
    /// rules at all: the gateway must run to get the correction of a stored policy or inventory.
    pub(crate) fn install_first_rules(&mut self) -> anyhow::Result<()> {
        let Err(error) = self.update_rules() else { return Ok(()) };
        let empty_table = build_guard_table(&self.inputs, &RulePlan::default());
        if check_transaction(&empty_table).is_err() {
            return Err(error);
        }
        error!("{error:#}; retrying");
        Ok(())
    }

    /// The time at which [`update_rules`](Self::update_rules) is due, although nothing has changed.
    pub(crate) fn get_inheritance_end(&self) -> Option<Instant> {
        Some(self.inherited_until).filter(|time| *time > Instant::now())
    }

    /// Installs what differs from the kernel's state, and returns the version in force that the
    /// kernel then has, or 0. It blocks for tens of milliseconds.
    pub(crate) fn update_rules(&mut self) -> anyhow::Result<PolicyVersion> {
        let version = self.inputs.get_version();
        let is_inheriting = self.get_inheritance_end().is_some();
        if is_inheriting && version.is_none() && !self.installed_table.is_empty() {
            // The workers are about to announce the predecessor's policy.
            return Ok(PolicyVersion(0));
        }
        let routing = RoutingTables::open()?;
        let routes = routing.list_routes()?;
        let plan = self.inputs.load_plan(&routing, &routes);
        let filtering = forward_filter::update_forward_filter(&self.inputs, &plan);
        // What closes comes before the tunnel's rules, and what opens comes after them.
        let is_closing = match self.inputs.role {
            Role::Shop => version.is_none(),
            Role::Connector | Role::Hub => self.inputs.needs_forwarding_block(),
        };
        let closing = if is_closing { self.update_lan_rules(&routing, &plan) } else { Ok(()) };
        let is_first = self.installed_plan.is_none();
        if is_first && version.is_none() && plan.prefixes.iter().all(Vec::is_empty) {
            // Keep the guard that an earlier process left until the prefixes are known.
            return closing.and(filtering).map(|()| PolicyVersion(0));
        }
        // Routes go first, because the table marks packets for them. Each is a barrier of its own, so
        // the failure of one does not skip the other.
        let results =
            [closing, self.update_routes(&routing, &routes, &plan), self.update_table(&plan)];
        let mut result = find_first_error(results);
        if result.is_ok() && !is_closing {
            result = self.update_lan_rules(&routing, &plan);
        }
        let result = result.and(filtering);
        self.update_limits(&plan);
        self.installed_plan = Some(plan);
        result.map(|()| version.unwrap_or_default())
    }

    fn update_routes(
        &self,
        routing: &RoutingTables,
        routes: &BTreeSet<Route>,
        plan: &RulePlan,
    ) -> anyhow::Result<()> {
        // A bridge's datagrams pass the loopback device, after which fragments are not reassembled.
        if !plan.bridge_addresses.is_empty() && routing.find_mtu("lo") < Some(MAX_IPV6_PACKET) {
            routing.enable_tun_device(LOOPBACK_INDEX, MAX_IPV6_PACKET)?;
        }
        let mut devices = Vec::new();
        for worker in &self.inputs.workers {
            if self.inputs.has_admission_mark() {
                ReversePathFilter::default().validate_by_mark(&worker.tun_name);
            }
            let device = if_nametoindex(worker.tun_name.as_str()).ok();
            device.map_or(Ok(()), |index| routing.enable_tun_device(index, TUN_MTU.into()))?;
            devices.push(device);
        }
        let mut expected = self.inputs.build_routes(plan, &devices);
        let inherited = routes.iter().filter(|route| route.table == PUBLISHED_TABLE);
        let is_unsettled = self.get_inheritance_end().is_some()
            || self.inputs.reachability.first().is_none_or(Option::is_none);
        if is_unsettled && inherited.clone().next().is_some() {
            // This process replaces another, whose routes must not flap.
            expected.retain(|route| route.table != PUBLISHED_TABLE);
            expected.extend(inherited);
        }
        let result = routing.set_routes(TUNNEL_TABLES, routes, &expected);
        for is_ipv6 in [false, true].into_iter().filter(|it| self.inputs.has_family(*it)) {
            routing.add_rules(is_ipv6)?;
            if self.inputs.role == Role::Connector {
                routing.add_transit_rules(is_ipv6)?;
            }
        }
        result
    }

    fn update_table(&mut self, plan: &RulePlan) -> anyhow::Result<()> {
        let (table, version) = (build_table(&self.inputs, plan), self.inputs.get_version());
        let is_outdated = self.inherited_version.take().is_some_and(|it| Some(it) != version);
        if table != self.installed_table || is_outdated {
            // After a failure the kernel's table is unknown, so the next attempt replaces it.
            let previous = std::mem::take(&mut self.installed_table);
            self.table_monitor.run_transaction(&build_update(&previous, &table))?;
            info!(prefix_count = plan.prefixes.concat().len(), "installed the interception rules");
            self.installed_table = table;
            self.intercepted_prefixes.delete_stale_translations(plan);
        }
        Ok(())
    }

    /// A version is in force without the limits, so a failure is only logged.
    fn update_limits(&mut self, plan: &RulePlan) {
        // After a crash of this process, release 0.2.1 would leave the tables behind.
        if self.rollback_deadline.is_some() {
            return;
        }
        self.capacities.update();
        let transactions = self.capacities.build_transactions(&self.inputs, plan);
        for transaction in transactions.iter().filter(|it| !self.installed_limits.contains(it)) {
            if let Err(error) = self.table_monitor.run_transaction(transaction) {
                warn!("one device can fill the kernel's tables: {error:#}");
            }
        }
        self.installed_limits = transactions;
    }

    fn update_lan_rules(&mut self, routing: &RoutingTables, plan: &RulePlan) -> anyhow::Result<()> {
        let Self { inputs, installed_access: installed_table, table_monitor, .. } = self;
        let run_transaction = |transaction: &str| table_monitor.run_transaction(transaction);
        let mut installer =
            LanInstaller { inputs, plan, routing, installed_table, run_transaction };
        match inputs.get_version().filter(|_| inputs.role == Role::Shop) {
            Some(version) => installer.install_confirmed_rules(version),
            None => installer.install_unconfirmed_rules(),
        }
    }

    /// The interfaces that lead to a shop's uplinks, also if no `[[uplink]]` names them.
    pub(crate) fn iter_uplink_names(&self) -> impl Iterator<Item = &String> {
        self.installed_plan.iter().flat_map(|plan| plan.uplink_names.union(&plan.control_names))
    }

    /// Whether [`update_rules`](Self::update_rules) is due, because the host's links, routes or
    /// routing rules have changed, another program has removed a part of the nftables table, or the
    /// upgrade to this process has become final.
    pub(crate) fn detect_host_changes(&mut self) -> bool {
        let is_damaged = self.table_monitor.take_damage();
        if is_damaged {
            warn!("another program changed the nftables table; installing it again");
            self.installed_table.clear();
            self.installed_access = None;
            self.installed_limits.clear();
        }
        // A shop follows the main table. On a connector, a routing daemon can change that constantly.
        let is_relevant = |kind, message: &[u8]| {
            self.inputs.role == Role::Shop || !routing::is_main_table_change(kind, message)
        };
        let has_new_routes = self.routing_monitor.take_changes(is_relevant);
        let previous =
            std::mem::replace(&mut self.inputs.control_addresses, bypass::list_destinations());
        let deadline = self.rollback_deadline.take_if(|it| *it <= Instant::now());
        let has_new_capacities = self.capacities.update();
        has_new_routes
            || has_new_capacities
            || is_damaged
            || deadline.is_some()
            || previous != self.inputs.control_addresses
    }

    /// Removes the rules, except for a shop's access rules, and for the guard if `block_when_stopped` is set.
    pub(crate) fn remove_rules(self) -> anyhow::Result<()> {
        match &self.installed_plan {
            None => Ok(()),
            Some(_) if !self.inputs.config.block_when_stopped => guard::remove_tunnel_rules(),
            Some(plan) => guard::replace_rules_with_guard(&self.inputs, plan),
        }
    }
}

impl RuleInputs {
    pub(crate) fn with_workers(self, workers: Vec<WorkerTarget>) -> Self {
        Self { workers, ..self }
    }

    /// The inputs that the state directory of `gateway` has, with no workers.
    pub(crate) fn load(
        gateway: &GatewayConfig,
        config: InterceptConfig,
        uplink_interfaces: UplinkInterfaces,
    ) -> Self {
        let policy = load_stored_policy(gateway).and_then(|it| it.verify(&gateway.policy_key).ok());
        let mut policy = policy.map(Arc::new);
        if let (Role::Shop, Ok(key)) = (gateway.role, gateway.read_key()) {
            let shop = key.derive_public_key().derive_id();
            policy = policy.map(|policy| policy.select_for_shop(shop).clone());
        }
        let roster = load_stored_inventory(gateway).and_then(|it| it.build_roster().ok());
        let roster = roster.map(Arc::new);
        let profile_file = StateFile::new(gateway.state_directory.join(PROFILE_FILE_NAME));
        let addresses: ShopAddresses = profile_file.load_value().unwrap_or_default();
        Self {
            role: gateway.role,
            id: gateway.read_key().ok().map(|key| key.derive_public_key().derive_id()),
            profile_file,
            config,
            uplink_interfaces,
            workers: Vec::new(),
            forwards: Vec::new(),
            policy,
            is_policy_in_force: false,
            group: addresses.group.clone(),
            service_prefixes: ServicePrefixes::load(gateway),
            stored_roster: roster.as_ref().map(Arc::downgrade).unwrap_or_default(),
            has_confirmed_guard: gateway.role == Role::Connector
                && guard::has_confirmed_guard().unwrap_or(false),
            roster,
            shop_addresses: addresses,
            reachability: Vec::new(),
            control_addresses: Vec::new(),
        }
    }

    /// Takes the events on which the rules depend, and ignores others.
    pub(crate) fn handle_event(&mut self, event: Event) {
        match event {
            Event::PolicyApplied { policy, group } => {
                // The first version replaces the stored one, which release 0.2.1 has not recorded.
                for policy in
                    self.policy.iter().chain([&policy]).filter(|_| self.role == Role::Shop)
                {
                    self.service_prefixes.record_policy(policy, &self.config.prefixes);
                }
                self.policy = Some(policy);
                self.is_policy_in_force = true;
                self.group = group;
            }
            Event::ShopAddresses(addresses) if addresses != self.shop_addresses => {
                self.profile_file.save_value(&addresses);
                self.shop_addresses = addresses;
            }
            Event::Reachability(reachability) => {
                let Reachability { worker_index, has_hub, .. } = reachability;
                let connector_count = reachability.connectors.len();
                info!(worker_index, has_hub, connector_count, "updating the published routes");
                self.reachability.resize(self.workers.len(), None);
                self.reachability[usize::from(worker_index)] = Some(reachability);
            }
            _ => {}
        }
    }

    /// The version of the policy in force.
    pub(crate) fn get_version(&self) -> Option<PolicyVersion> {
        self.policy.as_ref().filter(|_| self.is_policy_in_force).map(|policy| policy.version())
    }

    /// Whether the disk has what the guard needs of a shop's inventory entry.
    pub(crate) fn poll_profile_saved(&self) -> bool {
        self.profile_file.poll_saved()
    }

    /// Whether the host must forward nothing outside the tunnel, because any destination may belong in
    /// it or be denied: while a shop has no confirmed version, or a connector no confirmed inventory.
    fn needs_forwarding_block(&self) -> bool {
        let has_breakout = self.policy.as_ref().is_some_and(|policy| policy.has_breakout());
        match self.role {
            Role::Shop => {
                !self.is_policy_in_force && (self.config.block_when_stopped || has_breakout)
            }
            Role::Connector | Role::Hub => {
                let is_confirmed = |roster: &Arc<Roster>| {
                    self.has_confirmed_guard || Arc::as_ptr(roster) != self.stored_roster.as_ptr()
                };
                self.config.block_when_stopped && !self.roster.as_ref().is_some_and(is_confirmed)
            }
        }
    }

    fn has_admission_mark(&self) -> bool {
        self.role == Role::Connector && !self.config.interfaces.is_empty()
    }

    fn has_family(&self, is_ipv6: bool) -> bool {
        self.workers[0].ports[usize::from(is_ipv6)].is_some()
    }

    /// `devices`, the indexes of the TUN devices, has one element per worker.
    fn build_routes(&self, plan: &RulePlan, devices: &[Option<u32>]) -> BTreeSet<Route> {
        let mut routes = BTreeSet::new();
        let mut add_route = |table, prefix: IpNet, metric, interface_index| {
            if self.has_family(prefix.addr().is_ipv6()) {
                routes.insert(Route { table, prefix, metric, interface_index, has_gateway: false });
            }
        };
        let all_prefixes = IpNet::aggregate(&plan.prefixes.concat());
        for &prefix in &all_prefixes {
            add_route(PROXY_TABLE, prefix, DEFAULT_METRIC, LOOPBACK_INDEX);
        }
        for (table, lists) in [(TUN_TABLE, &plan.prefixes), (TRANSIT_TABLE, &plan.transit_prefixes)]
        {
            for (prefixes, device) in lists.iter().zip(devices) {
                // Local applications need a route while a deleted TUN device is created again.
                let device = device.unwrap_or(LOOPBACK_INDEX);
                prefixes
                    .iter()
                    .for_each(|prefix| add_route(table, *prefix, DEFAULT_METRIC, device));
            }
        }
        // The kernel removes these routes with the device, however the process ends.
        if let (Some(device), Some(policy), Some(roster), Some(id)) =
            (devices[0], &self.policy, &self.roster, self.id)
        {
            for (prefix, metric) in
                published::list_published_prefixes(policy, roster, id, &self.reachability)
            {
                add_route(PUBLISHED_TABLE, prefix, metric, device);
            }
        }
        routes.extend(all_prefixes.into_iter().map(Route::for_guard));
        let guards =
            IpNet::aggregate(&plan.transit_prefixes.concat()).into_iter().map(Route::for_guard);
        routes.extend(guards.map(|route| Route { table: TRANSIT_TABLE, ..route }));
        routes
    }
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
