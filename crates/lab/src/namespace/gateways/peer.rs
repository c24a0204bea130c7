//! Other tunnels in place of the gateways, for comparison on the same links and workloads.
//!
//! A peer's client runs on the shop and its server on a connector. The hub's kernel forwards the
//! tunnel's port between them, so packets cross the same links as nestgate's. Unlike nestgate, a
//! peer is told the true MTUs and, for its shaper, the true initial rates.

use std::ffi::OsString;
use std::fmt::Write;
use std::path::Path;

use nestgate_wire::{Class, Role, Timestamp};

use crate::history::GatewayIndex;
use crate::namespace::network::get_wan_interface;
use crate::scenario::Plan;
use crate::topology::{self, APPLICATION_PREFIX, HUB_PORT};

/// A peer creates this file in its gateway's directory when it is configured.
pub(crate) const READY_FILE_NAME: &str = "ready";

/// A tunnel from another project.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peer {
    /// WireGuard (gotatun) on the first uplink.
    WireGuard,
    /// The same behind HTB shapers that give priority to voice and payments.
    ShapedWireGuard,
    /// wireguard-go on the first uplink, with segmentation offloads and without a shaper.
    WireGuardGo,
    /// shadowsocks-rust on kernel MPTCP, with a subflow per uplink. UDP uses the first uplink.
    Mptcp,
    /// The same behind an HTB shaper on each uplink, upward only, that gives priority to UDP.
    ShapedMptcp,
}

impl Peer {
    /// Returns a shell command that configures the gateway's namespace and becomes the peer.
    pub(crate) fn build_command_line(
        self,
        plan: &Plan,
        gateway: GatewayIndex,
        directory: &Path,
    ) -> Vec<OsString> {
        let script = match (gateway.role, self) {
            (Role::Hub, _) => include_str!("peer/hub.sh"),
            (_, Self::WireGuard | Self::ShapedWireGuard | Self::WireGuardGo) => {
                include_str!("peer/wireguard.sh")
            }
            (_, Self::Mptcp | Self::ShapedMptcp) => include_str!("peer/mptcp.sh"),
        };
        let hub = gateway.index % plan.hub_count;
        let format_ports = |class| {
            let ports = topology::get_class_ports(class);
            format!("{}-{}", ports.start(), ports.end())
        };
        let variables = [
            ("ROLE", gateway.role.to_string()),
            ("READY_FILE", READY_FILE_NAME.to_owned()),
            ("PORT", HUB_PORT.to_string()),
            ("HUB_ADDRESS", topology::get_hub_address(hub).to_string()),
            (
                "CONNECTOR_ADDRESS",
                topology::get_connector_address(hub % plan.connector_count).to_string(),
            ),
            ("APPLICATION_PREFIX", APPLICATION_PREFIX.to_string()),
            ("IS_SHAPED", matches!(self, Self::ShapedWireGuard | Self::ShapedMptcp).to_string()),
            ("IS_WIREGUARD_GO", (self == Self::WireGuardGo).to_string()),
            ("PRIORITY_PORTS", [Class::Payment, Class::Voice].map(format_ports).join(",")),
            ("VIDEO_PORTS", format_ports(Class::Video)),
            ("UPLINKS", format_uplinks(plan, gateway)),
        ];
        let mut command_line = vec!["env".into(), "--chdir".into(), directory.into()];
        command_line.extend(variables.map(|(name, value)| format!("{name}={value}").into()));
        // The private mount namespace lets a script hide /run, where WireGuard has its socket.
        command_line.extend(["unshare", "--mount", "bash", "-euc", script].map(OsString::from));
        command_line
    }
}

/// Lists the uplinks of the shops that `gateway` serves, one per line: the shop's index and LAN
/// prefix, the interface, its address, its MTU, and its rates up and down in kbit/s.
fn format_uplinks(plan: &Plan, gateway: GatewayIndex) -> String {
    let is_served = |shop: usize| match gateway.role {
        Role::Shop => shop == gateway.index,
        Role::Hub => false,
        Role::Connector => shop % plan.hub_count % plan.connector_count == gateway.index,
    };
    let mut lines = String::new();
    for uplink in plan.uplinks.iter().filter(|uplink| is_served(uplink.shop)) {
        let (shop, socket) = (uplink.shop, uplink.socket);
        let [up_kbit, down_kbit] = (uplink.rate_mbit.each_ref())
            .map(|rate| rate.get_value(Timestamp::ZERO) * uplink.rate_factor * 1e3);
        _ = writeln!(
            lines,
            "{shop} {} {} {} {:.0} {up_kbit:.0} {down_kbit:.0}",
            topology::get_lan_prefix(shop),
            get_wan_interface(socket),
            topology::get_uplink_address(shop, socket),
            uplink.mtu.get_minimum(),
        );
    }
    lines
}
