//! The rules that let segments reach the internet directly from their shop.

use std::net::{IpAddr, SocketAddr};

use nestgate_wire::LinkKind;

use crate::address::is_local_ip;
use crate::classify::matches_prefix;
use crate::selector::define_rule;
use crate::syntax::deserialize_selector;
use crate::{Policy, Protocol, ShopLan};

define_rule! {
    /// Allows the flows that match all fields to leave the shop outside the tunnel, with NAT.
    /// Without `prefixes`, it matches every public address.
    pub struct BreakoutRule {
        /// Matches the opener: names of segments.
        pub from: Vec<String>,
        /// The permitted link kinds, in order of preference. If empty, all are permitted.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        #[serde(deserialize_with = "deserialize_selector")]
        pub links: Vec<LinkKind>,
    }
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
            rule.matches_selectors(shop.group, protocol, destination, destination)
                && !(rule.prefixes.is_empty() && is_local_ip(destination.ip()))
                && self.is_in_segments(&rule.from, shop, source)
        })
    }
}
