//! The rules that let segments reach the internet directly from their shop.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use nestgate_wire::LinkKind;
use serde::{Deserialize, Serialize};

use crate::address::is_local_ip;
use crate::classify::{matches_group, matches_port, matches_prefix};
use crate::syntax::{deserialize_prefix_selector, deserialize_selector};
use crate::{Policy, PortRange, Protocol, ShopLan};

/// Allows the flows that match all of its fields to leave the shop outside the tunnel, with NAT.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BreakoutRule {
    /// Its name in the output of `nestgate explain`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Matches the opener: names of segments.
    pub from: Vec<String>,
    /// Matches the shop's group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub groups: Vec<String>,
    /// Matches the IP protocol.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol: Option<Protocol>,
    /// Matches the destination's port.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub ports: Vec<PortRange>,
    /// Matches the destination's address. If empty, it matches every public one.
    #[serde(default, deserialize_with = "deserialize_prefix_selector")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub prefixes: Vec<IpNet>,
    /// The permitted link kinds, in order of preference. If empty, all are permitted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub links: Vec<LinkKind>,
}

impl BreakoutRule {
    /// The permitted link kinds, in order of preference.
    pub fn get_links(&self) -> &[LinkKind] {
        if self.links.is_empty() { &LinkKind::ALL } else { &self.links }
    }
}

impl Policy {
    /// Whether the shops' gateways decide on all traffic from their LANs to the internet.
    pub fn has_breakout(&self) -> bool {
        !self.document().breakout_rules.is_empty()
    }

    /// The index of the first rule that lets `source` open a flow to `destination` directly. No rule
    /// does so for the address of a service.
    pub fn find_breakout_rule(
        &self,
        shop: ShopLan<'_>,
        protocol: Protocol,
        source: IpAddr,
        destination: SocketAddr,
    ) -> Option<usize> {
        if self.services().iter().any(|service| matches_prefix(&service.prefixes, destination)) {
            return None;
        }
        self.document().breakout_rules.iter().position(|rule| {
            rule.protocol.is_none_or(|expected| expected == protocol)
                && matches_port(&rule.ports, destination)
                && matches_group(&rule.groups, shop.group)
                && matches_prefix(&rule.prefixes, destination)
                && !(rule.prefixes.is_empty() && is_local_ip(destination.ip()))
                && self.is_in_segments(&rule.from, shop, source)
        })
    }
}
