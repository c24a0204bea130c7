//! What runs as the gateways: the only module that knows their programs and files.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;
use nestgate_control::deployment::Deployment;
use nestgate_policy::PortRange;
use nestgate_runtime::config::{GatewayConfig, InterceptConfig, UplinkConfig};
use nestgate_wire::{Role, hash_with_label};

use super::peer::Peer;
use crate::history::GatewayIndex;
use crate::namespace::Options;
use crate::namespace::network::{LAN_INTERFACE, get_gateway_name, get_wan_interface};
use crate::namespace::shard_map::estimate_traffic;
use crate::scenario::{Plan, UplinkPlan};
use crate::topology::{self, APPLICATION_PREFIX, HUB_PORT};

/// The files in a gateway's directory. They are outside its state directory, which faults replace.
pub(crate) const FLOW_LOG_NAME: &str = "flows.jsonl";
pub(crate) const ADMIN_SOCKET_NAME: &str = "admin.sock";
/// TCP on these ports crosses the tunnel as IP packets, under the endpoints' own congestion control.
const ROUTED_TCP_PORTS: PortRange = PortRange { first: 9000, last: 9099 };
/// What one connector worker is sized for, as in `docs/sizing.md`: shops plus calls, or Mbit/s.
const SHOPS_AND_CALLS_PER_WORKER: f64 = 600.0;
const MBIT_PER_WORKER: f64 = 2000.0;
/// A shop counts as at most this many Mbit/s, because shared links often limit its transfers.
const MAX_SHOP_MBIT: f64 = 12.0;

/// The value of `--stack`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stack {
    /// The product.
    Coupled,
    /// The conventional nested design, as the control.
    Uncoupled,
    /// A tunnel from another project.
    Peer(Peer),
    /// No gateways, only the links. It serves to calibrate them under `lab up`.
    None,
}

impl Stack {
    const NAMES: [(Self, &str); 8] = [
        (Self::Coupled, "coupled"),
        (Self::Uncoupled, "uncoupled"),
        (Self::Peer(Peer::WireGuard), "wireguard"),
        (Self::Peer(Peer::ShapedWireGuard), "wireguard-shaped"),
        (Self::Peer(Peer::WireGuardGo), "wireguard-go"),
        (Self::Peer(Peer::Mptcp), "mptcp"),
        (Self::Peer(Peer::ShapedMptcp), "mptcp-shaped"),
        (Self::None, "none"),
    ];

    /// Returns the name on the command line and in reports.
    pub fn get_name(self) -> &'static str {
        Self::NAMES.iter().find(|(stack, _)| *stack == self).map_or("", |(_, name)| name)
    }

    /// Whether the gateways support drains and policy pushes.
    pub(crate) fn is_nestgate(self) -> bool {
        self == Self::Coupled
    }

    /// Returns the program and arguments that run in a gateway's namespace; empty for none.
    pub(crate) fn build_command_line(
        self,
        plan: &Plan,
        gateway: GatewayIndex,
        deployment: &Deployment,
    ) -> anyhow::Result<Vec<OsString>> {
        let config_path = deployment.get_config_path(&get_gateway_name(gateway));
        Ok(match self {
            Self::Coupled | Self::Uncoupled => {
                let mut command_line = match self {
                    Self::Coupled => vec![find_gateway_program()?.into()],
                    _ => vec![std::env::current_exe()?.into(), "lab".into(), "uncoupled".into()],
                };
                command_line.extend([
                    gateway.role.to_string().into(),
                    "--config".into(),
                    config_path.into(),
                ]);
                command_line
            }
            Self::Peer(peer) => {
                peer.build_command_line(plan, gateway, &config_path.with_file_name(""))
            }
            Self::None => Vec::new(),
        })
    }
}

impl FromStr for Stack {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let entry = Self::NAMES.iter().find(|(_, name)| name.eq_ignore_ascii_case(text));
        let names = Self::NAMES.map(|(_, name)| name).join(", ");
        entry.map(|(stack, _)| *stack).ok_or_else(|| format!("expected one of: {names}"))
    }
}

/// Returns the path of `nestgate`, which is this program's path without the suffix `-lab`.
pub(super) fn find_gateway_program() -> anyhow::Result<PathBuf> {
    let lab_path = std::env::current_exe()?;
    let name = lab_path.file_name().and_then(|name| name.to_str()?.strip_suffix("-lab"));
    name.map(|name| lab_path.with_file_name(name)).filter(|path| path.exists()).with_context(|| {
        format!("{} needs the program nestgate at the same path without -lab", lab_path.display())
    })
}

/// Builds the deployment of all machines. Its keys derive from the scenario's seed.
pub(crate) fn build_deployment(plan: &Plan, options: &Options, directory: &Path) -> Deployment {
    let mut deployment = Deployment::new(directory, derive_key_seed(plan));
    let get_name = |role, index| get_gateway_name(GatewayIndex { role, index });
    for hub in 0..plan.hub_count {
        let site = topology::get_site_name(plan.get_hub_site(hub));
        let addresses = vec![SocketAddr::from((topology::get_hub_address(hub), HUB_PORT))];
        let name = get_name(Role::Hub, hub);
        let config = deployment.add_hub(&name, &site, addresses, options.hub_worker_count);
        config.listen = SocketAddr::from(([0; 4], HUB_PORT));
        set_lab_paths(&mut config.gateway);
        deployment.policy.hubs[hub].connector_addresses = vec![
            std::net::SocketAddr::from((topology::get_hub_inner_address(hub), HUB_PORT)).into(),
        ];
    }
    let default_worker_count = count_connector_workers(plan);
    for connector in 0..plan.connector_count {
        let config = deployment.add_connector(&get_name(Role::Connector, connector));
        config.workers = options.connector_worker_count.or(Some(default_worker_count));
        config.intercept = Some(build_intercept_config());
        config.gateway.max_clock_error_ms =
            plan.shops.iter().filter_map(|shop| shop.declarations.max_clock_error_ms).min();
        set_lab_paths(&mut config.gateway);
    }
    for (index, shop) in plan.shops.iter().enumerate() {
        let uplinks = plan.uplinks[shop.uplinks.clone()].iter().map(build_uplink_config).collect();
        let prefixes = vec![topology::get_lan_prefix(index).into()];
        let config =
            deployment.add_shop(&get_name(Role::Shop, index), &shop.group, prefixes, uplinks);
        config.intercept = Some(InterceptConfig {
            interfaces: vec![LAN_INTERFACE.to_owned()],
            prefixes: vec![APPLICATION_PREFIX.into()],
            ..build_intercept_config()
        });
        config.gateway.min_one_way_delay_ms = shop.declarations.min_one_way_delay_ms;
        config.gateway.max_clock_error_ms = shop.declarations.max_clock_error_ms;
        set_lab_paths(&mut config.gateway);
    }
    topology::set_policy_rules(&mut deployment.policy, plan, &plan.scenario.policies[0]);
    deployment
}

/// The workers that each connector needs for its share of the shops.
fn count_connector_workers(plan: &Plan) -> u16 {
    let loads = (0..plan.shops.len()).map(|shop| {
        let (call_count, stream_mbit) = estimate_traffic(plan, shop);
        (1 + call_count) as f64 / SHOPS_AND_CALLS_PER_WORKER
            + stream_mbit.min(MAX_SHOP_MBIT) / MBIT_PER_WORKER
    });
    (loads.sum::<f64>() / plan.connector_count as f64).ceil().max(1.0) as u16
}

pub(crate) fn derive_key_seed(plan: &Plan) -> [u8; 32] {
    hash_with_label(b"nestgate lab keys", &plan.scenario.seed.to_le_bytes())
}

fn build_intercept_config() -> InterceptConfig {
    InterceptConfig { routed_tcp_ports: vec![ROUTED_TCP_PORTS], ..InterceptConfig::default() }
}

fn set_lab_paths(config: &mut GatewayConfig) {
    config.flow_log = Some(FLOW_LOG_NAME.into());
    config.admin_socket = Some(ADMIN_SOCKET_NAME.into());
}

fn build_uplink_config(uplink: &UplinkPlan) -> UplinkConfig {
    let interface = get_wan_interface(uplink.socket);
    UplinkConfig {
        metered: uplink.profile.metered,
        interface: Some(interface.clone()),
        ..UplinkConfig::new(&interface, uplink.kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn connector_workers_follow_calls_and_traffic() {
        for (text, expected_count) in [
            (include_str!("../../../../../scenarios/reference-shop.toml"), 1),
            (include_str!("../../../../../scenarios/hub-share.toml"), 2),
            (include_str!("../../../../../scenarios/failover-storm.toml"), 2),
        ] {
            let plan = Plan::new(Scenario::parse(text, Path::new("a.toml")).unwrap()).unwrap();
            assert_eq!(count_connector_workers(&plan), expected_count);
        }
    }
}
