//! Applies the policy to the flows and routed packets of one shop.

use std::hash::BuildHasher;
use std::net::{IpAddr, SocketAddr};

use etherparse::{LaxNetSlice, LaxSlicedPacket, TransportSlice};
use nestgate_policy::{Decision, FlowDescriptor, Policy, Protocol};
use nestgate_proxy::{FlowOpening, FlowProfile};
use nestgate_tunnel::PathRules;
use nestgate_wire::{Class, FlowTuple, MAX_PATHS, Transport};

use crate::message::{ShopProfile, Uplink};

/// The fields of a flow or a routed packet that the policy reads.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FlowKey {
    protocol: u8,
    pub(crate) tuple: FlowTuple,
    dscp: u8,
    is_routed: bool,
}

impl FlowKey {
    pub(crate) fn from_opening(opening: &FlowOpening) -> Self {
        let protocol =
            if opening.transport == Transport::Tcp { Protocol::TCP } else { Protocol::UDP };
        Self { protocol: protocol.0, tuple: opening.tuple, dscp: opening.dscp, is_routed: false }
    }

    /// Reads the headers of an IP packet. Ports are 0 for fragments and other protocols.
    pub(crate) fn from_packet(packet: &[u8]) -> Option<Self> {
        let sliced = LaxSlicedPacket::from_ip(packet).ok()?;
        let net = sliced.net.as_ref()?;
        let (source, destination, dscp): (IpAddr, IpAddr, u8) = match net {
            LaxNetSlice::Ipv4(ip) => (
                ip.header().source_addr().into(),
                ip.header().destination_addr().into(),
                ip.header().dcp().value(),
            ),
            LaxNetSlice::Ipv6(ip) => (
                ip.header().source_addr().into(),
                ip.header().destination_addr().into(),
                ip.header().traffic_class() >> 2,
            ),
            LaxNetSlice::Arp(_) => return None,
        };
        let ports = match &sliced.transport {
            Some(TransportSlice::Tcp(tcp)) => (tcp.source_port(), tcp.destination_port()),
            Some(TransportSlice::Udp(udp)) => (udp.source_port(), udp.destination_port()),
            _ => (0, 0),
        };
        let tuple = FlowTuple {
            source: SocketAddr::new(source, ports.0),
            destination: SocketAddr::new(destination, ports.1),
        };
        Some(Self { protocol: net.ip_payload_ref()?.ip_number.0, tuple, dscp, is_routed: true })
    }

    /// Selects the packet's flow queue.
    pub(crate) fn compute_hash(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one((self.protocol, self.tuple))
    }

    /// The policy's decision, if the flow is allowed and uses the shop's own addresses. A routed
    /// packet may be a reply, so the rules of both openers apply to it.
    pub(crate) fn classify(
        &self,
        policy: &Policy,
        shop: &ShopProfile,
        is_from_shop: bool,
    ) -> Option<Decision> {
        let FlowTuple { source, destination } = self.tuple;
        let (shop_address, service_address) =
            if is_from_shop { (source, destination) } else { (destination, source) };
        let is_forward = is_from_shop && !self.is_routed && source.ip().is_unspecified();
        let is_own_address = shop.prefixes.iter().any(|prefix| prefix.contains(&shop_address.ip()));
        if !(is_forward || is_own_address) || destination.ip().is_unspecified() {
            return None;
        }
        let classify = |opened_by_shop| {
            let descriptor = FlowDescriptor {
                protocol: self.protocol,
                shop_address,
                service_address,
                dscp: self.dscp,
                opened_by_shop,
            };
            policy.classify(&shop.group, &descriptor).ok()
        };
        classify(is_from_shop).or_else(|| self.is_routed.then(|| classify(!is_from_shop))?)
    }

    /// The flow's profile, if [`classify`](Self::classify) allows it through `connector`.
    pub(crate) fn authorize(
        &self,
        policy: &Policy,
        shop: &ShopProfile,
        connector: &str,
        is_from_shop: bool,
    ) -> Option<FlowProfile> {
        let Decision { class, realtime, service, .. } =
            self.classify(policy, shop, is_from_shop)?;
        // A connector's static port forward has no service address, so any of its services allows it.
        let is_forward = !is_from_shop && self.tuple.source.ip().is_unspecified();
        let is_member = policy.services().iter().enumerate().any(|(index, candidate)| {
            (index == service || (is_forward && policy.is_service_allowed(&shop.group, index)))
                && candidate.connectors.iter().any(|name| name == connector)
        });
        is_member.then_some(FlowProfile { class, realtime })
    }
}

/// What the policy allows on each uplink of a shop in `group`.
pub(crate) fn make_path_rules(
    policy: &Policy,
    group: &str,
    uplinks: &[Option<Uplink>; MAX_PATHS],
) -> [PathRules; MAX_PATHS] {
    uplinks.map(|uplink| {
        uplink.map_or_else(PathRules::default, |Uplink { kind, metered, lowest_class }| PathRules {
            preferences: Class::ALL.map(|class| {
                policy.get_link_preference(group, class, kind).filter(|_| class <= lowest_class)
            }),
            metered,
        })
    })
}
