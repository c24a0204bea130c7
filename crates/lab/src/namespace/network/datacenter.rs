//! An application host behind a router, which all connectors share.
//!
//! ```text
//! connector-N: lan0 -- poolN :router: lan0 -- eth0 :server
//! ```

use std::net::Ipv4Addr;
use std::sync::Arc;

use super::{
    COMMON_SYSCTLS, LAN_INTERFACE, QUEUE_OPTIONS, SHOP_RANGE, build_interface_script,
    format_node_mac, format_veth_peer,
};
use crate::namespace::os::netns::NetworkNamespace;
use crate::scenario::PoolRoute;
use crate::topology::{APPLICATION_ADDRESS, APPLICATION_PREFIX};

/// The router's address toward the server.
pub(in crate::namespace) const ROUTER_ADDRESS: Ipv4Addr = Ipv4Addr::new(172, 16, 0, 1);
/// ECMP hashes ports too, so the flows of one shop spread over all connectors. Hash policy 1
/// would use the sending socket's hash, which a packet keeps across veth.
const ROUTER_SYSCTLS: [(&str, &str); 3] = [
    ("ipv4/ip_forward", "1"),
    ("ipv4/fib_multipath_hash_policy", "3"),
    ("ipv4/fib_multipath_hash_fields", "0x37"),
];

pub(in crate::namespace) struct Datacenter {
    pub(in crate::namespace) router: NetworkNamespace,
    pub(in crate::namespace) server: Arc<NetworkNamespace>,
}

impl Datacenter {
    /// Creates both hosts, and links the router to each of the `connectors`.
    pub(super) fn create(
        route: PoolRoute,
        connectors: &[&NetworkNamespace],
    ) -> anyhow::Result<Self> {
        let router = NetworkNamespace::create(&[&ROUTER_SYSCTLS[..], &COMMON_SYSCTLS].concat())?;
        let server = NetworkNamespace::create(&COMMON_SYSCTLS)?;
        let mac = format_node_mac();
        let add_link = |(name, address): (&str, Ipv4Addr),
                        host: &NetworkNamespace,
                        (host_name, host_address): (&str, Ipv4Addr),
                        routed_prefix: &str| {
            let peer = format_veth_peer(host_name, host);
            let setup = build_interface_script(name, (address, 24), (host_address, &mac));
            router.run_ip_script(&format!(
                "link set lo up\nlink add {name} address {mac} {QUEUE_OPTIONS} {peer}\n{setup}"
            ))?;
            let setup = build_interface_script(host_name, (host_address, 24), (address, &mac));
            host.run_ip_script(&format!(
                "link set lo up\n{setup}route add {routed_prefix} via {address}\n"
            ))
        };
        add_link(
            (LAN_INTERFACE, ROUTER_ADDRESS),
            &server,
            ("eth0", APPLICATION_ADDRESS),
            "default",
        )?;
        let mut next_hops = String::new();
        for (index, connector) in connectors.iter().enumerate() {
            let [address, connector_address] =
                [1, 2].map(|host| Ipv4Addr::new(172, 17, index as u8, host));
            let (name, prefix) = (format!("pool{index}"), APPLICATION_PREFIX.to_string());
            add_link((&name, address), connector, (LAN_INTERFACE, connector_address), &prefix)?;
            if index == 0 || route == PoolRoute::Ecmp {
                next_hops += &format!(" nexthop via {connector_address}");
            }
        }
        router.run_ip_script(&format!("route add {SHOP_RANGE}{next_hops}\n"))?;
        Ok(Self { router, server: Arc::new(server) })
    }
}
