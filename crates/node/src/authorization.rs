//! Applies the policy to the flows and routed packets of one shop.

use std::hash::BuildHasher;

use nestgate_policy::{Decision, FlowDescriptor, Policy, Protocol, Remote, Roster, ShopLan};
use nestgate_proxy::{FlowOpening, FlowProfile};
use nestgate_wire::{FlowTuple, Transport};

use crate::message::ShopProfile;
use crate::packet::PacketHeaders;

/// The fields of a flow or a routed packet that the policy reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FlowKey {
    pub(crate) protocol: Protocol,
    pub(crate) tuple: FlowTuple,
    /// The DSCP of the packet that gave the flow its class.
    pub(crate) dscp: u8,
    /// Whether the destination of `tuple` opened the flow.
    pub(crate) is_reply: bool,
    /// Whether the flow has the class that it would have if its other end had opened it.
    pub(crate) is_class_reversed: bool,
    /// See [`FlowOpening::opener_group`]. Only a shop uses it.
    pub(crate) opener_group: Option<u64>,
}

impl FlowKey {
    pub(crate) fn from_opening(opening: &FlowOpening) -> Self {
        let protocol =
            if opening.transport == Transport::Tcp { Protocol::TCP } else { Protocol::UDP };
        Self {
            protocol,
            tuple: opening.tuple,
            dscp: opening.dscp,
            opener_group: opening.opener_group,
            is_reply: false,
            is_class_reversed: false,
        }
    }

    /// The key of a packet whose sender is the opener.
    pub(crate) fn from_packet(headers: &PacketHeaders) -> Self {
        let PacketHeaders { protocol, tuple, traffic_class, .. } = *headers;
        Self {
            protocol,
            tuple,
            dscp: traffic_class >> 2,
            opener_group: None,
            is_reply: false,
            is_class_reversed: false,
        }
    }

    pub(crate) fn into_reply(self, opener_dscp: u8) -> Self {
        Self { dscp: opener_dscp, is_reply: true, ..self }
    }

    /// Selects the packet's flow queue.
    pub(crate) fn compute_hash(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one((self.protocol.0, self.tuple))
    }

    pub(crate) fn build_descriptor(&self, is_from_shop: bool) -> FlowDescriptor {
        let FlowTuple { mut source, mut destination } = self.tuple;
        if !matches!(self.protocol, Protocol::TCP | Protocol::UDP) {
            // An echo identifier must not match a rule's ports.
            source.set_port(0);
            destination.set_port(0);
        }
        let (shop_address, service_address) =
            if is_from_shop { (source, destination) } else { (destination, source) };
        FlowDescriptor {
            protocol: self.protocol.0,
            shop_address,
            service_address,
            dscp: self.dscp,
            opened_by_shop: is_from_shop != self.is_reply,
        }
    }

    /// The policy's decision, if it allows the flow. A shop has no `roster`.
    pub(crate) fn decide(
        &self,
        policy: &Policy,
        shop: &ShopProfile,
        roster: Option<&Roster>,
        is_from_shop: bool,
    ) -> Option<Decision> {
        let decide = |key: &Self| key.decide_for_opener(policy, shop, roster, is_from_shop);
        let decision = decide(self)?;
        if !self.is_class_reversed {
            return Some(decision);
        }
        // The other end lends only its class, so it need not be allowed to open flows. Where it is,
        // its decision also knows the group whose rules apply between two shops.
        let reversed = Self { is_reply: !self.is_reply, ..*self };
        Some(match decide(&reversed) {
            Some(Decision { class, realtime, rule, .. }) => {
                Decision { class, realtime, rule, ..decision }
            }
            None => policy.replace_class(
                &shop.group,
                &reversed.build_descriptor(is_from_shop),
                decision,
            ),
        })
    }

    fn decide_for_opener(
        &self,
        policy: &Policy,
        shop: &ShopProfile,
        roster: Option<&Roster>,
        is_from_shop: bool,
    ) -> Option<Decision> {
        if self.tuple.destination.ip().is_unspecified() {
            return None;
        }
        let flow = self.build_descriptor(is_from_shop);
        let authorize = |remote| policy.authorize(get_lan(shop), remote, &flow).ok();
        let address = flow.service_address.ip();
        if let Some(record) = roster.and_then(|roster| roster.find_by_address(address)) {
            return authorize(Remote::Shop(Some(record.into())));
        }
        if roster.is_some_and(|roster| roster.is_inventory_address(address)) {
            // The shop is pending or revoked. A service's prefix can cover it, but does not lead to it.
            return None;
        }
        let authorize_between_shops = || decide_between_shops(policy, shop, &flow);
        // The ranges and a service's prefixes can overlap. The connector knows which end it is, and
        // sets `opener_group` for a shop.
        match self.opener_group.filter(|_| !flow.opened_by_shop) {
            Some(group_hash) => authorize_between_shops()
                .map(|decision| policy.apply_opener_group(group_hash, &flow, decision))
                .or_else(|| authorize(Remote::Service)),
            None => authorize(Remote::Service).or_else(authorize_between_shops),
        }
    }

    /// The flow's profile, if [`decide`](Self::decide) allows it through `connector`.
    pub(crate) fn authorize(
        &self,
        policy: &Policy,
        shop: &ShopProfile,
        roster: Option<&Roster>,
        connector: &str,
        is_from_shop: bool,
    ) -> Option<FlowProfile> {
        let Decision { class, realtime, service, is_between_shops, rule, .. } =
            self.decide(policy, shop, roster, is_from_shop)?;
        // These flows have no service address, so a connector of any permitted service carries them.
        let is_forward = !is_from_shop && self.tuple.source.ip().is_unspecified();
        // A shop cannot tell another shop's routed packet from one of a service that covers its source.
        let can_be_between_shops = || {
            roster.is_none()
                && decide_between_shops(policy, shop, &self.build_descriptor(is_from_shop))
                    .is_some()
        };
        let has_no_service = || is_forward || is_between_shops || can_be_between_shops();
        let is_member = policy.services().iter().enumerate().any(|(index, candidate)| {
            candidate.connectors.iter().any(|name| name == connector)
                && (index == service
                    || (policy.is_service_allowed(&shop.group, index) && has_no_service()))
        });
        let early_accept = rule.is_some_and(|index| policy.document().rules[index].early_accept);
        is_member.then_some(FlowProfile { class, realtime, early_accept })
    }
}

fn get_lan(shop: &ShopProfile) -> ShopLan<'_> {
    ShopLan { group: &shop.group, prefixes: &shop.prefixes }
}

/// A shop's decision about `flow`, if its far end is another shop.
fn decide_between_shops(
    policy: &Policy,
    shop: &ShopProfile,
    flow: &FlowDescriptor,
) -> Option<Decision> {
    let is_in_ranges = shop.shop_ranges.iter().any(|it| it.contains(&flow.service_address.ip()));
    is_in_ranges.then(|| policy.authorize(get_lan(shop), Remote::Shop(None), flow).ok())?
}
