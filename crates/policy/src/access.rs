//! LAN segments, and the ordered rules that allow or deny flows between segments and services.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::classify::{matches_any, matches_group, matches_prefix};
use crate::selector::define_rule;
use crate::syntax::{deserialize_prefix_selector, deserialize_selector};
use crate::{
    Decision, Denial, FlowDescriptor, HostRange, Policy, Protocol, ShopRecord, is_same_name,
    normalize_name,
};

/// Addresses in every shop's LAN, given relative to that shop's own prefixes. An address is in the
/// segment if it matches all fields of one entry with that name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Segment {
    /// Its name in access rules.
    pub name: String,
    /// Matches the shop's group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub groups: Vec<String>,
    /// Matches the position, from 1, of the address's prefix among the shop's prefixes of its family.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub prefix_positions: Vec<usize>,
    /// Matches the address's offset from the start of its prefix.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub hosts: Vec<HostRange>,
    /// Matches the address itself.
    #[serde(default, deserialize_with = "deserialize_prefix_selector")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub prefixes: Vec<IpNet>,
}

define_rule! {
    /// Allows or denies the flows that match all of its fields. Replies follow their flow.
    pub struct AccessRule {
        /// What happens to a matching flow.
        pub action: Action,
        /// Matches the opener: names of segments and services.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        #[serde(deserialize_with = "deserialize_selector")]
        pub from: Vec<String>,
        /// Matches the destination: names of segments and services.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        #[serde(deserialize_with = "deserialize_selector")]
        pub to: Vec<String>,
        /// Matches whether both ends of the flow are in one shop.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub same_shop: Option<bool>,
    }
}

/// The effect of an [`AccessRule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    /// The flow is carried.
    Allow,
    /// The flow is refused.
    Deny,
}

/// What the inventory says about a shop.
#[derive(Clone, Copy, Debug)]
pub struct ShopLan<'a> {
    /// Its group.
    pub group: &'a str,
    /// Its prefixes, in the inventory's order.
    pub prefixes: &'a [IpNet],
}

/// What [`FlowDescriptor::service_address`] belongs to.
#[derive(Clone, Copy, Debug)]
pub enum Remote<'a> {
    /// The data centre.
    Service,
    /// Another shop. Shops have no inventory, so they pass `None`.
    Shop(Option<ShopLan<'a>>),
}

impl<'a> From<&'a ShopRecord> for ShopLan<'a> {
    fn from(record: &'a ShopRecord) -> Self {
        Self { group: &record.group, prefixes: &record.prefixes }
    }
}

impl Segment {
    pub(crate) fn contains(&self, shop: ShopLan<'_>, address: IpAddr) -> bool {
        let address = address.to_canonical();
        let is_same_family = |prefix: &&IpNet| prefix.addr().is_ipv4() == address.is_ipv4();
        let mut prefixes = shop.prefixes.iter().filter(is_same_family).zip(1..);
        let Some((prefix, position)) = prefixes.find(|(prefix, _)| prefix.contains(&address))
        else {
            return false;
        };
        let offset = convert_to_bits(address) & convert_to_bits(prefix.hostmask());
        matches_group(&self.groups, shop.group)
            && matches_any(&self.prefix_positions, |listed| *listed == position)
            && matches_any(&self.hosts, |range| range.contains(offset))
            && matches_any(&self.prefixes, |prefix| prefix.contains(&address))
    }
}

impl Policy {
    /// The whole decision about a flow of `shop`: its addresses, service, access rule and class.
    ///
    /// A flow between two shops needs this for each of them. With `Remote::Shop(None)`, it is denied
    /// only if it would be denied whatever the other shop's segments are.
    pub fn authorize(
        &self,
        shop: ShopLan<'_>,
        remote: Remote<'_>,
        flow: &FlowDescriptor,
    ) -> Result<Decision, Denial> {
        let address = flow.shop_address.ip();
        let is_forward = flow.opened_by_shop && address.is_unspecified();
        if !is_forward && !shop.prefixes.iter().any(|prefix| prefix.contains(&address)) {
            return Err(Denial::NonLocalAddress);
        }
        let access_rule = self.find_access_rule(shop, remote, flow);
        let decision = match remote {
            Remote::Service => self.classify(shop.group, flow)?,
            Remote::Shop(other) => {
                let service = access_rule.and(self.select_transit_service(shop.group));
                let service = service.ok_or(Denial::OtherShop)?;
                let opener = other.filter(|_| !flow.opened_by_shop).unwrap_or(shop);
                self.classify_between_shops(opener.group, flow, service)
            }
        };
        match access_rule {
            Some(rule) if self.document().access_rules[rule].action == Action::Deny => {
                Err(Denial::AccessRule { rule })
            }
            _ => Ok(Decision { access_rule, ..decision }),
        }
    }

    /// `decision` with the class that `flow` has if the shop that opened it is in the group with
    /// [`hash_group`] `group_hash`. The destination shop knows no more than that about the opener.
    pub fn apply_opener_group(
        &self,
        group_hash: u64,
        flow: &FlowDescriptor,
        decision: Decision,
    ) -> Decision {
        let mut groups = self.document().rules.iter().flat_map(|rule| &rule.groups);
        let group = groups.find(|group| hash_group(group) == group_hash).map_or("", String::as_str);
        let access_rule = decision.access_rule;
        Decision { access_rule, ..self.classify_between_shops(group, flow, decision.service) }
    }

    /// Both hops of a flow between two shops have the class that it has in the opener's shop.
    fn classify_between_shops(
        &self,
        opener_group: &str,
        flow: &FlowDescriptor,
        service: usize,
    ) -> Decision {
        let mut flow = *flow;
        if !std::mem::replace(&mut flow.opened_by_shop, true) {
            std::mem::swap(&mut flow.shop_address, &mut flow.service_address);
        }
        Decision { is_between_shops: true, ..self.select_class(opener_group, &flow, service) }
    }

    /// The service whose connectors carry the flows between a shop in `group` and other shops.
    pub fn select_transit_service(&self, group: &str) -> Option<usize> {
        (0..self.services().len()).find(|&index| self.is_service_allowed(group, index))
    }

    /// The names of the segments that contain `address` in `shop`. A name can repeat.
    pub fn iter_segments(&self, shop: ShopLan<'_>, address: IpAddr) -> impl Iterator<Item = &str> {
        let segments = self.document().segments.iter();
        segments.filter(move |segment| segment.contains(shop, address)).map(|it| it.name.as_str())
    }

    fn find_access_rule(
        &self,
        shop: ShopLan<'_>,
        remote: Remote<'_>,
        flow: &FlowDescriptor,
    ) -> Option<usize> {
        let is_between_shops = matches!(remote, Remote::Shop(_));
        self.access_index.find_first(flow, |position| {
            let rule = &self.document().access_rules[position];
            let (shop_names, remote_names, destination) = if flow.opened_by_shop {
                (&rule.from, &rule.to, flow.service_address)
            } else {
                (&rule.to, &rule.from, flow.shop_address)
            };
            // A general allowance must not connect the shops to each other.
            let needs_names = is_between_shops && rule.action == Action::Allow;
            let is_wildcard = |names: &[String]| names.is_empty() && !needs_names;
            rule.matches_selectors(
                shop.group,
                Protocol(flow.protocol),
                flow.service_address,
                destination,
            ) && rule.same_shop != Some(true)
                && (rule.prefixes.is_empty() || !is_between_shops)
                && (is_wildcard(shop_names)
                    || self.is_in_segments(shop_names, shop, flow.shop_address.ip()))
                && (is_wildcard(remote_names)
                    || self.matches_remote(rule.action, remote_names, remote, flow))
        })
    }

    fn matches_remote(
        &self,
        action: Action,
        names: &[String],
        remote: Remote<'_>,
        flow: &FlowDescriptor,
    ) -> bool {
        let address = flow.service_address;
        match remote {
            // A connector's static port forward has no address, so it matches every service.
            Remote::Service => self.services().iter().any(|service| {
                contains_name(names, &service.name)
                    && (address.ip().is_unspecified() || matches_prefix(&service.prefixes, address))
            }),
            Remote::Shop(Some(shop)) => self.is_in_segments(names, shop, address.ip()),
            Remote::Shop(None) => {
                let mut segments = self.document().segments.iter();
                action == Action::Allow && segments.any(|it| contains_name(names, &it.name))
            }
        }
    }

    pub(crate) fn is_in_segments(
        &self,
        names: &[String],
        shop: ShopLan<'_>,
        address: IpAddr,
    ) -> bool {
        self.iter_segments(shop, address).any(|segment| contains_name(names, segment))
    }
}

/// Identifies a group in a message.
pub fn hash_group(group: &str) -> u64 {
    let hash = nestgate_wire::hash_with_label(b"nestgate group", normalize_name(group).as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

pub(crate) fn contains_name(names: &[String], name: &str) -> bool {
    names.iter().any(|listed| is_same_name(listed, name))
}

pub(crate) fn convert_to_bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}
