//! The rules of a shop or a connector that is not running.
//!
//! Two independent barriers keep its traffic off the host's own routes: an nftables table, which
//! `flush ruleset` removes, and unreachable routes, which a flush of the routing rules removes.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use nestgate_wire::Role;
use nix::net::if_::if_nametoindex;

use super::access::{ACCESS_TABLE, DELETE_ACCESS_TABLE, LocalAccess};
use super::prefixes::RulePlan;
use super::routing::RoutingTables;
use super::ruleset::{DELETE_TABLE, build_guard_table};
use super::{MAIN_NFTABLES_TABLE, RuleInputs, TUN_NAME_PREFIX, is_table_absent, run_transaction};
use crate::config::{ConfigFile, ConnectorConfig, GatewayConfig, ShopConfig};
use crate::uplinks::load_uplink_interfaces;

/// Rejects the tunnel traffic of the gateway at `config_path` until that gateway starts, and applies
/// its stored access rules. It keeps the tables that exist, and does nothing if the gateway runs
/// or does not block traffic when it is stopped.
pub fn install_guard(config_path: &Path) -> anyhow::Result<()> {
    let inputs = load_inputs(config_path)?.inspect(|_| disable_icmp_host_limit());
    let Some(inputs) = inputs.filter(|it| it.config.block_when_stopped && !is_gateway_running())
    else {
        return Ok(());
    };
    let routing = RoutingTables::open()?;
    if inputs.needs_forwarding_block() {
        routing.set_forwarding_block(true)?;
    }
    let plan = inputs.build_plan(&routing.list_routes()?);
    routing.set_guard(&plan.prefixes.concat())?;
    if is_table_absent(MAIN_NFTABLES_TABLE).context("cannot list the nftables tables")? {
        run_transaction(&build_guard_table(&inputs, &plan))?;
    }
    let access = LocalAccess::new(&inputs, &plan);
    if access != LocalAccess::allow_all() && is_table_absent(ACCESS_TABLE)? {
        access.set_routing(&routing, Default::default())?;
        run_transaction(&access.transaction)?;
    }
    Ok(())
}

/// Lets the kernel refuse every datagram while no gateway runs. By default it sends each host one
/// ICMP error a second. Its limit for all hosts, `net.ipv4.icmp_msgs_per_sec`, remains.
///
/// The gateway's systemd unit cannot write these settings, and the guard's unit can.
pub(super) fn disable_icmp_host_limit() {
    for path in ["/proc/sys/net/ipv4/icmp_ratelimit", "/proc/sys/net/ipv6/icmp/ratelimit"] {
        if let Err(error) = std::fs::write(path, "0") {
            tracing::debug!(path, %error, "cannot disable the ICMP rate limit");
        }
    }
}

/// Replaces the rules of a running gateway by the guard. The access rules stay.
pub(super) fn replace_rules_with_guard(inputs: &RuleInputs, plan: &RulePlan) -> anyhow::Result<()> {
    let result = run_transaction(&build_guard_table(inputs, plan));
    RoutingTables::open()?.set_guard(&plan.prefixes.concat()).and(result)
}

/// Removes what a stopped shop or connector has left in this network namespace. It fails while a
/// gateway's TUN device exists, because a running gateway would install the rules again.
pub fn remove_stale_rules() -> anyhow::Result<()> {
    ensure!(!is_gateway_running(), "a gateway is running on {TUN_NAME_PREFIX}0; stop it first");
    remove_all_rules()
}

pub(super) fn remove_all_rules() -> anyhow::Result<()> {
    let routing = RoutingTables::open()?;
    LocalAccess::allow_all().set_routing(&routing, Default::default())?;
    run_transaction(&[DELETE_TABLE, DELETE_ACCESS_TABLE].concat())?;
    routing.set_forwarding_block(false)?;
    routing.set_guard(&[])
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
    let state = match (unguarded, is_table_absent(MAIN_NFTABLES_TABLE)?) {
        (Some(prefix), true) => format!("traffic to {prefix} leaves in clear"),
        _ if inputs.needs_forwarding_block() && !routing.has_forwarding_block()? => {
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
    let gateway = GatewayConfig::load(config_path)?;
    let (config, uplink_interfaces) = match gateway.role {
        Role::Shop => ShopConfig::load(config_path)
            .map(|it| (it.intercept.clone(), load_uplink_interfaces(&it)))?,
        Role::Connector => (ConnectorConfig::load(config_path)?.intercept, Vec::new()),
        Role::Hub => return Ok(None),
    };
    Ok(config.map(|config| RuleInputs::load(&gateway, config, uplink_interfaces)))
}

fn is_gateway_running() -> bool {
    if_nametoindex(format!("{TUN_NAME_PREFIX}0").as_str()).is_ok()
}
