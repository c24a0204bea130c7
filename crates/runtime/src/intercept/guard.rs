//! The rules of a shop or a connector that is not running.
//!
//! Two independent barriers keep its traffic off the host's own routes: an nftables table, which
//! `flush ruleset` removes, and unreachable routes, which a flush of the routing rules removes.

use std::path::Path;

use anyhow::{bail, ensure};
use nestgate_wire::Role;
use nix::net::if_::if_nametoindex;

use super::access::{ACCESS_TABLE, DELETE_ACCESS_TABLE, LocalAccess};
use super::lan::{LanInstaller, LanRouting, find_confirmed_mark};
use super::lan_rule::FORWARDING_BLOCK_PRIORITY;
use super::prefixes::RulePlan;
use super::routing::{PUBLISHED_TABLE, Route, RoutingTables, TUN_TABLE, find_first_error};
use super::ruleset::{
    DELETE_TABLE, IS_HEADER_READ_ONLY, MAIN_TABLE, build_guard_table, build_table,
};
use super::transaction::{check_transaction, run_transaction};
use super::{
    GuardConfig, ProxyPorts, RuleInputs, TUN_NAME_PREFIX, WorkerTarget, is_table_absent, limits,
};

/// Rejects the tunnel traffic of the gateway at `config_path` until that gateway starts. A shop whose
/// kernel has no confirmed version forwards nothing else either. It does nothing if a gateway runs.
///
/// If the file is invalid, it uses the settings of the gateway's last start, and then fails.
pub fn install_guard(config_path: &Path) -> anyhow::Result<()> {
    let error = match GuardConfig::load(config_path) {
        Ok(config) => return install_rules(config),
        Err(error) => error,
    };
    let outcome = if let Some(config) = GuardConfig::load_copy(config_path) {
        install_rules(config)?;
        "the guard uses the settings of the gateway's last start"
    } else if config_path.try_exists().unwrap_or(true) && block_forwarding()? {
        "the host forwards nothing until the gateway starts or `nestgate cleanup` runs"
    } else {
        return Err(error);
    };
    bail!("{error:#}; {outcome}")
}

fn install_rules(config: GuardConfig) -> anyhow::Result<()> {
    let inputs = config.load_inputs().inspect(|_| write_kernel_settings());
    let Some(inputs) = &inputs.filter(|_| !is_gateway_running()) else { return Ok(()) };
    let routing = &RoutingTables::open()?;
    let plan = &inputs.load_plan(routing, &routing.list_routes()?);
    let installed_table = &mut None;
    let mut installer = LanInstaller { inputs, plan, routing, installed_table, run_transaction };
    // The plan has the prefixes of the kernel's routes too. An existing table can be a saved copy.
    // The block goes first, because a guard without it counts as confirmed.
    find_first_error([
        installer.install_unconfirmed_rules(),
        if inputs.config.block_when_stopped {
            replace_rules_with_guard(inputs, plan)
        } else {
            Ok(())
        },
    ])
}

/// Whether a connector's kernel has guard routes and no forwarding block. Only a roster from the store
/// ends the block that each boot begins with.
pub(super) fn has_confirmed_guard() -> anyhow::Result<bool> {
    let routing = RoutingTables::open()?;
    let rules = routing.list_lan_rules()?;
    Ok(rules.iter().all(|rule| rule.priority != FORWARDING_BLOCK_PRIORITY)
        && routing.list_routes()?.iter().any(|route| *route == Route::for_guard(route.prefix)))
}

/// Returns `false` if a gateway runs or has left its guard, so that no block is needed.
fn block_forwarding() -> anyhow::Result<bool> {
    let routing = RoutingTables::open()?;
    if is_gateway_running() || routing.list_routes()?.iter().any(|route| route.is_own()) {
        return Ok(false);
    }
    let mut block = LanRouting::default();
    block.add_forwarding_block();
    routing.set_lan_rules(&block.rules).map(|()| true)
}

/// Lets the kernel refuse every datagram while no gateway runs. By default it sends each host one
/// ICMP error a second. Its limit for all hosts, `net.ipv4.icmp_msgs_per_sec`, remains.
///
/// Where no rule may repair a bridged datagram's stored checksum, connection tracking must store none.
///
/// The gateway's systemd unit cannot write these settings, and the guard's unit can.
pub(super) fn write_kernel_settings() {
    let checksum = IS_HEADER_READ_ONLY.then_some("netfilter/nf_conntrack_checksum");
    for name in ["ipv4/icmp_ratelimit", "ipv6/icmp/ratelimit"].into_iter().chain(checksum) {
        if let Err(error) = std::fs::write(format!("/proc/sys/net/{name}"), "0") {
            tracing::debug!(name, %error, "cannot disable a kernel setting");
        }
    }
}

/// Replaces the rules of a running gateway by the guard. The access rules stay.
pub(super) fn replace_rules_with_guard(inputs: &RuleInputs, plan: &RulePlan) -> anyhow::Result<()> {
    let result = run_transaction(&build_guard_table(inputs, plan));
    RoutingTables::open()?.set_guard(&plan.prefixes.concat()).and(result)?;
    limits::remove_tables()
}

/// Removes what a stopped shop or connector has left in this network namespace. It fails while a
/// gateway's TUN device exists, because a running gateway would install the rules again.
pub fn remove_stale_rules() -> anyhow::Result<()> {
    ensure!(!is_gateway_running(), "a gateway is running on {TUN_NAME_PREFIX}0; stop it first");
    remove_all_rules()
}

/// Removes the rules of the tunnel's traffic. A shop's access rules stay, if it has any.
pub(super) fn remove_tunnel_rules() -> anyhow::Result<()> {
    if is_table_absent(ACCESS_TABLE)? {
        return remove_all_rules();
    }
    run_transaction(DELETE_TABLE)?;
    RoutingTables::open()?.set_guard(&[])?;
    limits::remove_tables()
}

fn remove_all_rules() -> anyhow::Result<()> {
    let routing = RoutingTables::open()?;
    LanRouting::default().install(&routing)?;
    run_transaction(&[DELETE_TABLE, DELETE_ACCESS_TABLE].concat())?;
    routing.set_guard(&[])?;
    limits::remove_tables()
}

/// Fails if the kernel would refuse the nftables rules of the configuration and the stored policy.
pub(crate) fn check_rules(config_path: &Path) -> anyhow::Result<()> {
    let Some(inputs) = load_inputs(config_path)? else { return Ok(()) };
    // The real ports are chosen at the start.
    let ports = [Some(ProxyPorts { tcp: 1, udp: 1, video: 1 }); 2];
    let worker = WorkerTarget { ports, tun_name: format!("{TUN_NAME_PREFIX}0") };
    let mut inputs = inputs.with_workers(vec![worker]);
    inputs.is_policy_in_force = inputs.policy.is_some();
    let routing = RoutingTables::open()?;
    let plan = inputs.load_plan(&routing, &routing.list_routes()?);
    check_running_rules(&inputs, &plan)?;
    check_transaction(&build_guard_table(&inputs, &plan))?;
    let mut capacities = limits::Capacities::default();
    capacities.update();
    capacities.build_transactions(&inputs, &plan).iter().try_for_each(|it| check_transaction(it))
}

pub(super) fn check_running_rules(inputs: &RuleInputs, plan: &RulePlan) -> anyhow::Result<()> {
    check_transaction(&(build_table(inputs, plan) + &LocalAccess::new(inputs, plan).transaction))
}

/// Fails if an uplink's subnet or one of its routes claims addresses of a service or of a shop.
pub(crate) fn check_uplink_overlaps(config_path: &Path) -> anyhow::Result<()> {
    let Some(inputs) = load_inputs(config_path)? else { return Ok(()) };
    let overlaps = inputs.list_overlaps(&RoutingTables::open()?.list_routes()?);
    ensure!(
        overlaps.is_empty(),
        "{}. The gateway sends no traffic for those addresses to the uplink, so the host cannot \
        reach a modem or a resolver there; renumber the uplink's network",
        overlaps.join("; ")
    );
    Ok(())
}

/// Fails if a stopped gateway lacks one of its two barriers.
pub(crate) fn check_guard(config_path: &Path) -> anyhow::Result<()> {
    let Some(inputs) = load_inputs(config_path)? else { return Ok(()) };
    ensure!(
        inputs.config.block_when_stopped,
        "with `block_when_stopped = false`, tunnel traffic leaves in clear while the gateway is stopped"
    );
    let routing = RoutingTables::open()?;
    let routes = routing.list_routes()?;
    let prefixes = inputs.build_plan(&routes).prefixes.concat();
    let unguarded = routing.find_unguarded_prefix(&routes, &prefixes)?;
    let rules = routing.list_lan_rules()?;
    let has_block = rules.iter().any(|rule| rule.priority == FORWARDING_BLOCK_PRIORITY);
    let is_confirmed = inputs.role == Role::Shop && find_confirmed_mark(&rules).is_some();
    let state = match (unguarded, is_table_absent(MAIN_TABLE)?) {
        (Some(prefix), true) => format!("traffic to {prefix} leaves in clear"),
        _ if inputs.needs_forwarding_block() && !has_block && !is_confirmed => {
            "traffic to destinations that the gateway does not know yet leaves in clear".to_owned()
        }
        (Some(prefix), false) => format!("only nftables keeps traffic to {prefix} in the tunnel"),
        (None, true) if !prefixes.is_empty() => {
            "only its unreachable routes guard the gateway's traffic".to_owned()
        }
        (None, _) => return Ok(()),
    };
    bail!("{state}; start the gateway, or run `nestgate guard --config {}`", config_path.display())
}

/// Returns `None` for a gateway without `[intercept]`.
fn load_inputs(config_path: &Path) -> anyhow::Result<Option<RuleInputs>> {
    Ok(GuardConfig::load(config_path)?.load_inputs())
}

fn is_gateway_running() -> bool {
    if_nametoindex(format!("{TUN_NAME_PREFIX}0").as_str()).is_ok()
}

impl super::Interception {
    /// Deletes the routes that lead applications' packets to the TUN devices, and the published ones.
    pub(crate) fn withdraw_tun_routes(&self) -> anyhow::Result<()> {
        let names = self.inputs.workers.iter().map(|worker| worker.tun_name.as_str());
        let devices: Vec<_> = names.filter_map(|name| if_nametoindex(name).ok()).collect();
        let routing = RoutingTables::open()?;
        let present = routing.list_routes()?;
        let mut expected = present.clone();
        expected.retain(|route| !devices.contains(&route.interface_index));
        [PUBLISHED_TABLE, TUN_TABLE]
            .into_iter()
            .try_for_each(|table| routing.set_routes(table..=table, &present, &expected))
    }
}
