//! The namespaces and interfaces of a scenario.
//!
//! ```text
//! lan-N: eth0 -- lan0 :shop-N: wan0, wan1, ... --+
//!                        hub-N: wan0 ------------+-- the emulator's namespace
//!                  connector-N: wan0 ------------+
//! ```
//!
//! Every neighbour entry is permanent, because the kernel limits dynamic entries over all
//! namespaces together, by default to 1,024.

mod datacenter;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use nestgate_wire::Role;
use tracing::debug;

use self::datacenter::Datacenter;
pub(super) use self::datacenter::ROUTER_ADDRESS;
use super::os::netns::{NetworkNamespace, map_in_parallel};
use crate::history::GatewayIndex;
use crate::scenario::{Plan, PoolRoute};
use crate::topology::{self, APPLICATION_ADDRESS, AddressOwner, SHOP_INDEX_MASK, UPLINK_PREFIX};

/// The MAC address of every interface in a node.
pub(super) const NODE_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
/// A shop's interface toward its devices.
pub(super) const LAN_INTERFACE: &str = "lan0";

/// The destination of frames for the emulator. No interface has it, so the kernel of the emulator's
/// namespace discards them after the packet socket has its copy.
const ROUTER_MAC: &str = "02:00:00:00:00:02";
/// Contains the LAN of every shop.
const SHOP_RANGE: &str = "10.0.0.0/8";
/// The router of hubs and connectors.
const DATACENTER_ROUTER: Ipv4Addr = Ipv4Addr::new(198, 19, 255, 254);
/// The interface index of hub 0's link. Hubs and connectors number at most 256 each.
const FIRST_HUB_INTERFACE: usize = 256;
const FIRST_CONNECTOR_INTERFACE: usize = 512;
const FIRST_UPLINK_INTERFACE: usize = 768;
/// Shops have consecutive indices, because the kernel hashes an index by its lowest byte.
const MAX_SHOP_COUNT: usize = SHOP_INDEX_MASK as usize + 1;
/// Avoids the default of one queue per core, which costs time and memory.
const QUEUE_OPTIONS: &str = "numtxqueues 1 numrxqueues 1";
/// No IPv6 link-local addresses, whose multicast traffic is only noise, and no reverse path filter.
/// Ports in `TIME_WAIT` are reused, as `docs/sizing.md` advises for many short connections.
const COMMON_SYSCTLS: [(&str, &str); 4] = [
    ("ipv4/tcp_tw_reuse", "1"),
    ("ipv6/conf/default/addr_gen_mode", "1"),
    ("ipv4/conf/all/rp_filter", "0"),
    ("ipv4/conf/default/rp_filter", "0"),
];
/// On a host with routing rules, the kernel otherwise looks up the source of every packet too.
const GATEWAY_SYSCTLS: [(&str, &str); 2] =
    [("ipv4/ip_forward", "1"), ("ipv4/conf/all/accept_local", "1")];

/// The namespaces on this machine.
pub(super) struct Network {
    /// Holds the far end of every link interface.
    pub(super) emulator_namespace: NetworkNamespace,
    pub(super) nodes: BTreeMap<GatewayIndex, Node>,
    /// Present if the scenario has `connectors.route` and this machine runs a connector.
    pub(super) datacenter: Option<Datacenter>,
}

/// The host of one gateway.
pub(super) struct Node {
    pub(super) namespace: Arc<NetworkNamespace>,
    /// A shop's devices.
    pub(super) lan_namespace: Option<NetworkNamespace>,
    /// A connector's applications, unless they are in the connector's own namespace.
    server_namespace: Option<Arc<NetworkNamespace>>,
}

impl Network {
    pub(super) fn create(plan: &Plan, gateways: &[GatewayIndex]) -> anyhow::Result<Self> {
        let emulator_namespace = NetworkNamespace::create(&[
            ("ipv6/conf/default/disable_ipv6", "1"),
            ("ipv4/ip_forward", "0"),
        ])?;
        let nodes = map_in_parallel(gateways, |&gateway| Ok((gateway, Node::create(gateway)?)))?;
        debug!("created the namespaces");
        let mut script = String::new();
        for (gateway, node) in &nodes {
            for (socket, owner) in list_links(plan, *gateway).into_iter().enumerate() {
                let index = get_interface_index(owner);
                let peer = format_veth_peer(&get_wan_interface(socket), &node.namespace);
                script +=
                    &format!("link add link{index} index {index} {QUEUE_OPTIONS} up {peer}\n");
            }
        }
        emulator_namespace.run_ip_script(&script)?;
        debug!("created the links");
        map_in_parallel(&nodes, |(gateway, node)| node.configure(plan, *gateway))?;
        let mut network =
            Self { emulator_namespace, nodes: nodes.into_iter().collect(), datacenter: None };
        plan.get_pool_route().map(|route| network.add_datacenter(route)).transpose()?;
        Ok(network)
    }

    fn add_datacenter(&mut self, route: PoolRoute) -> anyhow::Result<()> {
        let nodes = self.nodes.iter_mut().filter(|(gateway, _)| gateway.role == Role::Connector);
        let connectors: Vec<_> = nodes.map(|(_, node)| node).collect();
        if connectors.is_empty() {
            return Ok(());
        }
        let namespaces: Vec<_> = connectors.iter().map(|node| &*node.namespace).collect();
        let datacenter = self.datacenter.insert(Datacenter::create(route, &namespaces)?);
        for node in connectors {
            node.server_namespace = Some(datacenter.server.clone());
        }
        Ok(())
    }
}

impl Node {
    /// Returns the namespace of the applications beside the gateway.
    pub(super) fn get_application_namespace(&self) -> &NetworkNamespace {
        self.lan_namespace.as_ref().or(self.server_namespace.as_deref()).unwrap_or(&self.namespace)
    }

    fn create(gateway: GatewayIndex) -> anyhow::Result<Self> {
        let sysctls = [&GATEWAY_SYSCTLS[..], &COMMON_SYSCTLS].concat();
        let create_lan = || NetworkNamespace::create(&COMMON_SYSCTLS);
        Ok(Self {
            namespace: Arc::new(NetworkNamespace::create(&sysctls)?),
            lan_namespace: (gateway.role == Role::Shop).then(create_lan).transpose()?,
            server_namespace: None,
        })
    }

    fn configure(&self, plan: &Plan, gateway: GatewayIndex) -> anyhow::Result<()> {
        let index = gateway.index;
        let Some(lan_namespace) = &self.lan_namespace else {
            return self.namespace.run_ip_script(&build_datacenter_script(plan, gateway));
        };
        let (router, device) = (get_lan_router(index), topology::get_device_address(index));
        let mac = format_node_mac();
        let peer = format_veth_peer("eth0", lan_namespace);
        let mut script = format!(
            "link set lo up\nlink add {LAN_INTERFACE} address {mac} {QUEUE_OPTIONS} {peer}\n"
        );
        script += &build_interface_script(LAN_INTERFACE, (router, 24), (device, &mac));
        for socket in 0..plan.shops[index].uplinks.len() {
            let (interface, table) = (get_wan_interface(socket), socket + 1);
            let address = topology::get_uplink_address(index, socket);
            let router = Ipv4Addr::from_bits(address.to_bits() - 1);
            script += &build_interface_script(&interface, (address, 28), (router, ROUTER_MAC));
            script += &format!(
                "route add default via {router} dev {interface} metric {table}\n\
                 route add default via {router} dev {interface} table {table}\n\
                 rule add from {address} table {table} priority 30000\n"
            );
        }
        self.namespace.run_ip_script(&script)?;
        let script = build_interface_script("eth0", (device, 24), (router, &mac));
        lan_namespace
            .run_ip_script(&format!("link set lo up\n{script}route add default via {router}\n"))
    }
}

/// Returns the name of a shop's uplink, or with index 0 of a hub's or connector's only interface.
pub(super) fn get_wan_interface(socket: usize) -> String {
    format!("wan{socket}")
}

/// Returns a shop gateway's address on its LAN.
pub(super) fn get_lan_router(shop: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(topology::get_lan_prefix(shop).network().to_bits() + 1)
}

/// Returns the index of a link's interface in the emulator's namespace.
pub(super) fn get_interface_index(owner: AddressOwner) -> u32 {
    let index = match owner {
        AddressOwner::Hub(hub) => FIRST_HUB_INTERFACE + hub,
        AddressOwner::Connector(connector) => FIRST_CONNECTOR_INTERFACE + connector,
        AddressOwner::Uplink { shop, socket } => {
            FIRST_UPLINK_INTERFACE + socket * MAX_SHOP_COUNT + shop
        }
    };
    index as u32
}

/// The inverse of [`get_interface_index`].
pub(super) fn find_interface_owner(index: u32) -> Option<AddressOwner> {
    let get_offset = |first| (index as usize).checked_sub(first);
    let to_uplink = |offset| AddressOwner::Uplink {
        shop: offset % MAX_SHOP_COUNT,
        socket: offset / MAX_SHOP_COUNT,
    };
    (get_offset(FIRST_UPLINK_INTERFACE).map(to_uplink))
        .or_else(|| get_offset(FIRST_CONNECTOR_INTERFACE).map(AddressOwner::Connector))
        .or_else(|| get_offset(FIRST_HUB_INTERFACE).map(AddressOwner::Hub))
}

/// Lists a gateway's links, in the order of its interfaces.
pub(super) fn list_links(plan: &Plan, gateway: GatewayIndex) -> Vec<AddressOwner> {
    let index = gateway.index;
    match gateway.role {
        Role::Hub => vec![AddressOwner::Hub(index)],
        Role::Connector => vec![AddressOwner::Connector(index)],
        Role::Shop => (0..plan.shops[index].uplinks.len())
            .map(|socket| AddressOwner::Uplink { shop: index, socket })
            .collect(),
    }
}

/// Returns the gateway at the end of a link.
pub(super) fn get_link_gateway(owner: AddressOwner) -> GatewayIndex {
    let (role, index) = match owner {
        AddressOwner::Uplink { shop, .. } => (Role::Shop, shop),
        AddressOwner::Hub(hub) => (Role::Hub, hub),
        AddressOwner::Connector(connector) => (Role::Connector, connector),
    };
    GatewayIndex { role, index }
}

/// Returns a gateway's name in the deployment and in `lab exec`.
pub(super) fn get_gateway_name(gateway: GatewayIndex) -> String {
    format!("{}-{}", gateway.role, gateway.index)
}

/// A second address is the source toward the shops: a hub's public address, or the address of a
/// connector's applications if they are on its host.
fn build_datacenter_script(plan: &Plan, gateway: GatewayIndex) -> String {
    let index = gateway.index;
    let (address, second_address, shop_prefix) = if gateway.role == Role::Hub {
        let prefix = UPLINK_PREFIX.to_string();
        (topology::get_hub_inner_address(index), topology::get_hub_address(index), prefix)
    } else {
        (topology::get_connector_address(index), APPLICATION_ADDRESS, SHOP_RANGE.to_owned())
    };
    let interface = get_wan_interface(0);
    let route = format!("via {DATACENTER_ROUTER} dev {interface} onlink");
    let script = build_interface_script(&interface, (address, 32), (DATACENTER_ROUTER, ROUTER_MAC));
    let script = format!("link set lo up\n{script}route add default {route} src {address}\n");
    if gateway.role == Role::Connector && plan.get_pool_route().is_some() {
        return script;
    }
    format!(
        "{script}address add {second_address}/32 dev lo\n\
         route add {shop_prefix} {route} src {second_address}\n"
    )
}

fn build_interface_script(
    interface: &str,
    (address, prefix_length): (Ipv4Addr, u8),
    (neighbour, neighbour_mac): (Ipv4Addr, &str),
) -> String {
    format!(
        "link set {interface} up\naddress add {address}/{prefix_length} dev {interface}\n\
         neighbour add {neighbour} lladdr {neighbour_mac} dev {interface} nud permanent\n"
    )
}

fn format_veth_peer(name: &str, namespace: &NetworkNamespace) -> String {
    let (mac, path) = (format_node_mac(), namespace.get_path());
    format!("type veth peer name {name} address {mac} {QUEUE_OPTIONS} netns {}", path.display())
}

fn format_node_mac() -> String {
    NODE_MAC.map(|byte| format!("{byte:02x}")).join(":")
}
