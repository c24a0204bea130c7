//! Applies the policy to the flows and routed packets of one shop.

use std::hash::BuildHasher;
use std::net::IpAddr;

use ipnet::IpNet;
use nestgate_policy::{
    Decision, Denial, FIRST_USER_PORT, FlowDescriptor, Policy, Protocol, Remote, Roster, ShopLan,
    ShopRecord, hash_group,
};
use nestgate_proxy::{FlowOpening, FlowProfile};
use nestgate_wire::{FlowTuple, GatewayId, Transport};
use serde::{Deserialize, Serialize};

use crate::PacketHeaders;

/// What the roster says about a shop.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShopProfile {
    /// Its group.
    pub group: String,
    /// The prefixes of its LAN.
    pub prefixes: Vec<IpNet>,
    /// Prefixes that cover the LANs of all shops. Empty at a connector, which has the roster.
    pub shop_ranges: Vec<IpNet>,
}

impl ShopProfile {
    /// What a connector knows about the shop of `record`.
    pub fn from_record(record: &ShopRecord) -> Self {
        let (group, prefixes) = (record.group.clone(), record.prefixes.clone());
        Self { group, prefixes, shop_ranges: Vec::new() }
    }

    /// What a hub tells the shop with `id`.
    pub fn from_roster(roster: &Roster, id: GatewayId) -> Option<Self> {
        let shop_ranges = roster.get_ranges().to_vec();
        Some(Self { shop_ranges, ..Self::from_record(roster.get(id)?) })
    }
}

/// The fields of a flow or a routed packet that the policy reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowKey {
    /// The IP protocol.
    pub protocol: Protocol,
    /// The addresses, as the packet's sender sees them.
    pub tuple: FlowTuple,
    /// The DSCP of the packet that gave the flow its class.
    pub dscp: u8,
    /// Whether the destination of `tuple` opened the flow.
    pub is_reply: bool,
    /// Whether the flow has the class that it would have if its other end had opened it.
    pub is_class_reversed: bool,
    /// See [`FlowOpening::opener_group`]. Only a shop uses it.
    pub opener_group: Option<u64>,
}

impl FlowKey {
    /// The key of a proxied flow whose `opening` has come from its opener.
    pub fn from_opening(opening: &FlowOpening) -> Self {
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
    pub fn from_packet(headers: &PacketHeaders) -> Self {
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

    /// The key of the same packet if its destination has opened the flow with `opener_dscp`.
    pub fn into_reply(self, opener_dscp: u8) -> Self {
        Self { dscp: opener_dscp, is_reply: true, ..self }
    }

    /// Selects the packet's flow queue.
    pub fn compute_hash(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one((self.protocol.0, self.tuple))
    }

    /// What the policy's rules match.
    pub fn build_descriptor(&self, is_from_shop: bool) -> FlowDescriptor {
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
}

/// Evaluates one text of the policy for the flows of one shop.
#[derive(Clone, Copy)]
pub struct Classifier<'a> {
    /// The stable or the candidate text.
    pub policy: &'a Policy,
    /// The shop.
    pub lan: ShopLan<'a>,
    /// Empty at a connector.
    shop_ranges: &'a [IpNet],
    /// `None` at a shop.
    roster: Option<&'a Roster>,
}

impl<'a> Classifier<'a> {
    /// The classifier of the shop with `profile` itself.
    pub fn for_shop(policy: &'a Policy, profile: &'a ShopProfile) -> Self {
        let lan = ShopLan { group: &profile.group, prefixes: &profile.prefixes };
        Self { policy, lan, shop_ranges: &profile.shop_ranges, roster: None }
    }

    /// A connector's classifier for `shop`, if `roster` has that.
    pub fn for_connector(policy: &'a Policy, roster: &'a Roster, shop: GatewayId) -> Option<Self> {
        Some(Self { policy, lan: roster.get(shop)?.into(), shop_ranges: &[], roster: Some(roster) })
    }

    /// The same shop under another text.
    pub fn with_policy(self, policy: &'a Policy) -> Self {
        Self { policy, ..self }
    }

    /// Whether `address` is in the shop's LAN.
    pub fn is_shop_address(&self, address: IpAddr) -> bool {
        self.lan.prefixes.iter().any(|prefix| prefix.contains(&address))
    }

    /// The policy's decision about the flow with `key`, through any connector.
    pub fn decide_flow(&self, key: &FlowKey, is_from_shop: bool) -> Result<Decision, Denial> {
        let decision = self.decide_for_opener(key, is_from_shop)?;
        if !key.is_class_reversed {
            return Ok(decision);
        }
        // Only the class comes from the reversed flow, so the policy need not allow that. If it does,
        // that decision also uses the group whose rules apply between two shops.
        let reversed = FlowKey { is_reply: !key.is_reply, ..*key };
        Ok(match self.decide_for_opener(&reversed, is_from_shop) {
            Ok(Decision { class, realtime, rule, .. }) => {
                Decision { class, realtime, rule, ..decision }
            }
            Err(_) => {
                let flow = reversed.build_descriptor(is_from_shop);
                self.policy.replace_class(self.lan.group, &flow, decision)
            }
        })
    }

    /// The flow's profile, if the policy allows it through the connector with the name `connector`.
    pub fn authorize_flow(
        &self,
        key: &FlowKey,
        is_from_shop: bool,
        connector: &str,
    ) -> Option<FlowProfile> {
        let decision = self.decide_flow(key, is_from_shop).ok()?;
        self.authorize_connector(key, is_from_shop, &decision, connector)
    }

    /// Like [`authorize_flow`](Self::authorize_flow), given the `decision` about `key`.
    pub(crate) fn authorize_connector(
        &self,
        key: &FlowKey,
        is_from_shop: bool,
        &Decision { class, realtime, service, is_between_shops, rule, .. }: &Decision,
        connector: &str,
    ) -> Option<FlowProfile> {
        // These flows have no service address, so a connector of any permitted service carries them.
        let is_forward = !is_from_shop && key.tuple.source.ip().is_unspecified();
        // A shop cannot tell another shop's routed packet from one of a service that covers its source.
        let can_be_between_shops =
            || self.decide_between_shops(&key.build_descriptor(is_from_shop)).is_some();
        let has_no_service = || is_forward || is_between_shops || can_be_between_shops();
        let policy = self.policy;
        let is_member = policy.services().iter().enumerate().any(|(index, candidate)| {
            candidate.connectors.iter().any(|name| name == connector)
                && (index == service
                    || (policy.is_service_allowed(self.lan.group, index) && has_no_service()))
        });
        let early_accept = rule.is_some_and(|index| policy.document().rules[index].early_accept);
        is_member.then_some(FlowProfile { class, realtime, early_accept })
    }

    /// The key and the decision that a flow with `key` and `current` takes after a packet with `dscp`,
    /// if they differ: those that it would have if that packet had been its first.
    ///
    /// Which packet of a call a gateway sees first is chance, as after a restart. Perhaps only one
    /// direction has a rule, or only some packets have the DSCP. A real-time flow stays real-time.
    pub(crate) fn find_promotion(
        &self,
        key: &FlowKey,
        is_from_shop: bool,
        current: &Decision,
        dscp: u8,
    ) -> Option<(FlowKey, Decision)> {
        let promoted = FlowKey { dscp, is_class_reversed: key.is_reply, ..*key };
        let decision =
            (promoted != *key).then(|| self.decide_flow(&promoted, is_from_shop))?.ok()?;
        let becomes_realtime = decision.realtime && !current.realtime;
        if !key.is_reply {
            return becomes_realtime.then_some((promoted, decision));
        }
        let rule = &self.policy.document().rules[decision.rule?];
        // A client's port can lie in a rule's range by chance, so ports override no other rule.
        let overrides_current = match current.rule {
            None => decision.realtime || !current.realtime,
            Some(_) => {
                becomes_realtime && !rule.dscp.is_empty() && has_earlier_rule(&decision, current)
            }
        };
        let is_promoted = overrides_current && key.tuple.source.port() >= FIRST_USER_PORT;
        is_promoted.then_some((promoted, decision))
    }

    /// The far gateway opens a datagram flow because it is real-time, and may remember a first packet
    /// that this one has not seen. Returns the variant of `key` for which this policy agrees.
    pub fn find_realtime_key(&self, key: FlowKey, is_from_shop: bool) -> Option<FlowKey> {
        let sender_key = FlowKey { is_class_reversed: key.is_reply, ..key };
        let sender = self.decide_flow(&sender_key, is_from_shop).ok()?;
        if sender.realtime {
            return Some(sender_key);
        }
        let receiver_key = FlowKey { is_class_reversed: !key.is_reply, ..key };
        let receiver = self.decide_flow(&receiver_key, is_from_shop).ok()?;
        (receiver.realtime && has_earlier_rule(&receiver, &sender)).then_some(receiver_key)
    }

    /// At a connector, for a flow that another shop has opened: the hash of that shop's group, if this
    /// shop could give the flow another class without it. A packet names no group, and a service's
    /// prefix can cover its source.
    pub(crate) fn find_required_group(
        &self,
        key: &FlowKey,
        is_from_shop: bool,
        decision: &Decision,
    ) -> Option<u64> {
        let flow = key.build_descriptor(is_from_shop);
        let roster = self.roster.filter(|_| decision.is_between_shops && !flow.opened_by_shop)?;
        let opener = roster.find_by_address(flow.service_address.ip())?;
        let own = self.policy.replace_class(self.lan.group, &flow, *decision);
        let is_required = (own.class, own.realtime) != (decision.class, decision.realtime)
            || (opener.group != self.lan.group
                && self.policy.document().rules.iter().any(|rule| !rule.groups.is_empty()));
        is_required.then(|| hash_group(&opener.group))
    }

    fn decide_for_opener(&self, key: &FlowKey, is_from_shop: bool) -> Result<Decision, Denial> {
        if key.tuple.destination.ip().is_unspecified() {
            return Err(Denial::NoService);
        }
        let flow = key.build_descriptor(is_from_shop);
        let authorize = |remote| self.policy.authorize(self.lan, remote, &flow);
        let address = flow.service_address.ip();
        if let Some(record) = self.roster.and_then(|roster| roster.find_by_address(address)) {
            return authorize(Remote::Shop(Some(record.into())));
        }
        if self.roster.is_some_and(|roster| roster.is_inventory_address(address)) {
            // The shop is pending or revoked. A service's prefix can cover it, but does not lead to it.
            return Err(Denial::OtherShop);
        }
        // The ranges and a service's prefixes can overlap. The connector knows which end it is, and
        // sets `opener_group` for a shop.
        if let Some(group_hash) = key.opener_group.filter(|_| !flow.opened_by_shop)
            && let Some(decision) = self.decide_between_shops(&flow)
        {
            return Ok(self.policy.apply_opener_group(group_hash, &flow, decision));
        }
        authorize(Remote::Service).or_else(|denial| self.decide_between_shops(&flow).ok_or(denial))
    }

    /// A shop's decision about `flow`, if its far end can be another shop.
    fn decide_between_shops(&self, flow: &FlowDescriptor) -> Option<Decision> {
        let is_in_ranges =
            self.shop_ranges.iter().any(|it| it.contains(&flow.service_address.ip()));
        is_in_ranges.then(|| self.policy.authorize(self.lan, Remote::Shop(None), flow).ok())?
    }
}

/// The default class follows all rules.
fn has_earlier_rule(decision: &Decision, other: &Decision) -> bool {
    decision.rule.is_some_and(|rule| other.rule.is_none_or(|other| rule < other))
}
