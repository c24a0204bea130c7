//! The deployment that a scenario implies: names, addresses, policy rules and fault targets.
//!
//! Nothing here tells a gateway a rate, a delay, an MTU or the schedule.
//!
//! | IPv4 prefix | use |
//! | --- | --- |
//! | 10.0.0.0/8 | a /24 per shop LAN |
//! | 100.64.0.0/11 | a /28 per uplink: 15 bits of shop index, 2 of socket index, 4 of host |
//! | 100.96.0.0/11 | public NAT addresses, in the same layout |
//! | 172.16.0.0/16 | applications: beside every connector, or on one host behind a router |
//! | 172.17.0.0/16 | a /24 between that router and each connector |
//! | 198.18.0.0/24 | hubs, as shops reach them |
//! | 198.19.0.0/24 | hubs, as connectors and other hubs reach them |
//! | 198.19.1.0/24 | connectors |

mod active;
mod target;

use std::net::{IpAddr, Ipv4Addr};
use std::ops::RangeInclusive;

pub(crate) use active::{ActiveFaults, Recovery};
use ipnet::{IpNet, Ipv4Net};
use nestgate_policy::{LinkRule, PolicyDocument, PortRange, Rule, Service, SiteRule};
use nestgate_wire::Class;
pub use target::{ByteRates, HubSelector};

use crate::scenario::{FlowPlan, Plan, PolicySpec, ShopGroup};

/// The UDP port of every hub.
pub const HUB_PORT: u16 = 4500;
/// The addresses of the only service.
pub const APPLICATION_PREFIX: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 16);
/// The address of the application host beside each connector.
pub const APPLICATION_ADDRESS: Ipv4Addr = Ipv4Addr::new(172, 16, 0, 10);
/// Contains every uplink address and every public NAT address.
pub const UPLINK_PREFIX: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10);
/// The shop index of such an address is `(address >> SHOP_INDEX_SHIFT) & SHOP_INDEX_MASK`.
pub const SHOP_INDEX_SHIFT: u32 = 6;
/// See [`SHOP_INDEX_SHIFT`].
pub const SHOP_INDEX_MASK: u32 = 0x7fff;

/// The number of destination ports of each class.
const PORTS_PER_CLASS: u16 = 5000;

/// Returns a hub's name.
pub fn get_hub_name(hub: usize) -> String {
    format!("hub-{hub}")
}

/// Returns a site's name.
pub fn get_site_name(site: usize) -> String {
    format!("site-{site}")
}

/// Returns the address at which shops reach a hub.
pub fn get_hub_address(hub: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, 0, hub as u8 + 1)
}

/// Returns the address at which connectors and other hubs reach a hub.
pub fn get_hub_inner_address(hub: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 19, 0, hub as u8 + 1)
}

/// Returns a connector's address.
pub fn get_connector_address(connector: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 19, 1, connector as u8 + 1)
}

/// Returns the address of a shop's uplink. Its router is the address before it.
pub fn get_uplink_address(shop: usize, socket: usize) -> Ipv4Addr {
    let offset = (shop as u32) << SHOP_INDEX_SHIFT | (socket as u32) << 4 | 2;
    Ipv4Addr::from_bits(UPLINK_PREFIX.network().to_bits() | offset)
}

/// Returns the public address of an uplink's NAT after `generation` address changes.
pub fn get_public_address(shop: usize, socket: usize, generation: u32) -> Ipv4Addr {
    let subnet = get_uplink_address(shop, socket).to_bits() & !0xf;
    Ipv4Addr::from_bits(subnet | 1 << 21 | (generation % 14 + 1))
}

/// Returns a shop's LAN prefix.
pub fn get_lan_prefix(shop: usize) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::new(10, (shop >> 8) as u8, shop as u8, 0), 24)
}

/// Returns the address of the host that runs a shop's applications.
pub fn get_device_address(shop: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(get_lan_prefix(shop).network().to_bits() | 10)
}

/// What an address of the outer network belongs to. The indices may exceed the scenario's counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressOwner {
    /// An uplink or its NAT.
    Uplink {
        /// The index of the shop.
        shop: usize,
        /// The index among the shop's uplinks.
        socket: usize,
    },
    /// Either address of a hub.
    Hub(usize),
    /// A connector.
    Connector(usize),
}

/// Returns what `address` belongs to.
pub fn find_address_owner(address: IpAddr) -> Option<AddressOwner> {
    let IpAddr::V4(address) = address else { return None };
    match address.octets() {
        [198, 18 | 19, 0, host @ 1..=255] => Some(AddressOwner::Hub(usize::from(host) - 1)),
        [198, 19, 1, host @ 1..=255] => Some(AddressOwner::Connector(usize::from(host) - 1)),
        _ => UPLINK_PREFIX.contains(&address).then(|| AddressOwner::Uplink {
            shop: (address.to_bits() >> SHOP_INDEX_SHIFT & SHOP_INDEX_MASK) as usize,
            socket: (address.to_bits() >> 4 & 3) as usize,
        }),
    }
}

/// Returns the destination ports, TCP and UDP and from either side, that the policy assigns to
/// `class`: payment from 10,000, voice from 15,000, video from 20,000 and bulk from 25,000.
pub fn get_class_ports(class: Class) -> RangeInclusive<u16> {
    let first = 10_000 + class as u16 * PORTS_PER_CLASS;
    first..=first + PORTS_PER_CLASS - 1
}

/// Returns the destination port of `flow`. The last one of each class is routed.
pub fn get_flow_port(flow: &FlowPlan) -> u16 {
    let (first, last) = get_class_ports(flow.class).into_inner();
    if flow.traffic.routed.is_some() { last } else { first }
}

/// Returns the TCP ports that the gateways route for [`get_flow_port`].
pub fn list_routed_ports() -> Vec<PortRange> {
    [Class::Payment, Class::Bulk].map(|class| PortRange::from(*get_class_ports(class).end())).into()
}

/// Sets the connectors' sites, the services and the rules of `document`, whose hubs and connectors are already listed, to
/// those of one policy version of a scenario.
pub fn set_policy_rules(document: &mut PolicyDocument, plan: &Plan, spec: &PolicySpec) {
    for (index, connector) in document.connectors.iter_mut().enumerate() {
        connector.site = plan.get_connector_site(index).map(get_site_name);
    }
    let create_site_rule = |group: &ShopGroup| {
        let prefer = group.prefer_sites.as_ref()?.iter().copied().map(get_site_name).collect();
        Some(SiteRule { groups: vec![group.group.clone()], prefer })
    };
    document.site_rules = plan.scenario.shops.iter().filter_map(create_site_rule).collect();
    document.services = vec![Service {
        name: "applications".to_owned(),
        connectors: document.connectors.iter().map(|entry| entry.name.clone()).collect(),
        prefixes: vec![IpNet::V4(APPLICATION_PREFIX)],
        ..Service::default()
    }];
    let create_rule = |class| {
        let (first, last) = get_class_ports(class).into_inner();
        Rule { ports: vec![PortRange { first, last }], ..Rule::new(class) }
    };
    document.rules = Class::ALL.map(create_rule).into();
    // An empty list of groups selects no shop in a scenario, but every shop in a policy.
    let selects_shops = spec.groups.as_ref().is_none_or(|groups| !groups.is_empty());
    let denials = spec.deny.iter().filter(|(_, kinds)| selects_shops && !kinds.is_empty());
    document.link_rules = denials
        .map(|(&class, kinds)| LinkRule {
            groups: spec.groups.clone().unwrap_or_default(),
            classes: vec![class],
            deny: kinds.clone(),
            prefer: Vec::new(),
        })
        .collect();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_identify_their_owners() {
        let uplink = Some(AddressOwner::Uplink { shop: 19_999, socket: 3 });
        assert_eq!(find_address_owner(get_uplink_address(19_999, 3).into()), uplink);
        assert_eq!(find_address_owner(get_public_address(19_999, 3, 500).into()), uplink);
        assert_ne!(get_public_address(7, 1, 13), get_public_address(7, 1, 14));
        assert_eq!(find_address_owner(get_hub_address(249).into()), Some(AddressOwner::Hub(249)));
        let connector = Some(AddressOwner::Connector(0));
        assert_eq!(find_address_owner(get_connector_address(0).into()), connector);
        assert_eq!(find_address_owner(get_device_address(3).into()), None);
    }
}
